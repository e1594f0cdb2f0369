package io.tidelog.broker.security;

import static java.util.Objects.requireNonNullElse;

import io.tidelog.broker.control.ControllerAccess;
import io.tidelog.broker.control.Futures;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.protocol.ClusterQuery;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.requests.ApiError;

/** Reads and changes security records through the controller. Thread-safe. */
record EntryStore(Supplier<ClusterView> view, ControllerAccess controller) {
  /** Returns the current records, including those that have not reached this broker's view. */
  <R extends Message> CompletableFuture<List<R>> readCurrentRecords(EntryFormat<R> format) {
    ClusterView known = view.get();
    return controller
        .runQuery(new ClusterQuery.GetUpdate(known.version()), ControllerAccess.DEFAULT_TIMEOUT_MS)
        .thenApply(
            update -> format.readRecords(requireNonNullElse(update.entries(), known.entries())));
  }

  /**
   * Applies the changes atomically, and completes with their outcome once this broker acts on them.
   */
  <R extends Message> CompletableFuture<ApiError> changeRecords(
      EntryFormat<R> format, Collection<R> updates, Collection<R> removals) {
    return updates.isEmpty() && removals.isEmpty()
        ? CompletableFuture.completedFuture(ApiError.NONE)
        : Futures.captureApiError(
            () ->
                controller.submitAndAwaitView(
                    format.buildCommand(updates, removals), ControllerAccess.DEFAULT_TIMEOUT_MS));
  }
}
