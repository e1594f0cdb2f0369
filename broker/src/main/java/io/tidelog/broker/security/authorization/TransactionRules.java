package io.tidelog.broker.security.authorization;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.broker.control.TopicLookup;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AddPartitionsToTxnResponse;
import org.apache.kafka.common.resource.ResourceType;

/** The rules for the APIs of producer ids and transactions. */
final class TransactionRules {
  private TransactionRules() {}

  static void addRules(Map<ApiKeys, Rule> rules) {
    rules.put(ApiKeys.INIT_PRODUCER_ID, TransactionRules::initProducerId);
    rules.put(ApiKeys.ADD_PARTITIONS_TO_TXN, TransactionRules::addPartitions);
    rules.put(ApiKeys.TXN_OFFSET_COMMIT, TransactionRules::commitOffsets);
    rules.put(ApiKeys.DESCRIBE_TRANSACTIONS, TransactionRules::describeTransactions);
    rules.put(
        ApiKeys.END_TXN,
        call ->
            requireProducer(call, call.getData(EndTxnRequestData.class).transactionalId())
                .callHandler());
    rules.put(
        ApiKeys.ADD_OFFSETS_TO_TXN,
        call -> {
          AddOffsetsToTxnRequestData data = call.getData(AddOffsetsToTxnRequestData.class);
          requireProducer(call, data.transactionalId());
          return GroupRules.requireMember(call, data.groupId()).callHandler();
        });
    rules.put(
        ApiKeys.LIST_TRANSACTIONS,
        call ->
            call.editResponse(
                ListTransactionsResponseData.class,
                response ->
                    response
                        .transactionStates()
                        .removeIf(
                            state ->
                                !call.isAllowed(
                                    AclOperation.DESCRIBE,
                                    ResourceType.TRANSACTIONAL_ID,
                                    state.transactionalId()))));
    rules.put(
        ApiKeys.WRITE_TXN_MARKERS,
        call ->
            call.isAllowedOnCluster(AclOperation.ALTER)
                ? call.callHandler()
                : call.requireClusterAccess(AclOperation.CLUSTER_ACTION).callHandler());
  }

  @CanIgnoreReturnValue
  private static AuthorizedRequest requireProducer(AuthorizedRequest call, String transactionalId) {
    return call.requireAccess(AclOperation.WRITE, ResourceType.TRANSACTIONAL_ID, transactionalId);
  }

  private static CompletableFuture<? extends ApiMessage> initProducerId(AuthorizedRequest call) {
    String transactionalId = call.getData(InitProducerIdRequestData.class).transactionalId();
    if (transactionalId != null) {
      requireProducer(call, transactionalId);
    } else if (!call.access().mayWriteAnyTopic(call.request().context())) {
      call.requireClusterAccess(AclOperation.IDEMPOTENT_WRITE);
    }
    return call.callHandler();
  }

  /** No partition is added unless all may be. Only versions up to 3 are served. */
  private static CompletableFuture<? extends ApiMessage> addPartitions(AuthorizedRequest call) {
    AddPartitionsToTxnRequestData data = call.getData(AddPartitionsToTxnRequestData.class);
    requireProducer(call, data.v3AndBelowTransactionalId());
    Map<TopicPartition, Errors> errors = new HashMap<>();
    for (var topic : data.v3AndBelowTopics()) {
      Errors error = call.checkTopic(AclOperation.WRITE, topic.name());
      for (int index : topic.partitions()) {
        boolean exists = TopicLookup.hasPartition(call.view(), topic.name(), index);
        errors.put(
            new TopicPartition(topic.name(), index),
            error != Errors.NONE
                ? error
                : exists ? Errors.OPERATION_NOT_ATTEMPTED : Errors.UNKNOWN_TOPIC_OR_PARTITION);
      }
    }
    return errors.containsValue(Errors.TOPIC_AUTHORIZATION_FAILED)
        ? CompletableFuture.completedFuture(
            new AddPartitionsToTxnResponseData()
                .setResultsByTopicV3AndBelow(
                    AddPartitionsToTxnResponse.resultForTransaction("", errors).topicResults()))
        : call.callHandler();
  }

  private static CompletableFuture<? extends ApiMessage> commitOffsets(AuthorizedRequest call) {
    TxnOffsetCommitRequestData data = call.getData(TxnOffsetCommitRequestData.class);
    requireProducer(call, data.transactionalId());
    return GroupRules.requireMember(call, data.groupId())
        .filterItems(
            TxnOffsetCommitRequestData.class,
            TxnOffsetCommitRequestData::topics,
            topic -> call.checkTopic(AclOperation.READ, topic.name(), topic.topicId()),
            TxnOffsetCommitResponseData.class,
            TxnOffsetCommitResponseData::topics);
  }

  private static CompletableFuture<? extends ApiMessage> describeTransactions(
      AuthorizedRequest call) {
    return call.editResponse(
        call.filterItems(
            DescribeTransactionsRequestData.class,
            DescribeTransactionsRequestData::transactionalIds,
            id -> call.checkAccess(AclOperation.DESCRIBE, ResourceType.TRANSACTIONAL_ID, id),
            DescribeTransactionsResponseData.class,
            DescribeTransactionsResponseData::transactionStates),
        DescribeTransactionsResponseData.class,
        response ->
            response
                .transactionStates()
                .forEach(
                    state ->
                        state
                            .topics()
                            .removeIf(
                                topic ->
                                    !call.isAllowed(
                                        AclOperation.DESCRIBE,
                                        ResourceType.TOPIC,
                                        topic.topic()))));
  }
}
