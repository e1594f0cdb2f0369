package io.tidelog.controller.supervisor;

import java.util.function.IntToLongFunction;

/**
 * Measures for how long a broker has made no progress with an assignment. The time starts once the
 * broker has received the assignment, and omits the delays of the leader's own thread. Confined to
 * the supervisor's scheduler.
 */
final class ProgressTimer {
  /** The time of all timers. It advances in ticks, so a tick that runs late slows it down. */
  static final class Clock {
    private static final long TICK_MS = 100;
    private static final int MAX_UNREAD_TICK_COUNT = 20;

    private final LeaderContext context;
    private final IntToLongFunction getAppliedVersion;
    private long timeMs;
    private int remainingTickCount;

    /** {@code getAppliedVersion} returns the last version that a brokerId has received. */
    Clock(LeaderContext context, IntToLongFunction getAppliedVersion) {
      this.context = context;
      this.getAppliedVersion = getAppliedVersion;
    }

    /** The clock stops once it has not been read for MAX_UNREAD_TICK_COUNT ticks. */
    private long getTimeMs() {
      if (remainingTickCount == 0) {
        context.scheduleMs(TICK_MS, this::runTick);
      }
      remainingTickCount = MAX_UNREAD_TICK_COUNT;
      return timeMs;
    }

    private void runTick() {
      timeMs += TICK_MS;
      if (--remainingTickCount > 0) {
        context.scheduleMs(TICK_MS, this::runTick);
      }
    }
  }

  /** After this time, a broker that sends heartbeats but polls no updates counts as stuck. */
  private static final long MAX_DELIVERY_MS = 60_000;

  private final Clock clock;
  private long requiredVersion;
  private long restartTimeMs;
  private long startTimeMs;

  ProgressTimer(Clock clock) {
    this.clock = clock;
    restartTimer();
  }

  /** Sets the elapsed time to 0, where it stays until the broker has the current version. */
  void restartTimer() {
    requiredVersion = clock.context.getVersion();
    restartTimeMs = clock.getTimeMs();
    startTimeMs = restartTimeMs;
  }

  /** Must be called in every reconciliation, because it also notices the delivery. */
  long measureElapsedMs(int brokerId) {
    long nowMs = clock.getTimeMs();
    if (clock.getAppliedVersion.applyAsLong(brokerId) < requiredVersion
        && nowMs - restartTimeMs < MAX_DELIVERY_MS) {
      startTimeMs = nowMs;
    }
    return nowMs - startTimeMs;
  }
}
