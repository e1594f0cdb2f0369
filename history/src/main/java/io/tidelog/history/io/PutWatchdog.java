package io.tidelog.history.io;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.format.ObjectContent;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fails a PUT that stops for much longer than the store's other PUTs do, so that it is repeated
 * before object.timeout.ms. One such PUT would hold up its whole flush. Thread-safe.
 */
public final class PutWatchdog {
  private static final long MIN_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(750);
  private static final int TIMEOUT_FACTOR = 3;

  /** Each successful PUT lowers {@code expectedIdleNs} by at most this fraction. */
  private static final int DECAY_DIVISOR = 16;

  private final HistoryContext context;

  /** A decaying maximum of the longest pauses of successful PUTs. */
  @GuardedBy("this")
  private long expectedIdleNs = TimeUnit.SECONDS.toNanos(1);

  public PutWatchdog(HistoryContext context) {
    this.context = context;
  }

  /**
   * Returns the result of {@code put}, or a TimeoutException. The request then continues, so the
   * caller must revoke its access to {@code body}.
   */
  CompletableFuture<Void> watchPut(ObjectContent.Body body, Supplier<CompletableFuture<Void>> put) {
    var watched = new WatchedPut();
    body.setReadListener(watched::recordProgress);
    var _ = put.get().whenComplete((_, failure) -> watched.finishPut(failure));
    return watched.result;
  }

  private synchronized long getTimeoutNs() {
    return Math.max(MIN_TIMEOUT_NS, TIMEOUT_FACTOR * expectedIdleNs);
  }

  private synchronized void recordIdleTime(long idleNs) {
    expectedIdleNs = Math.max(idleNs, expectedIdleNs - expectedIdleNs / DECAY_DIVISOR);
  }

  /** A pause is the time between two reads of the body, or from the last one to the response. */
  private final class WatchedPut {
    final CompletableFuture<Void> result = new CompletableFuture<>();

    /** False while the request waits for a connection. */
    @GuardedBy("this")
    private boolean started;

    @GuardedBy("this")
    private long progressTimeNs;

    @GuardedBy("this")
    private long maxIdleNs;

    synchronized void recordProgress() {
      long nowNs = context.scheduler().getTimeNs();
      if (started) {
        maxIdleNs = Math.max(maxIdleNs, nowNs - progressTimeNs);
      } else {
        started = true;
        scheduleCheck(MIN_TIMEOUT_NS);
      }
      progressTimeNs = nowNs;
    }

    /** A late success raises the timeout, so that a slow store does not get each object twice. */
    void finishPut(@Nullable Throwable failure) {
      if (failure == null) {
        recordIdleTime(Math.max(getMaxIdleNs(), measureIdleNs()));
        result.complete(null);
      } else {
        result.completeExceptionally(failure);
      }
    }

    private synchronized long getMaxIdleNs() {
      return maxIdleNs;
    }

    private synchronized long measureIdleNs() {
      return started ? context.scheduler().getTimeNs() - progressTimeNs : 0;
    }

    private void scheduleCheck(long delayNs) {
      var _ = context.awaitDelay(Math.ceilDiv(delayNs, 1_000_000)).thenRun(this::checkProgress);
    }

    private void checkProgress() {
      long timeoutNs = getTimeoutNs();
      long remainingNs = timeoutNs - measureIdleNs();
      if (remainingNs <= 0) {
        result.completeExceptionally(
            new TimeoutException(
                "The PUT made no progress for timeoutMs="
                    + TimeUnit.NANOSECONDS.toMillis(timeoutNs)));
      } else if (!result.isDone()) {
        scheduleCheck(remainingNs);
      }
    }
  }
}
