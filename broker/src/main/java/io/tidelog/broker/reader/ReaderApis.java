package io.tidelog.broker.reader;

import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.forwarding.ForwardingException;
import io.tidelog.broker.forwarding.RequestForwarder;
import io.tidelog.broker.network.ApiHandler;
import io.tidelog.broker.network.ApiRegistry;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.broker.network.LostRangeTracker;
import io.tidelog.broker.protocol.ClusterNodes;
import io.tidelog.common.Address;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Homes;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/**
 * Adapts a broker's APIs to a reader, which has no registration and owns nothing. The requests for
 * owners and coordinators need no change, because any broker forwards them. Thread-safe.
 */
final class ReaderApis {
  private static final List<ApiKeys> UNSUPPORTED_APIS =
      List.of(
          // A client would combine the empty answers of all readers.
          ApiKeys.LIST_GROUPS,
          ApiKeys.LIST_TRANSACTIONS,
          ApiKeys.DESCRIBE_LOG_DIRS,
          // These name brokers. A client uses Metadata instead of the first two.
          ApiKeys.DESCRIBE_CLUSTER,
          ApiKeys.DESCRIBE_TOPIC_PARTITIONS,
          ApiKeys.LIST_PARTITION_REASSIGNMENTS,
          ApiKeys.ALTER_PARTITION_REASSIGNMENTS,
          ApiKeys.ELECT_LEADERS,
          // An operator's changes.
          ApiKeys.ALTER_CONFIGS,
          ApiKeys.INCREMENTAL_ALTER_CONFIGS,
          ApiKeys.CREATE_ACLS,
          ApiKeys.DELETE_ACLS,
          ApiKeys.ALTER_USER_SCRAM_CREDENTIALS,
          ApiKeys.ALTER_CLIENT_QUOTAS);

  private static final long CHANGE_TIMEOUT_MS = 125_000;
  private static final long LOOKUP_TIMEOUT_MS = 5_000;

  private final Supplier<ClusterView> view;
  private final Supplier<ClusterView> clientView;
  private final RequestForwarder forwarder;

  ReaderApis(
      Supplier<ClusterView> view, Supplier<ClusterView> clientView, RequestForwarder forwarder) {
    this.view = view;
    this.clientView = clientView;
    this.forwarder = forwarder;
  }

  /** {@code registry} has the APIs of a broker. */
  void adaptHandlers(ApiRegistry registry) {
    UNSUPPORTED_APIS.forEach(registry::removeHandler);
    ApiHandler changeHandler =
        request ->
            forwardRequest(
                request,
                Errors.NOT_CONTROLLER,
                brokerId -> forwarder.forwardChange(request, brokerId, CHANGE_TIMEOUT_MS));
    RequestForwarder.FORWARDED_CHANGE_APIS.forEach(
        apiKey -> registry.wrapHandler(apiKey, _ -> changeHandler));
    registry.wrapHandler(ApiKeys.FIND_COORDINATOR, _ -> this::findCoordinator);
    registry.setTopicCreator(
        new ApiRegistry.AutomaticTopicCreator(
            () -> false, registry.getTopicCreator().createTopic()));
  }

  /** The owner answers a lookup, but this connection's Fetch requests need to know of it. */
  ApiHandler wrapOffsetLookups(ApiHandler handler) {
    return request -> {
      LostRangeTracker tracker = request.client().getLostRanges();
      Set<Long> searchedIds = new HashSet<>();
      for (var topic : request.getBody(ListOffsetsRequest.class).topics()) {
        for (var partition : topic.partitions()) {
          long partitionId =
              TopicLookup.findPartitionId(view.get(), topic.name(), partition.partitionIndex());
          long timestamp = partition.timestamp();
          if (timestamp != ListOffsetsRequest.LATEST_TIMESTAMP) {
            tracker.recordLookup(partitionId);
          }
          if (timestamp >= 0 || timestamp == ListOffsetsRequest.MAX_TIMESTAMP) {
            searchedIds.add(partitionId);
          }
        }
      }
      return handler
          .handleRequest(request)
          .thenApply(
              response -> recordMatches((ListOffsetsResponseData) response, searchedIds, tracker));
    };
  }

  private ListOffsetsResponseData recordMatches(
      ListOffsetsResponseData response, Set<Long> searchedIds, LostRangeTracker tracker) {
    for (var topic : response.topics()) {
      for (var partition : topic.partitions()) {
        long partitionId =
            TopicLookup.findPartitionId(view.get(), topic.name(), partition.partitionIndex());
        if (searchedIds.contains(partitionId) && partition.errorCode() == Errors.NONE.code()) {
          tracker.recordTimestampMatch(partitionId, partition.offset());
        }
      }
    }
    return response;
  }

  /** A broker creates the internal topic if it is missing. The client then stays with readers. */
  private CompletableFuture<FindCoordinatorResponseData> findCoordinator(KafkaRequest request) {
    String listenerName = request.client().getListenerName();
    return forwardRequest(
            request,
            Errors.COORDINATOR_NOT_AVAILABLE,
            brokerId ->
                forwarder.forwardRequest(
                    request, brokerId, request.body().data(), LOOKUP_TIMEOUT_MS))
        .thenApply(
            message -> {
              Broker reader = selectHome(clientView.get(), request);
              Address address =
                  reader == null ? null : ClusterNodes.findAddress(reader, listenerName);
              if (reader == null || address == null) {
                throw Errors.COORDINATOR_NOT_AVAILABLE.exception();
              }
              var response = (FindCoordinatorResponseData) message;
              if (response.coordinators().isEmpty() && response.errorCode() == Errors.NONE.code()) {
                response.setNodeId(reader.brokerId()).setHost(address.host());
                response.setPort(address.port());
              }
              for (var coordinator : response.coordinators()) {
                if (coordinator.errorCode() == Errors.NONE.code()) {
                  coordinator.setNodeId(reader.brokerId()).setHost(address.host());
                  coordinator.setPort(address.port());
                }
              }
              return response;
            });
  }

  /** {@code refusal} makes the client repeat a request that got no response. */
  private CompletableFuture<ApiMessage> forwardRequest(
      KafkaRequest request,
      Errors refusal,
      IntFunction<CompletableFuture<ApiMessage>> sendToBroker) {
    Broker broker = selectHome(view.get(), request);
    return broker == null
        ? CompletableFuture.failedFuture(refusal.exception())
        : sendToBroker
            .apply(broker.brokerId())
            .exceptionallyCompose(
                failure ->
                    CompletableFuture.failedFuture(
                        Errors.maybeUnwrapException(failure) instanceof ForwardingException lost
                            ? refusal.exception(lost.getMessage())
                            : failure));
  }

  private static @Nullable Broker selectHome(ClusterView candidates, KafkaRequest request) {
    return candidates.selectHome(
        Homes.computeSlot(request.client().getAddress().getAddress(), request.context().clientId()),
        broker -> ClusterNodes.findAddress(broker, request.client().getListenerName()) != null);
  }
}
