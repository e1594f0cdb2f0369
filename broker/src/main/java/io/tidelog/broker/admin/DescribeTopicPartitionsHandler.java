package io.tidelog.broker.admin;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.network.ApiHandler;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.broker.protocol.ReportedReplicas;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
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
  private static final int MAX_PAGE_PARTITION_COUNT = 20_000;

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
    var replicas = new ReportedReplicas(view);
    int remainingCount = Math.clamp(data.responsePartitionLimit(), 1, MAX_PAGE_PARTITION_COUNT);
    for (String name : names.tailSet(cursor.topicName())) {
      int startIndex = name.equals(cursor.topicName()) ? cursor.partitionIndex() : 0;
      if (remainingCount == 0) {
        response.setNextCursor(new DescribeTopicPartitionsResponseData.Cursor().setTopicName(name));
        break;
      }
      DescribeTopicPartitionsResponseTopic result =
          describeTopic(view, replicas, name, startIndex, remainingCount);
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
      ClusterView view, ReportedReplicas replicas, String name, int startIndex, int maxCount) {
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
                    describePartition(partition, view.getLeaderId(partition), topic, replicas))
            .toList();
    return result
        .setTopicId(TopicLookup.toKafkaId(topic.topicId()))
        .setIsInternal(topic.isInternal())
        .setPartitions(partitions);
  }

  private static DescribeTopicPartitionsResponsePartition describePartition(
      Partition partition, int leaderId, Topic topic, ReportedReplicas reported) {
    int index = PartitionIds.getPartitionIndex(partition.partitionId());
    ReportedReplicas.Replicas replicas = reported.getReplicas(leaderId, topic, index);
    return new DescribeTopicPartitionsResponsePartition()
        .setPartitionIndex(index)
        .setLeaderId(leaderId)
        .setLeaderEpoch(partition.leaderEpoch())
        .setReplicaNodes(replicas.all())
        .setIsrNodes(replicas.inSync())
        .setOfflineReplicas(replicas.offline())
        .setEligibleLeaderReplicas(List.of())
        .setLastKnownElr(List.of());
  }
}
