package io.tidelog.broker.limits;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects a thread that does not return from a task. Thread-safe. */
public final class StallDetector {
  private static final Logger LOG = LoggerFactory.getLogger(StallDetector.class);
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(15);

  private record RunningTask(long startTimeNs, AtomicBoolean reported) {}

  private final Map<Thread, RunningTask> tasksByThread = new ConcurrentHashMap<>();

  /** Records that the current thread starts a task. */
  public void beginTask() {
    tasksByThread.put(
        Thread.currentThread(), new RunningTask(System.nanoTime(), new AtomicBoolean()));
  }

  public void endTask() {
    tasksByThread.remove(Thread.currentThread());
  }

  /** Returns an executor that monitors the tasks that it passes to {@code executor}. */
  public Executor monitorExecutor(Executor executor) {
    return task ->
        executor.execute(
            () -> {
              beginTask();
              try {
                task.run();
              } finally {
                endTask();
              }
            });
  }

  /** Returns whether a task has exceeded the timeout, and logs its stack trace once. */
  public boolean isStalled(long nowNs) {
    boolean stalled = false;
    for (Map.Entry<Thread, RunningTask> entry : tasksByThread.entrySet()) {
      long elapsedNs = nowNs - entry.getValue().startTimeNs();
      if (elapsedNs > TIMEOUT_NS) {
        stalled = true;
        if (!entry.getValue().reported().getAndSet(true)) {
          var location = new Exception("The stack trace of the stalled thread");
          location.setStackTrace(entry.getKey().getStackTrace());
          LOG.error(
              "Thread {} has run one task for {} s; the health check fails until it returns",
              entry.getKey().getName(),
              TimeUnit.NANOSECONDS.toSeconds(elapsedNs),
              location);
        }
      }
    }
    return stalled;
  }
}
