package io.tidelog.history.read;

import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.history.api.ColdReadClient;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.TimestampedOffset;
import io.tidelog.history.context.AsyncLoops;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.context.HistorySettings;
import io.tidelog.history.io.BlockReader;
import io.tidelog.history.read.SearchPrefetcher.SearchResult;
import io.tidelog.metadata.history.PartitionIndex;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves reads and timestamp lookups from objects. Those methods may be called from any thread; all
 * state is confined to the scheduler.
 */
public final class ColdReader {
  private static final int MAX_LOADING_EXTENT_COUNT = 256;
  private static final int MAX_LOADING_PAGE_COUNT = 384;

  private static final long INDEX_REFRESH_INTERVAL_MS = 1000;

  private final HistoryContext context;
  private final IndexCache indexes;
  private final SearchPrefetcher searches;
  private final ReadRateLimit rateLimit;
  private final BlockCache pages;
  private final BlockCache extents;
  private final IndexReader indexReader;
  private final BatchReader batchReader;
  private final DeliveryQueue deliveries;
  private final UnreadablePartitions unreadablePartitions;

  /** Thousands of searches would otherwise take every core for seconds. */
  private final Executor searchExecutor;

  private final long maxIndexAgeNs;
  private boolean closed;

  public ColdReader(HistoryContext context, ObjectStore store) {
    this.context = context;
    maxIndexAgeNs =
        TimeUnit.MILLISECONDS.toNanos(
            HistorySettings.readMaintenancePolicy(context.settings()).deleteDelayMs() / 2);
    searchExecutor = new SerialExecutor(context.executor());
    rateLimit = new ReadRateLimit(context);
    deliveries = new DeliveryQueue(context.scheduler(), rateLimit);
    long capacityBytes = context.settings().getValue(HistorySettings.CACHE_COLD_BYTES);
    long indexCapacityBytes = capacityBytes / 64;
    long pageCapacityBytes = capacityBytes / 16;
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
    indexes = new IndexCache(context, indexCapacityBytes);
    indexReader = new IndexReader(context.metrics(), indexes, pages);
    batchReader = new BatchReader(context, indexReader, extents);
    searches = new SearchPrefetcher(context.scheduler(), context.view(), this::searchRange);
    unreadablePartitions = new UnreadablePartitions(context);
  }

  /**
   * Keeps the indexes of this broker's partitions younger than history.delete.delay.ms, so that
   * their objects exist if the controllers stop, and samples the producers' latency. Called on the
   * scheduler.
   */
  public void startPeriodicTasks(BooleanSupplier registered) {
    if (closed) {
      return;
    }
    rateLimit.updateRate(/* hasView= */ registered.getAsBoolean());
    extents.updateCapacity();
    if (registered.getAsBoolean()) {
      indexes.refreshIndexes(maxIndexAgeNs);
    }
    context
        .scheduler()
        .scheduleTick(INDEX_REFRESH_INTERVAL_MS, () -> startPeriodicTasks(registered));
  }

  /** Implements {@link io.tidelog.history.api.History#readBatches}. */
  public CompletableFuture<ReadResult> readBatches(
      OffsetRange range, int maxBytes, long uploadedOffset, ColdReadClient client) {
    var result = new CompletableFuture<ReadResult>();
    var requester = new Requester(false, result::isDone, client.getIngestBytesPerSecond());
    context
        .scheduler()
        .onCompletion(
            runWithIndex(
                range,
                uploadedOffset,
                index -> batchReader.readBatches(index, range, maxBytes, client, requester)),
            batches -> deliveries.submitDelivery(batches, result, requester),
            failure -> {
              unreadablePartitions.recordFailedRead(
                  range,
                  failure,
                  () ->
                      readBatches(range, 1, 0, _ -> true)
                          .thenAccept(read -> read.batches().release()));
              result.completeExceptionally(failure);
            });
    return result;
  }

  /** Implements the timestamp lookups of {@link io.tidelog.history.api.History}. */
  public CompletableFuture<Optional<TimestampedOffset>> findOffset(
      OffsetRange range, long timestamp) {
    var result = new CompletableFuture<Optional<TimestampedOffset>>();
    context
        .scheduler()
        .onCompletion(
            AsyncLoops.startOnExecutor(
                context.scheduler(), () -> searches.findOffset(range, timestamp, result::isDone)),
            result::complete,
            failure -> {
              unreadablePartitions.recordFailedLookup(
                  range,
                  timestamp,
                  failure,
                  () -> searchRange(range, timestamp, null, () -> false));
              result.completeExceptionally(failure);
            });
    return result;
  }

  private CompletableFuture<SearchResult> searchRange(
      OffsetRange range,
      long timestamp,
      @Nullable SearchResult prefetched,
      BooleanSupplier cancelled) {
    return runWithIndex(
        range,
        0,
        index -> {
          if (prefetched != null && prefetched.isValidFor(index)) {
            return CompletableFuture.completedFuture(prefetched);
          }
          var liveRange =
              new OffsetRange(
                  range.partitionId(),
                  Math.max(range.startOffset(), index.logStartOffset()),
                  range.endOffset());
          return new TimestampSearch(
                  context.scheduler(),
                  searchExecutor,
                  indexReader,
                  extents,
                  liveRange,
                  timestamp,
                  new Requester(true, cancelled, 0))
              .findOffset(index)
              .thenApply(
                  match -> new SearchResult(match, index.logStartOffset(), index.history().root()));
        });
  }

  /** Reports the latency of a Produce request, from any thread. */
  public void recordProduceLatency(long latencyNs) {
    rateLimit.recordProduceLatency(latencyNs);
  }

  /** See {@link ReadRateLimit#recordLagGrowth}. */
  public void recordLagGrowth(long sizeBytes) {
    rateLimit.recordLagGrowth(sizeBytes);
  }

  /**
   * Returns the size below which a lack of headroom does not shrink a cache of {@code maxBytes}.
   */
  public static long getMinCacheBytes(long maxBytes) {
    return maxBytes / 4;
  }

  /**
   * Makes the cache grow by no more than {@code headroomBytes}, and shrink while they are negative.
   * Any thread may call this.
   */
  public void setCacheHeadroom(LongSupplier headroomBytes) {
    context.scheduler().execute(() -> extents.setHeadroom(headroomBytes));
  }

  /** Loads the indexes that an upload has changed, before the controllers can stop. Thread-safe. */
  public void reloadIndexes(List<Long> partitionIds) {
    context
        .scheduler()
        .execute(
            () ->
                partitionIds.forEach(
                    partitionId -> {
                      var _ = indexes.loadIndex(partitionId);
                    }));
  }

  /** Shrinks the cache by {@code sizeBytes} until the next call. Any thread may call this. */
  public void setReservedBytes(long sizeBytes) {
    context.scheduler().execute(() -> extents.setReservedBytes(sizeBytes));
  }

  /** Empties the caches. Called on the scheduler. */
  public void close() {
    closed = true;
    unreadablePartitions.close();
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
