package io.tidelog.broker.group;

import io.tidelog.common.ClusterClock;
import java.util.function.Supplier;
import org.apache.kafka.common.utils.Time;

/**
 * The one time with which Kafka's coordinator stamps commits, expires offsets and spaces
 * assignments. It is the cluster's agreed time. Without a recent agreement it must still advance,
 * or groups could not rebalance, so it follows the monotonic clock but ignores that clock's jumps.
 * Thread-safe.
 */
final class CoordinatorTime implements Time {
  /** An idle coordinator reads the time several times within this interval. */
  private static final long MAX_STEP_MS = 1000;

  private final ClusterClock clock;
  private long timeMs;
  private long lastExtrapolatedMs;

  CoordinatorTime(ClusterClock clock) {
    this.clock = clock;
  }

  /** No shard may load before this is true, because its timestamps would be meaningless. */
  boolean isInitialized() {
    return clock.getAgreedTimeMs() > 0;
  }

  @Override
  public synchronized long milliseconds() {
    long agreedMs = clock.getAgreedTimeMs();
    long extrapolatedMs = clock.getTimeMs();
    timeMs =
        extrapolatedMs - agreedMs <= MAX_STEP_MS
            ? agreedMs
            : Math.max(
                agreedMs, timeMs + Math.clamp(extrapolatedMs - lastExtrapolatedMs, 0, MAX_STEP_MS));
    lastExtrapolatedMs = extrapolatedMs;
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
