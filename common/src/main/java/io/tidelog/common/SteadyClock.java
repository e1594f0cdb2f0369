package io.tidelog.common;

import java.util.concurrent.TimeUnit;

/**
 * A wall clock that follows a backward step at once, and a forward step after 5 to 10 minutes. Not
 * thread-safe.
 */
public final class SteadyClock {
  private static final long WINDOW_MS = TimeUnit.MINUTES.toMillis(5);

  private final Scheduler scheduler;
  private long windowStartTimeMs;

  // The lowest differences between the wall time and the monotonic time, in two windows.
  private long currentOffsetMs;
  private long previousOffsetMs;

  public SteadyClock(Scheduler scheduler) {
    this.scheduler = scheduler;
    windowStartTimeMs = TimeUnit.NANOSECONDS.toMillis(scheduler.getTimeNs());
    currentOffsetMs = scheduler.getWallTimeMs() - windowStartTimeMs;
    previousOffsetMs = currentOffsetMs;
  }

  public long readTimeMs() {
    long monotonicTimeMs = TimeUnit.NANOSECONDS.toMillis(scheduler.getTimeNs());
    if (monotonicTimeMs - windowStartTimeMs >= WINDOW_MS) {
      windowStartTimeMs = monotonicTimeMs;
      previousOffsetMs = currentOffsetMs;
      currentOffsetMs = Long.MAX_VALUE;
    }
    currentOffsetMs = Math.min(currentOffsetMs, scheduler.getWallTimeMs() - monotonicTimeMs);
    return monotonicTimeMs + Math.min(currentOffsetMs, previousOffsetMs);
  }
}
