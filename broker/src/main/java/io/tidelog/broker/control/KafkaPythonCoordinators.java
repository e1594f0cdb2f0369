package io.tidelog.broker.control;

import io.tidelog.broker.compatibility.ClientTrait;
import io.tidelog.broker.network.ApiRegistry;
import io.tidelog.broker.protocol.MalformedRequestException;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.TxnOffsetCommitResponse;

/**
 * Lets a transactional producer of kafka-python 2 follow its coordinators. It hangs after any error
 * in a TxnOffsetCommit response, but retries after a disconnect. It also hangs if it needs a
 * coordinator's node id whose connection has ever closed.
 */
public final class KafkaPythonCoordinators {

  private static final int MIN_ALIAS_ID = 1 << 30;
  private static final Set<Errors> COORDINATOR_ERRORS =
      Set.of(
          Errors.NOT_COORDINATOR,
          Errors.COORDINATOR_NOT_AVAILABLE,
          Errors.COORDINATOR_LOAD_IN_PROGRESS,
          Errors.CONCURRENT_TRANSACTIONS,
          Errors.REQUEST_TIMED_OUT);

  private KafkaPythonCoordinators() {}

  /** {@code registry} must have the handlers of FindCoordinator and TxnOffsetCommit. */
  public static void wrapHandlers(ApiRegistry registry) {
    adaptResponses(registry, ApiKeys.FIND_COORDINATOR, KafkaPythonCoordinators::replaceNodeId);
    adaptResponses(registry, ApiKeys.TXN_OFFSET_COMMIT, KafkaPythonCoordinators::disconnectOnError);
  }

  private static void adaptResponses(
      ApiRegistry registry, ApiKeys apiKey, UnaryOperator<ApiMessage> adapter) {
    registry.wrapHandler(
        apiKey,
        handler ->
            request ->
                request.hasTrait(ClientTrait.HANGS_AFTER_COORDINATOR_CHANGE)
                    ? handler.handleRequest(request).thenApply(adapter)
                    : handler.handleRequest(request));
  }

  /** The client uses the id only as the key of its connection, so it opens a new one. */
  private static ApiMessage replaceNodeId(ApiMessage message) {
    var response = (FindCoordinatorResponseData) message;
    return response.errorCode() == Errors.NONE.code()
        ? response.setNodeId(ThreadLocalRandom.current().nextInt(MIN_ALIAS_ID, Integer.MAX_VALUE))
        : response;
  }

  private static ApiMessage disconnectOnError(ApiMessage message) {
    var response = new TxnOffsetCommitResponse((TxnOffsetCommitResponseData) message);
    for (Errors error : response.errorCounts().keySet()) {
      if (COORDINATOR_ERRORS.contains(error)) {
        throw new MalformedRequestException(
            "kafka-python would not retry TxnOffsetCommit after error=" + error);
      }
    }
    return message;
  }
}
