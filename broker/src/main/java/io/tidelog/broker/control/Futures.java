package io.tidelog.broker.control;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.requests.ApiError;

/** Operations on futures that the JDK lacks. */
public final class Futures {
  private Futures() {}

  /** Returns the results in order, or fails if any future fails. */
  public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** Starts {@code operation} for each item and returns the results in order. */
  public static <I, T> CompletableFuture<List<T>> mapConcurrently(
      Collection<I> items, Function<I, CompletableFuture<T>> operation) {
    return collectResults(items.stream().map(operation).toList());
  }

  /** Calls {@code operation}, and returns an ApiException that it throws as a failed future. */
  public static <T> CompletableFuture<T> captureApiException(
      Supplier<CompletableFuture<T>> operation) {
    try {
      return operation.get();
    } catch (ApiException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /**
   * Calls {@code operation}, and returns its outcome as a Kafka error, which is NONE on success.
   */
  public static <T> CompletableFuture<ApiError> captureApiError(
      Supplier<CompletableFuture<T>> operation) {
    return captureApiException(operation)
        .handle((_, failure) -> failure == null ? ApiError.NONE : ApiError.fromThrowable(failure));
  }
}
