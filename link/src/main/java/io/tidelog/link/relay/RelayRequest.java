package io.tidelog.link.relay;

import io.netty.buffer.ByteBuf;

/**
 * A client's validated batch.
 *
 * @param buffer is used only during the call
 * @param connection identifies the client's connection, whose batches keep their order
 * @param oldest whether it is known to be its producer's oldest unacknowledged batch
 * @param digest see {@link io.tidelog.log.api.BatchDigests}
 */
public record RelayRequest(
    ByteBuf buffer,
    int batchIndex,
    Object connection,
    boolean oldest,
    long digest,
    long deadlineNs) {}
