package io.tidelog.broker.transaction;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.control.ClientPatterns;
import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.control.Futures;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.control.Marker;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.broker.network.StoredStrings;
import io.tidelog.broker.protocol.ReportedReplicas;
import io.tidelog.broker.transaction.TransactionRecord.State;
import io.tidelog.log.api.ProducerDescription;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.PartitionIds;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarker;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData.WritableTxnMarkerPartitionResult;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData.WritableTxnMarkerResult;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData.WritableTxnMarkerTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeProducersRequest;
import org.apache.kafka.common.requests.DescribeTransactionsRequest;
import org.apache.kafka.common.requests.ListTransactionsRequest;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;
import org.jspecify.annotations.Nullable;

/** Answers the requests with which operators inspect transactions and abort hanging ones. */
final class TransactionAdminHandlers {

  /** Kafka's state names, two of which never occur here. */
  private static final Set<String> STATE_NAMES =
      Stream.concat(
              Arrays.stream(State.values()).map(State::getKafkaName),
              Stream.of("Dead", "PrepareEpochFence"))
          .collect(Collectors.toUnmodifiableSet());

  private static final int CONCURRENT_TOPIC_COUNT = 16;

  private final TransactionCoordinator coordinator;
  private final TransactionMarkerWriter markerWriter;
  private final LogAccess logAccess;
  private final LongSupplier wallClockMs;
  private final Executor executor;
  private final int brokerId;
  private final BiFunction<Broker, Long, CompletableFuture<TransactionRpc.ProducersResponse>>
      describeOnLeader;

  TransactionAdminHandlers(
      TransactionCoordinator coordinator,
      TransactionMarkerWriter markerWriter,
      LogAccess logAccess,
      LongSupplier wallClockMs,
      Executor executor,
      TransactionRpc.RpcTransport transport) {
    this.coordinator = coordinator;
    this.markerWriter = markerWriter;
    this.logAccess = logAccess;
    this.wallClockMs = wallClockMs;
    this.executor = executor;
    brokerId = transport.brokerId();
    describeOnLeader =
        transport.bindMethod(TransactionRpc.DESCRIBE_PRODUCERS, this::describeOwnedPartition);
  }

  CompletableFuture<ListTransactionsResponseData> listTransactions(KafkaRequest request) {
    ListTransactionsRequestData data = request.getBody(ListTransactionsRequest.class).data();
    Predicate<String> idFilter = compileFilter(data.transactionalIdPattern());
    Set<String> states = new HashSet<>(data.stateFilters());
    Set<Long> producerIds = new HashSet<>(data.producerIdFilters());
    return coordinator
        .listTransactions()
        .thenApplyAsync(
            entries -> {
              var response =
                  new ListTransactionsResponseData()
                      .setUnknownStateFilters(
                          data.stateFilters().stream()
                              .filter(name -> !STATE_NAMES.contains(name))
                              .distinct()
                              .toList());
              for (Map.Entry<String, TransactionRecord> entry : entries) {
                TransactionRecord record = entry.getValue();
                if ((states.isEmpty() || states.contains(record.state().getKafkaName()))
                    && (producerIds.isEmpty() || producerIds.contains(record.producer().id()))
                    && (data.durationFilter() < 0
                        || wallClockMs.getAsLong() - record.startTimeMs() > data.durationFilter())
                    && StoredStrings.isEncodable(entry.getKey())
                    && idFilter.test(entry.getKey())) {
                  response
                      .transactionStates()
                      .add(
                          new ListTransactionsResponseData.TransactionState()
                              .setTransactionalId(entry.getKey())
                              .setProducerId(record.producer().id())
                              .setTransactionState(record.state().getKafkaName()));
                }
              }
              return response;
            },
            request.executor());
  }

  CompletableFuture<DescribeTransactionsResponseData> describeTransactions(KafkaRequest request) {
    List<String> transactionalIds =
        request.getBody(DescribeTransactionsRequest.class).data().transactionalIds();
    return Futures.mapInBatches(
            Futures.DEFAULT_BATCH_SIZE,
            request.executor(),
            new LinkedHashSet<>(transactionalIds),
            id ->
                coordinator
                    .describeTransaction(id)
                    .handleAsync(
                        (record, failure) ->
                            (failure == null
                                    ? describeRecord(record)
                                    : new DescribeTransactionsResponseData.TransactionState()
                                        .setErrorCode(
                                            CoordinatorTopic.toCoordinatorError(failure).code()))
                                .setTransactionalId(id),
                        executor))
        .thenApply(states -> new DescribeTransactionsResponseData().setTransactionStates(states));
  }

  CompletableFuture<DescribeProducersResponseData> describeProducers(KafkaRequest request) {
    DescribeProducersRequestData data = request.getBody(DescribeProducersRequest.class).data();
    return Futures.mapInBatches(
            CONCURRENT_TOPIC_COUNT,
            request.executor(),
            data.topics().stream().map(topic -> topic.name()).distinct().toList(),
            name ->
                Futures.mapInBatches(
                        Futures.DEFAULT_BATCH_SIZE,
                        request.executor(),
                        new LinkedHashSet<>(data.topics().find(name).partitionIndexes()),
                        index -> describePartition(name, index))
                    .thenApply(
                        partitions ->
                            new DescribeProducersResponseData.TopicResponse()
                                .setName(name)
                                .setPartitions(partitions)))
        .thenApply(topics -> new DescribeProducersResponseData().setTopics(topics));
  }

  /** Answers WriteTxnMarkers, with which a client may only abort. Coordinators use node RPC. */
  CompletableFuture<WriteTxnMarkersResponseData> writeMarkers(KafkaRequest request) {
    return Futures.mapInBatches(
            1,
            request.executor(),
            request.getBody(WriteTxnMarkersRequest.class).data().markers(),
            marker ->
                Futures.mapInBatches(
                        CONCURRENT_TOPIC_COUNT,
                        request.executor(),
                        marker.topics(),
                        topic ->
                            Futures.mapInBatches(
                                    Futures.DEFAULT_BATCH_SIZE,
                                    request.executor(),
                                    topic.partitionIndexes(),
                                    index -> abortOnPartition(marker, topic.name(), index))
                                .thenApply(
                                    partitions ->
                                        new WritableTxnMarkerTopicResult()
                                            .setName(topic.name())
                                            .setPartitions(partitions)))
                    .thenApply(
                        topics ->
                            new WritableTxnMarkerResult()
                                .setProducerId(marker.producerId())
                                .setTopics(topics)))
        .thenApply(markers -> new WriteTxnMarkersResponseData().setMarkers(markers));
  }

  private CompletableFuture<WritableTxnMarkerPartitionResult> abortOnPartition(
      WritableTxnMarker marker, String topicName, int partitionIndex) {
    return Futures.captureApiError(
            () -> {
              if (marker.transactionResult()
                  || marker.producerId() < 0
                  || marker.producerEpoch() < 0) {
                throw Errors.INVALID_REQUEST.exception();
              }
              return markerWriter.abortHangingTransaction(
                  TopicLookup.getPartitionId(logAccess.getView(), topicName, partitionIndex),
                  new Marker(
                      marker.producerId(),
                      marker.producerEpoch(),
                      marker.coordinatorEpoch(),
                      false));
            })
        .thenApply(
            error ->
                new WritableTxnMarkerPartitionResult()
                    .setPartitionIndex(partitionIndex)
                    .setErrorCode(error.error().code()));
  }

  private CompletableFuture<DescribeProducersResponseData.PartitionResponse> describePartition(
      String topicName, int partitionIndex) {
    return Futures.captureApiException(
            () -> {
              org.apache.kafka.common.internals.Topic.validate(topicName);
              ClusterView view = logAccess.getView();
              long partitionId = TopicLookup.getPartitionId(view, topicName, partitionIndex);
              Broker leader =
                  view.brokers()
                      .get(view.getLeaderId(requireNonNull(view.findPartition(partitionId))));
              // Kafka's followers answer too, so tools ask every reported replica.
              return leader != null
                      && new ReportedReplicas(view)
                          .getReplicas(
                              leader.brokerId(),
                              requireNonNull(view.findTopic(partitionId)),
                              partitionIndex)
                          .all()
                          .contains(brokerId)
                  ? describeOnLeader
                      .apply(leader, partitionId)
                      .exceptionally(
                          _ ->
                              new TransactionRpc.ProducersResponse(
                                  Errors.NOT_LEADER_OR_FOLLOWER.code(), List.of()))
                  : describeOwnedPartition(partitionId);
            })
        .handleAsync(
            (answer, failure) -> {
              var response =
                  new DescribeProducersResponseData.PartitionResponse()
                      .setPartitionIndex(partitionIndex);
              return failure != null
                  ? response.setErrorCode(Errors.forException(failure).code())
                  : response
                      .setErrorCode(answer.errorCode())
                      .setActiveProducers(
                          answer.producers().stream().map(this::describeProducer).toList());
            },
            executor);
  }

  private CompletableFuture<TransactionRpc.ProducersResponse> describeOwnedPartition(
      long partitionId) {
    return logAccess
        .callWhenActive(
            partitionId,
            partition -> logAccess.confirmAnswer(partition, partition.describeProducers()))
        .handleAsync(
            (producers, failure) ->
                failure == null
                    ? new TransactionRpc.ProducersResponse(
                        Errors.NONE.code(),
                        producers.stream().map(this::convertToClusterTime).toList())
                    : new TransactionRpc.ProducersResponse(
                        Errors.forException(failure).code(), List.of()),
            executor);
  }

  /** The log computes lastAppendTimeMs from this broker's own wall time. */
  private ProducerDescription convertToClusterTime(ProducerDescription producer) {
    long clockOffsetMs =
        wallClockMs.getAsLong() - logAccess.getLog().getScheduler().getWallTimeMs();
    return new ProducerDescription(
        producer.producerId(),
        producer.producerEpoch(),
        producer.lastSequence(),
        producer.lastAppendTimeMs() + clockOffsetMs,
        producer.coordinatorEpoch(),
        producer.transactionStartOffset());
  }

  private DescribeProducersResponseData.ProducerState describeProducer(
      ProducerDescription producer) {
    return new DescribeProducersResponseData.ProducerState()
        .setProducerId(producer.producerId())
        .setProducerEpoch(producer.producerEpoch())
        .setLastSequence(producer.lastSequence())
        .setLastTimestamp(producer.lastAppendTimeMs())
        .setCoordinatorEpoch(producer.coordinatorEpoch())
        .setCurrentTxnStartOffset(producer.transactionStartOffset());
  }

  private DescribeTransactionsResponseData.TransactionState describeRecord(
      TransactionRecord record) {
    var state =
        new DescribeTransactionsResponseData.TransactionState()
            .setTransactionState(record.state().getKafkaName())
            .setProducerId(record.producer().id())
            .setProducerEpoch(record.producer().epoch())
            .setTransactionTimeoutMs(record.timeoutMs())
            .setTransactionStartTimeMs(record.startTimeMs());
    TopicLookup.groupByTopicName(logAccess.getView(), record.partitionIds())
        .forEach(
            (name, ids) ->
                state
                    .topics()
                    .add(
                        new DescribeTransactionsResponseData.TopicData()
                            .setTopic(name)
                            .setPartitions(
                                ids.stream().map(PartitionIds::getPartitionIndex).toList())));
    return state;
  }

  private static Predicate<String> compileFilter(@Nullable String pattern) {
    return pattern == null || pattern.isEmpty() ? _ -> true : ClientPatterns.createMatcher(pattern);
  }
}
