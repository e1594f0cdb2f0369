package io.tidelog.cli.health;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A request that is repeated at most once per interval, and only while its result is read. A
 * frequent reader gets the previous result instead of waiting for a timeout. Thread-safe.
 */
final class CachedProbe<T> {
  /** How long a result remains usable after the next request has become due. */
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(10);

  private record Attempt<T>(long startNs, CompletableFuture<T> result) {
    boolean isOlderThan(Duration age) {
      return System.nanoTime() - startNs > age.toNanos();
    }
  }

  private final Duration interval;
  private final Supplier<CompletableFuture<T>> request;

  @GuardedBy("this")
  private @Nullable Attempt<T> previous;

  @GuardedBy("this")
  private @Nullable Attempt<T> latest;

  CachedProbe(Duration interval, Supplier<CompletableFuture<T>> request) {
    this.interval = interval;
    this.request = request;
  }

  synchronized CompletableFuture<T> getResult() {
    if (latest == null || (latest.result().isDone() && latest.isOlderThan(interval))) {
      previous = latest;
      latest = new Attempt<>(System.nanoTime(), request.get());
    }
    return latest.result().isDone()
            || previous == null
            || previous.isOlderThan(interval.plus(GRACE_PERIOD))
        ? latest.result()
        : previous.result();
  }
}
