package io.tidelog.metadata.history;

import io.tidelog.common.codec.Tag;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Work for a broker, planned from one version of the controller's state. */
public sealed interface MaintenanceJob {
  /** Returns what the broker has to reserve before it runs the job. */
  JobInputs inputs();

  /**
   * Merges the small extents of staged objects.
   *
   * @param partitions each with only its live extents in the inputs
   */
  @Tag(1)
  record ObjectMerge(JobInputs inputs, List<PartitionExtents> partitions)
      implements MaintenanceJob {}

  /** Extents of one partition, in {@link IndexCodec}'s encoding. */
  record PartitionExtents(long partitionId, byte[] extents) {}

  /**
   * Rewrites a shard's root object: folds recent extents, and applies retention and the usage
   * changes.
   *
   * @param reservedRoots by partition id, the root pages that key compaction has reserved. They are
   *     copied unchanged
   * @param trims whether to remove the deleted records from each partition's first extent
   */
  @Tag(2)
  record IndexUpdate(
      JobInputs inputs,
      ShardHeader header,
      List<IndexedPartition> partitions,
      Map<Long, BlockLocation> reservedRoots,
      List<UsageEntry> usageChanges,
      boolean trims,
      int shardCount)
      implements MaintenanceJob {}

  /**
   * A partition whose root page a job replaces.
   *
   * @param policy keeps the records that a restoration may need
   * @param foldCount the number of recent extents to fold
   * @param graceMs how long the records below the index's logStartOffset were kept after their
   *     deletion
   * @param visible null unless retention may remove more of what clients see than {@code policy}
   *     does
   */
  record IndexedPartition(
      PartitionIndex index,
      RetentionPolicy policy,
      int foldCount,
      long graceMs,
      @Nullable VisibleLog visible) {}

  /** The part of a partition that clients see, and the topic's current policy. */
  record VisibleLog(long startOffset, RetentionPolicy policy) {}

  /** Deletes dead objects from the store. */
  @Tag(3)
  record Deletion(List<ObjectId> objectIds) implements MaintenanceJob {
    public static final int MAX_OBJECT_COUNT = 1000;

    @Override
    public JobInputs inputs() {
      return JobInputs.of(JobKey.Kind.DELETION, 0);
    }
  }

  /**
   * Deletes the objects of a shard that are not committed and never will be.
   *
   * @param knownObjectIds committed objects that the usage table may not list
   * @param commitBoundaries the lowest sequence that each current writer epoch can commit. Any
   *     other epoch up to {@code lastEpoch} can commit nothing
   */
  @Tag(4)
  record OrphanScan(
      int shard,
      @Nullable BlockLocation usageTable,
      List<ObjectId> knownObjectIds,
      Map<Long, Long> commitBoundaries,
      long lastEpoch,
      int shardCount)
      implements MaintenanceJob {
    @Override
    public JobInputs inputs() {
      return JobInputs.of(JobKey.Kind.ORPHAN_SCAN, shard);
    }

    /** Returns whether no command after this job's snapshot can commit the object. */
    public boolean isBelowCommitBoundary(ObjectId objectId) {
      return objectId.writerEpoch() <= lastEpoch
          && objectId.sequence()
              < commitBoundaries.getOrDefault(objectId.writerEpoch(), Long.MAX_VALUE);
    }
  }

  /**
   * Runs one pass of key compaction over one partition. A result with a new delete horizon must
   * reach the leader within {@code timeoutMs}.
   *
   * @param outageMs how much later horizons expire, because brokers may have served an outdated
   *     index. The leader sets it
   */
  @Tag(5)
  record KeyCompaction(JobInputs inputs, IndexedPartition partition, long timeoutMs, long outageMs)
      implements MaintenanceJob {}

  /**
   * Rewrites a group's objects without the blocks that were released by {@code maxReleaseTimeMs}.
   *
   * @param usageChanges those that the usage table does not have yet
   * @param availableMs the time that one broker can spend on all of these objects
   */
  @Tag(6)
  record Erasure(
      int group,
      int shardCount,
      ShardHeader header,
      List<UsageEntry> usageChanges,
      long maxReleaseTimeMs,
      long availableMs,
      boolean late)
      implements MaintenanceJob {
    @Override
    public JobInputs inputs() {
      return new JobInputs(new JobKey(JobKey.Kind.ERASURE, group), 0, List.of(), 0, late);
    }
  }
}
