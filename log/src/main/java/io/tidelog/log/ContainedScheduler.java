package io.tidelog.log;

import io.tidelog.common.Scheduler;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A scheduler whose tasks pass their exceptions to a handler instead of stopping the node. The
 * handler must discard all state that the tasks change.
 */
record ContainedScheduler(Scheduler scheduler, Consumer<RuntimeException> onFailure)
    implements Scheduler {
  /** Runs {@code task} on the calling thread. */
  void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      onFailure.accept(e);
    }
  }

  /** Returns the result of {@code task} or, after its exception, that of {@code getFallback}. */
  <T> T callTask(Supplier<T> task, Supplier<T> getFallback) {
    try {
      return task.get();
    } catch (RuntimeException e) {
      onFailure.accept(e);
      return getFallback.get();
    }
  }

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
    scheduler.execute(() -> runTask(task));
  }

  @Override
  public Timer scheduleNs(long delayNs, Runnable task) {
    return scheduler.scheduleNs(delayNs, () -> runTask(task));
  }
}
