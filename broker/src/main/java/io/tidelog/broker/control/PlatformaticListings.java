package io.tidelog.broker.control;

import io.tidelog.broker.compatibility.ClientTrait;
import io.tidelog.broker.network.ApiHandler;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;

/**
 * Makes {@link ListingGuard} fail the whole listing of {@code @platformatic/kafka}. After
 * NOT_COORDINATOR, that client repeats only the refused request, and merges its answer with the
 * outdated ones of the other brokers. It does not retry REASSIGNMENT_IN_PROGRESS.
 */
public final class PlatformaticListings {

  private PlatformaticListings() {}

  /** {@code handler} answers ListGroups, and includes the guard. */
  public static ApiHandler wrapHandler(ApiHandler handler) {
    return request ->
        request.hasTrait(ClientTrait.MERGES_STALE_GROUP_LISTINGS)
            ? handler
                .handleRequest(request)
                .exceptionallyCompose(
                    failure ->
                        CompletableFuture.failedFuture(
                            Errors.forException(failure) == Errors.NOT_COORDINATOR
                                ? Errors.REASSIGNMENT_IN_PROGRESS.exception()
                                : failure))
            : handler.handleRequest(request);
  }
}
