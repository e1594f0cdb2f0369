package io.tidelog.link.copy;

import static java.util.Objects.requireNonNull;

import io.tidelog.common.Scheduler;
import io.tidelog.link.PartitionProgress;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.MirroredPartition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.ControllerClient;
import io.tidelog.metadata.protocol.LinkCommand;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An owned partition of an unpromoted topic. Confined to the log's thread. */
final class LinkedPartition {
  private static final Logger LOG = LoggerFactory.getLogger(LinkedPartition.class);

  final LeaderPartition partition;
  final MirroredPartition mirror;

  /** The relayed batches that await the source's response. */
  int relayCount;

  /** When the last of them ended, or when this broker became the owner. */
  long relayEndTimeNs;

  private final Topic topic;
  private final ControllerClient controller;
  private final Scheduler scheduler;

  /** The latest time at which the copy is known to have lacked no tombstone or marker. */
  private long completeTimeNs;

  private @Nullable CopyTask task;
  private @Nullable LinkSession session;
  private long sourceEndOffset = -1;
  private String error = "";
  private boolean failed;

  LinkedPartition(
      LeaderPartition partition,
      MirroredPartition mirror,
      Topic topic,
      ControllerClient controller,
      Scheduler scheduler) {
    this.partition = partition;
    this.mirror = mirror;
    this.topic = topic;
    this.controller = controller;
    this.scheduler = scheduler;
    relayEndTimeNs = scheduler.getTimeNs();
    // Only the wall clock counts the time without an owner. If it is behind, the owners' time still
    // counts, and if it is ahead, a topic can only fail too early. Release 0.4.0 stored no wall
    // time.
    long completeWallTimeMs =
        Math.max(mirror.getCompleteWallTimeMs(), requireNonNull(topic.link()).createTimeMs());
    long lagMs =
        Math.max(
            TimeUnit.SECONDS.toMillis(mirror.getLagSeconds()),
            completeWallTimeMs == 0 ? 0 : scheduler.getWallTimeMs() - completeWallTimeMs);
    completeTimeNs = scheduler.getTimeNs() - TimeUnit.MILLISECONDS.toNanos(lagMs);
  }

  /** Copies through {@code newSession}, or stops if it is null. */
  void followSession(@Nullable LinkSession newSession, Topic currentTopic) {
    if (newSession == session) {
      return;
    }
    stopTask("");
    if (newSession != null && !failed) {
      session = newSession;
      task =
          new CopyTask(
              currentTopic,
              partition.getPartitionId(),
              mirror.getEndOffset(),
              mirror.getSourceLeaderEpoch());
      task.error = error;
      task.lagging = !error.isEmpty();
      error = "";
      newSession.startTask(task);
    }
  }

  /** The next {@link #followSession} starts another task, at the log's end. */
  void stopTask(String reason) {
    if (task != null) {
      sourceEndOffset = Math.max(sourceEndOffset, task.sourceEndOffset);
      task.cancelled = true;
      error = reason;
    }
    task = null;
    session = null;
  }

  /** Stops the whole topic for good. */
  void failCopy(String reason) {
    String message =
        "Partition %d: %s"
            .formatted(PartitionIds.getPartitionIndex(partition.getPartitionId()), reason);
    LOG.error("The link stops copying topic '{}'. {}", topic.name(), message);
    stopTask(reason);
    failed = true;
    var _ = controller.submitCommand(new LinkCommand.FailTopic(topic.topicId(), message));
  }

  /** Returns whether a record that the source stores now will be copied at once, if it can be. */
  boolean isCurrent() {
    return task != null && !task.lagging;
  }

  void storeCheckpoint() {
    CopyTask.Checkpoint checkpoint = task == null ? null : task.checkpoint;
    if (checkpoint != null && checkpoint.offset() <= partition.getHighWatermark()) {
      markAsComplete(checkpoint.timeNs());
    }
  }

  void markAsComplete(long timeNs) {
    if (timeNs - completeTimeNs > 0) {
      completeTimeNs = timeNs;
      mirror.markAsComplete(getLagMs(), scheduler.getWallTimeMs());
    }
  }

  /** Returns the time for which the source may have had records that the copy lacks. */
  long getLagMs() {
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getTimeNs() - completeTimeNs);
  }

  PartitionProgress describeProgress(long nowNs, String sessionError) {
    String reason = task == null ? error : task.error;
    return new PartitionProgress(
        partition.getPartitionId(),
        partition.getHighWatermark(),
        Math.max(sourceEndOffset, task == null ? -1 : task.sourceEndOffset),
        partition.getLastStableOffset() < partition.getHighWatermark(),
        relayCount > 0 ? 0 : Math.max(1, TimeUnit.NANOSECONDS.toMillis(nowNs - relayEndTimeNs)),
        reason.isEmpty() ? sessionError : reason);
  }
}
