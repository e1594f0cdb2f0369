package io.tidelog.broker.transaction;

import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.group.OffsetCommitVerifier;
import io.tidelog.broker.network.TransactionVerifier;
import io.tidelog.broker.transaction.TransactionRpc.VerifyRequest;
import io.tidelog.broker.transaction.TransactionRpc.VerifyResponse;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;

/**
 * Asks a transaction's coordinator before the first append to a partition, so that no transaction
 * stays open on a partition that the coordinator does not know. Thread-safe.
 */
final class PartitionVerifier implements TransactionVerifier, OffsetCommitVerifier {
  private static final int FIRST_ABORTABLE_PRODUCE_VERSION = 11;
  private static final int FIRST_ADDING_PRODUCE_VERSION = 12;
  private static final int FIRST_ABORTABLE_OFFSET_COMMIT_VERSION = 4;
  private static final int FIRST_ADDING_OFFSET_COMMIT_VERSION = 5;

  private final Supplier<ClusterView> views;
  private final BiFunction<Broker, VerifyRequest, CompletableFuture<VerifyResponse>> transport;

  PartitionVerifier(
      Supplier<ClusterView> views,
      BiFunction<Broker, VerifyRequest, CompletableFuture<VerifyResponse>> transport) {
    this.views = views;
    this.transport = transport;
  }

  @Override
  public CompletableFuture<Map<TopicPartition, Errors>> verifyPartitions(
      String transactionalId,
      long producerId,
      short producerEpoch,
      List<TopicPartition> partitions,
      short produceVersion,
      boolean abortAfterTimeout) {
    ClusterView view = views.get();
    Map<TopicPartition, Errors> errors = new HashMap<>();
    Map<Long, TopicPartition> partitionsById = new LinkedHashMap<>();
    for (TopicPartition partition : partitions) {
      long partitionId =
          TopicLookup.findPartitionId(view, partition.topic(), partition.partition());
      if (partitionId == TopicLookup.NO_PARTITION) {
        errors.put(partition, Errors.UNKNOWN_TOPIC_OR_PARTITION);
      } else {
        partitionsById.put(partitionId, partition);
      }
    }
    var request =
        new VerifyRequest(
            transactionalId,
            new ProducerIdentity(producerId, producerEpoch),
            List.copyOf(partitionsById.keySet()),
            produceVersion >= FIRST_ADDING_PRODUCE_VERSION,
            abortAfterTimeout);
    return callCoordinator(
            request, produceVersion >= FIRST_ABORTABLE_PRODUCE_VERSION, Errors.NOT_ENOUGH_REPLICAS)
        .thenApply(
            errorsById -> {
              errorsById.forEach(
                  (partitionId, error) -> errors.put(partitionsById.get(partitionId), error));
              return errors;
            });
  }

  @Override
  public CompletableFuture<Errors> verifyOffsetsPartition(
      String transactionalId,
      long producerId,
      short producerEpoch,
      long partitionId,
      int requestVersion) {
    var request =
        new VerifyRequest(
            transactionalId,
            new ProducerIdentity(producerId, producerEpoch),
            List.of(partitionId),
            requestVersion >= FIRST_ADDING_OFFSET_COMMIT_VERSION,
            /* abortAfterTimeout= */ false);
    // Clients know COORDINATOR_LOAD_IN_PROGRESS here from version 2.
    Errors retriable =
        requestVersion < 2 ? Errors.COORDINATOR_NOT_AVAILABLE : Errors.COORDINATOR_LOAD_IN_PROGRESS;
    return callCoordinator(
            request, requestVersion >= FIRST_ABORTABLE_OFFSET_COMMIT_VERSION, retriable)
        .thenApply(errors -> errors.getOrDefault(partitionId, Errors.NONE));
  }

  /** Returns the client's error for each refused partition. */
  private CompletableFuture<Map<Long, Errors>> callCoordinator(
      VerifyRequest request, boolean knowsAbortable, Errors retriable) {
    ClusterView view = views.get();
    Broker coordinator =
        TopicLookup.findLeader(
            view, CoordinatorTopic.TRANSACTIONS.findPartitionId(view, request.transactionalId()));
    CompletableFuture<VerifyResponse> call =
        coordinator == null
            ? CompletableFuture.failedFuture(Errors.COORDINATOR_NOT_AVAILABLE.exception())
            : transport.apply(coordinator, request);
    return call.handle(
        (response, failure) -> {
          Errors error =
              failure == null
                  ? Errors.forCode(response.errorCode())
                  : Errors.COORDINATOR_NOT_AVAILABLE;
          Errors clientError =
              switch (error) {
                case NONE ->
                    knowsAbortable ? Errors.TRANSACTION_ABORTABLE : Errors.INVALID_TXN_STATE;
                case PRODUCER_FENCED -> Errors.INVALID_PRODUCER_EPOCH;
                case INVALID_PRODUCER_ID_MAPPING, INVALID_REQUEST -> error;
                default -> retriable;
              };
          List<Long> refusedIds =
              error == Errors.NONE ? response.missingPartitionIds() : request.partitionIds();
          return refusedIds.stream().collect(Collectors.toMap(id -> id, _ -> clientError));
        });
  }
}
