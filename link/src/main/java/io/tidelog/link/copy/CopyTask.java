package io.tidelog.link.copy;

import io.tidelog.link.PartitionProgress;
import io.tidelog.metadata.model.LostRange;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The copy of one partition, from its end at one moment until the log's thread cancels it. The
 * log's thread and the source client's share it.
 */
final class CopyTask {
  /** At {@code timeNs}, the source had no record from {@code offset} on. */
  record Checkpoint(long offset, long timeNs) {}

  final Topic topic;
  final long partitionId;
  final int partitionIndex;

  /** The end of the local log at the task's start. */
  final long initialEndOffset;

  final int initialSourceEpoch;

  volatile boolean cancelled;
  volatile long sourceEndOffset = -1;

  /** See {@link PartitionProgress.Evidence#verifiedEpoch}. */
  volatile int verifiedEpoch = PartitionProgress.Evidence.UNVERIFIED;

  /** The latest one up to which the batches have been read, if not yet appended. */
  volatile @Nullable Checkpoint checkpoint;

  /** Whether the source is reachable, and its new records will not be copied soon nevertheless. */
  volatile boolean lagging;

  /** Why the copy does not advance, or empty. */
  volatile String error = "";

  /** The partition's recorded ranges. The copy of the source's may start once they are here. */
  volatile List<LostRange> lostRanges = List.of();

  CopyTask(Topic topic, long partitionId, long initialEndOffset, int initialSourceEpoch) {
    this.topic = topic;
    this.partitionId = partitionId;
    this.initialEndOffset = initialEndOffset;
    this.initialSourceEpoch = initialSourceEpoch;
    partitionIndex = PartitionIds.getPartitionIndex(partitionId);
  }
}
