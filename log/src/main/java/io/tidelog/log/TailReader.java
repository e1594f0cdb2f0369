package io.tidelog.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Answers reads and timestamp searches from the tails of one WAL. Guarded by the log's lock. */
final class TailReader {
  private static final int MAX_RESPONSE_BYTES = 8 << 20;

  private final TailTable tails;
  private final LongFunction<CompletableFuture<SegmentLoader.LoadedSegment>> loadSegment;

  TailReader(
      TailTable tails, LongFunction<CompletableFuture<SegmentLoader.LoadedSegment>> loadSegment) {
    this.tails = tails;
    this.loadSegment = loadSegment;
  }

  CompletableFuture<PeerResponse> readTail(PeerRequest.ReadTail request) {
    WalTail tail = findTail(request.key(), request.offset(), request.endOffset());
    if (tail == null) {
      return PeerResponse.refuseRequest(
          "%s does not have offset=%d in walEpoch=%d",
          request.key(), request.offset(), request.walEpoch());
    }
    int maxBytes = Math.min(request.maxBytes(), MAX_RESPONSE_BYTES);
    ByteBuf output = Unpooled.buffer();
    long nextOffset = tail.readHot(request.offset(), request.endOffset(), maxBytes, true, output);
    CompletableFuture<Long> read =
        nextOffset >= 0
            ? CompletableFuture.completedFuture(nextOffset)
            : loadBatches(tail, tail.getRuns(request.offset(), request.endOffset()).getFirst())
                .thenApply(
                    batches ->
                        batches.copyBatches(
                            request.offset(), request.endOffset(), maxBytes, true, output));
    return read.thenApply(
        offset -> new PeerResponse.TailBatches(ByteBufUtil.getBytes(output), offset));
  }

  CompletableFuture<PeerResponse> searchTail(PeerRequest.SearchTail request) {
    WalTail tail = findTail(request.key(), request.startOffset(), request.endOffset());
    if (tail == null) {
      return PeerResponse.refuseRequest(
          "%s does not have startOffset=%d in walEpoch=%d",
          request.key(), request.startOffset(), request.walEpoch());
    }
    List<SegmentRun> candidates =
        new ArrayList<>(tail.getRuns(request.startOffset(), request.endOffset()));
    candidates.removeIf(run -> run.maxTimestamp < request.timestamp());
    if (request.timestamp() == RecordBatches.HIGHEST_TIMESTAMP) {
      candidates.sort(Comparator.comparingLong((SegmentRun run) -> run.maxTimestamp).reversed());
    }
    CompletableFuture<TimestampSearch> search =
        CompletableFuture.completedFuture(new TimestampSearch(request.timestamp()));
    for (SegmentRun run : candidates) {
      search =
          search.thenCompose(
              current ->
                  current.canImprove(run.startOffset, run.maxTimestamp)
                      ? loadBatches(tail, run)
                          .thenApply(batches -> searchBatches(batches, request, current))
                      : CompletableFuture.completedFuture(current));
    }
    return search.thenApply(result -> new PeerResponse.TailOffset(result.getMatch().orElse(null)));
  }

  private static TimestampSearch searchBatches(
      BatchList batches, PeerRequest.SearchTail request, TimestampSearch search) {
    ByteBuf buffer = batches.getBuffer();
    int endBatch = batches.findBatch(request.endOffset());
    for (int batch = batches.findBatch(request.startOffset()); batch < endBatch; batch++) {
      int index = batches.getBufferIndex(batch);
      if (search.canImprove(
          RecordBatches.getBaseOffset(buffer, index),
          RecordBatches.getMaxTimestamp(buffer, index))) {
        search.offerMatch(
            RecordBatches.findOffset(buffer, index, request.timestamp(), request.startOffset()));
      }
    }
    return search;
  }

  private @Nullable WalTail findTail(TailKey key, long startOffset, long endOffset) {
    WalTail tail = tails.findTail(key);
    return tail != null
            && tail.getFirstOffset() <= startOffset
            && startOffset < endOffset
            && endOffset <= tail.getConfirmedEndOffset()
        ? tail
        : null;
  }

  private CompletableFuture<BatchList> loadBatches(WalTail tail, SegmentRun run) {
    return run.batches != null
        ? CompletableFuture.completedFuture(run.batches)
        : loadSegment.apply(run.segmentNumber).thenApply(segment -> segment.getBatches(tail.key));
  }
}
