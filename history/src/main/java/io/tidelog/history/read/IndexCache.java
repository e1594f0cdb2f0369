package io.tidelog.history.read;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidelog.common.Scheduler;
import io.tidelog.history.cleaner.PassTimes;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.metadata.history.PartitionIndex;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.ViewComparison;
import io.tidelog.metadata.protocol.ControllerClient;
import io.tidelog.metadata.protocol.HistoryQuery;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Caches the controller's index of each partition, and batches the queries for them. It always
 * holds those of the partitions that this broker owns, so that reads continue while no controller
 * leads. Confined to the scheduler, on which its futures complete.
 */
final class IndexCache {
  private static final long TIME_TO_LIVE_NS =
      TimeUnit.MILLISECONDS.toNanos(PassTimes.INDEX_TIME_TO_LIVE_MS);

  /**
   * After this wait for the controller, a read uses an index that has exceeded its time to live.
   */
  private static final long QUERY_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int ENTRY_OVERHEAD_BYTES = 512;
  private static final int MAX_QUERY_PARTITION_COUNT = 512;

  private record Entry(PartitionIndex index, long loadTimeNs) {
    long getWeightBytes() {
      return (long) index.history().recentExtents().length + ENTRY_OVERHEAD_BYTES;
    }
  }

  private final Scheduler scheduler;
  private final ControllerClient controller;
  private final Supplier<ClusterView> view;
  private final long capacityBytes;

  // In the order of their loads. Only the other entries are evicted.
  private final LinkedHashMap<Long, Entry> ownedEntries = new LinkedHashMap<>();
  private final LinkedHashMap<Long, Entry> otherEntries = new LinkedHashMap<>();

  /** The owned partitions whose index {@link #refreshIndexes} has yet to find current. */
  private final Set<Long> unverifiedIds = new LinkedHashSet<>();

  /** Loads whose query has not been sent, so that its answer is newer than their request. */
  private final LinkedHashMap<Long, CompletableFuture<PartitionIndex>> queuedLoads =
      new LinkedHashMap<>();

  /** The view that decides which partitions are owned. */
  private ClusterView comparedView = ClusterView.EMPTY;

  private long queryStartTimeNs;
  private long usedBytes;
  private boolean querying;

  IndexCache(HistoryContext context, long capacityBytes) {
    scheduler = context.scheduler();
    controller = context.controller();
    view = context.view();
    this.capacityBytes = capacityBytes;
  }

  /**
   * Returns the cached index if it is {@code sufficient} and either recent or all that is
   * available.
   */
  CompletableFuture<PartitionIndex> getIndex(
      long partitionId, Predicate<PartitionIndex> sufficient) {
    Entry entry = findEntry(partitionId);
    if (entry == null
        || predatesLeader(entry.index())
        || isCompactedElsewhere(partitionId)
        || !sufficient.test(entry.index())) {
      return loadIndex(partitionId);
    }
    long timeNs = scheduler.getTimeNs();
    if (timeNs - entry.loadTimeNs() <= TIME_TO_LIVE_NS
        || (querying && timeNs - queryStartTimeNs > QUERY_TIMEOUT_NS)) {
      return CompletableFuture.completedFuture(entry.index());
    }
    CompletableFuture<PartitionIndex> index = loadIndex(partitionId).copy();
    scheduler.scheduleNs(
        QUERY_TIMEOUT_NS,
        () -> index.complete(requireNonNullElse(findEntry(partitionId), entry).index()));
    return index;
  }

  /** Loads each owned partition's index that lacks an upload or is older than {@code maxAgeNs}. */
  void refreshIndexes(long maxAgeNs) {
    ClusterView previous = comparedView;
    comparedView = view.get();
    ViewComparison.visitChangedPartitions(
        previous,
        comparedView,
        (partitionId, before, after) -> {
          if (isOwned(after)) {
            unverifiedIds.add(partitionId);
          } else if (isOwned(before)) {
            unverifiedIds.remove(partitionId);
            Entry entry = ownedEntries.remove(partitionId);
            if (entry != null) {
              otherEntries.put(partitionId, entry);
            }
          }
        });
    unverifiedIds.removeIf(this::hasCurrentTails);
    for (long partitionId : unverifiedIds) {
      var _ = loadIndex(partitionId);
    }
    long timeNs = scheduler.getTimeNs();
    for (Entry entry : ownedEntries.values()) {
      if (timeNs - entry.loadTimeNs() <= maxAgeNs) {
        break;
      }
      var _ = loadIndex(entry.index().history().partitionId());
    }
  }

  /** An entry from before the partition was owned is loaded again. */
  private boolean hasCurrentTails(long partitionId) {
    Partition partition = requireNonNull(comparedView.findPartition(partitionId));
    Entry entry = ownedEntries.get(partitionId);
    return entry == null
        ? !otherEntries.containsKey(partitionId)
            && partition.tails().getLast().startOffset() <= partition.getRetainedStartOffset()
        : entry.index().tails().equals(partition.tails());
  }

  private static boolean isOwned(@Nullable Partition partition) {
    return partition != null && !partition.tails().isEmpty();
  }

  private @Nullable Entry findEntry(long partitionId) {
    Entry entry = ownedEntries.get(partitionId);
    return entry != null ? entry : otherEntries.get(partitionId);
  }

  /** Returns an index that includes every command that was committed before this call. */
  CompletableFuture<PartitionIndex> loadIndex(long partitionId) {
    if (!querying) {
      querying = true;
      queryStartTimeNs = scheduler.getTimeNs();
      scheduler.execute(this::sendQuery);
    }
    return queuedLoads.computeIfAbsent(partitionId, _ -> new CompletableFuture<>());
  }

  /** Another owner may have served a later compaction, whose removed keys must not return. */
  private boolean predatesLeader(PartitionIndex index) {
    Partition partition = view.get().findPartition(index.history().partitionId());
    return partition != null
        && !partition.tails().isEmpty()
        && !index.tails().isEmpty()
        && index.tails().getLast().leaderEpoch() < partition.tails().getLast().leaderEpoch();
  }

  /**
   * The owner, or another reader, may have served a later compaction. Nor do the horizons of
   * tombstones wait for a reader that reaches no controller, so it never uses a cached index.
   */
  private boolean isCompactedElsewhere(long partitionId) {
    ClusterView current = view.get();
    Topic topic = current.findTopic(partitionId);
    return topic != null && topic.mayBeCompacted() && !isOwned(current.findPartition(partitionId));
  }

  private void sendQuery() {
    querying = !queuedLoads.isEmpty();
    if (!querying) {
      return;
    }
    queryStartTimeNs = scheduler.getTimeNs();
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
          evictIndexes();
          sendQuery();
        },
        failure -> {
          loads.forEach(load -> load.completeExceptionally(failure));
          sendQuery();
        });
  }

  private void storeIndex(PartitionIndex index) {
    var entry = new Entry(index, scheduler.getTimeNs());
    long partitionId = index.history().partitionId();
    Entry previous = findEntry(partitionId);
    if (isOwned(comparedView.findPartition(partitionId))) {
      otherEntries.remove(partitionId);
      ownedEntries.putLast(partitionId, entry);
    } else {
      otherEntries.putLast(partitionId, entry);
    }
    usedBytes += entry.getWeightBytes() - (previous == null ? 0 : previous.getWeightBytes());
  }

  private void evictIndexes() {
    while (usedBytes > capacityBytes && !otherEntries.isEmpty()) {
      usedBytes -= otherEntries.pollFirstEntry().getValue().getWeightBytes();
    }
  }
}
