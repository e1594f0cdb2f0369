package io.tidelog.log.api;

/** A producer's state on one partition. {@code transactionStartOffset} is -1 if none is open. */
public record ProducerDescription(
    long producerId,
    short producerEpoch,
    int lastSequence,
    long lastAppendTimeMs,
    int coordinatorEpoch,
    long transactionStartOffset) {}
