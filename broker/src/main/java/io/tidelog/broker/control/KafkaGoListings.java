package io.tidelog.broker.control;

import io.tidelog.broker.compatibility.ClientTrait;
import io.tidelog.broker.network.ApiHandler;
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

  private KafkaGoListings() {}

  /** {@code handler} answers ListGroups, and includes every check that can refuse it. */
  public static ApiHandler wrapHandler(ApiHandler handler) {
    return request ->
        !request.hasTrait(ClientTrait.IGNORES_LIST_GROUPS_ERRORS)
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
}
