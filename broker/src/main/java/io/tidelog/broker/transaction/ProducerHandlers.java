package io.tidelog.broker.transaction;

import io.tidelog.broker.admin.TopicCreator;
import io.tidelog.broker.compatibility.ClientTrait;
import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Topic;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.AddOffsetsToTxnRequest;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.AddPartitionsToTxnResponse;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.jspecify.annotations.Nullable;

/** Answers the requests with which producers begin and end transactions. */
final class ProducerHandlers {
  private static final int FIRST_ABORTABLE_END_TXN_VERSION = 4;
  private static final int FIRST_NEW_EPOCH_END_TXN_VERSION = 5;

  private final TransactionCoordinator coordinator;
  private final LogAccess logAccess;
  private final TopicCreator topicCreator;
  private final StalledOffsetCommits stalledCommits;

  ProducerHandlers(
      TransactionCoordinator coordinator,
      LogAccess logAccess,
      TopicCreator topicCreator,
      StalledOffsetCommits stalledCommits) {
    this.stalledCommits = stalledCommits;
    this.coordinator = coordinator;
    this.logAccess = logAccess;
    this.topicCreator = topicCreator;
  }

  CompletableFuture<InitProducerIdResponseData> initProducerId(KafkaRequest request) {
    InitProducerIdRequestData data = request.getBody(InitProducerIdRequest.class).data();
    if ((data.producerId() == RecordBatch.NO_PRODUCER_ID)
        != (data.producerEpoch() == RecordBatch.NO_PRODUCER_EPOCH)) {
      throw Errors.INVALID_REQUEST.exception();
    }
    CompletableFuture<ProducerIdentity> initialization =
        data.transactionalId() == null
            ? coordinator.allocateProducer()
            : coordinator.initializeProducer(
                data.transactionalId(),
                new ProducerIdentity(data.producerId(), data.producerEpoch()),
                data.transactionTimeoutMs(),
                request.isCancelled());
    return initialization.handle(
        (producer, failure) -> {
          ProducerIdentity identity = failure == null ? producer : ProducerIdentity.NONE;
          return new InitProducerIdResponseData()
              .setProducerId(identity.id())
              .setProducerEpoch(identity.epoch())
              .setErrorCode(toErrorCode(failure, request.getVersion() >= 4));
        });
  }

  CompletableFuture<AddPartitionsToTxnResponseData> addPartitions(KafkaRequest request) {
    AddPartitionsToTxnRequestData data = request.getBody(AddPartitionsToTxnRequest.class).data();
    ClusterView view = logAccess.getView();
    Map<TopicPartition, Errors> errors = new LinkedHashMap<>();
    List<Long> partitionIds = new ArrayList<>();
    for (TopicPartition partition :
        AddPartitionsToTxnRequest.getPartitions(data.v3AndBelowTopics())) {
      long partitionId =
          TopicLookup.findPartitionId(view, partition.topic(), partition.partition());
      if (CoordinatorTopic.isInternal(partition.topic())) {
        errors.put(partition, Errors.TOPIC_AUTHORIZATION_FAILED);
      } else if (partitionId == TopicLookup.NO_PARTITION) {
        errors.put(partition, Errors.UNKNOWN_TOPIC_OR_PARTITION);
      } else if (errors.put(partition, Errors.OPERATION_NOT_ATTEMPTED) == null) {
        partitionIds.add(partitionId);
      }
    }
    if (partitionIds.size() < errors.size()) {
      return CompletableFuture.completedFuture(buildAddPartitionsResponse(errors));
    }
    return coordinator
        .addPartitions(
            data.v3AndBelowTransactionalId(),
            new ProducerIdentity(data.v3AndBelowProducerId(), data.v3AndBelowProducerEpoch()),
            partitionIds,
            findConnectionId(request))
        .handle(
            (_, failure) -> {
              errors.replaceAll((_, _) -> Errors.forCode(toTransactionErrorCode(request, failure)));
              return buildAddPartitionsResponse(errors);
            });
  }

  CompletableFuture<AddOffsetsToTxnResponseData> addOffsets(KafkaRequest request) {
    AddOffsetsToTxnRequestData data = request.getBody(AddOffsetsToTxnRequest.class).data();
    // A client sends this before it looks for the group's coordinator, which creates the topic.
    return topicCreator
        .createIfAbsent(Topic.CONSUMER_OFFSETS)
        .thenCompose(
            error -> {
              if (error != Errors.NONE) {
                throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
              }
              long partitionId =
                  CoordinatorTopic.GROUPS.findPartitionId(logAccess.getView(), data.groupId());
              var producer = new ProducerIdentity(data.producerId(), data.producerEpoch());
              return coordinator
                  .addPartitions(
                      data.transactionalId(),
                      producer,
                      List.of(partitionId),
                      findConnectionId(request))
                  .thenRun(() -> stalledCommits.onOffsetsAdded(request, producer, partitionId));
            })
        .handle(
            (_, failure) ->
                new AddOffsetsToTxnResponseData()
                    .setErrorCode(toTransactionErrorCode(request, failure)));
  }

  CompletableFuture<EndTxnResponseData> endTransaction(KafkaRequest request) {
    EndTxnRequestData data = request.getBody(EndTxnRequest.class).data();
    stalledCommits.onTransactionEnd(new ProducerIdentity(data.producerId(), data.producerEpoch()));
    return coordinator
        .endTransaction(
            data.transactionalId(),
            new ProducerIdentity(data.producerId(), data.producerEpoch()),
            data.committed(),
            request.getVersion() >= FIRST_NEW_EPOCH_END_TXN_VERSION,
            findConnectionId(request))
        .handle(
            (producer, failure) -> {
              ProducerIdentity identity = failure == null ? producer : ProducerIdentity.NONE;
              return new EndTxnResponseData()
                  .setProducerId(identity.id())
                  .setProducerEpoch(identity.epoch())
                  .setErrorCode(toEndTxnErrorCode(request, failure));
            });
  }

  /**
   * The Java producer commits only a transaction in which it has sent something, but its EndTxn can
   * precede those records. It sends them before it retries, so a commit without an ongoing
   * transaction first gets a retriable error. See {@code
   * journal/bugs/J15-java-committransaction-precede-last-send.md}.
   */
  private static short toEndTxnErrorCode(KafkaRequest request, @Nullable Throwable failure) {
    EndTxnRequestData data = request.getBody(EndTxnRequest.class).data();
    if (failure != null
        && Errors.maybeUnwrapException(failure) instanceof TransactionCommittedException) {
      // The abort may be meant for that transaction, so no replacement may let it succeed.
      return Errors.INVALID_TXN_STATE.code();
    }
    if (!data.committed() && request.hasTrait(ClientTrait.REPEATS_ABORT_AFTER_INVALID_MAPPING)) {
      return toErrorCode(failure, request.getVersion() >= 2);
    }
    // A commit may be the retry of one that succeeded, so its error must not imply an abort.
    short errorCode =
        data.committed()
            ? toErrorCode(failure, request.getVersion() >= 2)
            : toTransactionErrorCode(request, failure);
    if (errorCode == Errors.TRANSACTION_ABORTABLE.code()
        && request.hasTrait(ClientTrait.RECOVERS_ONLY_FROM_FENCING)) {
      // Kafka Streams ends after any other error. After this one, a new producer aborts.
      return toErrorCode(Errors.PRODUCER_FENCED.exception(), request.getVersion() >= 2);
    }
    if (errorCode == Errors.TRANSACTION_ABORTABLE.code()
        && request.getVersion() < FIRST_ABORTABLE_END_TXN_VERSION
        && request.hasTrait(ClientTrait.STOPS_AFTER_UNKNOWN_END_TXN_ERROR)) {
      // An unknown error is fatal for this client. After this one, it aborts with InitProducerId.
      return Errors.INVALID_PRODUCER_ID_MAPPING.code();
    }
    if (errorCode == Errors.INVALID_TXN_STATE.code()
        && !data.committed()
        && request.hasTrait(ClientTrait.ABORTS_AFTER_INVALID_MAPPING)) {
      // This client also aborts a transaction whose AddPartitionsToTxn was refused or lost.
      return Errors.INVALID_PRODUCER_ID_MAPPING.code();
    }
    if (failure == null
        && !data.committed()
        && request.getVersion() < FIRST_NEW_EPOCH_END_TXN_VERSION
        && request.hasTrait(ClientTrait.BUMPS_EPOCH_IN_ABORT)) {
      // The abort is durable. In the same epoch, this client would reuse the sequences of its
      // unacknowledged batches. See
      // journal/bugs/invariants-2-librdkafka-inferred-success-batch-reused-sequences.md.
      return Errors.INVALID_PRODUCER_ID_MAPPING.code();
    }
    boolean deferred =
        errorCode == Errors.INVALID_TXN_STATE.code()
            && data.committed()
            && request.getVersion() >= FIRST_NEW_EPOCH_END_TXN_VERSION
            && request.hasTrait(ClientTrait.MAY_COMMIT_BEFORE_SENDING)
            && request
                .client()
                .tryDeferCommit(new ProducerIdentity(data.producerId(), data.producerEpoch()));
    return deferred ? Errors.COORDINATOR_LOAD_IN_PROGRESS.code() : errorCode;
  }

  /**
   * A fenced librdkafka producer is unusable. After INVALID_PRODUCER_ID_MAPPING it requires an
   * abort, which it completes by requesting its new epoch.
   */
  private static short toTransactionErrorCode(KafkaRequest request, @Nullable Throwable failure) {
    return failure != null
            && Errors.maybeUnwrapException(failure) instanceof TransactionTimedOutException
            && request.hasTrait(ClientTrait.ABORTS_AFTER_INVALID_MAPPING)
        ? Errors.INVALID_PRODUCER_ID_MAPPING.code()
        : toErrorCode(failure, request.getVersion() >= 2);
  }

  /** Returns null unless the client is known to retry EndTxn on the same connection. */
  private static @Nullable String findConnectionId(KafkaRequest request) {
    return request.hasTrait(ClientTrait.RETRIES_END_TXN_ON_SAME_CONNECTION)
        ? request.context().connectionId
        : null;
  }

  private static AddPartitionsToTxnResponseData buildAddPartitionsResponse(
      Map<TopicPartition, Errors> errors) {
    return new AddPartitionsToTxnResponseData()
        .setResultsByTopicV3AndBelow(
            AddPartitionsToTxnResponse.resultForTransaction("", errors).topicResults());
  }

  private static short toErrorCode(@Nullable Throwable failure, boolean knowsProducerFenced) {
    Errors error = failure == null ? Errors.NONE : CoordinatorTopic.toCoordinatorError(failure);
    return (error == Errors.PRODUCER_FENCED && !knowsProducerFenced
            ? Errors.INVALID_PRODUCER_EPOCH
            : error)
        .code();
  }
}
