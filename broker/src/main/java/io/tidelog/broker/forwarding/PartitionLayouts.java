package io.tidelog.broker.forwarding;

import io.tidelog.broker.forwarding.RequestLayout.Item;
import io.tidelog.broker.forwarding.RequestLayout.PartitionName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData.TopicRequest;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeProducersResponseData.PartitionResponse;
import org.apache.kafka.common.message.DescribeProducersResponseData.TopicResponse;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarkerTopic;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** The layouts of the APIs, other than Produce and Fetch, that a partition's owner answers. */
final class PartitionLayouts {
  private PartitionLayouts() {}

  static Map<ApiKeys, RequestLayout<?, ?, ?, ?>> createLayouts() {
    return Map.of(
        ApiKeys.LIST_OFFSETS, createListOffsetsLayout(),
        ApiKeys.OFFSET_FOR_LEADER_EPOCH, createEpochEndLayout(),
        ApiKeys.DELETE_RECORDS, createDeleteRecordsLayout(),
        ApiKeys.DESCRIBE_PRODUCERS, createDescribeProducersLayout(),
        ApiKeys.WRITE_TXN_MARKERS, createMarkerLayout());
  }

  private static RequestLayout<
          ListOffsetsRequestData,
          ListOffsetsPartition,
          ListOffsetsResponseData,
          ListOffsetsPartitionResponse>
      createListOffsetsLayout() {
    return new RequestLayout<>(
        data ->
            listItems(
                data.topics(),
                ListOffsetsTopic::name,
                ListOffsetsTopic::partitions,
                ListOffsetsPartition::partitionIndex),
        (data, items) ->
            new ListOffsetsRequestData()
                .setReplicaId(data.replicaId())
                .setIsolationLevel(data.isolationLevel())
                .setTimeoutMs(data.timeoutMs())
                .setTopics(
                    buildTopics(
                        items,
                        (name, partitions) ->
                            new ListOffsetsTopic().setName(name).setPartitions(partitions))),
        (_, response) ->
            listItems(
                response.topics(),
                ListOffsetsTopicResponse::name,
                ListOffsetsTopicResponse::partitions,
                ListOffsetsPartitionResponse::partitionIndex),
        results ->
            new ListOffsetsResponseData()
                .setTopics(
                    buildTopics(
                        results,
                        (name, partitions) ->
                            new ListOffsetsTopicResponse()
                                .setName(name)
                                .setPartitions(partitions))),
        result -> isRefusal(result.errorCode()));
  }

  private static RequestLayout<
          OffsetForLeaderEpochRequestData,
          OffsetForLeaderPartition,
          OffsetForLeaderEpochResponseData,
          EpochEndOffset>
      createEpochEndLayout() {
    return new RequestLayout<>(
        data ->
            listItems(
                data.topics(),
                OffsetForLeaderTopic::topic,
                OffsetForLeaderTopic::partitions,
                OffsetForLeaderPartition::partition),
        (data, items) -> {
          var part = new OffsetForLeaderEpochRequestData().setReplicaId(data.replicaId());
          part.topics()
              .addAll(
                  buildTopics(
                      items,
                      (name, partitions) ->
                          new OffsetForLeaderTopic().setTopic(name).setPartitions(partitions)));
          return part;
        },
        (_, response) ->
            listItems(
                response.topics(),
                OffsetForLeaderTopicResult::topic,
                OffsetForLeaderTopicResult::partitions,
                EpochEndOffset::partition),
        results -> {
          var response = new OffsetForLeaderEpochResponseData();
          response
              .topics()
              .addAll(
                  buildTopics(
                      results,
                      (name, partitions) ->
                          new OffsetForLeaderTopicResult()
                              .setTopic(name)
                              .setPartitions(partitions)));
          return response;
        },
        result -> isRefusal(result.errorCode()));
  }

  private static RequestLayout<
          DeleteRecordsRequestData,
          DeleteRecordsPartition,
          DeleteRecordsResponseData,
          DeleteRecordsPartitionResult>
      createDeleteRecordsLayout() {
    return new RequestLayout<>(
        data ->
            listItems(
                data.topics(),
                DeleteRecordsTopic::name,
                DeleteRecordsTopic::partitions,
                DeleteRecordsPartition::partitionIndex),
        (data, items) ->
            new DeleteRecordsRequestData()
                .setTimeoutMs(data.timeoutMs())
                .setTopics(
                    buildTopics(
                        items,
                        (name, partitions) ->
                            new DeleteRecordsTopic().setName(name).setPartitions(partitions))),
        (_, response) ->
            listItems(
                response.topics(),
                DeleteRecordsTopicResult::name,
                DeleteRecordsTopicResult::partitions,
                DeleteRecordsPartitionResult::partitionIndex),
        results -> {
          var response = new DeleteRecordsResponseData();
          response.topics().addAll(buildTopics(results, PartitionLayouts::buildDeletionResult));
          return response;
        },
        result -> isRefusal(result.errorCode()));
  }

  private static DeleteRecordsTopicResult buildDeletionResult(
      String name, List<DeleteRecordsPartitionResult> partitions) {
    var topic = new DeleteRecordsTopicResult().setName(name);
    partitions.forEach(partition -> topic.partitions().add(partition.duplicate()));
    return topic;
  }

  private static RequestLayout<
          DescribeProducersRequestData, Integer, DescribeProducersResponseData, PartitionResponse>
      createDescribeProducersLayout() {
    return new RequestLayout<>(
        data ->
            listItems(
                data.topics(),
                TopicRequest::name,
                TopicRequest::partitionIndexes,
                Integer::intValue),
        (_, items) -> {
          var part = new DescribeProducersRequestData();
          part.topics()
              .addAll(
                  buildTopics(
                      items,
                      (name, indexes) ->
                          new TopicRequest().setName(name).setPartitionIndexes(indexes)));
          return part;
        },
        (_, response) ->
            listItems(
                response.topics(),
                TopicResponse::name,
                TopicResponse::partitions,
                PartitionResponse::partitionIndex),
        results ->
            new DescribeProducersResponseData()
                .setTopics(
                    buildTopics(
                        results,
                        (name, partitions) ->
                            new TopicResponse().setName(name).setPartitions(partitions))),
        result -> isRefusal(result.errorCode()));
  }

  /** Clients abort a transaction on one partition at a time. Any other request is not routed. */
  private static RequestLayout<?, ?, ?, ?> createMarkerLayout() {
    return RequestLayout.createUndivided(
        (WriteTxnMarkersRequestData data) -> {
          List<Item<Integer>> items =
              listItems(
                  data.markers().stream().flatMap(marker -> marker.topics().stream()).toList(),
                  WritableTxnMarkerTopic::name,
                  WritableTxnMarkerTopic::partitionIndexes,
                  Integer::intValue);
          return items.size() == 1 ? Optional.of(items.getFirst().key()) : Optional.empty();
        },
        (WriteTxnMarkersResponseData response) ->
            response.markers().stream()
                .flatMap(marker -> marker.topics().stream())
                .flatMap(topic -> topic.partitions().stream())
                .anyMatch(partition -> isRefusal(partition.errorCode())));
  }

  private static <T, V> List<Item<V>> listItems(
      Collection<T> topics,
      Function<T, String> getName,
      Function<T, Collection<V>> getPartitions,
      ToIntFunction<V> getIndex) {
    List<Item<V>> items = new ArrayList<>();
    for (T topic : topics) {
      for (V partition : getPartitions.apply(topic)) {
        items.add(
            new Item<>(
                new PartitionName(getName.apply(topic), getIndex.applyAsInt(partition)),
                partition));
      }
    }
    return items;
  }

  private static <V, T> List<T> buildTopics(
      List<Item<V>> items, BiFunction<String, List<V>, T> buildTopic) {
    Map<String, List<V>> partitionsByName = new LinkedHashMap<>();
    for (Item<V> item : items) {
      partitionsByName
          .computeIfAbsent(((PartitionName) item.key()).topicName(), _ -> new ArrayList<>())
          .add(item.value());
    }
    return partitionsByName.entrySet().stream()
        .map(topic -> buildTopic.apply(topic.getKey(), topic.getValue()))
        .toList();
  }

  private static boolean isRefusal(short errorCode) {
    return ForwardingContext.isRoutingError(Errors.forCode(errorCode));
  }
}
