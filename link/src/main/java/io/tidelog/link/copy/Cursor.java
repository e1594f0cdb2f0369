package io.tidelog.link.copy;

import static java.util.Objects.requireNonNull;

import io.tidelog.link.source.SourceMetadata;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** How far a {@link CopyTask} has read the source. Confined to the source client's scheduler. */
final class Cursor {
  private static final long CHECKPOINT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  /** The link's manager has copied a changed setting by then. */
  private static final long MAX_RETENTION_AGE_NS = TimeUnit.MINUTES.toNanos(1);

  /** How long the source kept tombstones at {@code timeNs}. */
  record RetentionSample(long retentionMs, long timeNs) {}

  final CopyTask task;
  final TopicPartition topicPartition;
  final Uuid topicId;

  /** The end of the chunks that have been passed on. */
  long endOffset;

  /** A leader epoch that the source must end at {@code endOffset} or later, or -1. */
  int sourceEpoch;

  /** The offsets below are deleted in the source, or excluded from the copy. */
  long startOffset;

  /** The leader that the cursor waits for or reads from, or null until its next attempt. */
  SourceMetadata.@Nullable Leader leader;

  /** The leader epoch whose log is known to continue the copy, or -1. */
  int validatedEpoch = -1;

  /** Changes with each attempt, so that the responses to earlier ones are ignored. */
  int attemptNumber;

  int failureCount;

  /** How often in a row the source has answered with data that cannot be copied. */
  int uncopyableCount;

  /** Whether it reads on the connection for large responses. */
  boolean backfills;

  /** Null after each interruption, in which the topic's settings may not have been copied. */
  @Nullable RetentionSample retention;

  private CopyTask.@Nullable Checkpoint nextCheckpoint;

  Cursor(CopyTask task) {
    this.task = task;
    topicPartition = new TopicPartition(task.topic.name(), task.partitionIndex);
    topicId = SourceMetadata.getTopicId(task.topic);
    endOffset = task.initialEndOffset;
    sourceEpoch = task.initialSourceEpoch;
    startOffset = requireNonNull(task.topic.link()).getStartOffset(task.partitionIndex);
  }

  long getFetchOffset() {
    return Math.max(endOffset, startOffset);
  }

  /** See {@link Chunk#tombstoneRetentionMs}. */
  long getTombstoneRetentionMs(long nowNs) {
    return retention != null && nowNs - retention.timeNs() < MAX_RETENTION_AGE_NS
        ? retention.retentionMs()
        : Long.MAX_VALUE;
  }

  /** Follows each successful Fetch, which a session answers only for the changed partitions. */
  void recordSuccess(long requestTimeNs) {
    failureCount = 0;
    task.error = "";
    task.verifiedEpoch = requireNonNull(leader).epoch();
    if (task.sourceEndOffset < 0) {
      return;
    }
    CopyTask.Checkpoint last = task.checkpoint;
    if (nextCheckpoint == null
        && (last == null || requestTimeNs - last.timeNs() >= CHECKPOINT_INTERVAL_NS)) {
      nextCheckpoint = new CopyTask.Checkpoint(task.sourceEndOffset, requestTimeNs);
    }
    if (nextCheckpoint != null && endOffset >= nextCheckpoint.offset()) {
      task.checkpoint = nextCheckpoint;
      nextCheckpoint = null;
    }
  }
}
