package io.tidelog.broker.network;

import io.tidelog.common.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Runs a task no later than each requested time, and possibly earlier. A pending earlier timer is
 * kept, so that a long poll that ends early costs no timer operation. Confined to the scheduler.
 */
public final class WakeUpTimer {
  private final Scheduler scheduler;
  private final Runnable onExpiry;
  private Scheduler.@Nullable Timer timer;
  private long expiryNs;

  public WakeUpTimer(Scheduler scheduler, Runnable task) {
    this.scheduler = scheduler;
    onExpiry =
        () -> {
          timer = null;
          task.run();
        };
  }

  public void scheduleAt(long timeNs) {
    if (timer == null || timeNs - expiryNs < 0) {
      cancelTimer();
      expiryNs = timeNs;
      timer = scheduler.scheduleNs(Math.max(0, timeNs - scheduler.getTimeNs()), onExpiry);
    }
  }

  public void cancelTimer() {
    if (timer != null) {
      timer.cancelTask();
      timer = null;
    }
  }
}
