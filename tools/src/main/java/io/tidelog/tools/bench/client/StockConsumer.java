package io.tidelog.tools.bench.client;

import io.tidelog.tools.bench.measure.GroupLedger;
import io.tidelog.tools.client.Deadline;
import io.tidelog.tools.client.TopicLayout;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * A client library's consumer, with the loop that polls it and keeps at most one commit in flight.
 * Once started, it is confined to the thread that calls {@link #run}, which closes it at the end.
 */
abstract class StockConsumer implements Runnable {
  static final int POLL_TIMEOUT_MS = 50;
  private static final long RETRY_BACKOFF_MS = 100;
  private static final long THROTTLE_INTERVAL_NS = 1_000_000;

  final TopicLayout layout;
  final GroupLedger ledger;
  private final ClientPool.Assignment assignment;
  private volatile int assignedCount = -1;
  private volatile boolean stopped;
  private boolean commitInFlight;
  private long commitDueNs = System.nanoTime();
  private OptionalLong firstCommitAttemptNs = OptionalLong.empty();

  StockConsumer(ClientPool.Assignment assignment, GroupLedger ledger) {
    this.assignment = assignment;
    this.ledger = ledger;
    layout = assignment.workload().layout();
  }

  /** {@code offsetReset} must disable resets, which would hide a lost commit or a truncated log. */
  static Map<String, Object> createGroupConfig(GroupLedger ledger, String offsetReset) {
    return Map.of(
        "group.id",
        ledger.getGroupId(),
        "enable.auto.commit",
        false,
        "auto.offset.reset",
        offsetReset);
  }

  abstract void joinGroup();

  abstract void assignPartitions(List<Integer> partitionIndexes);

  abstract void pollRecords();

  /** Commits the positions asynchronously. The result must reach {@link #finishCommit}. */
  abstract void startCommit(long nowNs);

  /** Returns -1 until the consumer has joined its group. May be called from any thread. */
  final int getAssignedCount() {
    return assignedCount;
  }

  final void setAssignedCount(int count) {
    assignedCount = count;
  }

  /** May be called from any thread. */
  final void requestStop() {
    stopped = true;
  }

  final boolean isStopped() {
    return stopped;
  }

  final void pollUntilStopped() {
    while (!stopped) {
      if (assignment.mayConsume().getAsBoolean()) {
        pollRecords();
      } else {
        Deadline.sleepUntil(System.nanoTime() + THROTTLE_INTERVAL_NS);
      }
      long nowNs = System.nanoTime();
      if (!commitInFlight && nowNs - commitDueNs >= 0 && assignedCount > 0) {
        firstCommitAttemptNs = OptionalLong.of(firstCommitAttemptNs.orElse(nowNs));
        commitInFlight = true;
        startCommit(nowNs);
      }
    }
  }

  /**
   * Schedules the next commit, counting from {@code baseTimeNs}.
   *
   * @param offsets null if the commit failed
   */
  final void finishCommit(
      @Nullable Map<TopicPartition, OffsetAndMetadata> offsets, long baseTimeNs) {
    commitInFlight = false;
    commitDueNs =
        baseTimeNs
            + TimeUnit.MILLISECONDS.toNanos(
                offsets == null ? RETRY_BACKOFF_MS : assignment.commitIntervalMs());
    if (offsets != null && firstCommitAttemptNs.isPresent()) {
      ledger.recordCommit(offsets, firstCommitAttemptNs.getAsLong());
      firstCommitAttemptNs = OptionalLong.empty();
    }
  }
}
