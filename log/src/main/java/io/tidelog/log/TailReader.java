package io.tidelog.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.api.TimestampedOffset;
import io.tidelog.log.api.BatchRange;
import io.tidelog.wal.CorruptWalException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers reads and timestamp searches from the tails of one WAL. The log's thread selects the
 * segments; workers copy and decompress the batches.
 */
final class TailReader {
  private static final int MAX_RESPONSE_BYTES = 8 << 20;

  /** A caller that times out repeats its request, so the workers' queues need a limit. */
  private static final int MAX_PENDING_COUNT = 4096;

  private final LogContext context;
  private final TailTable tails;
  private final SegmentSource segments;
  private final @Nullable HotCache hotCache;
  private final Semaphore readPermits = new Semaphore(MAX_PENDING_COUNT);
  private final Semaphore searchPermits = new Semaphore(MAX_PENDING_COUNT);

  TailReader(
      LogContext context, TailTable tails, SegmentSource segments, @Nullable HotCache hotCache) {
    this.context = context;
    this.tails = tails;
    this.segments = segments;
    this.hotCache = hotCache;
  }

  CompletableFuture<PeerResponse> readTail(PeerRequest.ReadTail request) {
    return answerRequest(
        request.key(),
        request.offset(),
        request.endOffset(),
        readPermits,
        tail ->
            readBatches(
                tail,
                request.offset(),
                request.endOffset(),
                Math.min(request.maxBytes(), MAX_RESPONSE_BYTES),
                request.skipsVolume()));
  }

  CompletableFuture<PeerResponse> searchTail(PeerRequest.SearchTail request) {
    return answerRequest(
        request.key(),
        request.startOffset(),
        request.endOffset(),
        searchPermits,
        tail -> searchRuns(tail, request));
  }

  private CompletableFuture<PeerResponse> answerRequest(
      TailKey key,
      long startOffset,
      long endOffset,
      Semaphore permits,
      Function<WalTail, CompletableFuture<PeerResponse>> computeResponse) {
    WalTail tail = tails.findTail(key);
    if (tail == null
        || startOffset < tail.getFirstOffset()
        || startOffset >= endOffset
        || endOffset > tail.getConfirmedEndOffset()) {
      return PeerResponse.refuseRequest(
          "%s does not have startOffset=%d to endOffset=%d", key, startOffset, endOffset);
    }
    if (!permits.tryAcquire()) {
      return PeerResponse.refuseRequest(
          "pendingCount=%d requests are in progress", MAX_PENDING_COUNT);
    }
    return computeResponse.apply(tail).whenComplete((_, _) -> permits.release());
  }

  private CompletableFuture<PeerResponse> readBatches(
      WalTail tail, long offset, long endOffset, int maxBytes, boolean skipsVolume) {
    var reader = new HotCacheReader(context);
    var range = new BatchRange();
    HotCache cache = hotCache;
    if (cache != null
        && reader.locateInChain(
            cache, tail.getLastEntryId(), offset, endOffset, maxBytes, true, range)) {
      return CompletableFuture.supplyAsync(
          () -> copyHotBatches(reader, cache, range), selectCopyWorker(range.getSizeBytes()));
    }
    List<CompletableFuture<PeerResponse.TailBatches>> parts = new ArrayList<>();
    List<SegmentRun> runs = selectRuns(tail, offset, endOffset, maxBytes);
    long firstNumber = runs.getFirst().segmentNumber();
    if (skipsVolume && firstNumber > 0 && !segments.isInMemory(firstNumber)) {
      return CompletableFuture.completedFuture(
          new PeerResponse.TailBatches(new byte[0], offset, firstNumber));
    }
    long nextSegmentNumber =
        runs.getFirst().sizeBytes() > maxBytes
            ? firstNumber
            : tail.streamRuns(runs.getLast().endOffset(), endOffset)
                .mapToLong(SegmentRun::segmentNumber)
                .findFirst()
                .orElse(0);
    for (SegmentRun run : runs) {
      long startOffset = Math.max(offset, run.startOffset());
      parts.add(
          scanSegment(
              run,
              selectCopyWorker(run.sizeBytes()),
              segment ->
                  copyBatches(
                      segment.buffer(),
                      segment.findBatches(tail.key, startOffset, endOffset).toArray(),
                      startOffset,
                      maxBytes)));
    }
    return CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new))
        .handle((_, _) -> joinParts(parts, nextSegmentNumber));
  }

  /**
   * Returns the first run, and those that follow it on the volume and fit whole. With many
   * partitions a run has only a few batches, which would not pay for a request.
   */
  private List<SegmentRun> selectRuns(WalTail tail, long offset, long endOffset, int maxBytes) {
    Iterator<SegmentRun> following = tail.streamRuns(offset, endOffset).iterator();
    List<SegmentRun> runs = new ArrayList<>(List.of(following.next()));
    long endNumber = segments.computeReadEndNumber(runs.getFirst().segmentNumber());
    long sizeBytes = runs.getFirst().sizeBytes();
    while (following.hasNext()) {
      SegmentRun run = following.next();
      sizeBytes += run.sizeBytes();
      if (run.segmentNumber() >= endNumber
          || sizeBytes > maxBytes
          || segments.isInMemory(run.segmentNumber())) {
        break;
      }
      runs.add(run);
    }
    return runs;
  }

  /** Throws if the first part failed, and otherwise returns the parts before any failed one. */
  private static PeerResponse joinParts(
      List<CompletableFuture<PeerResponse.TailBatches>> parts, long nextSegmentNumber) {
    PeerResponse.TailBatches last = parts.getFirst().join();
    List<byte[]> arrays = new ArrayList<>(List.of(last.batches()));
    for (CompletableFuture<PeerResponse.TailBatches> part : parts.subList(1, parts.size())) {
      if (part.isCompletedExceptionally()
          || RecordBatches.getBaseOffset(Unpooled.wrappedBuffer(part.join().batches()), 0)
              != last.nextOffset()) {
        break;
      }
      last = part.join();
      arrays.add(last.batches());
    }
    return new PeerResponse.TailBatches(
        arrays.size() == 1
            ? last.batches()
            : ByteBufUtil.getBytes(Unpooled.wrappedBuffer(arrays.toArray(byte[][]::new))),
        last.nextOffset(),
        nextSegmentNumber);
  }

  private Executor selectCopyWorker(int maxSizeBytes) {
    return maxSizeBytes > MAX_RESPONSE_BYTES
        ? context.largeCopyWorker
        : context.dependencies.worker();
  }

  private static PeerResponse copyHotBatches(
      HotCacheReader reader, HotCache cache, BatchRange range) {
    ByteBuf output = Unpooled.wrappedBuffer(new byte[range.getSizeBytes()]).clear();
    try {
      return reader.readRange(
              cache,
              range,
              (segment, index, sizeBytes) ->
                  output.writeBytes(segment.getBuffer(), index, sizeBytes))
          ? new PeerResponse.TailBatches(output.array(), range.getNextOffset(), 0)
          : new PeerResponse.Refused("The batches left the hot cache during the read");
    } finally {
      reader.unpinSegments();
    }
  }

  private static PeerResponse.TailBatches copyBatches(
      ByteBuf buffer, int[] indexes, long offset, int maxBytes) {
    if (indexes.length == 0) {
      throw new CorruptWalException("A segment lacks the batches that its tail's state lists");
    }
    int batchCount = 0;
    int totalBytes = 0;
    for (int index : indexes) {
      int sizeBytes = RecordBatches.getSizeBytes(buffer, index);
      if (batchCount > 0 && sizeBytes > maxBytes - totalBytes) {
        break;
      }
      batchCount++;
      totalBytes += sizeBytes;
    }
    verifyBatches(buffer, Arrays.copyOf(indexes, batchCount), offset);
    ByteBuf output = Unpooled.wrappedBuffer(new byte[totalBytes]).clear();
    for (int batch = 0; batch < batchCount; batch++) {
      output.writeBytes(buffer, indexes[batch], RecordBatches.getSizeBytes(buffer, indexes[batch]));
    }
    return new PeerResponse.TailBatches(
        output.array(), RecordBatches.getEndOffset(buffer, indexes[batchCount - 1]), 0);
  }

  /** Throws unless the batches are intact and consecutive, and the first has {@code offset}. */
  private static void verifyBatches(ByteBuf buffer, int[] indexes, long offset) {
    long expectedOffset = Math.min(offset, RecordBatches.getBaseOffset(buffer, indexes[0]));
    for (int index : indexes) {
      DataEntries.verifyBatch(buffer, index);
      long baseOffset = RecordBatches.getBaseOffset(buffer, index);
      if (baseOffset != expectedOffset) {
        throw new CorruptWalException(
            "Batch of %s has baseOffset=%d, expected %d",
            DataEntries.getKey(buffer, index), baseOffset, expectedOffset);
      }
      expectedOffset = RecordBatches.getEndOffset(buffer, index);
    }
  }

  private CompletableFuture<PeerResponse> searchRuns(WalTail tail, PeerRequest.SearchTail request) {
    var search = new BestTimestampMatch(request.timestamp());
    List<SegmentRun> candidates =
        tail.streamRuns(request.startOffset(), request.endOffset())
            .sorted(search.getOrder(SegmentRun::maxTimestamp))
            .toList();
    return searchRemainingRuns(candidates.iterator(), request, search);
  }

  private CompletableFuture<PeerResponse> searchRemainingRuns(
      Iterator<SegmentRun> runs, PeerRequest.SearchTail request, BestTimestampMatch search) {
    while (runs.hasNext()) {
      SegmentRun run = runs.next();
      if (search.canImprove(run.startOffset(), run.maxTimestamp())) {
        return scanSegment(
                run,
                context.dependencies.searchWorker(),
                segment -> searchSegment(segment, request))
            .thenComposeAsync(
                match -> {
                  search.offerMatch(match);
                  return searchRemainingRuns(runs, request, search);
                },
                context.scheduler);
      }
    }
    return CompletableFuture.completedFuture(
        new PeerResponse.TailOffset(search.getMatch().orElse(null)));
  }

  /**
   * The headers select the batch, so a second is decompressed only if startOffset cuts the first.
   */
  private static Optional<TimestampedOffset> searchSegment(
      SegmentBatches segment, PeerRequest.SearchTail request) {
    ByteBuf buffer = segment.buffer();
    var search = new BestTimestampMatch(request.timestamp());
    for (int index :
        segment
            .findBatches(request.key(), request.startOffset(), request.endOffset())
            .boxed()
            .sorted(search.getOrder(index -> RecordBatches.getMaxTimestamp(buffer, index)))
            .toList()) {
      if (search.canImprove(
          RecordBatches.getBaseOffset(buffer, index),
          RecordBatches.getMaxTimestamp(buffer, index))) {
        DataEntries.verifyBatch(buffer, index);
        search.offerMatch(
            RecordBatches.findOffset(buffer, index, request.timestamp(), request.startOffset()));
      }
    }
    return search.getMatch();
  }

  private <T> CompletableFuture<T> scanSegment(
      SegmentRun run, Executor executor, Function<SegmentBatches, T> scan) {
    return segments
        .acquireForRead(run)
        .thenApplyAsync(
            segment -> {
              try {
                return scan.apply(segment);
              } finally {
                segment.buffer().release();
              }
            },
            executor);
  }
}
