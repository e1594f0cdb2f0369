package io.tidelog.broker.forwarding;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;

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

  /** Makes a broker answer the last request now, if that is a Fetch that waits for records. */
  void endWait(int brokerId);
}
