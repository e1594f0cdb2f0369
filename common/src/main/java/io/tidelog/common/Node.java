package io.tidelog.common;

import java.util.concurrent.CompletableFuture;

/** A running broker, controller, volume service or object service. */
public interface Node extends AutoCloseable {
  /** Returns whether the node can do its job; backs the health endpoint. Thread-safe. */
  boolean isReady();

  /** Prepares a planned stop, such as on SIGTERM. The process may exit once this completes. */
  default CompletableFuture<Void> prepareShutdown() {
    return CompletableFuture.completedFuture(null);
  }

  /** Returns a future that completes if the node has retired, after which the process exits. */
  default CompletableFuture<Void> getRetirement() {
    return new CompletableFuture<>();
  }

  @Override
  void close();
}
