package io.tidelog.broker.control;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.requests.ApiError;

/** Operations on futures that the JDK lacks. */
public final class Futures {

  /** The batch size for short operations on the log's thread or in the controller. */
  public static final int DEFAULT_BATCH_SIZE = 256;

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

  /**
   * As {@link #mapConcurrently}, but with at most {@code batchSize} operations in progress, so that
   * one request does not fill a queue that it shares with others.
   */
  public static <I, T> CompletableFuture<List<T>> mapInBatches(
      int batchSize,
      Executor executor,
      Collection<I> items,
      Function<I, CompletableFuture<T>> operation) {
    List<T> results = new ArrayList<>(items.size());
    CompletableFuture<Void> progress = CompletableFuture.completedFuture(null);
    for (List<I> batch : items.stream().gather(Gatherers.windowFixed(batchSize)).toList()) {
      progress =
          progress
              .thenComposeAsync(_ -> mapConcurrently(batch, operation), executor)
              .thenAccept(results::addAll);
    }
    return progress.thenApplyAsync(_ -> results, executor);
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
