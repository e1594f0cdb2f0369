package io.tidelog.common;

import java.util.Comparator;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** A single-threaded scheduler whose clock advances only when a test runs it. */
public final class ManualScheduler implements Scheduler {
  private record Task(long dueTimeNs, long sequence, Runnable action) {}

  private static final long INITIAL_WALL_TIME_MS = 1_800_000_000_000L;
  private static final int MAX_SIMULTANEOUS_TASK_COUNT = 10_000_000;

  private final TreeSet<Task> tasks =
      new TreeSet<>(Comparator.comparingLong(Task::dueTimeNs).thenComparingLong(Task::sequence));
  private long timeNs;
  private long nextSequence;
  private int simultaneousTaskCount;

  @Override
  public long getTimeNs() {
    return timeNs;
  }

  @Override
  public long getWallTimeMs() {
    return INITIAL_WALL_TIME_MS + TimeUnit.NANOSECONDS.toMillis(timeNs);
  }

  @Override
  public void execute(Runnable task) {
    scheduleNs(0, task);
  }

  @Override
  public Timer scheduleNs(long delayNs, Runnable action) {
    var task = new Task(timeNs + Math.max(0, delayNs), nextSequence++, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  /** Runs every task that is due within {@code durationMs}. */
  public void runFor(long durationMs) {
    long deadlineNs = timeNs + TimeUnit.MILLISECONDS.toNanos(durationMs);
    while (runNextTask(deadlineNs)) {}
    timeNs = deadlineNs;
    simultaneousTaskCount = 0;
  }

  /** Runs tasks until {@code condition} holds, and fails if that takes over {@code timeoutMs}. */
  public void runUntil(BooleanSupplier condition, long timeoutMs) {
    long deadlineNs = timeNs + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    while (!condition.getAsBoolean()) {
      if (!runNextTask(deadlineNs)) {
        throw new AssertionError("Condition not met within timeoutMs=" + timeoutMs);
      }
    }
  }

  /** Runs tasks until {@code future} completes, for at most ten simulated minutes. */
  public <T> T awaitResult(CompletableFuture<T> future) {
    runUntil(future::isDone, 600_000);
    return future.join();
  }

  private boolean runNextTask(long deadlineNs) {
    if (tasks.isEmpty() || tasks.first().dueTimeNs() > deadlineNs) {
      return false;
    }
    Task task = tasks.pollFirst();
    simultaneousTaskCount = task.dueTimeNs() == timeNs ? simultaneousTaskCount + 1 : 0;
    if (simultaneousTaskCount > MAX_SIMULTANEOUS_TASK_COUNT) {
      throw new AssertionError(
          "Livelock: taskCount=%d at timeNs=%d".formatted(simultaneousTaskCount, timeNs));
    }
    timeNs = task.dueTimeNs();
    task.action().run();
    return true;
  }
}
