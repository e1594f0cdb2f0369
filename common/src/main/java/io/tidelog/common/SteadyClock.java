package io.tidelog.common;

import java.util.concurrent.TimeUnit;

/**
 * Measures the time for which this process has run. It skips a jump of the monotonic clock, as when
 * a machine resumes, so it may be late but is never early. Confined to its scheduler.
 */
public final class SteadyClock {
  /** The owner must call {@link #readElapsedMs} at least this often. */
  public static final long READ_INTERVAL_MS = 1000;

  private static final long MAX_STEP_NS = TimeUnit.SECONDS.toNanos(5);

  private final Scheduler scheduler;
  private long readTimeNs;
  private long elapsedNs;

  public SteadyClock(Scheduler scheduler) {
    this.scheduler = scheduler;
    readTimeNs = scheduler.getTimeNs();
  }

  public long readElapsedMs() {
    long timeNs = scheduler.getTimeNs();
    elapsedNs += Math.clamp(timeNs - readTimeNs, 0, MAX_STEP_NS);
    readTimeNs = timeNs;
    return TimeUnit.NANOSECONDS.toMillis(elapsedNs);
  }
}
