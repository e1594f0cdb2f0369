package io.tidelog.common;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The clock and the serial executor of a state machine. Tasks never run concurrently, and an
 * exception that escapes a task stops the node. The simulation supplies its own implementation.
 */
public interface Scheduler extends Executor {
  /** A scheduled task. */
  interface Timer {
    /** Prevents the task from running. Must be called from a task of the same scheduler. */
    void cancelTask();
  }

  /** Returns a monotonic time with an arbitrary origin. */
  long getTimeNs();

  /** Returns the time since the Unix epoch. It may jump, so no guarantee may depend on it. */
  long getWallTimeMs();

  /** Runs {@code task} after {@code delayNs}. */
  @CanIgnoreReturnValue
  Timer scheduleNs(long delayNs, Runnable task);

  /** Runs {@code task} after {@code delayMs}. */
  @CanIgnoreReturnValue
  default Timer scheduleMs(long delayMs, Runnable task) {
    return scheduleNs(TimeUnit.MILLISECONDS.toNanos(delayMs), task);
  }

  /**
   * Returns a reusable task. A network thread runs it at {@code stage} of its cycle, without an
   * allocation. Any thread may call this.
   */
  default Step createStep(CycleStage stage, Runnable action) {
    return new TaskStep(this, action);
  }

  /**
   * Runs a periodic {@code task} once, within {@code intervalMs}. An implementation may choose the
   * next multiple of {@code intervalMs}, so that the periodic tasks of a thread share wake-ups.
   */
  default void scheduleTick(long intervalMs, Runnable task) {
    scheduleMs(intervalMs, task);
  }

  /**
   * Runs {@code action} within the current task, for a caller whose future would capture an
   * exception. An exception stops the node: at once if the implementation can, and otherwise in a
   * later task.
   */
  default void runOrHalt(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException | Error e) {
      execute(
          () -> {
            throw e;
          });
      throw e;
    }
  }

  /** Runs one of the callbacks as a new task once {@code future} completes, from any thread. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback only enqueues a task.
  default <T> void onCompletion(
      CompletableFuture<T> future, Consumer<? super T> onSuccess, Consumer<Throwable> onFailure) {
    future.whenComplete(
        (value, error) -> {
          if (error == null) {
            execute(() -> onSuccess.accept(value));
          } else {
            execute(() -> onFailure.accept(Completions.unwrapFailure(error)));
          }
        });
  }
}
