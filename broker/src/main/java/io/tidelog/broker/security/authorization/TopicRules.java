package io.tidelog.broker.security.authorization;

import io.tidelog.broker.protocol.MalformedRequestException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** The rules for the APIs that act on topics. */
final class TopicRules {
  private static final int MAX_NAMELESS_RESULT_COUNT = 512;

  private TopicRules() {}

  static void addRules(Map<ApiKeys, Rule> rules) {
    rules.put(ApiKeys.CREATE_TOPICS, TopicRules::createTopics);
    rules.put(ApiKeys.DELETE_TOPICS, TopicRules::deleteTopics);
    rules.put(ApiKeys.DESCRIBE_TOPIC_PARTITIONS, TopicRules::describeTopicPartitions);
    rules.put(
        ApiKeys.LIST_OFFSETS,
        call ->
            call.filterItems(
                ListOffsetsRequestData.class,
                ListOffsetsRequestData::topics,
                topic -> call.checkTopic(AclOperation.DESCRIBE, topic.name()),
                ListOffsetsResponseData.class,
                ListOffsetsResponseData::topics));
    rules.put(
        ApiKeys.OFFSET_FOR_LEADER_EPOCH,
        call ->
            call.isAllowedOnCluster(AclOperation.CLUSTER_ACTION)
                ? call.callHandler()
                : call.filterItems(
                    OffsetForLeaderEpochRequestData.class,
                    OffsetForLeaderEpochRequestData::topics,
                    topic -> call.checkTopic(AclOperation.DESCRIBE, topic.topic()),
                    OffsetForLeaderEpochResponseData.class,
                    OffsetForLeaderEpochResponseData::topics));
    rules.put(
        ApiKeys.CREATE_PARTITIONS,
        call ->
            call.filterItems(
                CreatePartitionsRequestData.class,
                CreatePartitionsRequestData::topics,
                topic -> call.checkTopic(AclOperation.ALTER, topic.name()),
                CreatePartitionsResponseData.class,
                CreatePartitionsResponseData::results));
    rules.put(
        ApiKeys.DELETE_RECORDS,
        call ->
            call.filterItems(
                DeleteRecordsRequestData.class,
                DeleteRecordsRequestData::topics,
                topic -> call.checkTopic(AclOperation.DELETE, topic.name()),
                DeleteRecordsResponseData.class,
                DeleteRecordsResponseData::topics));
    rules.put(
        ApiKeys.DESCRIBE_PRODUCERS,
        call ->
            call.filterItems(
                DescribeProducersRequestData.class,
                DescribeProducersRequestData::topics,
                topic -> call.checkTopic(AclOperation.READ, topic.name()),
                DescribeProducersResponseData.class,
                DescribeProducersResponseData::topics));
  }

  private static CompletableFuture<? extends ApiMessage> createTopics(AuthorizedRequest call) {
    return call.editResponse(
        call.filterItems(
            CreateTopicsRequestData.class,
            CreateTopicsRequestData::topics,
            topic ->
                call.access().authorizeTopicCreation(call.request().context(), topic.name())
                    ? Errors.NONE
                    : Errors.TOPIC_AUTHORIZATION_FAILED,
            CreateTopicsResponseData.class,
            CreateTopicsResponseData::topics),
        CreateTopicsResponseData.class,
        response -> {
          for (var topic : response.topics()) {
            if (topic.errorCode() == Errors.NONE.code()
                && !call.isAllowed(
                    AclOperation.DESCRIBE_CONFIGS, ResourceType.TOPIC, topic.name())) {
              topic
                  .setConfigs(List.of())
                  .setNumPartitions(-1)
                  .setReplicationFactor((short) -1)
                  .setTopicConfigErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
            }
          }
        });
  }

  private static CompletableFuture<? extends ApiMessage> deleteTopics(AuthorizedRequest call) {
    boolean allowedOnCluster = call.isAllowedOnCluster(AclOperation.DELETE);
    limitNamelessResults(call, allowedOnCluster);
    if (allowedOnCluster) {
      return call.callHandler();
    }
    return call.getData(DeleteTopicsRequestData.class).topics().isEmpty()
        ? call.filterItems(
            DeleteTopicsRequestData.class,
            DeleteTopicsRequestData::topicNames,
            name -> checkDeletion(call, name, Uuid.ZERO_UUID),
            DeleteTopicsResponseData.class,
            DeleteTopicsResponseData::responses)
        : call.filterItems(
            DeleteTopicsRequestData.class,
            DeleteTopicsRequestData::topics,
            topic -> checkDeletion(call, topic.name(), topic.topicId()),
            DeleteTopicsResponseData.class,
            DeleteTopicsResponseData::responses);
  }

  /**
   * The result for an unknown, denied or repeated topic id has no name. The name is the key of
   * Kafka's response collection, which needs cubic time for equal keys.
   */
  private static void limitNamelessResults(AuthorizedRequest call, boolean allowedOnCluster) {
    List<Uuid> topicIds =
        call.getData(DeleteTopicsRequestData.class).topics().stream()
            .filter(topic -> topic.name() == null)
            .map(topic -> topic.topicId())
            .toList();
    long deletableCount =
        topicIds.stream()
            .distinct()
            .map(topicId -> call.findTopicName(null, topicId))
            .filter(
                name ->
                    name != null
                        && (allowedOnCluster
                            || call.isAllowed(AclOperation.DELETE, ResourceType.TOPIC, name)))
            .count();
    if (topicIds.size() - deletableCount > MAX_NAMELESS_RESULT_COUNT) {
      throw new MalformedRequestException(
          "DeleteTopics lists %d topic ids that are unknown, denied or repeated; the limit is %d"
              .formatted(topicIds.size() - deletableCount, MAX_NAMELESS_RESULT_COUNT));
    }
  }

  /** A client that may describe a topic also learns that it does not exist. */
  private static Errors checkDeletion(AuthorizedRequest call, @Nullable String name, Uuid topicId) {
    return name != null
            && !call.view().topicsByName().containsKey(name)
            && call.isAllowed(AclOperation.DESCRIBE, ResourceType.TOPIC, name)
        ? Errors.UNKNOWN_TOPIC_OR_PARTITION
        : call.checkTopic(AclOperation.DELETE, name, topicId);
  }

  private static CompletableFuture<? extends ApiMessage> describeTopicPartitions(
      AuthorizedRequest call) {
    DescribeTopicPartitionsRequestData data =
        call.getData(DescribeTopicPartitionsRequestData.class);
    if (call.access().isEnabled()) {
      if (data.cursor() != null
          && !data.topics().isEmpty()
          && data.topics().stream()
              .noneMatch(topic -> topic.name().equals(data.cursor().topicName()))) {
        throw new InvalidRequestException("The cursor does not name a requested topic.");
      }
      if (data.topics().isEmpty()) {
        // The visible topics are named, since filtering the response would leave a name in its
        // cursor.
        data.setTopics(
            call.view().topicsByName().keySet().stream()
                .filter(name -> call.isAllowed(AclOperation.DESCRIBE, ResourceType.TOPIC, name))
                .map(name -> new DescribeTopicPartitionsRequestData.TopicRequest().setName(name))
                .toList());
      }
      skipToVisibleTopic(call, data);
      if (data.topics().isEmpty()) {
        return CompletableFuture.completedFuture(new DescribeTopicPartitionsResponseData());
      }
    }
    return call.editResponse(
        call.filterItems(
            DescribeTopicPartitionsRequestData.class,
            DescribeTopicPartitionsRequestData::topics,
            topic -> call.checkTopic(AclOperation.DESCRIBE, topic.name()),
            DescribeTopicPartitionsResponseData.class,
            DescribeTopicPartitionsResponseData::topics),
        DescribeTopicPartitionsResponseData.class,
        response ->
            response.topics().stream()
                .filter(topic -> topic.errorCode() != Errors.TOPIC_AUTHORIZATION_FAILED.code())
                .forEach(
                    topic ->
                        topic.setTopicAuthorizedOperations(
                            call.getAllowedOperations(ResourceType.TOPIC, topic.name()))));
  }

  /** Drops the topics before the cursor, and the cursor itself if its topic is not visible. */
  private static void skipToVisibleTopic(
      AuthorizedRequest call, DescribeTopicPartitionsRequestData data) {
    if (data.cursor() == null) {
      return;
    }
    String firstName = data.cursor().topicName();
    data.setTopics(
        data.topics().stream().filter(topic -> topic.name().compareTo(firstName) >= 0).toList());
    if (!call.view().topicsByName().containsKey(firstName)
        || !call.isAllowed(AclOperation.DESCRIBE, ResourceType.TOPIC, firstName)) {
      data.setCursor(null);
    }
  }
}
