package io.tidelog.broker.network;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.protocol.Messages;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** An {@link ApiHandler} that sees the connection's client and encodes the response body itself. */
@FunctionalInterface
public interface EncodingHandler {
  /** The caller releases the buffer. The threading rules are those of {@link ApiHandler#handle}. */
  CompletableFuture<ByteBuf> handle(KafkaRequest request, ClientState client);

  /**
   * Adapts {@code handler}. Encoding runs on {@code executor}, since futures may complete under a
   * lock.
   */
  static EncodingHandler adapt(ApiHandler handler, Executor executor) {
    return (request, _) ->
        handler
            .handle(request)
            .thenApplyAsync(message -> Messages.encode(message, request.getVersion()), executor);
  }
}
