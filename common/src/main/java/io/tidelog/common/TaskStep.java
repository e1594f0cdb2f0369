package io.tidelog.common;

import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** The step of a scheduler without cycles, which runs as an ordinary task or timer. */
final class TaskStep implements Step {
  private final Scheduler scheduler;
  private final Runnable action;
  private final AtomicBoolean requested = new AtomicBoolean();
  private Scheduler.@Nullable Timer timer;
  private long expiryNs;

  TaskStep(Scheduler scheduler, Runnable action) {
    this.scheduler = scheduler;
    this.action = action;
  }

  @Override
  public void requestRun() {
    if (requested.compareAndSet(false, true)) {
      scheduler.execute(
          () -> {
            requested.set(false);
            runAction();
          });
    }
  }

  @Override
  public void requestRunAt(long timeNs) {
    if (timer == null || timeNs - expiryNs < 0) {
      cancelTimer();
      expiryNs = timeNs;
      timer =
          scheduler.scheduleNs(
              Math.max(0, timeNs - scheduler.getTimeNs()),
              () -> {
                timer = null;
                runAction();
              });
    }
  }

  private void runAction() {
    cancelTimer();
    action.run();
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancelTask();
      timer = null;
    }
  }
}
