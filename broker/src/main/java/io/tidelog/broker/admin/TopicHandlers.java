package io.tidelog.broker.admin;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.control.ControllerAccess;
import io.tidelog.broker.control.Futures;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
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
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.CreatePartitionsRequest;
import org.apache.kafka.common.requests.DeleteTopicsRequest;

/** Answers DeleteTopics and CreatePartitions. */
final class TopicHandlers {
  private static final int MAX_PARTITIONS_PER_TOPIC = 100_000;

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
        accepted.stream().gather(Gatherers.windowFixed(TopicCreator.TOPICS_PER_COMMAND)).toList();
    return Futures.mapConcurrently(chunks, chunk -> deleteChunk(chunk, body.data().timeoutMs()))
        .thenApply(_ -> response);
  }

  CompletableFuture<CreatePartitionsResponseData> createPartitions(KafkaRequest request) {
    CreatePartitionsRequestData data = request.getBody(CreatePartitionsRequest.class).data();
    Map<String, List<CreatePartitionsTopic>> entriesByName =
        data.topics().stream()
            .collect(
                Collectors.groupingBy(
                    CreatePartitionsTopic::name, LinkedHashMap::new, Collectors.toList()));
    return Futures.mapInBatches(
            Futures.DEFAULT_BATCH_SIZE,
            request.executor(),
            entriesByName.keySet(),
            name ->
                Futures.captureApiError(
                        () -> addPartitions(data, name, requireNonNull(entriesByName.get(name))))
                    .thenApply(
                        error ->
                            new CreatePartitionsTopicResult()
                                .setName(name)
                                .setErrorCode(error.error().code())
                                .setErrorMessage(error.message())))
        .thenApply(results -> new CreatePartitionsResponseData().setResults(results));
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
    List<UUID> topicIds =
        results.stream().map(result -> TopicLookup.fromKafkaId(result.topicId())).toList();
    Predicate<ClusterView> isDeleted =
        view -> topicIds.stream().noneMatch(view.topicsById()::containsKey);
    var command = new TopicCommand.BeginTopicDeletions(topicIds);
    return Futures.captureApiError(
            () -> controller.submitAndAwaitEffect(command, isDeleted, timeoutMs))
        .thenAccept(
            error ->
                results.forEach(
                    result ->
                        result
                            .setErrorCode(error.error().code())
                            .setErrorMessage(error.message())));
  }

  private CompletableFuture<Void> addPartitions(
      CreatePartitionsRequestData data, String name, List<CreatePartitionsTopic> entries) {
    if (entries.size() > 1) {
      throw new InvalidRequestException("Duplicate topic name.");
    }
    CreatePartitionsTopic requested = entries.getFirst();
    ClusterView view = logAccess.getView();
    Topic topic = TopicLookup.getTopic(view, name);
    if (topic.isInternal()) {
      throw new InvalidTopicException(
          "The partition count of the internal topic " + name + " is fixed.");
    }
    if (requested.count() <= topic.partitionCount()) {
      throw new InvalidPartitionsException(
          "Topic "
              + name
              + " already has "
              + topic.partitionCount()
              + " partition(s); "
              + requested.count()
              + " would not be an increase.");
    }
    validatePartitionCount(requested.count());
    int addedCount = requested.count() - topic.partitionCount();
    List<Integer> ownerIds = List.of();
    if (requested.assignments() != null) {
      if (requested.assignments().size() != addedCount) {
        throw new InvalidReplicaAssignmentException(
            "Adding "
                + addedCount
                + " partition(s) with "
                + requested.assignments().size()
                + " assignment(s).");
      }
      ownerIds =
          requested.assignments().stream()
              .map(assignment -> ReplicaLists.selectOwner(view, assignment.brokerIds()))
              .toList();
    }
    return data.validateOnly()
        ? CompletableFuture.completedFuture(null)
        : controller
            .submitAndAwaitView(
                new TopicCommand.CreatePartitions(topic.topicId(), requested.count(), ownerIds),
                data.timeoutMs())
            .thenAccept(_ -> {});
  }
}
