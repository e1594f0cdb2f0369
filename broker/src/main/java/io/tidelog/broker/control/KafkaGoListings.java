package io.tidelog.broker.control;

import io.tidelog.broker.network.ApiHandler;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.broker.protocol.MalformedRequestException;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Closes the connection instead of refusing a ListGroups request of kafka-go. That client discards
 * the error codes when it merges the brokers' responses, and returns the remaining groups as the
 * complete list. It does report a disconnect.
 */
public final class KafkaGoListings {
  private static final short API_VERSIONS_VERSION = 0;
  private static final short LIST_GROUPS_VERSION = 2;

  private KafkaGoListings() {}

  /** {@code handler} answers ListGroups, and includes every check that can refuse it. */
  public static ApiHandler wrapHandler(ApiHandler handler) {
    return request ->
        !isFromKafkaGo(request)
            ? handler.handleRequest(request)
            : CompletableFuture.completedFuture(request)
                .thenCompose(handler::handleRequest)
                .handle(
                    (response, failure) -> {
                      Errors error =
                          failure == null
                              ? Errors.forCode(((ListGroupsResponseData) response).errorCode())
                              : Errors.forException(failure);
                      if (error != Errors.NONE) {
                        throw new MalformedRequestException(
                            "kafka-go would ignore error=" + error + " in a ListGroups response");
                      }
                      return response;
                    });
  }

  /** It names no software, and its client id is empty by default. */
  private static boolean isFromKafkaGo(KafkaRequest request) {
    return request.getVersion() == LIST_GROUPS_VERSION
        && request.client().getApiVersionsVersion() == API_VERSIONS_VERSION;
  }
}
