package io.tidelog.broker.network;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.protocol.Messages;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** An {@link ApiHandler} that sees the connection's client and encodes the response body itself. */
@FunctionalInterface
public interface EncodingHandler {
  /**
   * The caller releases the buffer. The threading rules are those of {@link
   * ApiHandler#handleRequest}.
   */
  CompletableFuture<ByteBuf> handleRequest(KafkaRequest request, ClientState client);

  /**
   * Adapts {@code handler}. Encoding runs on {@code executor}, since futures may complete under a
   * lock.
   */
  static EncodingHandler adaptHandler(ApiHandler handler, Executor executor) {
    return (request, _) ->
        handler
            .handleRequest(request)
            .thenApplyAsync(
                message -> Messages.encodeMessage(message, request.getVersion()), executor);
  }
}
