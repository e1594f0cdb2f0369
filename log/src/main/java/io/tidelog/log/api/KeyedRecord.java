package io.tidelog.log.api;

import org.jspecify.annotations.Nullable;

/**
 * A record of an internal topic.
 *
 * @param producerId the producer of its open transaction, or -1 if it is committed
 * @param value null for a tombstone in an open transaction
 */
public record KeyedRecord(
    long offset, long producerId, short producerEpoch, byte[] key, byte @Nullable [] value) {}
