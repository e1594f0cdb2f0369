package io.tidelog.broker.produce;

import io.tidelog.link.relay.RelayRequest;
import io.tidelog.link.relay.RelayResult;
import io.tidelog.link.relay.WriteRelay;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.AppendResult.Status;
import io.tidelog.log.api.LeaderPartition;
import java.util.function.Consumer;

/**
 * Passes the batches of unpromoted topics to their link, in place of an append. Confined to the
 * log's thread.
 */
final class RelayedEntries {
  /** Bounds a response, since the source chooses part of a message. */
  private static final int MAX_MESSAGE_LENGTH = 500;

  private final WriteRelay relay;
  private final Consumer<ProduceOperation> onRelayed;

  /** {@code onRelayed} gets an operation that {@link ProduceOperation#awaitsRelays}. */
  RelayedEntries(WriteRelay relay, Consumer<ProduceOperation> onRelayed) {
    this.relay = relay;
    this.onRelayed = onRelayed;
  }

  /** Returns false if the entry must wait. */
  boolean tryRelayEntry(
      ProduceOperation operation, int index, ProduceEntry entry, LeaderPartition partition) {
    var request =
        new RelayRequest(
            operation.getBuffer(),
            operation.getStartIndex() + operation.request.commands.getPosition(index),
            operation.getProcessor(),
            entry.oldest,
            entry.digest,
            operation.deadlineNs);
    operation.relayCount++;
    if (!relay.tryRelayBatch(partition, request, result -> finishEntry(operation, entry, result))) {
      operation.relayCount--;
      return false;
    }
    entry.decided = true;
    return true;
  }

  private void finishEntry(ProduceOperation operation, ProduceEntry entry, RelayResult result) {
    // The response to a sequence error depends on the client, as for a local append.
    AppendResult verdict = result.verdict();
    entry.status =
        verdict != null
            ? verdict.getStatus()
            : switch (result.error()) {
              case NONE -> Status.APPENDED;
              case DUPLICATE_SEQUENCE_NUMBER ->
                  result.baseOffset() < 0 ? Status.OLD_DUPLICATE : null;
              case OUT_OF_ORDER_SEQUENCE_NUMBER -> Status.OUT_OF_ORDER_SEQUENCE;
              case UNKNOWN_PRODUCER_ID -> entry.oldest ? null : Status.UNKNOWN_SEQUENCE;
              default -> null;
            };
    if (verdict != null) {
      entry.duplicateEvidence = verdict.getDuplicateEvidence();
    } else if (entry.status == Status.OLD_DUPLICATE) {
      entry.duplicateEvidence = AppendResult.DuplicateEvidence.OLD_SEQUENCE;
    }
    entry.error = result.error();
    entry.atFirstLeader = false;
    entry.resumed = result.lacksHistory();
    // The policy makes a sequence error final only for the oldest batch.
    entry.oldest &= !result.lacksHistory();
    entry.baseOffset = result.isStored() ? result.baseOffset() : -1;
    entry.logAppendTimeMs = result.logAppendTimeMs();
    entry.logStartOffset = result.logStartOffset();
    String message = result.message();
    if (message != null && entry.status == null && !result.isStored()) {
      entry.rejectBatch(
          new BatchRejectedException(
              result.error(),
              message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH))));
    }
    if (--operation.relayCount == 0 && operation.awaitsRelays) {
      operation.awaitsRelays = false;
      onRelayed.accept(operation);
    }
  }
}
