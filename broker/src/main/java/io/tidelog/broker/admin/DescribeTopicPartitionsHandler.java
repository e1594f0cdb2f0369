package io.tidelog.broker.admin;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.network.ApiHandler;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData.DescribeTopicPartitionsResponsePartition;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData.DescribeTopicPartitionsResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeTopicPartitionsRequest;

/** Answers DescribeTopicPartitions, in pages that are ordered by topic name. */
final class DescribeTopicPartitionsHandler implements ApiHandler {
  private final LogAccess logAccess;

  DescribeTopicPartitionsHandler(LogAccess logAccess) {
    this.logAccess = logAccess;
  }

  @Override
  public CompletableFuture<DescribeTopicPartitionsResponseData> handleRequest(
      KafkaRequest request) {
    DescribeTopicPartitionsRequestData data =
        request.getBody(DescribeTopicPartitionsRequest.class).data();
    ClusterView view = logAccess.getView();
    var names =
        new TreeSet<>(
            data.topics().isEmpty()
                ? view.topicsByName().keySet()
                : data.topics().stream().map(topic -> topic.name()).toList());
    var cursor =
        data.cursor() == null ? new DescribeTopicPartitionsRequestData.Cursor() : data.cursor();
    if (cursor.partitionIndex() < 0
        || (data.cursor() != null
            && !data.topics().isEmpty()
            && !names.contains(cursor.topicName()))) {
      throw new InvalidRequestException(
          "The cursor " + cursor + " does not name a partition of a requested topic.");
    }
    var response = new DescribeTopicPartitionsResponseData();
    int remainingCount = Math.max(1, data.responsePartitionLimit());
    for (String name : names.tailSet(cursor.topicName())) {
      int startIndex = name.equals(cursor.topicName()) ? cursor.partitionIndex() : 0;
      if (remainingCount == 0) {
        response.setNextCursor(new DescribeTopicPartitionsResponseData.Cursor().setTopicName(name));
        break;
      }
      DescribeTopicPartitionsResponseTopic result =
          describeTopic(view, name, startIndex, remainingCount);
      response.topics().add(result);
      remainingCount -= result.partitions().size();
      int nextIndex = startIndex + result.partitions().size();
      if (TopicLookup.hasPartition(view, name, nextIndex)) {
        response.setNextCursor(
            new DescribeTopicPartitionsResponseData.Cursor()
                .setTopicName(name)
                .setPartitionIndex(nextIndex));
        break;
      }
    }
    return CompletableFuture.completedFuture(response);
  }

  private static DescribeTopicPartitionsResponseTopic describeTopic(
      ClusterView view, String name, int startIndex, int maxCount) {
    var result = new DescribeTopicPartitionsResponseTopic().setName(name);
    Topic topic = view.topicsByName().get(name);
    if (topic == null) {
      boolean validName = org.apache.kafka.common.internals.Topic.isValid(name);
      return result.setErrorCode(
          (validName ? Errors.UNKNOWN_TOPIC_OR_PARTITION : Errors.INVALID_TOPIC_EXCEPTION).code());
    }
    List<DescribeTopicPartitionsResponsePartition> partitions =
        requireNonNull(view.topicsByNumber().get(topic.topicNumber())).partitions().stream()
            .skip(startIndex)
            .limit(maxCount)
            .map(
                partition ->
                    new DescribeTopicPartitionsResponsePartition()
                        .setPartitionIndex(PartitionIds.getPartitionIndex(partition.partitionId()))
                        .setLeaderId(view.getLeaderId(partition))
                        .setLeaderEpoch(partition.leaderEpoch())
                        .setReplicaNodes(ReplicaLists.getReplicas(view, partition))
                        .setIsrNodes(ReplicaLists.getReplicas(view, partition))
                        .setEligibleLeaderReplicas(List.of())
                        .setLastKnownElr(List.of()))
            .toList();
    return result
        .setTopicId(TopicLookup.toKafkaId(topic.topicId()))
        .setIsInternal(topic.isInternal())
        .setPartitions(partitions);
  }
}
