package io.tidelog.log;

import io.tidelog.common.CycleStage;
import io.tidelog.common.Scheduler;
import io.tidelog.common.Step;
import java.util.function.Consumer;

/** A scheduler that passes each task to {@code taskRunner}, which runs it. */
record InterceptingScheduler(Scheduler scheduler, Consumer<Runnable> taskRunner)
    implements Scheduler {
  @Override
  public long getTimeNs() {
    return scheduler.getTimeNs();
  }

  @Override
  public long getWallTimeMs() {
    return scheduler.getWallTimeMs();
  }

  @Override
  public void execute(Runnable task) {
    scheduler.execute(() -> taskRunner.accept(task));
  }

  @Override
  public void scheduleTick(long intervalMs, Runnable task) {
    scheduler.scheduleTick(intervalMs, () -> taskRunner.accept(task));
  }

  @Override
  public Timer scheduleNs(long delayNs, Runnable task) {
    return scheduler.scheduleNs(delayNs, () -> taskRunner.accept(task));
  }

  @Override
  public Step createStep(CycleStage stage, Runnable action) {
    return scheduler.createStep(stage, () -> taskRunner.accept(action));
  }

  @Override
  public void runOrHalt(Runnable action) {
    scheduler.runOrHalt(action);
  }
}
