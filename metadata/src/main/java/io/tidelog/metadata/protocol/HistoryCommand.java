package io.tidelog.metadata.protocol;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.codec.Since;
import io.tidelog.common.codec.Tag;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.IndexRoot;
import io.tidelog.metadata.history.JobInputs;
import io.tidelog.metadata.history.MaintenanceJob.PartitionExtents;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.RetentionPolicy;
import io.tidelog.metadata.history.UsageEntry;
import io.tidelog.metadata.model.OpenTransaction;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Commands that change which objects are part of the log. Repeating one changes nothing. {@code
 * timeMs} is the cluster time.
 */
public sealed interface HistoryCommand extends Command {
  /**
   * An object that has been written. {@code staged} objects await a merge. {@code extentBytes}
   * excludes the footer.
   */
  record NewObject(ObjectId objectId, int sizeBytes, boolean staged, int extentBytes) {}

  /** Contiguous extents of one tail, in IndexCodec's encoding. */
  record TailExtents(
      long partitionId, int leaderEpoch, byte[] extents, List<OpenTransaction> openAtEnd) {}

  /**
   * Adds the extents from each tail's startOffset on, if they include it, and raises it. The others
   * are obsolete. A WAL's holder commits its objects in sequence order, one command at a time, so a
   * command below its commit boundary is a repetition.
   *
   * @param appendTimeMs an estimate of when the oldest record of the flush was appended
   * @param shardCount takes effect only in a cluster's first flush
   */
  @Tag(201)
  record CommitFlush(
      long walEpoch,
      long holderEpoch,
      long timeMs,
      List<NewObject> objects,
      List<TailExtents> tails,
      long appendTimeMs,
      int shardCount)
      implements HistoryCommand {}

  /**
   * Replaces recent extents in {@code inputs} by merged ones. A merged extent is ignored if one of
   * its parts is no longer recent. Afterwards no input is staged.
   */
  @Tag(202)
  record CommitMerge(
      long brokerEpoch,
      long timeMs,
      List<ObjectId> inputs,
      List<NewObject> objects,
      List<PartitionExtents> partitions)
      implements JobResult {}

  /**
   * Replaces a shard's root object. Refused if its generation has changed, or if one of {@code
   * foldedSmallExtentObjectIds} is no longer staged.
   *
   * @param cleaned true only in format version 1, for a job that compacted by key and folded
   *     nothing
   * @param objects the root object; in format version 1, every object that the job wrote
   * @param usageChanges the change to the controller's pending usage changes: the new and the
   *     released blocks, minus the changes that the job merged
   * @param unlinkedObjectIds the objects that left the usage table
   * @param truncated whether expired extents remain, so that the next index job is due at once
   */
  @Tag(203)
  record CommitIndex(
      long brokerEpoch,
      long timeMs,
      int shard,
      long generation,
      boolean cleaned,
      List<ObjectId> objects,
      BlockLocation usageTable,
      List<IndexChange> partitions,
      List<ObjectId> foldedSmallExtentObjectIds,
      List<UsageEntry> usageChanges,
      List<ObjectId> unlinkedObjectIds,
      List<RootCopy> copiedRoots,
      boolean trimmed,
      List<Long> releaseTimesMs,
      boolean truncated)
      implements JobResult {}

  /**
   * A partition's new root.
   *
   * @param foldedOffset the job has indexed or released the recent extents below this offset
   * @param logStartOffset the new retained start
   * @param expired null unless further records have expired that stay in the index
   */
  record IndexChange(
      long partitionId,
      @Nullable IndexRoot root,
      long foldedOffset,
      long logStartOffset,
      @Nullable ExpiredRange expired) {
    public IndexChange(
        long partitionId, @Nullable IndexRoot root, long foldedOffset, long logStartOffset) {
      this(partitionId, root, foldedOffset, logStartOffset, null);
    }
  }

  /**
   * Offsets to hide, unless a restoration has meanwhile revealed some below {@code startOffset}.
   */
  @Since(FeatureLevel.RESTORABLE_DELETIONS)
  record ExpiredRange(long startOffset, long endOffset) {}

  /** Records that unlinked objects are gone from the store. */
  @Tag(204)
  record RemoveDeletedObjects(List<ObjectId> objectIds) implements JobResult {}

  @Tag(205)
  record CompleteOrphanScan(int shard, long timeMs) implements JobResult {}

  /** Moves a partition's root page, unless key compaction has replaced {@code source} meanwhile. */
  record RootCopy(long partitionId, BlockLocation source, BlockLocation target) {}

  /**
   * Replaces a partition's root after a pass of key compaction.
   *
   * @param dirtyTimeMs the new {@link io.tidelog.metadata.history.PartitionHistory#dirtyTimeMs}, if
   *     any record is still to be compacted
   * @param deadlineMs the cluster time after which the leader refuses this result, because its new
   *     delete horizons would be too early; or 0
   */
  @Tag(206)
  record CommitKeyCompaction(
      IndexChange change, List<UsageEntry> usageChanges, long dirtyTimeMs, long deadlineMs)
      implements JobResult {}

  /**
   * Records erased blocks. {@code oldestReleaseTimeMs} applies only to the usage table of {@code
   * generation}.
   */
  @Tag(207)
  record CompleteErasure(
      int group, long generation, List<UsageEntry> usageChanges, long oldestReleaseTimeMs)
      implements JobResult {}

  /**
   * The result in a {@link FinishJob}. Only a log of format version 1 has one as a command by
   * itself.
   */
  sealed interface JobResult extends HistoryCommand {}

  /**
   * Records an attempt and reserves its inputs. Refused if they have changed or are reserved.
   *
   * @param attemptId the worker's brokerEpoch, and a sequence above all that it has used
   */
  @Tag(208)
  record StartJob(ObjectId attemptId, long timeMs, JobInputs inputs) implements HistoryCommand {}

  /**
   * Ends an attempt, with either its result or the reason for its failure.
   *
   * @param nextSequence no later attempt of the worker has a lower sequence
   * @param policiesByTopicNumber the planned policies under which the result removes records. The
   *     leader refuses the command if a current policy keeps more
   */
  @Tag(209)
  record FinishJob(
      ObjectId attemptId,
      long nextSequence,
      long timeMs,
      @Nullable JobResult result,
      String failure,
      Map<Integer, RetentionPolicy> policiesByTopicNumber)
      implements HistoryCommand {
    public FinishJob(
        ObjectId attemptId,
        long nextSequence,
        long timeMs,
        @Nullable JobResult result,
        String failure) {
      this(attemptId, nextSequence, timeMs, result, failure, Map.of());
    }
  }

  /**
   * Forgets the crashes and failures of the jobs that are not running, so that they are due again.
   */
  @Tag(210)
  record RetryJobs() implements HistoryCommand {}

  /**
   * Records the size of a usage table that was rebuilt within the root object of {@code
   * generation}.
   */
  @Tag(211)
  record ReplaceUsageTable(int shard, long generation, BlockLocation location)
      implements HistoryCommand {}
}
