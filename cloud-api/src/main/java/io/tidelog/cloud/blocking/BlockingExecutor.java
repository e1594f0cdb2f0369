package io.tidelog.cloud.blocking;

import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs each blocking call on a thread of its own, so the callers bound the concurrency. The
 * resource that the calls use is released after the last one. Thread-safe.
 */
public final class BlockingExecutor implements AutoCloseable {
  private static final long IDLE_TIMEOUT_SECONDS = 10;

  private final String name;
  private final ThreadPoolExecutor threads;

  public BlockingExecutor(String name, Runnable releaseResource) {
    this.name = name;
    threads =
        new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().daemon().name("volume-io").factory()) {
          @Override
          protected void terminated() {
            // This may run in close, whose caller must not block.
            getThreadFactory().newThread(releaseResource).start();
          }
        };
  }

  public <T extends @Nullable Object> CompletableFuture<T> submitCall(Supplier<T> call) {
    try {
      return CompletableFuture.supplyAsync(call, threads);
    } catch (RejectedExecutionException _) {
      return CompletableFuture.failedFuture(
          new VolumeException(Kind.REJECTED, name + " is closed"));
    }
  }

  public CompletableFuture<Void> submitTask(Runnable task) {
    return submitCall(
            () -> {
              task.run();
              return task;
            })
        .thenAccept(_ -> {});
  }

  /** Rejects further calls, without waiting for those in flight. */
  @Override
  public void close() {
    threads.shutdown();
  }
}
