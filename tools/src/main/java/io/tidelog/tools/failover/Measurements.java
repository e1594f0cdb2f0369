package io.tidelog.tools.failover;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.Polling;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.tools.harness.ClusterHarness;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The measurements that several scenarios take. */
final class Measurements {
  static final String TOPIC_PREFIX = "telemetry";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
  private static final Duration STATUS_INTERVAL = Duration.ofMillis(500);
  private static final Set<ClusterStatus.EventType> TAKEOVER_TYPES =
      Set.of(ClusterStatus.EventType.TAKEOVER, ClusterStatus.EventType.EVACUATION);

  private Measurements() {}

  /** Returns the partitions of the load's topics, those of the busiest topic first. */
  static List<Long> listLoadedPartitions(ClusterHarness harness) {
    return harness.listPartitionIds(topic -> topic.name().startsWith(TOPIC_PREFIX));
  }

  /** Returns the milliseconds from {@code startTimeNs} until {@code condition} holds. */
  static double measureUntil(long startTimeNs, String description, BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startTimeNs > ClusterHarness.TIMEOUT.toNanos()) {
        throw new OperationException("Timed out waiting until " + description + ".");
      }
      Polling.sleepFor(POLL_INTERVAL);
    }
    return (System.nanoTime() - startTimeNs) / 1e6;
  }

  /**
   * Returns the milliseconds from {@code startTimeMs} to the end of the controller's first later
   * event of {@code type}. Polling during the event would double the controller's work.
   */
  static double measureUntilEvent(
      ClusterHarness harness, ClusterStatus.EventType type, long startTimeMs) {
    Supplier<OptionalLong> findEndTimeMs =
        () ->
            harness.getAdmin().describeCluster().events().stream()
                .filter(event -> event.type() == type)
                .mapToLong(event -> event.startTimeMs() + event.durationMs())
                .filter(endTimeMs -> endTimeMs >= startTimeMs)
                .min();
    Polling.waitUntil(
        "the controller reports the " + type,
        ClusterHarness.TIMEOUT,
        () -> findEndTimeMs.get().isPresent());
    return (double) (findEndTimeMs.get().orElseThrow() - startTimeMs);
  }

  /**
   * Returns the milliseconds from {@code startTimeMs} until the last of the failed WALs has lost
   * its partitions. The controller's events have that time, because frequent polls would double its
   * work.
   */
  static double measureTakeovers(
      ClusterHarness harness, Predicate<Wal> isFailed, long startTimeMs) {
    while (true) {
      ClusterStatus status = harness.getAdmin().describeCluster();
      OptionalLong endTimeMs =
          status.events().stream()
              .filter(event -> TAKEOVER_TYPES.contains(event.type()))
              .mapToLong(event -> event.startTimeMs() + event.durationMs())
              .filter(timeMs -> timeMs >= startTimeMs)
              .max();
      if (endTimeMs.isPresent()
          && status.wals().stream()
              .noneMatch(wal -> isFailed.test(wal.wal()) && wal.partitionCount() > 0)) {
        return (double) (endTimeMs.orElseThrow() - startTimeMs);
      }
      if (System.currentTimeMillis() - startTimeMs > ClusterHarness.TIMEOUT.toMillis()) {
        throw new OperationException("Timed out waiting until every partition has a new owner.");
      }
      Polling.sleepFor(STATUS_INTERVAL);
    }
  }

  /** Moves a partition to the broker after its owner, among the first {@code brokerCount}. */
  @CanIgnoreReturnValue
  static int requestMove(ClusterHarness harness, long partitionId, int brokerCount) {
    int targetId = (harness.getLeaderId(partitionId) + 1) % brokerCount;
    harness
        .getAdmin()
        .submitCommand(new TopicCommand.ReassignPartitions(Map.of(partitionId, targetId)));
    return targetId;
  }

  static double measureMove(
      ClusterHarness harness, long partitionId, int brokerCount, long startTimeNs) {
    int targetId = requestMove(harness, partitionId, brokerCount);
    return measureUntil(
        startTimeNs, "the move completes", () -> harness.getLeaderId(partitionId) == targetId);
  }
}
