package io.tidelog.tools.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.Polling;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/**
 * The time limit of one step of a run. Its methods throw {@link OperationException} when it passes.
 */
public final class Deadline {
  private static final long POLL_INTERVAL_NS = 50_000_000;

  private final String step;
  private final Duration timeout;
  private final long endTimeNs;

  public Deadline(String step, Duration timeout) {
    this.step = step;
    this.timeout = timeout;
    endTimeNs = System.nanoTime() + timeout.toNanos();
  }

  public static void sleepUntil(long timeNs) {
    for (long delayNs = timeNs - System.nanoTime();
        delayNs > 0;
        delayNs = timeNs - System.nanoTime()) {
      LockSupport.parkNanos(delayNs);
    }
  }

  /** Returns whether {@code condition} held before the deadline, and does not throw. */
  @CanIgnoreReturnValue
  public boolean pollUntil(BooleanSupplier condition) {
    return Polling.pollUntil(Duration.ofNanos(endTimeNs - System.nanoTime()), condition);
  }

  public void waitUntil(BooleanSupplier condition) {
    if (!pollUntil(condition)) {
      throw createTimeout(null);
    }
  }

  /** Makes the call, again after each retriable error, and returns its result. */
  @CanIgnoreReturnValue
  public <T> T retryCall(Supplier<? extends Future<T>> call) {
    while (true) {
      try {
        return call.get().get(endTimeNs - System.nanoTime(), TimeUnit.NANOSECONDS);
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof RetriableException)
            || System.nanoTime() + POLL_INTERVAL_NS - endTimeNs > 0) {
          throw new OperationException(step + " failed: " + e.getCause(), e);
        }
        LockSupport.parkNanos(POLL_INTERVAL_NS);
      } catch (TimeoutException | InterruptedException e) {
        throw createTimeout(e);
      }
    }
  }

  private OperationException createTimeout(@Nullable Throwable cause) {
    return new OperationException(
        step + " did not finish within " + timeout.toSeconds() + " s", cause);
  }
}
