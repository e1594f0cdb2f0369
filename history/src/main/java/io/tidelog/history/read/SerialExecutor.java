package io.tidelog.history.read;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs tasks, which must not throw, one after another on one thread of a pool. Thread-safe. */
final class SerialExecutor implements Executor {
  private final Executor pool;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger unfinishedCount = new AtomicInteger();

  SerialExecutor(Executor pool) {
    this.pool = pool;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (unfinishedCount.getAndIncrement() == 0) {
      pool.execute(this::runTasks);
    }
  }

  private void runTasks() {
    do {
      tasks.remove().run();
    } while (unfinishedCount.decrementAndGet() > 0);
  }
}
