package io.tidelog.broker.network;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiMessage;

/** Answers the requests of one API that is off the data path. */
@FunctionalInterface
public interface ApiHandler {
  /**
   * Runs on the request's executor, concurrently with other requests, and must not block. The
   * connection's next request starts only after this one is answered. An exception, thrown or in
   * the future, becomes the request's {@code getErrorResponse}.
   */
  CompletableFuture<? extends ApiMessage> handleRequest(KafkaRequest request);
}
