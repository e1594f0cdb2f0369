package io.tidelog.cli.admin;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for conditions by polling. */
public final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(50);

  private Polling() {}

  /** Returns whether {@code condition} held before the timeout. */
  @CanIgnoreReturnValue
  public static boolean pollUntil(Duration timeout, BooleanSupplier condition) {
    long startNs = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (Duration.ofNanos(System.nanoTime() - startNs).compareTo(timeout) > 0) {
        return false;
      }
      sleepFor(INTERVAL);
    }
    return true;
  }

  /**
   * Throws OperationException with the description of the condition unless it holds before the
   * timeout.
   */
  public static void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
    if (!pollUntil(timeout, condition)) {
      throw new OperationException(
          "Timed out after " + timeout.toSeconds() + " s waiting until " + description + ".");
    }
  }

  public static void sleepFor(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new OperationException("The thread was interrupted while waiting.");
    }
  }
}
