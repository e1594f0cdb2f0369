package io.tidelog.common;

import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Operations on the completion of futures that the JDK lacks. */
public final class Completions {
  private Completions() {}

  /** Completes once every future has, and then fails if one did. */
  public static CompletableFuture<Void> awaitAll(
      Collection<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  /** Returns {@code step}, which is cancelled if {@code result} completes first. */
  public static <T> CompletableFuture<T> cancelWith(
      CompletableFuture<?> result, CompletableFuture<T> step) {
    var _ = result.whenComplete((_, _) -> step.cancel(false));
    return step;
  }

  /** Returns the failure that a dependent stage wraps. */
  public static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }
}
