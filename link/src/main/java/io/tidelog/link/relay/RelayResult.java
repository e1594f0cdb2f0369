package io.tidelog.link.relay;

import io.tidelog.log.api.AppendResult;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a relayed batch. The offsets and the time are the source's, or -1.
 *
 * @param error UNKNOWN_PRODUCER_ID means that the batch may have overtaken its producer's first
 * @param message for the client, or null
 * @param lacksHistory whether the producer's earlier batches are unknown. A success then implies
 *     nothing about them, and a sequence error may be one of their retries
 * @param verdict null unless the copy's producer table has decided the batch
 */
public record RelayResult(
    Errors error,
    @Nullable String message,
    long baseOffset,
    long logAppendTimeMs,
    long logStartOffset,
    boolean lacksHistory,
    @Nullable AppendResult verdict) {
  public static RelayResult ofError(Errors error, String message) {
    return new RelayResult(error, message, -1, -1, -1, false, null);
  }

  public static RelayResult ofSequenceError(boolean lacksHistory) {
    return new RelayResult(
        Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, null, -1, -1, -1, lacksHistory, null);
  }

  public static RelayResult ofVerdict(AppendResult verdict, long logStartOffset) {
    return new RelayResult(
        verdict.getStatus().getError(),
        null,
        verdict.getBaseOffset(),
        verdict.getAppendTimeMs(),
        logStartOffset,
        verdict.isResumed(),
        verdict);
  }

  public boolean isStored() {
    return error == Errors.NONE || error == Errors.DUPLICATE_SEQUENCE_NUMBER;
  }
}
