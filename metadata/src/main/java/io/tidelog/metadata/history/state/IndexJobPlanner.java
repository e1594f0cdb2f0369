package io.tidelog.metadata.history.state;

import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.HistoryHost;
import io.tidelog.metadata.history.IndexRoot.FirstExtent;
import io.tidelog.metadata.history.JobInputs;
import io.tidelog.metadata.history.JobKey;
import io.tidelog.metadata.history.MaintenanceJob;
import io.tidelog.metadata.history.MaintenanceJob.IndexUpdate;
import io.tidelog.metadata.history.MaintenanceJob.IndexedPartition;
import io.tidelog.metadata.history.MaintenancePolicy;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.PartitionHistory;
import io.tidelog.metadata.history.PartitionIndex;
import io.tidelog.metadata.history.RetentionPolicy;
import io.tidelog.metadata.history.ShardHeader;
import io.tidelog.metadata.history.UsageEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a shard's root object is rewritten. A shard with nothing to do costs no request.
 *
 * <p>An object is found dead only by an update of its own shard, so a release makes that update due
 * soon. It applies no retention, whose releases would otherwise keep all shards due. The intervals
 * of retention are fixed, so that all shards release together and few such updates follow.
 */
final class IndexJobPlanner {
  /** A staged extent that has this many recent extents after it is folded without a merge. */
  private static final int MAX_BLOCKED_EXTENT_COUNT = 64;

  private static final int MAX_PENDING_OBJECT_COUNT = 2048;
  private static final int MAX_MERGED_CHANGE_COUNT = 50_000;

  private final HistoryHost host;
  private final IndexTable indexes;
  private final ObjectRegistry objects;
  private final JobTable jobs;

  IndexJobPlanner(HistoryHost host, IndexTable indexes, ObjectRegistry objects, JobTable jobs) {
    this.host = host;
    this.indexes = indexes;
    this.objects = objects;
    this.jobs = jobs;
  }

  @Nullable IndexUpdate planJob(int shard, MaintenancePolicy policy, long timeMs) {
    ShardHeader header = indexes.getHeader(shard);
    Collection<UsageEntry> changes = objects.getUsageChanges(shard);
    boolean full =
        header.addedExtentCount() >= policy.foldExtentCount()
            || changes.size() >= MAX_PENDING_OBJECT_COUNT;
    boolean appliesRetention =
        full || timeMs / policy.indexIntervalMs() != header.foldTimeMs() / policy.indexIntervalMs();
    boolean mergesReleases =
        JobPlanner.hasElapsed(policy.getReleaseIntervalMs(), header.foldTimeMs(), timeMs)
            && changes.stream().anyMatch(IndexJobPlanner::mayReleaseLastBlock);
    if (!appliesRetention && !mergesReleases) {
      return null;
    }
    List<PartitionIndex> unreserved = new ArrayList<>();
    Map<Long, BlockLocation> reservedRoots = new TreeMap<>();
    for (PartitionHistory history : indexes.getHistories(shard)) {
      if (jobs.findReservation(history.partitionId()) == null) {
        unreserved.add(indexes.describePartition(history.partitionId()));
      } else if (history.root() != null && header.containsBlock(history.root().location())) {
        reservedRoots.put(history.partitionId(), history.root().location());
      }
    }
    var policies = new PolicyCache(host);
    boolean trims =
        appliesRetention
            && JobPlanner.hasElapsed(policy.getEraseStepMs(), header.trimTimeMs(), timeMs)
            && unreserved.stream().anyMatch(PartitionIndex::needsTrim);
    boolean due =
        full
            || trims
            || header.hasUnknownReleases()
            || (JobPlanner.hasElapsed(policy.getEraseStepMs(), header.foldTimeMs(), timeMs)
                && hasObjectOfFormerWriter(header, changes))
            || changes.stream()
                .anyMatch(change -> change.liveBytes() <= 0 || change.releasedBytes() > 0)
            || unreserved.stream()
                .anyMatch(
                    index ->
                        hasExpiredExtent(index, policies.getPolicy(index.history()), timeMs)
                            || (appliesRetention
                                && mayHideExtent(index, policies.findVisibleLog(index), timeMs)));
    if (!due) {
      return null;
    }
    Set<ObjectId> mergingIds = jobs.listReservedObjects(JobKey.Kind.OBJECT_MERGE);
    Set<ObjectId> stagedIds = new TreeSet<>();
    List<IndexedPartition> partitions = new ArrayList<>();
    for (PartitionIndex index : unreserved) {
      List<Extent> folded = selectFoldedExtents(index, trims && index.needsTrim(), mergingIds);
      stagedIds.addAll(objects.listStagedIds(folded));
      RetentionPolicy retention = policies.getPolicy(index.history());
      partitions.add(
          new IndexedPartition(
              index,
              appliesRetention ? retention : retention.withoutRetentionLimits(),
              folded.size(),
              policies.getGraceMs(index.history()),
              appliesRetention ? policies.findVisibleLog(index) : null));
    }
    return new IndexUpdate(
        new JobInputs(
            new JobKey(JobKey.Kind.INDEX_UPDATE, shard),
            header.revision(),
            List.copyOf(stagedIds),
            0),
        header,
        partitions,
        reservedRoots,
        changes.stream().limit(MAX_MERGED_CHANGE_COUNT).toList(),
        trims,
        indexes.getShardCount());
  }

  /** A change with a sizeBytes is the whole usage of an object that no usage table has yet. */
  private static boolean mayReleaseLastBlock(UsageEntry change) {
    return change.liveBytes() < 0 || (change.liveBytes() == 0 && change.sizeBytes() > 0);
  }

  /**
   * Such a writer may have run release 0.1.0, which did not count releasedBytes, or a release that
   * copied its counts into the usage table.
   */
  private boolean hasObjectOfFormerWriter(ShardHeader header, Collection<UsageEntry> changes) {
    Set<Long> writerEpochs = host.getWriterEpochs();
    BlockLocation table = header.usageTable();
    return (table != null && !writerEpochs.contains(table.objectId().writerEpoch()))
        || changes.stream()
            .anyMatch(change -> !writerEpochs.contains(change.objectId().writerEpoch()));
  }

  private static boolean hasExpiredExtent(
      PartitionIndex index, RetentionPolicy policy, long timeMs) {
    FirstExtent first = requireNonNull(index.history().findFirstExtent());
    long totalSizeBytes =
        policy.retentionBytes() == Long.MAX_VALUE ? 0 : index.history().computeDataSizeBytes();
    return first.endOffset() <= index.logStartOffset()
        || (first.endOffset() <= index.getUploadedOffset()
            && policy.isExpired(first, totalSizeBytes, timeMs));
  }

  /** Only the root page says whether an extent that follows hidden ones has expired. */
  private static boolean mayHideExtent(
      PartitionIndex index, MaintenanceJob.@Nullable VisibleLog visible, long timeMs) {
    return visible != null
        && (visible.startOffset() >= requireNonNull(index.history().findFirstExtent()).endOffset()
            || hasExpiredExtent(index, visible.policy(), timeMs));
  }

  /** Stops at a staged extent, unless it blocks too many others or is the one to trim. */
  private List<Extent> selectFoldedExtents(
      PartitionIndex index, boolean trims, Set<ObjectId> mergingIds) {
    List<Extent> foldable = index.decodeFoldableExtents();
    int foldCount = 0;
    for (Extent extent : foldable) {
      ObjectId objectId = extent.location().objectId();
      boolean required =
          foldable.size() - foldCount > MAX_BLOCKED_EXTENT_COUNT
              || (trims && extent.startOffset() <= index.logStartOffset());
      if (objects.isStaged(objectId) && (!required || mergingIds.contains(objectId))) {
        break;
      }
      foldCount++;
    }
    return foldable.subList(0, foldCount);
  }
}
