package io.tidelog.broker.admin;

import io.tidelog.broker.control.ChangeSubmitter;
import io.tidelog.broker.control.ControllerAccess;
import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.control.Decision;
import io.tidelog.broker.control.Futures;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.network.ApiHandler;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.metadata.protocol.TopicCommand.NewTopic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidReplicaAssignmentException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicConfigs;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.CreateTopicsRequest;

/** Answers CreateTopics. The replication factor is only reported back. */
public final class CreateTopicsHandler implements ApiHandler {
  private final ControllerAccess controller;
  private final TopicCreator creator;

  public CreateTopicsHandler(ControllerAccess controller, TopicCreator creator) {
    this.controller = controller;
    this.creator = creator;
  }

  @Override
  public CompletableFuture<CreateTopicsResponseData> handleRequest(KafkaRequest request) {
    return createTopics(request, request.getBody(CreateTopicsRequest.class).data());
  }

  /** Creates topics for a caller that has authorized them. */
  public CompletableFuture<CreateTopicsResponseData> createTopics(
      KafkaRequest request, CreateTopicsRequestData data) {
    ChangeSubmitter submitter = controller.createSubmitter(request);
    var response = new CreateTopicsResponseData();
    List<CreatableTopic> uniqueTopics = new ArrayList<>();
    for (CreatableTopic topic : data.topics()) {
      if (response.topics().find(topic.name()) != null) {
        continue;
      }
      if (data.topics().findAll(topic.name()).size() > 1) {
        response
            .topics()
            .add(
                buildError(
                    topic.name(), new ApiError(Errors.INVALID_REQUEST, "Duplicate topic name.")));
      } else {
        uniqueTopics.add(topic);
      }
    }
    // Without a command, only a single chunk finds every collision between the requested names.
    int chunkSize =
        Math.max(TopicCreator.TOPICS_PER_COMMAND, data.validateOnly() ? uniqueTopics.size() : 0);
    return Futures.mapInBatches(
            Futures.DEFAULT_BATCH_SIZE,
            request.executor(),
            uniqueTopics.stream().gather(Gatherers.windowFixed(chunkSize)).toList(),
            chunk ->
                submitter
                    .submitChange(
                        data.timeoutMs(), view -> decideCreation(view, chunk, data.validateOnly()))
                    .exceptionally(
                        failure ->
                            chunk.stream()
                                .map(
                                    topic ->
                                        buildError(topic.name(), ApiError.fromThrowable(failure)))
                                .toList()))
        .thenApply(
            results -> {
              results.forEach(response.topics()::addAll);
              return response;
            });
  }

  private Decision<List<CreatableTopicResult>> decideCreation(
      ClusterView view, List<CreatableTopic> topics, boolean validateOnly) {
    var nameValidator = new TopicNameValidator(view);
    List<CreatableTopicResult> results = new ArrayList<>();
    List<NewTopic> validTopics = new ArrayList<>();
    for (CreatableTopic topic : topics) {
      try {
        nameValidator.validateName(topic.name());
        validTopics.add(defineTopic(view, topic));
      } catch (ApiException e) {
        results.add(buildError(topic.name(), ApiError.fromThrowable(e)));
      }
    }
    return new Decision<>(
        validateOnly || validTopics.isEmpty() ? null : new TopicCommand.CreateTopics(validTopics),
        items -> {
          var defaults = new TopicDefaults(view);
          for (int index = 0; index < validTopics.size(); index++) {
            NewTopic topic = validTopics.get(index);
            ApiError error =
                validateOnly
                    ? ApiError.NONE
                    : ControllerAccess.toApiError(
                        items.get(index).status(), items.get(index).message());
            results.add(
                error.isSuccess()
                    ? buildSuccess(topic, defaults)
                    : buildError(topic.name(), error));
          }
          return results;
        });
  }

  private NewTopic defineTopic(ClusterView view, CreatableTopic topic) {
    if (view.topicsByName().containsKey(topic.name())) {
      throw new TopicExistsException("Topic '" + topic.name() + "' already exists.");
    }
    if (CoordinatorTopic.isInternal(topic.name())) {
      throw new InvalidRequestException(
          "The internal topic " + topic.name() + " is created by the brokers on first use.");
    }
    Map<String, String> configs = new TreeMap<>();
    for (CreatableTopicConfig config : topic.configs()) {
      if (config.value() == null) {
        throw new InvalidConfigurationException(
            "Null value not supported for topic configs: " + config.name());
      }
      configs.put(config.name(), config.value());
    }
    TopicConfigs.validateOverrides(configs);
    List<Integer> ownerIds = selectOwners(view, topic);
    if (topic.replicationFactor() < -1
        || topic.replicationFactor() == 0
        || topic.replicationFactor() > ReplicaLists.MAX_REPLICATION_FACTOR) {
      throw new InvalidReplicationFactorException(
          "Replication factor must be from 1 to "
              + ReplicaLists.MAX_REPLICATION_FACTOR
              + ", or -1 to use the default value.");
    }
    int partitionCount = ownerIds.isEmpty() ? topic.numPartitions() : ownerIds.size();
    if (partitionCount == CreateTopicsRequest.NO_NUM_PARTITIONS) {
      partitionCount = creator.getDefaultPartitionCount();
    }
    TopicHandlers.validatePartitionCount(partitionCount);
    int replicationFactor =
        ownerIds.isEmpty()
            ? topic.replicationFactor()
            : topic.assignments().find(0).brokerIds().size();
    return new NewTopic(
        creator.generateTopicId(),
        topic.name(),
        partitionCount,
        configs,
        ownerIds,
        replicationFactor == CreateTopicsRequest.NO_REPLICATION_FACTOR
            ? creator.getDefaultReplicationFactor()
            : replicationFactor);
  }

  private static List<Integer> selectOwners(ClusterView view, CreatableTopic topic) {
    if (!topic.assignments().isEmpty()
        && (topic.numPartitions() != -1 || topic.replicationFactor() != -1)) {
      throw new InvalidRequestException(
          "A manual partition assignment requires numPartitions and replicationFactor to be -1.");
    }
    List<Integer> ownerIds = new ArrayList<>();
    for (int index = 0; index < topic.assignments().size(); index++) {
      CreatableReplicaAssignment assignment = topic.assignments().find(index);
      if (assignment == null) {
        throw new InvalidReplicaAssignmentException(
            "The manual partition assignment lacks partition " + index + ".");
      }
      ownerIds.add(ReplicaLists.selectOwner(view, assignment.brokerIds()));
    }
    return ownerIds;
  }

  private static CreatableTopicResult buildSuccess(NewTopic topic, TopicDefaults defaults) {
    List<CreatableTopicConfigs> configs =
        defaults.describeTopic(topic.configs()).stream()
            .map(
                config ->
                    new CreatableTopicConfigs()
                        .setName(config.name())
                        .setValue(config.value())
                        .setConfigSource(config.getSource().id()))
            .toList();
    return new CreatableTopicResult()
        .setName(topic.name())
        .setTopicId(TopicLookup.toKafkaId(topic.topicId()))
        .setErrorMessage(null)
        .setNumPartitions(topic.partitionCount())
        .setReplicationFactor((short) topic.replicationFactor())
        .setConfigs(configs);
  }

  private static CreatableTopicResult buildError(String name, ApiError error) {
    return new CreatableTopicResult()
        .setName(name)
        .setErrorCode(error.error().code())
        .setErrorMessage(error.message());
  }
}
