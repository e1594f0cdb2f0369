package io.tidelog.broker.admin;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.control.ChangeSubmitter;
import io.tidelog.broker.control.ControlSettings;
import io.tidelog.broker.control.ControllerAccess;
import io.tidelog.broker.control.Decision;
import io.tidelog.broker.control.Futures;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.DynamicSettings;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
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
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.CreatePartitionsRequest;
import org.apache.kafka.common.requests.DeleteTopicsRequest;

/** Answers DeleteTopics and CreatePartitions. */
final class TopicHandlers {
  private static final int MAX_PARTITIONS_PER_TOPIC = 100_000;

  private final ControllerAccess controller;
  private final DynamicSettings settings;

  TopicHandlers(ControllerAccess controller, DynamicSettings settings) {
    this.settings = settings;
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
    ChangeSubmitter submitter = controller.createSubmitter(request);
    Map<DeleteTopicState, Long> countsByTarget =
        body.topics().stream()
            .collect(
                Collectors.groupingBy(target -> target, LinkedHashMap::new, Collectors.counting()));
    return Futures.mapInBatches(
            Futures.DEFAULT_BATCH_SIZE,
            request.executor(),
            countsByTarget.keySet().stream()
                .gather(Gatherers.windowFixed(TopicCreator.TOPICS_PER_COMMAND))
                .toList(),
            chunk ->
                submitter
                    .submitAndAwaitEffect(
                        body.data().timeoutMs(),
                        view -> {
                          requireDeletionEnabled(request);
                          return decideDeletion(view, chunk, countsByTarget);
                        },
                        TopicHandlers::areTopicsDeleted)
                    .exceptionally(
                        failure ->
                            chunk.stream()
                                .map(target -> buildDeletionError(target, failure))
                                .toList()))
        .thenApply(
            results -> {
              var response = new DeleteTopicsResponseData();
              results.forEach(response.responses()::addAll);
              return response;
            });
  }

  CompletableFuture<CreatePartitionsResponseData> createPartitions(KafkaRequest request) {
    CreatePartitionsRequestData data = request.getBody(CreatePartitionsRequest.class).data();
    ChangeSubmitter submitter = controller.createSubmitter(request);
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
                        () ->
                            submitter.submitChange(
                                data.timeoutMs(),
                                view ->
                                    addPartitions(
                                        view, data, name, requireNonNull(entriesByName.get(name)))))
                    .thenApply(
                        error ->
                            new CreatePartitionsTopicResult()
                                .setName(name)
                                .setErrorCode(error.error().code())
                                .setErrorMessage(error.message())))
        .thenApply(results -> new CreatePartitionsResponseData().setResults(results));
  }

  private void requireDeletionEnabled(KafkaRequest request) {
    if (!settings.getValue(ControlSettings.DELETE_TOPICS)) {
      // As in Kafka, the clients of earlier versions do not know the specific error.
      throw (request.getVersion() < 3 ? Errors.INVALID_REQUEST : Errors.TOPIC_DELETION_DISABLED)
          .exception("Topic deletion is disabled by delete.topic.enable=false.");
    }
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

  private static Decision<List<DeletableTopicResult>> decideDeletion(
      ClusterView view,
      List<DeleteTopicState> targets,
      Map<DeleteTopicState, Long> countsByTarget) {
    List<DeletableTopicResult> results = new ArrayList<>();
    List<UUID> topicIds = new ArrayList<>();
    for (DeleteTopicState target : targets) {
      try {
        if (countsByTarget.getOrDefault(target, 0L) > 1) {
          throw new InvalidRequestException("Duplicate topic name or id.");
        }
        Topic topic = getDeletableTopic(view, target);
        topicIds.add(topic.topicId());
        results.add(
            new DeletableTopicResult()
                .setName(topic.name())
                .setTopicId(TopicLookup.toKafkaId(topic.topicId())));
      } catch (ApiException e) {
        results.add(buildDeletionError(target, e));
      }
    }
    return Decision.createDecision(
        topicIds.isEmpty() ? null : new TopicCommand.BeginTopicDeletions(topicIds), results);
  }

  private static boolean areTopicsDeleted(List<DeletableTopicResult> results, ClusterView view) {
    return results.stream()
        .filter(result -> result.errorCode() == Errors.NONE.code())
        .noneMatch(
            result -> view.topicsById().containsKey(TopicLookup.fromKafkaId(result.topicId())));
  }

  private static DeletableTopicResult buildDeletionError(
      DeleteTopicState target, Throwable failure) {
    return new DeletableTopicResult()
        .setName(target.name())
        .setTopicId(target.topicId())
        .setErrorCode(Errors.forException(failure).code())
        .setErrorMessage(Errors.maybeUnwrapException(failure).getMessage());
  }

  private static Decision<ApiError> addPartitions(
      ClusterView view,
      CreatePartitionsRequestData data,
      String name,
      List<CreatePartitionsTopic> entries) {
    if (entries.size() > 1) {
      throw new InvalidRequestException("Duplicate topic name.");
    }
    CreatePartitionsTopic requested = entries.getFirst();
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
    return Decision.createDecision(
        data.validateOnly()
            ? null
            : new TopicCommand.CreatePartitions(topic.topicId(), requested.count(), ownerIds),
        ApiError.NONE);
  }
}
