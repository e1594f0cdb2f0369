package io.tidelog.metadata.history;

import io.tidelog.common.codec.Tag;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Work for a broker, planned from one version of the controller's state. A job holds no lease: if
 * two brokers run the same one, the second commit is refused.
 */
public sealed interface MaintenanceJob {
  /** Returns a number that the jobs of one kind and shard share. */
  default int getQueue() {
    return switch (this) {
      case Deletion _ -> Deletion.QUEUE;
      case Compaction _ -> Compaction.QUEUE;
      case IndexUpdate update -> update.shard();
      case OrphanScan scan -> Shards.COUNT + scan.shard();
    };
  }

  /**
   * Merges the small extents of staged objects.
   *
   * @param partitions each with only its live extents in the inputs
   */
  @Tag(1)
  record Compaction(List<ObjectId> inputs, List<PartitionExtents> partitions)
      implements MaintenanceJob {
    static final int QUEUE = -1;
  }

  /** Extents of one partition, in {@link IndexCodec}'s encoding. */
  record PartitionExtents(long partitionId, byte[] extents) {}

  /**
   * Rewrites a shard's root object, applying retention and the ledger's changes.
   *
   * @param cleanedPartitionIds the partitions to compact by key. If empty, the job folds recent
   *     extents into the index instead
   */
  @Tag(2)
  record IndexUpdate(
      int shard,
      ShardHeader header,
      List<IndexedPartition> partitions,
      List<LedgerEntry> ledgerChanges,
      List<Long> cleanedPartitionIds)
      implements MaintenanceJob {}

  /**
   * One partition of an {@link IndexUpdate}.
   *
   * @param foldCount the number of recent extents to fold
   * @param stagedObjectIds the staged objects that those extents are in
   */
  record IndexedPartition(
      PartitionIndex index,
      RetentionPolicy policy,
      int foldCount,
      List<ObjectId> stagedObjectIds) {}

  /** Deletes dead objects from the store. */
  @Tag(3)
  record Deletion(List<ObjectId> objectIds) implements MaintenanceJob {
    public static final int MAX_OBJECT_COUNT = 1000;
    static final int QUEUE = -2;
  }

  /**
   * Deletes the objects of a shard that are not committed and never will be.
   *
   * @param knownObjectIds committed objects that the ledger may not list
   * @param commitBoundaries the lowest sequence that each current writer epoch can commit. Any
   *     other epoch up to {@code lastEpoch} can commit nothing
   */
  @Tag(4)
  record OrphanScan(
      int shard,
      @Nullable BlockLocation ledger,
      List<ObjectId> knownObjectIds,
      Map<Long, Long> commitBoundaries,
      long lastEpoch)
      implements MaintenanceJob {
    /** Returns whether no command after this job's snapshot can commit the object. */
    public boolean isBelowCommitBoundary(ObjectId objectId) {
      return objectId.writerEpoch() <= lastEpoch
          && objectId.sequence()
              < commitBoundaries.getOrDefault(objectId.writerEpoch(), Long.MAX_VALUE);
    }
  }
}
