package io.tidelog.controller.mirror;

import io.tidelog.common.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A view of a scheduler whose timers, callbacks and retries end when it is closed. */
final class TaskScope implements Scheduler, AutoCloseable {
  static final long CLOUD_TIMEOUT_MS = 30_000;

  private static final Logger LOG = LoggerFactory.getLogger(TaskScope.class);
  private static final long MIN_RETRY_DELAY_MS = 20;
  private static final long MAX_RETRY_DELAY_MS = 500;
  private static final long MIN_WARNING_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_WARNING_INTERVAL_NS = TimeUnit.MINUTES.toNanos(10);

  private final Scheduler scheduler;
  private String lastFailure = "";
  private boolean closed;

  TaskScope(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns the message of the last attempt of {@link #retryCall}, or empty if that succeeded. */
  String getLastFailure() {
    return lastFailure;
  }

  /**
   * Repeats an idempotent call until it succeeds within {@code timeoutMs}, or fails with {@link
   * MirrorConflictException}. The result completes in a task of this scope.
   *
   * @param operation completes the message "Cannot ..."
   */
  <T> CompletableFuture<T> retryCall(
      String operation, long timeoutMs, Supplier<CompletableFuture<T>> call) {
    var retriedCall = new RetriedCall<>(operation, timeoutMs, call);
    retriedCall.startAttempt();
    return retriedCall.result;
  }

  /** Runs {@code action} with the result. A failure is a violated invariant. */
  <T> void onSuccess(CompletableFuture<T> future, Consumer<? super T> action) {
    onCompletion(
        future,
        action,
        error -> {
          throw new IllegalStateException(error);
        });
  }

  boolean isClosed() {
    return closed;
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
    scheduler.execute(() -> runUnlessClosed(task));
  }

  @Override
  public Timer scheduleNs(long delayNs, Runnable task) {
    return scheduler.scheduleNs(delayNs, () -> runUnlessClosed(task));
  }

  @Override
  public void scheduleTick(long intervalMs, Runnable task) {
    scheduler.scheduleTick(intervalMs, () -> runUnlessClosed(task));
  }

  @Override
  public void close() {
    closed = true;
  }

  private void runUnlessClosed(Runnable task) {
    if (!closed) {
      task.run();
    }
  }

  private final class RetriedCall<T> {
    final CompletableFuture<T> result = new CompletableFuture<>();
    private final String operation;
    private final long timeoutMs;
    private final Supplier<CompletableFuture<T>> call;
    private long retryDelayMs = MIN_RETRY_DELAY_MS;
    private long warningIntervalNs = MIN_WARNING_INTERVAL_NS;
    private long lastWarningTimeNs = getTimeNs();

    RetriedCall(String operation, long timeoutMs, Supplier<CompletableFuture<T>> call) {
      this.operation = operation;
      this.timeoutMs = timeoutMs;
      this.call = call;
    }

    void startAttempt() {
      CompletableFuture<T> attempt = call.get().copy();
      Timer timer =
          scheduleMs(
              timeoutMs,
              () ->
                  attempt.completeExceptionally(
                      new TimeoutException("no response within timeoutMs=" + timeoutMs)));
      onCompletion(
          attempt,
          value -> {
            timer.cancelTask();
            lastFailure = "";
            result.complete(value);
          },
          error -> {
            timer.cancelTask();
            if (error instanceof MirrorConflictException) {
              result.completeExceptionally(error);
            } else {
              scheduleRetry(error);
            }
          });
    }

    private void scheduleRetry(Throwable error) {
      lastFailure = "Cannot " + operation + ": " + error.getMessage();
      if (getTimeNs() - lastWarningTimeNs >= warningIntervalNs) {
        warningIntervalNs = Math.min(2 * warningIntervalNs, MAX_WARNING_INTERVAL_NS);
        lastWarningTimeNs = getTimeNs();
        LOG.warn("{}; retrying", lastFailure);
      }
      scheduleMs(retryDelayMs, this::startAttempt);
      retryDelayMs = Math.min(2 * retryDelayMs, MAX_RETRY_DELAY_MS);
    }
  }
}
