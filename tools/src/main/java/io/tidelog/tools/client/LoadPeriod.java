package io.tidelog.tools.client;

import java.time.Duration;

/** The time for which the producers of a run send. Thread-safe. */
public final class LoadPeriod {
  private final long startTimeNs = System.nanoTime();
  private volatile long durationNs;

  /** The period begins now. */
  public LoadPeriod(Duration duration) {
    durationNs = duration.toNanos();
  }

  public long getStartTimeNs() {
    return startTimeNs;
  }

  long getDurationNs() {
    return durationNs;
  }

  public void endNow() {
    durationNs = 0;
  }
}
