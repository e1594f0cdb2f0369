package io.tidelog.history.read;

import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.history.AsyncLoops;
import io.tidelog.history.HistoryContext;
import io.tidelog.history.HistorySettings;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.TimestampedOffset;
import io.tidelog.history.io.BlockReader;
import io.tidelog.metadata.history.PartitionIndex;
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
  private final BatchReader batchReader;

  public ColdReader(HistoryContext context, ObjectStore store) {
    this.context = context;
    rateLimit = new ReadRateLimit(context);
    long capacityBytes = context.settings().getValue(HistorySettings.CACHE_COLD_BYTES);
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
    batchReader = new BatchReader(context, indexReader, extents);
  }

  /** Implements {@link io.tidelog.history.api.History#readBatches}. */
  public CompletableFuture<ReadResult> readBatches(
      OffsetRange range, int maxBytes, long uploadedOffset) {
    var result = new CompletableFuture<ReadResult>();
    context
        .scheduler()
        .onCompletion(
            runWithIndex(
                range, uploadedOffset, index -> batchReader.readBatches(index, range, maxBytes)),
            batches -> {
              if (!result.complete(batches)) {
                batches.batches().release();
              }
            },
            result::completeExceptionally);
    return result;
  }

  /** Implements the timestamp lookups of {@link io.tidelog.history.api.History}. */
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
              .findOffset(index);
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
    return AsyncLoops.startOnExecutor(
        context.scheduler(), () -> indexReader.runWithIndex(range, uploadedOffset, operation));
  }
}
