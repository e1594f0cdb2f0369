package io.tidelog.broker.group;

import io.tidelog.common.ClusterClock;
import java.util.function.Supplier;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupRegularExpressionValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupTargetAssignmentMetadataValue;
import org.apache.kafka.coordinator.group.generated.ShareGroupTargetAssignmentMetadataValue;
import org.apache.kafka.coordinator.group.generated.StreamsGroupTargetAssignmentMetadataValue;

/**
 * The one time with which Kafka's coordinator stamps commits, expires offsets and spaces
 * assignments. It is the upper bound of the cluster's time, so expiry must add {@link
 * #getRetentionMarginMs}. It never decreases, because groups would get no assignment and resolve no
 * regular expression until it had caught up. After the bound decreases, it advances at half speed
 * instead. Thread-safe.
 */
final class CoordinatorTime implements Time {
  private final ClusterClock clock;
  private long timeMs;
  private long upperBoundMs;

  // The values of timeMs and upperBoundMs just after the latter's last decrease.
  private long baseTimeMs;
  private long baseUpperBoundMs;

  CoordinatorTime(ClusterClock clock) {
    this.clock = clock;
  }

  /**
   * Clears the timestamp of a loaded record if it only delays the next assignment or resolution.
   * The former owner's time may have been ahead of this one.
   */
  static void clearIntervalTimestamp(CoordinatorRecord record) {
    switch (record.value() == null ? null : record.value().message()) {
      case ConsumerGroupTargetAssignmentMetadataValue value -> value.setAssignmentTimestamp(0);
      case StreamsGroupTargetAssignmentMetadataValue value -> value.setAssignmentTimestamp(0);
      case ShareGroupTargetAssignmentMetadataValue value -> value.setAssignmentTimestamp(0);
      case ConsumerGroupRegularExpressionValue value -> value.setTimestamp(0);
      case null, default -> {}
    }
  }

  /** No shard may load before this is true, because its timestamps would be meaningless. */
  boolean isInitialized() {
    return clock.isSynchronized();
  }

  /**
   * Returns by how much the latest reading exceeds the lower bound. A check of expiry reads the
   * time before the retention, so its reading is not above the latest one.
   */
  synchronized long getRetentionMarginMs() {
    return Math.max(0, timeMs - clock.getAgreedTimeMs());
  }

  @Override
  public synchronized long milliseconds() {
    if (!isInitialized()) {
      return 0;
    }
    long newUpperBoundMs = clock.getTimeMs();
    if (newUpperBoundMs < upperBoundMs) {
      baseTimeMs = timeMs;
      baseUpperBoundMs = newUpperBoundMs;
    }
    upperBoundMs = newUpperBoundMs;
    timeMs = Math.max(upperBoundMs, baseTimeMs + (upperBoundMs - baseUpperBoundMs) / 2);
    return timeMs;
  }

  @Override
  public long nanoseconds() {
    return System.nanoTime();
  }

  @Override
  public void sleep(long durationMs) {
    Time.SYSTEM.sleep(durationMs);
  }

  @Override
  public void waitObject(Object monitor, Supplier<Boolean> condition, long deadlineMs)
      throws InterruptedException {
    Time.SYSTEM.waitObject(
        monitor, condition, deadlineMs - milliseconds() + Time.SYSTEM.milliseconds());
  }
}
