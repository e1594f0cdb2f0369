package io.tidelog.broker.admin;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.control.ControllerAccess;
import io.tidelog.broker.control.Futures;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.InvalidReplicaAssignmentException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData.DescribeTopicPartitionsResponsePartition;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData.DescribeTopicPartitionsResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.CreatePartitionsRequest;
import org.apache.kafka.common.requests.DeleteTopicsRequest;
import org.apache.kafka.common.requests.DescribeTopicPartitionsRequest;

/** Answers DeleteTopics, CreatePartitions and DescribeTopicPartitions. */
final class TopicHandlers {
  private static final int MAX_PARTITIONS_PER_TOPIC = 100_000;
  private static final int TOPICS_PER_COMMAND = 256;

  private final LogAccess logAccess;
  private final ControllerAccess controller;

  TopicHandlers(LogAccess logAccess, ControllerAccess controller) {
    this.logAccess = logAccess;
    this.controller = controller;
  }

  static void validatePartitionCount(int partitionCount) {
    if (partitionCount < 1 || partitionCount > MAX_PARTITIONS_PER_TOPIC) {
      throw new InvalidPartitionsException(
          "The partition count "
              + partitionCount
              + " is not from 1 to "
              + MAX_PARTITIONS_PER_TOPIC
              + ".");
    }
  }

  CompletableFuture<DeleteTopicsResponseData> deleteTopics(KafkaRequest request) {
    DeleteTopicsRequest body = request.getBody(DeleteTopicsRequest.class);
    ClusterView view = logAccess.getView();
    Map<DeleteTopicState, Long> countsByTarget =
        body.topics().stream()
            .collect(
                Collectors.groupingBy(target -> target, LinkedHashMap::new, Collectors.counting()));
    var response = new DeleteTopicsResponseData();
    List<DeletableTopicResult> accepted = new ArrayList<>();
    countsByTarget.forEach(
        (target, count) -> {
          var result =
              new DeletableTopicResult().setName(target.name()).setTopicId(target.topicId());
          try {
            if (count > 1) {
              throw new InvalidRequestException("Duplicate topic name or id.");
            }
            Topic topic = getDeletableTopic(view, target);
            accepted.add(
                result.setName(topic.name()).setTopicId(TopicLookup.toKafkaId(topic.topicId())));
          } catch (ApiException e) {
            result.setErrorCode(Errors.forException(e).code()).setErrorMessage(e.getMessage());
          }
          response.responses().add(result);
        });
    List<List<DeletableTopicResult>> chunks =
        accepted.stream().gather(Gatherers.windowFixed(TOPICS_PER_COMMAND)).toList();
    return Futures.mapConcurrently(chunks, chunk -> deleteChunk(chunk, body.data().timeoutMs()))
        .thenApply(_ -> response);
  }

  CompletableFuture<CreatePartitionsResponseData> createPartitions(KafkaRequest request) {
    CreatePartitionsRequestData data = request.getBody(CreatePartitionsRequest.class).data();
    List<String> names =
        data.topics().stream().map(CreatePartitionsTopic::name).distinct().toList();
    return Futures.mapConcurrently(
            names,
            name ->
                Futures.captureApiError(() -> growTopic(data, name))
                    .thenApply(
                        error ->
                            new CreatePartitionsTopicResult()
                                .setName(name)
                                .setErrorCode(error.error().code())
                                .setErrorMessage(error.message())))
        .thenApply(results -> new CreatePartitionsResponseData().setResults(results));
  }

  CompletableFuture<DescribeTopicPartitionsResponseData> describeTopicPartitions(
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
      if (TopicLookup.findPartitionId(view, name, nextIndex) != TopicLookup.NO_PARTITION) {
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

  private static Topic getDeletableTopic(ClusterView view, DeleteTopicState target) {
    if ((target.name() == null) == target.topicId().equals(Uuid.ZERO_UUID)) {
      throw new InvalidRequestException(
          "Exactly one of the topic name and the topic id must be set.");
    }
    Topic topic =
        target.name() != null
            ? TopicLookup.getTopic(view, target.name())
            : view.topicsById().get(TopicLookup.fromKafkaId(target.topicId()));
    if (topic == null) {
      throw Errors.UNKNOWN_TOPIC_ID.exception();
    }
    if (topic.isInternal()) {
      throw new InvalidTopicException("The internal topic " + topic.name() + " cannot be deleted.");
    }
    return topic;
  }

  private CompletableFuture<Void> deleteChunk(List<DeletableTopicResult> results, int timeoutMs) {
    var command =
        new TopicCommand.DeleteTopics(
            results.stream().map(result -> TopicLookup.fromKafkaId(result.topicId())).toList());
    return Futures.captureApiError(() -> controller.submitAndAwaitView(command, timeoutMs))
        .thenAccept(
            error ->
                results.forEach(
                    result ->
                        result
                            .setErrorCode(error.error().code())
                            .setErrorMessage(error.message())));
  }

  private CompletableFuture<Void> growTopic(CreatePartitionsRequestData data, String name) {
    if (data.topics().findAll(name).size() > 1) {
      throw new InvalidRequestException("Duplicate topic name.");
    }
    CreatePartitionsTopic growth = data.topics().find(name);
    ClusterView view = logAccess.getView();
    Topic topic = TopicLookup.getTopic(view, name);
    if (topic.isInternal()) {
      throw new InvalidTopicException(
          "The partition count of the internal topic " + name + " is fixed.");
    }
    if (growth.count() <= topic.partitionCount()) {
      throw new InvalidPartitionsException(
          "Topic "
              + name
              + " already has "
              + topic.partitionCount()
              + " partition(s); "
              + growth.count()
              + " would not be an increase.");
    }
    validatePartitionCount(growth.count());
    int addedCount = growth.count() - topic.partitionCount();
    List<Integer> ownerIds = List.of();
    if (growth.assignments() != null) {
      if (growth.assignments().size() != addedCount) {
        throw new InvalidReplicaAssignmentException(
            "Adding "
                + addedCount
                + " partition(s) with "
                + growth.assignments().size()
                + " assignment(s).");
      }
      ownerIds =
          growth.assignments().stream()
              .map(assignment -> ReplicaLists.selectOwner(view, assignment.brokerIds()))
              .toList();
    }
    return data.validateOnly()
        ? CompletableFuture.completedFuture(null)
        : controller
            .submitAndAwaitView(
                new TopicCommand.CreatePartitions(topic.topicId(), growth.count(), ownerIds),
                data.timeoutMs())
            .thenAccept(_ -> {});
  }
}
