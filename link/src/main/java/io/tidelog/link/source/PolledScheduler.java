package io.tidelog.link.source;

import io.tidelog.common.Scheduler;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** The scheduler of a thread that otherwise blocks in a selector. */
final class PolledScheduler implements Scheduler {
  private static final class ScheduledTask implements Timer {
    final long timeNs;
    @Nullable Runnable action;

    ScheduledTask(long timeNs, Runnable action) {
      this.timeNs = timeNs;
      this.action = action;
    }

    @Override
    public void cancelTask() {
      action = null;
    }
  }

  private final Runnable wakeUp;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final PriorityQueue<ScheduledTask> timers =
      new PriorityQueue<>((first, second) -> Long.signum(first.timeNs - second.timeNs));

  /** Whether the thread will look at the tasks before it blocks again. */
  private final AtomicBoolean awake = new AtomicBoolean(true);

  private volatile boolean stopped;

  /** {@code wakeUp} ends the thread's present or next wait. */
  PolledScheduler(Runnable wakeUp) {
    this.wakeUp = wakeUp;
  }

  @Override
  public long getTimeNs() {
    return System.nanoTime();
  }

  @Override
  public long getWallTimeMs() {
    return System.currentTimeMillis();
  }

  /** Any thread may call this. */
  @Override
  public void execute(Runnable task) {
    if (!stopped) {
      tasks.add(task);
      if (!awake.getAndSet(true)) {
        wakeUp.run();
      }
    }
  }

  @Override
  public Timer scheduleNs(long delayNs, Runnable task) {
    var timer = new ScheduledTask(getTimeNs() + delayNs, task);
    timers.add(timer);
    return timer;
  }

  /** Returns the milliseconds until the next timer. */
  long runDueTasks() {
    awake.set(true);
    for (int count = tasks.size(); count > 0; count--) {
      tasks.remove().run();
    }
    long nowNs = getTimeNs();
    while (!timers.isEmpty() && timers.element().timeNs - nowNs <= 0) {
      Runnable action = timers.remove().action;
      if (action != null) {
        action.run();
      }
    }
    return timers.isEmpty()
        ? Long.MAX_VALUE
        : Math.max(0, Math.ceilDiv(timers.element().timeNs - getTimeNs(), 1_000_000));
  }

  /** Precedes a wait, which the next task ends if this returns false. */
  boolean hasTasks() {
    awake.set(false);
    return !tasks.isEmpty();
  }

  void dropTasks() {
    stopped = true;
    tasks.clear();
    timers.clear();
  }
}
