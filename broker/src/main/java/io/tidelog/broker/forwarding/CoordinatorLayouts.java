package io.tidelog.broker.forwarding;

import static io.tidelog.broker.control.CoordinatorTopic.GROUPS;
import static io.tidelog.broker.control.CoordinatorTopic.TRANSACTIONS;

import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.forwarding.RequestLayout.CoordinatorKey;
import io.tidelog.broker.forwarding.RequestLayout.Item;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.AlterShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.ShareGroupDescribeRequestData;
import org.apache.kafka.common.message.ShareGroupDescribeResponseData;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatResponseData;
import org.apache.kafka.common.message.StreamsGroupDescribeRequestData;
import org.apache.kafka.common.message.StreamsGroupDescribeResponseData;
import org.apache.kafka.common.message.StreamsGroupHeartbeatRequestData;
import org.apache.kafka.common.message.StreamsGroupHeartbeatResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The layouts of the APIs of groups and transactions. */
final class CoordinatorLayouts {
  /** OffsetFetch before version 8. Version 1 has its errors only on the partitions. */
  static final RequestLayout<?, ?, ?, ?> SINGLE_GROUP_OFFSET_FETCH =
      createUndivided(
          GROUPS,
          OffsetFetchRequestData::groupId,
          (OffsetFetchResponseData response) ->
              isOffsetFetchRefusal(response.errorCode())
                  || response.topics().stream()
                      .flatMap(topic -> topic.partitions().stream())
                      .anyMatch(partition -> isRefusal(partition.errorCode())));

  /** The group's coordinator also reports these while the transaction's coordinator moves. */
  private static final Set<Errors> TXN_OFFSET_COMMIT_REFUSALS =
      Set.of(
          Errors.NOT_COORDINATOR,
          Errors.COORDINATOR_NOT_AVAILABLE,
          Errors.COORDINATOR_LOAD_IN_PROGRESS,
          Errors.CONCURRENT_TRANSACTIONS);

  private CoordinatorLayouts() {}

  static Map<ApiKeys, RequestLayout<?, ?, ?, ?>> createLayouts() {
    Map<ApiKeys, RequestLayout<?, ?, ?, ?>> layouts = new EnumMap<>(ApiKeys.class);
    addMembershipLayouts(layouts);
    addOffsetLayouts(layouts);
    addGroupAdministrationLayouts(layouts);
    addShareGroupLayouts(layouts);
    addTransactionLayouts(layouts);
    return layouts;
  }

  private static void addMembershipLayouts(Map<ApiKeys, RequestLayout<?, ?, ?, ?>> layouts) {
    layouts.put(
        ApiKeys.JOIN_GROUP,
        createWithErrorCode(
            GROUPS, JoinGroupRequestData::groupId, JoinGroupResponseData::errorCode));
    layouts.put(
        ApiKeys.SYNC_GROUP,
        createWithErrorCode(
            GROUPS, SyncGroupRequestData::groupId, SyncGroupResponseData::errorCode));
    layouts.put(
        ApiKeys.HEARTBEAT,
        createWithErrorCode(
            GROUPS, HeartbeatRequestData::groupId, HeartbeatResponseData::errorCode));
    layouts.put(
        ApiKeys.LEAVE_GROUP,
        createWithErrorCode(
            GROUPS, LeaveGroupRequestData::groupId, LeaveGroupResponseData::errorCode));
    layouts.put(
        ApiKeys.CONSUMER_GROUP_HEARTBEAT,
        createWithErrorCode(
            GROUPS,
            ConsumerGroupHeartbeatRequestData::groupId,
            ConsumerGroupHeartbeatResponseData::errorCode));
    layouts.put(
        ApiKeys.STREAMS_GROUP_HEARTBEAT,
        createWithErrorCode(
            GROUPS,
            StreamsGroupHeartbeatRequestData::groupId,
            StreamsGroupHeartbeatResponseData::errorCode));
  }

  private static void addOffsetLayouts(Map<ApiKeys, RequestLayout<?, ?, ?, ?>> layouts) {
    layouts.put(
        ApiKeys.OFFSET_COMMIT,
        createUndivided(
            GROUPS,
            OffsetCommitRequestData::groupId,
            (OffsetCommitResponseData response) ->
                response.topics().stream()
                    .flatMap(topic -> topic.partitions().stream())
                    .anyMatch(partition -> isRefusal(partition.errorCode()))));
    layouts.put(
        ApiKeys.TXN_OFFSET_COMMIT,
        createUndivided(
            GROUPS,
            TxnOffsetCommitRequestData::groupId,
            (TxnOffsetCommitResponseData response) ->
                response.topics().stream()
                    .flatMap(topic -> topic.partitions().stream())
                    .map(partition -> Errors.forCode(partition.errorCode()))
                    .anyMatch(TXN_OFFSET_COMMIT_REFUSALS::contains)));
    layouts.put(
        ApiKeys.OFFSET_DELETE,
        createWithErrorCode(
            GROUPS, OffsetDeleteRequestData::groupId, OffsetDeleteResponseData::errorCode));
    layouts.put(
        ApiKeys.OFFSET_FETCH,
        new RequestLayout<
            OffsetFetchRequestData,
            OffsetFetchRequestData.OffsetFetchRequestGroup,
            OffsetFetchResponseData,
            OffsetFetchResponseData.OffsetFetchResponseGroup>(
            data -> listItems(GROUPS, data.groups(), group -> group.groupId()),
            (data, items) ->
                new OffsetFetchRequestData()
                    .setRequireStable(data.requireStable())
                    .setGroups(Item.listValues(items)),
            (_, response) -> listItems(GROUPS, response.groups(), group -> group.groupId()),
            results -> new OffsetFetchResponseData().setGroups(Item.listValues(results)),
            group -> isOffsetFetchRefusal(group.errorCode())));
  }

  private static void addGroupAdministrationLayouts(
      Map<ApiKeys, RequestLayout<?, ?, ?, ?>> layouts) {
    layouts.put(
        ApiKeys.DESCRIBE_GROUPS,
        new RequestLayout<
            DescribeGroupsRequestData,
            String,
            DescribeGroupsResponseData,
            DescribeGroupsResponseData.DescribedGroup>(
            data -> listItems(GROUPS, data.groups(), groupId -> groupId),
            (data, items) ->
                new DescribeGroupsRequestData()
                    .setIncludeAuthorizedOperations(data.includeAuthorizedOperations())
                    .setGroups(Item.listValues(items)),
            (_, response) -> listItems(GROUPS, response.groups(), group -> group.groupId()),
            results -> new DescribeGroupsResponseData().setGroups(Item.listValues(results)),
            group -> isRefusal(group.errorCode())));
    layouts.put(
        ApiKeys.CONSUMER_GROUP_DESCRIBE,
        new RequestLayout<
            ConsumerGroupDescribeRequestData,
            String,
            ConsumerGroupDescribeResponseData,
            ConsumerGroupDescribeResponseData.DescribedGroup>(
            data -> listItems(GROUPS, data.groupIds(), groupId -> groupId),
            (data, items) -> data.duplicate().setGroupIds(Item.listValues(items)),
            (_, response) -> listItems(GROUPS, response.groups(), group -> group.groupId()),
            results -> new ConsumerGroupDescribeResponseData().setGroups(Item.listValues(results)),
            group -> isRefusal(group.errorCode())));
    layouts.put(
        ApiKeys.STREAMS_GROUP_DESCRIBE,
        new RequestLayout<
            StreamsGroupDescribeRequestData,
            String,
            StreamsGroupDescribeResponseData,
            StreamsGroupDescribeResponseData.DescribedGroup>(
            data -> listItems(GROUPS, data.groupIds(), groupId -> groupId),
            (data, items) -> data.duplicate().setGroupIds(Item.listValues(items)),
            (_, response) -> listItems(GROUPS, response.groups(), group -> group.groupId()),
            results -> new StreamsGroupDescribeResponseData().setGroups(Item.listValues(results)),
            group -> isRefusal(group.errorCode())));
    layouts.put(
        ApiKeys.DELETE_GROUPS,
        new RequestLayout<
            DeleteGroupsRequestData,
            String,
            DeleteGroupsResponseData,
            DeleteGroupsResponseData.DeletableGroupResult>(
            data -> listItems(GROUPS, data.groupsNames(), groupId -> groupId),
            (_, items) -> new DeleteGroupsRequestData().setGroupsNames(Item.listValues(items)),
            (_, response) -> listItems(GROUPS, response.results(), group -> group.groupId()),
            results -> {
              var response = new DeleteGroupsResponseData();
              results.forEach(result -> response.results().add(result.value().duplicate()));
              return response;
            },
            group -> isRefusal(group.errorCode())));
  }

  private static void addShareGroupLayouts(Map<ApiKeys, RequestLayout<?, ?, ?, ?>> layouts) {
    layouts.put(
        ApiKeys.SHARE_GROUP_HEARTBEAT,
        createWithErrorCode(
            GROUPS,
            ShareGroupHeartbeatRequestData::groupId,
            ShareGroupHeartbeatResponseData::errorCode));
    layouts.put(
        ApiKeys.ALTER_SHARE_GROUP_OFFSETS,
        createWithErrorCode(
            GROUPS,
            AlterShareGroupOffsetsRequestData::groupId,
            AlterShareGroupOffsetsResponseData::errorCode));
    layouts.put(
        ApiKeys.DELETE_SHARE_GROUP_OFFSETS,
        createWithErrorCode(
            GROUPS,
            DeleteShareGroupOffsetsRequestData::groupId,
            DeleteShareGroupOffsetsResponseData::errorCode));
    layouts.put(
        ApiKeys.SHARE_GROUP_DESCRIBE,
        new RequestLayout<
            ShareGroupDescribeRequestData,
            String,
            ShareGroupDescribeResponseData,
            ShareGroupDescribeResponseData.DescribedGroup>(
            data -> listItems(GROUPS, data.groupIds(), groupId -> groupId),
            (data, items) -> data.duplicate().setGroupIds(Item.listValues(items)),
            (_, response) -> listItems(GROUPS, response.groups(), group -> group.groupId()),
            results -> new ShareGroupDescribeResponseData().setGroups(Item.listValues(results)),
            group -> isRefusal(group.errorCode())));
    layouts.put(
        ApiKeys.DESCRIBE_SHARE_GROUP_OFFSETS,
        new RequestLayout<
            DescribeShareGroupOffsetsRequestData,
            DescribeShareGroupOffsetsRequestData.DescribeShareGroupOffsetsRequestGroup,
            DescribeShareGroupOffsetsResponseData,
            DescribeShareGroupOffsetsResponseData.DescribeShareGroupOffsetsResponseGroup>(
            data -> listItems(GROUPS, data.groups(), group -> group.groupId()),
            (_, items) ->
                new DescribeShareGroupOffsetsRequestData().setGroups(Item.listValues(items)),
            (_, response) -> listItems(GROUPS, response.groups(), group -> group.groupId()),
            results ->
                new DescribeShareGroupOffsetsResponseData().setGroups(Item.listValues(results)),
            group -> isRefusal(group.errorCode())));
  }

  private static void addTransactionLayouts(Map<ApiKeys, RequestLayout<?, ?, ?, ?>> layouts) {
    layouts.put(
        ApiKeys.INIT_PRODUCER_ID,
        createWithErrorCode(
            TRANSACTIONS,
            InitProducerIdRequestData::transactionalId,
            InitProducerIdResponseData::errorCode));
    layouts.put(
        ApiKeys.ADD_PARTITIONS_TO_TXN,
        createUndivided(
            TRANSACTIONS,
            AddPartitionsToTxnRequestData::v3AndBelowTransactionalId,
            (AddPartitionsToTxnResponseData response) ->
                response.resultsByTopicV3AndBelow().stream()
                    .flatMap(topic -> topic.resultsByPartition().stream())
                    .anyMatch(partition -> isRefusal(partition.partitionErrorCode()))));
    layouts.put(
        ApiKeys.ADD_OFFSETS_TO_TXN,
        createWithErrorCode(
            TRANSACTIONS,
            AddOffsetsToTxnRequestData::transactionalId,
            AddOffsetsToTxnResponseData::errorCode));
    layouts.put(
        ApiKeys.END_TXN,
        createWithErrorCode(
            TRANSACTIONS, EndTxnRequestData::transactionalId, EndTxnResponseData::errorCode));
    layouts.put(
        ApiKeys.DESCRIBE_TRANSACTIONS,
        new RequestLayout<
            DescribeTransactionsRequestData,
            String,
            DescribeTransactionsResponseData,
            DescribeTransactionsResponseData.TransactionState>(
            data -> listItems(TRANSACTIONS, data.transactionalIds(), id -> id),
            (_, items) ->
                new DescribeTransactionsRequestData().setTransactionalIds(Item.listValues(items)),
            (_, response) ->
                listItems(
                    TRANSACTIONS, response.transactionStates(), state -> state.transactionalId()),
            results ->
                new DescribeTransactionsResponseData()
                    .setTransactionStates(Item.listValues(results)),
            state -> isRefusal(state.errorCode())));
  }

  private static <Q extends ApiMessage, S extends ApiMessage>
      RequestLayout<Q, Q, S, S> createWithErrorCode(
          CoordinatorTopic topic,
          Function<Q, @Nullable String> findId,
          ToIntFunction<S> getErrorCode) {
    return createUndivided(topic, findId, response -> isRefusal(getErrorCode.applyAsInt(response)));
  }

  private static <Q extends ApiMessage, S extends ApiMessage>
      RequestLayout<Q, Q, S, S> createUndivided(
          CoordinatorTopic topic, Function<Q, @Nullable String> findId, Predicate<S> isRefusal) {
    return RequestLayout.createUndivided(
        data -> Optional.ofNullable(findId.apply(data)).map(id -> new CoordinatorKey(topic, id)),
        isRefusal);
  }

  private static <V> List<Item<V>> listItems(
      CoordinatorTopic topic, Collection<V> values, Function<V, String> getId) {
    return values.stream()
        .map(value -> new Item<>(new CoordinatorKey(topic, getId.apply(value)), value))
        .toList();
  }

  /** The handler gives librdkafka the second error instead of the first. */
  private static boolean isOffsetFetchRefusal(int errorCode) {
    return isRefusal(errorCode) || errorCode == Errors.COORDINATOR_LOAD_IN_PROGRESS.code();
  }

  private static boolean isRefusal(int errorCode) {
    return errorCode == Errors.NOT_COORDINATOR.code();
  }
}
