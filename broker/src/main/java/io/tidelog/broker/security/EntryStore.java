package io.tidelog.broker.security;

import io.tidelog.broker.control.ControllerAccess;
import io.tidelog.broker.control.Decision;
import io.tidelog.broker.control.Futures;
import io.tidelog.broker.network.KafkaRequest;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.requests.ApiError;

/** Reads and changes security records through the controller. Thread-safe. */
record EntryStore(ControllerAccess controller) {
  /**
   * Applies the changes atomically, and completes with their outcome once this broker acts on them.
   */
  <R extends Message> CompletableFuture<ApiError> changeRecords(
      KafkaRequest request, EntryFormat<R> format, Collection<R> updates, Collection<R> removals) {
    Decision<ApiError> decision = createDecision(format, updates, removals, ApiError.NONE);
    return decision.command() == null
        ? CompletableFuture.completedFuture(ApiError.NONE)
        : Futures.captureApiError(
            () ->
                controller
                    .createSubmitter(request)
                    .submitChange(ControllerAccess.DEFAULT_TIMEOUT_MS, _ -> decision));
  }

  static <R extends Message, T> Decision<T> createDecision(
      EntryFormat<R> format, Collection<R> updates, Collection<R> removals, T answer) {
    return Decision.createDecision(
        updates.isEmpty() && removals.isEmpty() ? null : format.buildCommand(updates, removals),
        answer);
  }
}
