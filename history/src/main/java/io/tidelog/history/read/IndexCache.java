package io.tidelog.history.read;

import static java.util.Objects.requireNonNull;

import io.tidelog.common.Scheduler;
import io.tidelog.history.HistoryContext;
import io.tidelog.metadata.history.PartitionIndex;
import io.tidelog.metadata.protocol.ControllerClient;
import io.tidelog.metadata.protocol.HistoryQuery;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Caches the controller's index of each partition for a few seconds, and batches the queries for
 * them. Confined to the scheduler, on which its futures complete.
 */
final class IndexCache {
  /** Bounds how long readers keep seeing records that key compaction has removed. */
  private static final long TIME_TO_LIVE_NS = TimeUnit.SECONDS.toNanos(5);

  private static final int ENTRY_OVERHEAD_BYTES = 512;
  private static final int MAX_QUERY_PARTITION_COUNT = 512;

  private record Entry(PartitionIndex index, long loadTimeNs) {
    long getWeightBytes() {
      return (long) index.history().recentExtents().length + ENTRY_OVERHEAD_BYTES;
    }
  }

  private final Scheduler scheduler;
  private final ControllerClient controller;
  private final long capacityBytes;
  private final LinkedHashMap<Long, Entry> entries = new LinkedHashMap<>();

  /** Loads whose query has not been sent, so that its answer is newer than their request. */
  private final LinkedHashMap<Long, CompletableFuture<PartitionIndex>> queuedLoads =
      new LinkedHashMap<>();

  private long usedBytes;
  private boolean querying;

  IndexCache(HistoryContext context, long capacityBytes) {
    scheduler = context.scheduler();
    controller = context.controller();
    this.capacityBytes = capacityBytes;
  }

  /** Returns the cached index, or null. */
  @Nullable PartitionIndex findIndex(long partitionId) {
    Entry entry = entries.get(partitionId);
    return entry == null || scheduler.getTimeNs() - entry.loadTimeNs() > TIME_TO_LIVE_NS
        ? null
        : entry.index();
  }

  /** Returns an index that includes every command that was committed before this call. */
  CompletableFuture<PartitionIndex> loadIndex(long partitionId) {
    if (!querying) {
      querying = true;
      scheduler.execute(this::sendQuery);
    }
    return queuedLoads.computeIfAbsent(partitionId, _ -> new CompletableFuture<>());
  }

  private void sendQuery() {
    querying = !queuedLoads.isEmpty();
    if (!querying) {
      return;
    }
    List<Long> partitionIds =
        queuedLoads.keySet().stream().limit(MAX_QUERY_PARTITION_COUNT).toList();
    List<CompletableFuture<PartitionIndex>> loads =
        partitionIds.stream().map(id -> requireNonNull(queuedLoads.remove(id))).toList();
    scheduler.onCompletion(
        controller.runQuery(new HistoryQuery.DescribeIndexes(partitionIds)),
        result -> {
          for (int index = 0; index < loads.size(); index++) {
            storeIndex(result.indexes().get(index));
            loads.get(index).complete(result.indexes().get(index));
          }
          sendQuery();
        },
        failure -> {
          loads.forEach(load -> load.completeExceptionally(failure));
          sendQuery();
        });
  }

  private void storeIndex(PartitionIndex index) {
    var entry = new Entry(index, scheduler.getTimeNs());
    Entry previous = entries.putLast(index.history().partitionId(), entry);
    usedBytes += entry.getWeightBytes() - (previous == null ? 0 : previous.getWeightBytes());
    while (usedBytes > capacityBytes) {
      usedBytes -= entries.pollFirstEntry().getValue().getWeightBytes();
    }
  }
}
