package io.tidelog.broker.forwarding;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Carries the requests of one client connection to any broker, this one included. Each broker gets
 * its requests in the order of the calls. Confined to one forwarding loop, where its futures
 * complete, but never within a call.
 */
interface PeerTransport {
  /**
   * Takes ownership of {@code request}, which has its size field.
   *
   * @param timeoutMs after this time all unanswered requests to that broker fail
   * @param outlivesClient whether the response is needed even if the client disconnects
   * @return the response without its size field, which the caller releases, or a {@link
   *     ForwardingException}
   */
  CompletableFuture<ByteBuf> sendRequest(
      int brokerId, ByteBuf request, long timeoutMs, boolean outlivesClient);

  /**
   * As {@link #sendRequest}, for a write whose client gets its outcome. Without a response, it
   * fails only once the broker can no longer apply it, or the client has disconnected.
   *
   * @param hasOwnershipEnded whether the broker has lost all partitions of the request
   */
  CompletableFuture<ByteBuf> sendWrite(
      int brokerId, ByteBuf request, long timeoutMs, BooleanSupplier hasOwnershipEnded);

  /** Returns whether all further requests fail, because the client connection's epoch has ended. */
  boolean hasEpochEnded();

  /** Makes a broker answer the last request now, if that is a Fetch that waits for records. */
  void endWait(int brokerId);
}
