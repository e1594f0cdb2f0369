package io.tidelog.storage.history.read;

import static io.tidelog.common.Invariants.checkState;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.history.PartitionIndex;
import io.tidelog.storage.api.ReadResult;
import io.tidelog.storage.api.RecordBatches;
import io.tidelog.storage.api.TimestampedOffset;
import io.tidelog.storage.history.AsyncLoops;
import io.tidelog.storage.history.HistoryContext;
import io.tidelog.storage.history.HistorySettings;
import io.tidelog.storage.history.io.BlockReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Serves reads and timestamp lookups from objects. Those methods may be called from any thread; all
 * state is confined to the scheduler.
 */
public final class ColdReader {
  private static final int MAX_LOADING_EXTENT_COUNT = 64;
  private static final int MAX_LOADING_PAGE_COUNT = 24;

  private final HistoryContext context;
  private final ReadRateLimit rateLimit;
  private final BlockCache pages;
  private final BlockCache extents;
  private final IndexReader indexReader;
  private final ReadAhead readAhead;

  public ColdReader(HistoryContext context, ObjectStore store) {
    this.context = context;
    rateLimit = new ReadRateLimit(context);
    long capacityBytes = context.settings().get(HistorySettings.CACHE_COLD_BYTES);
    long indexCapacityBytes = capacityBytes / 64;
    long pageCapacityBytes = capacityBytes / 8;
    pages =
        new BlockCache(
            context,
            new HedgedReader(context, new BlockReader(context, store, "index")),
            rateLimit,
            "index",
            pageCapacityBytes,
            MAX_LOADING_PAGE_COUNT);
    extents =
        new BlockCache(
            context,
            new HedgedReader(context, new BlockReader(context, store, "read")),
            rateLimit,
            "data",
            capacityBytes - indexCapacityBytes - pageCapacityBytes,
            MAX_LOADING_EXTENT_COUNT);
    indexReader =
        new IndexReader(context.metrics(), new IndexCache(context, indexCapacityBytes), pages);
    readAhead = new ReadAhead(context.scheduler(), indexReader, extents);
  }

  /** Implements {@link io.tidelog.storage.api.History#read}. */
  public CompletableFuture<ReadResult> read(OffsetRange range, int maxBytes, long uploadedOffset) {
    var result = new CompletableFuture<ReadResult>();
    context
        .scheduler()
        .onCompletion(
            runWithIndex(range, uploadedOffset, index -> readBatches(index, range, maxBytes)),
            batches -> {
              if (!result.complete(batches)) {
                batches.batches().release();
              }
            },
            result::completeExceptionally);
    return result;
  }

  /** Implements the timestamp lookups of {@link io.tidelog.storage.api.History}. */
  public CompletableFuture<Optional<TimestampedOffset>> findOffset(
      OffsetRange range, long timestamp) {
    return runWithIndex(
        range,
        0,
        index -> {
          var liveRange =
              new OffsetRange(
                  range.partitionId(),
                  Math.max(range.startOffset(), index.logStartOffset()),
                  range.endOffset());
          return new TimestampSearch(context, indexReader, extents, liveRange, timestamp)
              .search(index);
        });
  }

  /** Reports the latency of a Produce request, from any thread. */
  public void recordProduceLatency(long latencyNs) {
    rateLimit.recordProduceLatency(latencyNs);
  }

  /** Empties the caches. Called on the scheduler. */
  public void close() {
    pages.close();
    extents.close();
  }

  private <T> CompletableFuture<T> runWithIndex(
      OffsetRange range,
      long uploadedOffset,
      Function<PartitionIndex, CompletableFuture<T>> operation) {
    return AsyncLoops.startOn(
        context.scheduler(), () -> indexReader.runWithIndex(range, uploadedOffset, operation));
  }

  private CompletableFuture<ReadResult> readBatches(
      PartitionIndex index, OffsetRange range, int maxBytes) {
    checkState(
        range.startOffset() >= index.logStartOffset(),
        "%s is below logStartOffset=%d",
        range,
        index.logStartOffset());
    return indexReader
        .listEntries(index, range.startOffset())
        .thenCompose(entries -> indexReader.expandEntries(entries, range, 1))
        .thenCompose(
            entries -> {
              if (entries.isEmpty() || !range.overlaps(entries.getFirst())) {
                return CompletableFuture.completedFuture(
                    new ReadResult(Unpooled.EMPTY_BUFFER, range.endOffset(), List.of()));
              }
              CompletableFuture<ByteBuf> firstPayload =
                  extents.readPayload(entries.getFirst().location());
              boolean waited = !firstPayload.isDone();
              return firstPayload.thenCompose(
                  payload -> assembleResult(entries, range, maxBytes, payload, waited));
            });
  }

  /**
   * Returns batches of the first extent, and the following extents that are in memory and fit
   * whole. Ending at an extent's end frees its memory, which matters when many partitions are
   * replayed.
   */
  private CompletableFuture<ReadResult> assembleResult(
      List<IndexEntry> entries,
      OffsetRange range,
      int maxBytes,
      ByteBuf firstPayload,
      boolean waited) {
    IndexEntry first = entries.getFirst();
    ByteBuf remaining =
        BlockReader.skipBatchesBelow(
            firstPayload, Math.max(range.startOffset(), first.startOffset()));
    List<ByteBuf> parts = new ArrayList<>();
    long nextOffset = first.endOffset();
    int sizeBytes = remaining.readableBytes();
    if (sizeBytes > maxBytes || nextOffset > range.endOffset()) {
      nextOffset = range.endOffset();
      sizeBytes = 0;
      while (sizeBytes < remaining.readableBytes()
          && RecordBatches.getBaseOffset(remaining, sizeBytes) < range.endOffset()
          && (sizeBytes == 0
              || sizeBytes + RecordBatches.getSizeBytes(remaining, sizeBytes) <= maxBytes)) {
        nextOffset = RecordBatches.getEndOffset(remaining, sizeBytes);
        sizeBytes += RecordBatches.getSizeBytes(remaining, sizeBytes);
      }
    }
    parts.add(remaining.slice(0, sizeBytes));
    if (nextOffset == first.endOffset()) {
      extents.markConsumed(first.location());
      for (IndexEntry entry : entries.subList(1, entries.size())) {
        boolean fits =
            entry instanceof Extent
                && entry.endOffset() <= range.endOffset()
                && sizeBytes + entry.dataSizeBytes() <= maxBytes;
        ByteBuf payload = fits ? extents.findPayload(entry.location()) : null;
        if (payload == null) {
          break;
        }
        extents.markConsumed(entry.location());
        parts.add(BlockReader.skipBatchesBelow(payload, entry.startOffset()));
        sizeBytes += parts.getLast().readableBytes();
        nextOffset = entry.endOffset();
      }
    }
    readAhead.recordRead(range, nextOffset, entries, waited);
    context.metrics().deliveredBytes().inc(sizeBytes);
    return addAbortedTransactions(
        entries,
        range,
        Unpooled.wrappedBuffer(parts.size(), parts.toArray(ByteBuf[]::new)),
        nextOffset);
  }

  private CompletableFuture<ReadResult> addAbortedTransactions(
      List<IndexEntry> entries, OffsetRange range, ByteBuf batches, long nextOffset) {
    return indexReader
        .findAbortedTransactions(entries, range.startOffset(), nextOffset)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                batches.release();
              }
            })
        .thenApply(aborted -> new ReadResult(batches, nextOffset, aborted));
  }
}
