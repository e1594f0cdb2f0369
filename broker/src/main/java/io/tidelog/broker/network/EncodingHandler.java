package io.tidelog.broker.network;

import java.util.concurrent.CompletableFuture;

/** An {@link ApiHandler} that sees the connection's client and encodes the response body itself. */
@FunctionalInterface
public interface EncodingHandler {
  /** The threading rules are those of {@link ApiHandler#handleRequest}. */
  CompletableFuture<ResponseBody> handleRequest(KafkaRequest request, ClientState client);

  static EncodingHandler adaptHandler(ApiHandler handler) {
    return (request, _) ->
        handler
            .handleRequest(request)
            .thenApplyAsync(
                message -> ResponseBody.fromMessage(message, request.getVersion()),
                request.executor());
  }
}
