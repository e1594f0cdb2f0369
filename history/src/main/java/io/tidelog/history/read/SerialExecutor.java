package io.tidelog.history.read;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Runs one task at a time on another executor. Thread-safe. */
final class SerialExecutor implements Executor {
  private final Executor delegate;

  @GuardedBy("this")
  private CompletableFuture<Void> lastTask = CompletableFuture.completedFuture(null);

  SerialExecutor(Executor delegate) {
    this.delegate = delegate;
  }

  @Override
  public synchronized void execute(Runnable task) {
    lastTask = lastTask.exceptionally(_ -> null).thenRunAsync(task, delegate);
  }
}
