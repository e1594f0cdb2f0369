package io.tidelog.link.relay;

import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a relayed batch. The offsets and the time are the source's, or -1.
 *
 * @param error UNKNOWN_PRODUCER_ID means that the batch may have overtaken its producer's first
 * @param message for the client, or null
 * @param resumed whether a success implies nothing about the producer's earlier batches
 */
public record RelayResult(
    Errors error,
    @Nullable String message,
    long baseOffset,
    long logAppendTimeMs,
    long logStartOffset,
    boolean resumed) {
  public static RelayResult ofError(Errors error, String message) {
    return new RelayResult(error, message, -1, -1, -1, false);
  }

  public boolean isStored() {
    return error == Errors.NONE || error == Errors.DUPLICATE_SEQUENCE_NUMBER;
  }
}
