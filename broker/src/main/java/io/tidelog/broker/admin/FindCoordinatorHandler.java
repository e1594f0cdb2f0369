package io.tidelog.broker.admin;

import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.forwarding.HomeSelector;
import io.tidelog.broker.network.ApiHandler;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.broker.protocol.ClusterNodes;
import io.tidelog.common.Address;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.jspecify.annotations.Nullable;

/**
 * Answers FindCoordinator. It waits briefly for the internal topic's creation or for a takeover,
 * because clients back off for up to a second after an error. A client with a home gets that broker
 * for every key.
 */
final class FindCoordinatorHandler implements ApiHandler {
  private final LogAccess logAccess;
  private final TopicCreator creator;
  private final HomeSelector homeSelector;

  FindCoordinatorHandler(LogAccess logAccess, TopicCreator creator, HomeSelector homeSelector) {
    this.homeSelector = homeSelector;
    this.logAccess = logAccess;
    this.creator = creator;
  }

  @Override
  public CompletableFuture<FindCoordinatorResponseData> handleRequest(KafkaRequest request) {
    FindCoordinatorRequestData data = request.getBody(FindCoordinatorRequest.class).data();
    boolean batched = request.getVersion() >= FindCoordinatorRequest.MIN_BATCHED_VERSION;
    List<String> keys = batched ? data.coordinatorKeys() : List.of(data.key());
    if (data.keyType() != CoordinatorType.GROUP.id()
        && data.keyType() != CoordinatorType.TRANSACTION.id()) {
      throw new InvalidRequestException("Unsupported coordinator key type " + data.keyType());
    }
    CoordinatorTopic topic =
        data.keyType() == CoordinatorType.GROUP.id()
            ? CoordinatorTopic.GROUPS
            : CoordinatorTopic.TRANSACTIONS;
    OptionalInt homeId = homeSelector.findHome(logAccess.getView(), request);
    List<Integer> indexes =
        homeId.isPresent()
            ? List.of()
            : keys.stream().map(CoordinatorTopic::getPartitionIndex).distinct().toList();
    return creator
        .createIfAbsent(topic.getTopicName())
        .thenCompose(
            _ ->
                logAccess.waitUntil(
                    () -> indexes.stream().allMatch(index -> findLeader(topic, index) != null),
                    LogAccess.MAX_WAIT_MS))
        .thenApplyAsync(
            _ ->
                buildResponse(
                    keys.stream()
                        .map(
                            key ->
                                describeCoordinator(
                                    topic, key, homeId, request.context().listenerName()))
                        .toList(),
                    batched),
            request.executor());
  }

  private @Nullable Broker findLeader(CoordinatorTopic topic, int partitionIndex) {
    ClusterView view = logAccess.getView();
    return TopicLookup.findLeader(
        view, TopicLookup.findPartitionId(view, topic.getTopicName(), partitionIndex));
  }

  private Coordinator describeCoordinator(
      CoordinatorTopic topic, String key, OptionalInt homeId, String listenerName) {
    ClusterView view = logAccess.getView();
    Broker leader =
        homeId.isPresent() && view.topicsByName().containsKey(topic.getTopicName())
            ? view.brokers().get(homeId.getAsInt())
            : findLeader(topic, CoordinatorTopic.getPartitionIndex(key));
    var coordinator = new Coordinator().setKey(key);
    Address address = leader == null ? null : ClusterNodes.findAddress(leader, listenerName);
    return leader == null || address == null
        ? coordinator
            .setErrorCode(Errors.COORDINATOR_NOT_AVAILABLE.code())
            .setErrorMessage(Errors.COORDINATOR_NOT_AVAILABLE.message())
            .setNodeId(Broker.NO_BROKER)
            .setPort(-1)
        : coordinator.setNodeId(leader.brokerId()).setHost(address.host()).setPort(address.port());
  }

  private static FindCoordinatorResponseData buildResponse(
      List<Coordinator> coordinators, boolean batched) {
    var response = new FindCoordinatorResponseData();
    if (batched) {
      return response.setCoordinators(coordinators);
    }
    Coordinator only = coordinators.getFirst();
    return response
        .setErrorCode(only.errorCode())
        .setErrorMessage(only.errorMessage())
        .setNodeId(only.nodeId())
        .setHost(only.host())
        .setPort(only.port());
  }
}
