package io.tidelog.broker.discovery;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Delays Metadata responses until a takeover has given every partition a leader, or until the
 * {@link TakeoverWindow} ends. kafka-go caches a response without a leader for up to 6 s, and fails
 * sends to that partition without a retry. Thread-safe.
 */
@SuppressWarnings("ReferenceEquality") // A view is immutable and replaced by each update.
final class TakeoverDelay {
  private static final long POLL_INTERVAL_MS = 20;

  private final Supplier<ClusterView> viewSupplier;
  private final TakeoverWindow window;
  private final Executor pollExecutor;
  private CompletableFuture<ClusterView> delayedView =
      CompletableFuture.completedFuture(ClusterView.EMPTY);
  private ClusterView examinedView = ClusterView.EMPTY;
  private boolean leaderMissing;

  TakeoverDelay(Supplier<ClusterView> viewSupplier, TakeoverWindow window) {
    this.viewSupplier = viewSupplier;
    this.window = window;
    pollExecutor = CompletableFuture.delayedExecutor(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  /** Completes with the view that a response should show. */
  synchronized CompletableFuture<ClusterView> awaitLeaders() {
    if (delayedView.isDone()) {
      delayedView = new CompletableFuture<>();
      pollView();
    }
    return delayedView;
  }

  private synchronized void pollView() {
    ClusterView view = viewSupplier.get();
    if (window.isOpen(view, System.nanoTime()) && isLeaderMissing(view)) {
      pollExecutor.execute(this::pollView);
    } else {
      delayedView.complete(view);
    }
  }

  private boolean isLeaderMissing(ClusterView view) {
    if (view != examinedView) {
      examinedView = view;
      leaderMissing =
          view.streamVisibleTopics()
              .flatMap(topic -> topic.partitions().stream())
              .anyMatch(partition -> view.getLeaderId(partition) == Broker.NO_BROKER);
    }
    return leaderMissing;
  }
}
