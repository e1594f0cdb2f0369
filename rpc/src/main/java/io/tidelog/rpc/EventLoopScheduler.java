package io.tidelog.rpc;

import io.netty.channel.EventLoop;
import io.tidelog.common.Scheduler;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The production scheduler: each task runs on a Netty event loop while a lock is held, so other
 * threads may enter the same state machine under that lock. An exception that escapes a task halts
 * the process, since the state may be inconsistent. Tasks are dropped once the loop has stopped.
 */
public class EventLoopScheduler implements Scheduler {
  private static final Logger LOG = LoggerFactory.getLogger(EventLoopScheduler.class);
  private static final int HALT_EXIT_CODE = 70;

  /** Differs between processes, so that the ticks of a machine's nodes do not coincide. */
  private static final long TICK_ORIGIN_NS = System.nanoTime();

  private final EventLoop eventLoop;
  private final Object lock;

  public EventLoopScheduler(EventLoop eventLoop, Object lock) {
    this.eventLoop = eventLoop;
    this.lock = lock;
  }

  /** Logs the exception that escaped a task, and does not return. */
  public static void haltProcess(Throwable error) {
    try {
      LOG.error("Halting after an unexpected error", error);
    } finally {
      Runtime.getRuntime().halt(HALT_EXIT_CODE);
    }
  }

  @Override
  public long getTimeNs() {
    return System.nanoTime();
  }

  @Override
  public long getWallTimeMs() {
    return System.currentTimeMillis();
  }

  @Override
  public void execute(Runnable action) {
    try {
      eventLoop.execute(new Task(action));
    } catch (RejectedExecutionException e) {
      LOG.debug("Dropped a task of a stopped event loop", e);
    }
  }

  @Override
  public void runOrHalt(Runnable action) {
    new Task(action).run();
  }

  @Override
  public Timer scheduleNs(long delayNs, Runnable action) {
    var task = new Task(action);
    try {
      var future = eventLoop.schedule(task, delayNs, TimeUnit.NANOSECONDS);
      return () -> {
        // The loop may have dequeued the task already and be waiting for the lock.
        task.cancelled = true;
        future.cancel(false);
      };
    } catch (RejectedExecutionException e) {
      LOG.debug("Dropped a timer of a stopped event loop", e);
      return () -> {};
    }
  }

  @Override
  public void scheduleTick(long intervalMs, Runnable action) {
    long intervalNs = TimeUnit.MILLISECONDS.toNanos(intervalMs);
    scheduleNs(intervalNs - Math.floorMod(getTimeNs() - TICK_ORIGIN_NS, intervalNs), action);
  }

  private final class Task implements Runnable {
    private final Runnable action;
    private boolean cancelled;

    Task(Runnable action) {
      this.action = action;
    }

    @Override
    public void run() {
      synchronized (lock) {
        try {
          if (!cancelled) {
            action.run();
          }
        } catch (RuntimeException | Error e) {
          haltProcess(e);
        }
      }
    }
  }
}
