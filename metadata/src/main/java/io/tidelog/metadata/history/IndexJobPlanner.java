package io.tidelog.metadata.history;

import io.tidelog.metadata.history.IndexRoot.CleanerState;
import io.tidelog.metadata.history.IndexRoot.FirstExtent;
import io.tidelog.metadata.history.MaintenanceJob.IndexUpdate;
import io.tidelog.metadata.history.MaintenanceJob.IndexedPartition;
import io.tidelog.metadata.model.PartitionIds;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides when a shard's root object is rewritten. A shard with nothing to do costs no request. */
final class IndexJobPlanner {
  /** A staged extent that has this many recent extents after it is folded without compaction. */
  private static final int MAX_BLOCKED_EXTENT_COUNT = 64;

  private static final int MAX_PENDING_OBJECT_COUNT = 2048;
  private static final int MAX_MERGED_CHANGE_COUNT = 50_000;

  private final HistoryHost host;
  private final IndexTable indexes;
  private final ObjectRegistry objects;

  IndexJobPlanner(HistoryHost host, IndexTable indexes, ObjectRegistry objects) {
    this.host = host;
    this.indexes = indexes;
    this.objects = objects;
  }

  @Nullable IndexUpdate planJob(int shard, MaintenancePolicy policy, long timeMs) {
    ShardHeader header = indexes.getHeader(shard);
    Collection<LedgerEntry> changes = objects.getLedgerChanges(shard);
    boolean full =
        header.addedExtentCount() >= policy.foldExtentCount()
            || changes.size() >= MAX_PENDING_OBJECT_COUNT;
    boolean mayFold =
        full || JobPlanner.hasElapsed(policy.indexIntervalMs(), header.foldTimeMs(), timeMs);

    Map<Integer, RetentionPolicy> policies = new HashMap<>();
    Function<PartitionHistory, RetentionPolicy> getPolicy =
        history ->
            policies.computeIfAbsent(
                PartitionIds.getTopicNumber(history.partitionId()),
                number -> RetentionPolicy.of(host.findTopic(number)));
    Collection<PartitionHistory> histories = indexes.getHistories(shard);
    boolean foldDue =
        full
            || (mayFold
                && (changes.stream().anyMatch(change -> change.liveBytes() <= 0)
                    || histories.stream()
                        .anyMatch(
                            history -> needsFold(history, getPolicy.apply(history), timeMs))));
    List<Long> cleanedIds = List.of();
    // Cleaning alternates with folding, so that neither starves the other.
    if (JobPlanner.hasElapsed(policy.indexIntervalMs(), header.cleanTimeMs(), timeMs)
        && (!foldDue || header.cleanTimeMs() < header.foldTimeMs())) {
      cleanedIds =
          histories.stream()
              .filter(history -> needsCleaning(history, getPolicy.apply(history), timeMs))
              .map(PartitionHistory::partitionId)
              .toList();
    }
    if (!foldDue && cleanedIds.isEmpty()) {
      return null;
    }
    boolean folds = cleanedIds.isEmpty();
    return new IndexUpdate(
        shard,
        header,
        histories.stream()
            .map(history -> planPartition(history, getPolicy.apply(history), folds, timeMs))
            .toList(),
        changes.stream().limit(MAX_MERGED_CHANGE_COUNT).toList(),
        cleanedIds);
  }

  private boolean needsFold(PartitionHistory history, RetentionPolicy policy, long timeMs) {
    PartitionIndex index = indexes.describePartition(history.partitionId());
    IndexRoot root = history.root();
    FirstExtent first =
        root != null
            ? root.firstExtent()
            : FirstExtent.of(history.decodeRecentExtents().getFirst());
    long totalSizeBytes =
        policy.retentionBytes() == Long.MAX_VALUE ? 0 : history.computeDataSizeBytes();
    return first.endOffset() <= index.logStartOffset()
        || (first.endOffset() <= index.getUploadedOffset()
            && policy.isExpired(first, totalSizeBytes, timeMs))
        || needsFoldForCleaning(index, policy, timeMs);
  }

  /** Returns whether cleaning would be due if the recent extents were in the index. */
  private static boolean needsFoldForCleaning(
      PartitionIndex index, RetentionPolicy policy, long timeMs) {
    if (!policy.compacted()) {
      return false;
    }
    List<Extent> foldable = getUploadedExtents(index);
    if (foldable.isEmpty()) {
      return false;
    }
    IndexRoot root = index.history().root();
    CleanerState state = root == null ? null : root.cleanerState();
    long indexedDirtyBytes = state != null ? state.dirtySizeBytes() : 0;
    long firstDirtyTimestamp =
        state != null && indexedDirtyBytes > 0
            ? state.firstDirtyTimestamp()
            : foldable.getFirst().maxTimestamp();
    return policy.isCleaningDue(
        indexedDirtyBytes + IndexEntries.sumDataSizeBytes(foldable),
        index.history().computeDataSizeBytes(),
        timeMs - firstDirtyTimestamp);
  }

  private static boolean needsCleaning(
      PartitionHistory history, RetentionPolicy policy, long timeMs) {
    IndexRoot root = history.root();
    if (root == null || !policy.compacted()) {
      return false;
    }
    CleanerState state =
        root.cleanerState() != null
            ? root.cleanerState()
            : new CleanerState(
                0, root.dataSizeBytes(), root.firstExtent().maxTimestamp(), Long.MAX_VALUE);
    return timeMs >= state.deleteHorizonMs()
        || policy.isCleaningDue(
            state.dirtySizeBytes(), root.dataSizeBytes(), timeMs - state.firstDirtyTimestamp());
  }

  private IndexedPartition planPartition(
      PartitionHistory history, RetentionPolicy policy, boolean folds, long timeMs) {
    PartitionIndex index = indexes.describePartition(history.partitionId());
    List<Extent> foldable = folds ? getUploadedExtents(index) : List.of();
    int forcedCount =
        needsFoldForCleaning(index, policy, timeMs)
            ? foldable.size()
            : foldable.size() - MAX_BLOCKED_EXTENT_COUNT;
    Set<ObjectId> stagedIds = new TreeSet<>();
    int foldCount = 0;
    for (Extent extent : foldable) {
      if (objects.isStaged(extent.location().objectId())) {
        if (foldCount >= forcedCount) {
          break;
        }
        stagedIds.add(extent.location().objectId());
      }
      foldCount++;
    }
    return new IndexedPartition(index, policy, foldCount, List.copyOf(stagedIds));
  }

  /** Returns the recent extents before the first tail, between which no extent can be added. */
  private static List<Extent> getUploadedExtents(PartitionIndex index) {
    List<Extent> recent = index.history().decodeRecentExtents();
    return recent.subList(0, IndexEntries.findFirstEndingAfter(recent, index.getUploadedOffset()));
  }
}
