package io.tidelog.broker.control;

import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.protocol.ClusterQuery;
import io.tidelog.metadata.protocol.ControllerClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Reads the leader's current state. Concurrent readers share a query, because a view takes time in
 * proportion to the topic count. Thread-safe.
 */
final class CurrentViewReader {
  private final ControllerClient client;
  private final Supplier<ClusterView> localView;
  private final Executor executor;

  // Both are confined to the executor. A reader that times out is removed.
  private final List<CompletableFuture<ClusterView>> waitingReaders = new ArrayList<>();
  private boolean querying;

  /** {@code executor} runs one task at a time. */
  CurrentViewReader(ControllerClient client, Supplier<ClusterView> localView, Executor executor) {
    this.client = client;
    this.localView = localView;
    this.executor = executor;
  }

  /** The result includes every command that was applied before this call. */
  CompletableFuture<ClusterView> readView() {
    var reader = new CompletableFuture<ClusterView>();
    executor.execute(
        () -> {
          waitingReaders.removeIf(CompletableFuture::isDone);
          waitingReaders.add(reader);
          startQuery();
        });
    return reader;
  }

  private void startQuery() {
    if (querying || waitingReaders.isEmpty()) {
      return;
    }
    querying = true;
    List<CompletableFuture<ClusterView>> readers = List.copyOf(waitingReaders);
    waitingReaders.clear();
    ClusterView known = localView.get();
    var _ =
        client
            .runQuery(new ClusterQuery.GetUpdate(known.version()))
            .thenApplyAsync(known::applyUpdate, executor)
            .whenCompleteAsync(
                (view, failure) -> {
                  querying = false;
                  for (CompletableFuture<ClusterView> reader : readers) {
                    if (failure == null) {
                      reader.complete(view);
                    } else {
                      reader.completeExceptionally(failure);
                    }
                  }
                  startQuery();
                },
                executor);
  }
}
