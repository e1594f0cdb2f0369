package io.tidelog.common;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Follows a backward step of a source clock at once, and a forward step after 5 to 10 minutes if it
 * is read regularly. Not thread-safe.
 */
public final class SteadyClock {
  private static final long WINDOW_MS = TimeUnit.MINUTES.toMillis(5);

  private final Scheduler scheduler;
  private final LongSupplier sourceClockMs;
  private long windowStartTimeMs;

  // The lowest differences between the source's time and the monotonic time, in two windows.
  private long currentOffsetMs;
  private long previousOffsetMs;

  /** The source counts as having just stepped from {@code initialTimeMs} to its present time. */
  public SteadyClock(Scheduler scheduler, LongSupplier sourceClockMs, long initialTimeMs) {
    this.scheduler = scheduler;
    this.sourceClockMs = sourceClockMs;
    windowStartTimeMs = TimeUnit.NANOSECONDS.toMillis(scheduler.getTimeNs());
    currentOffsetMs = initialTimeMs - windowStartTimeMs;
    previousOffsetMs = currentOffsetMs;
  }

  public long readTimeMs() {
    long monotonicTimeMs = TimeUnit.NANOSECONDS.toMillis(scheduler.getTimeNs());
    if (monotonicTimeMs - windowStartTimeMs >= WINDOW_MS) {
      windowStartTimeMs = monotonicTimeMs;
      previousOffsetMs = currentOffsetMs;
      currentOffsetMs = Long.MAX_VALUE;
    }
    currentOffsetMs = Math.min(currentOffsetMs, sourceClockMs.getAsLong() - monotonicTimeMs);
    return monotonicTimeMs + Math.min(currentOffsetMs, previousOffsetMs);
  }
}
