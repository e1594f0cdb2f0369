package io.tidelog.metadata.protocol;

import io.tidelog.common.codec.Tag;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.IndexRoot;
import io.tidelog.metadata.history.LedgerEntry;
import io.tidelog.metadata.history.MaintenanceJob.PartitionExtents;
import io.tidelog.metadata.history.ObjectId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Commands that change which objects are part of the log. A writer commits its objects in sequence
 * order, one command at a time, so a command below its commit boundary is a repetition, which
 * succeeds and changes nothing. {@code timeMs} is the broker's wall time; it only paces jobs.
 */
public sealed interface HistoryCommand extends Command {
  /** An object that has been written. {@code staged} objects await compaction. */
  record NewObject(ObjectId objectId, int sizeBytes, boolean staged) {}

  /** Contiguous extents of one tail, in IndexCodec's encoding. */
  record TailExtents(long partitionId, int leaderEpoch, byte[] extents) {}

  /**
   * Adds the extents from each tail's startOffset on, if they include it, and raises it. The others
   * are obsolete.
   */
  @Tag(201)
  record CommitFlush(
      long walEpoch,
      long holderEpoch,
      long timeMs,
      List<NewObject> objects,
      List<TailExtents> tails)
      implements HistoryCommand {}

  /**
   * Replaces recent extents in {@code inputs} by merged ones. A merged extent is ignored if one of
   * its parts is no longer recent. Afterwards no input is staged.
   */
  @Tag(202)
  record CommitCompaction(
      long brokerEpoch,
      long timeMs,
      List<ObjectId> inputs,
      List<NewObject> objects,
      List<PartitionExtents> partitions)
      implements HistoryCommand {}

  /**
   * Replaces a shard's root object. Refused if its generation has changed, or if one of {@code
   * foldedStagedObjectIds} is no longer staged.
   *
   * @param objects every object that the job wrote, in sequence order
   * @param ledgerChanges the change to the controller's pending ledger changes: the new and the
   *     released blocks, minus the changes that the job merged
   * @param deadObjectIds the objects that left the ledger
   */
  @Tag(203)
  record CommitIndex(
      long brokerEpoch,
      long timeMs,
      int shard,
      long generation,
      boolean cleaned,
      List<ObjectId> objects,
      BlockLocation ledger,
      List<IndexChange> partitions,
      List<ObjectId> foldedStagedObjectIds,
      List<LedgerEntry> ledgerChanges,
      List<ObjectId> deadObjectIds)
      implements HistoryCommand {}

  /**
   * A partition's new root.
   *
   * @param foldedOffset the job has indexed or released the recent extents below this offset
   */
  record IndexChange(
      long partitionId, @Nullable IndexRoot root, long foldedOffset, long logStartOffset) {}

  /** Records that dead objects are gone from the store. */
  @Tag(204)
  record ForgetObjects(List<ObjectId> objectIds) implements HistoryCommand {}

  @Tag(205)
  record CompleteOrphanScan(int shard, long timeMs) implements HistoryCommand {}
}
