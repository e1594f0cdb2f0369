package io.tidelog.history.context;

import io.tidelog.common.Completions;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Loops whose steps return futures. They use constant stack and memory, and stop at a failure. */
public final class AsyncLoops {
  private static final int PARALLEL_STEP_COUNT = 16;

  private AsyncLoops() {}

  /** Runs {@code step} on {@code executor} until it completes with false. */
  public static CompletableFuture<Void> repeatWhile(
      Executor executor, Supplier<CompletableFuture<Boolean>> step) {
    var finished = new CompletableFuture<Void>();
    runStep(executor, step, finished);
    return finished;
  }

  /** Runs {@code step} on {@code executor} for one item after another. */
  public static <T> CompletableFuture<Void> runForEach(
      Executor executor, Iterable<T> items, Function<T, CompletableFuture<?>> step) {
    Iterator<T> iterator = items.iterator();
    return repeatWhile(
        executor,
        () ->
            iterator.hasNext()
                ? step.apply(iterator.next()).thenApply(_ -> true)
                : CompletableFuture.completedFuture(false));
  }

  /** Like {@link #runForEach}, but for 16 items at a time. */
  public static <T> CompletableFuture<Void> runInParallel(
      Executor executor, List<T> items, Function<T, CompletableFuture<?>> step) {
    return runWithWorkers(executor, items, PARALLEL_STEP_COUNT, step);
  }

  /**
   * Runs {@code workerCount} loops that each take the next item, until none is left or a step
   * fails. Completes once no step is running.
   */
  public static <T> CompletableFuture<Void> runWithWorkers(
      Executor executor, List<T> items, int workerCount, Function<T, CompletableFuture<?>> step) {
    Queue<T> remaining = new ConcurrentLinkedQueue<>(items);
    Supplier<CompletableFuture<Boolean>> runNextStep =
        () -> {
          T item = remaining.poll();
          return item == null
              ? CompletableFuture.completedFuture(false)
              : step.apply(item).thenApply(_ -> true);
        };
    return Completions.awaitAll(
        IntStream.range(0, Math.min(items.size(), workerCount))
            .mapToObj(
                _ -> repeatWhile(executor, runNextStep).whenComplete((_, _) -> remaining.clear()))
            .toList());
  }

  /** Starts {@code operation} on {@code executor}. An exception that it throws fails the future. */
  public static <T> CompletableFuture<T> startOnExecutor(
      Executor executor, Supplier<CompletableFuture<T>> operation) {
    return CompletableFuture.completedFuture(operation).thenComposeAsync(Supplier::get, executor);
  }

  public static <T> List<List<T>> splitIntoBatches(List<T> items, int batchSize) {
    return items.stream().gather(Gatherers.windowFixed(batchSize)).toList();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Every outcome reaches the finished future.
  private static void runStep(
      Executor executor,
      Supplier<CompletableFuture<Boolean>> step,
      CompletableFuture<Void> finished) {
    startOnExecutor(executor, step)
        .whenComplete(
            (repeats, failure) -> {
              if (failure != null) {
                finished.completeExceptionally(failure);
              } else if (repeats) {
                runStep(executor, step, finished);
              } else {
                finished.complete(null);
              }
            });
  }
}
