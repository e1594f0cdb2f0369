package io.tidelog.broker.security.authorization;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.OffsetDeleteResponse;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** The rules for the APIs of groups and their offsets. */
final class GroupRules {
  private GroupRules() {}

  static void addRules(Map<ApiKeys, Rule> rules) {
    rules.put(ApiKeys.FIND_COORDINATOR, GroupRules::findCoordinator);
    rules.put(
        ApiKeys.JOIN_GROUP,
        call ->
            requireMember(call, call.getData(JoinGroupRequestData.class).groupId()).callHandler());
    rules.put(
        ApiKeys.SYNC_GROUP,
        call ->
            requireMember(call, call.getData(SyncGroupRequestData.class).groupId()).callHandler());
    rules.put(
        ApiKeys.HEARTBEAT,
        call ->
            requireMember(call, call.getData(HeartbeatRequestData.class).groupId()).callHandler());
    rules.put(
        ApiKeys.LEAVE_GROUP,
        call ->
            requireMember(call, call.getData(LeaveGroupRequestData.class).groupId()).callHandler());
    rules.put(ApiKeys.CONSUMER_GROUP_HEARTBEAT, GroupRules::processConsumerHeartbeat);
    rules.put(ApiKeys.LIST_GROUPS, GroupRules::listGroups);
    rules.put(ApiKeys.DESCRIBE_GROUPS, GroupRules::describeGroups);
    rules.put(ApiKeys.CONSUMER_GROUP_DESCRIBE, GroupRules::describeConsumerGroups);
    rules.put(
        ApiKeys.DELETE_GROUPS,
        call ->
            call.filterItems(
                DeleteGroupsRequestData.class,
                DeleteGroupsRequestData::groupsNames,
                groupId -> call.checkAccess(AclOperation.DELETE, ResourceType.GROUP, groupId),
                DeleteGroupsResponseData.class,
                DeleteGroupsResponseData::results));
    rules.put(
        ApiKeys.OFFSET_COMMIT,
        call ->
            requireMember(call, call.getData(OffsetCommitRequestData.class).groupId())
                .filterItems(
                    OffsetCommitRequestData.class,
                    OffsetCommitRequestData::topics,
                    topic -> call.checkTopic(AclOperation.READ, topic.name(), topic.topicId()),
                    OffsetCommitResponseData.class,
                    OffsetCommitResponseData::topics));
    rules.put(ApiKeys.OFFSET_DELETE, GroupRules::deleteOffsets);
    rules.put(ApiKeys.OFFSET_FETCH, OffsetFetchRule::fetchOffsets);
  }

  @CanIgnoreReturnValue
  static AuthorizedRequest requireMember(AuthorizedRequest call, String groupId) {
    return call.requireAccess(AclOperation.READ, ResourceType.GROUP, groupId);
  }

  private static CompletableFuture<? extends ApiMessage> findCoordinator(AuthorizedRequest call) {
    FindCoordinatorRequestData data = call.getData(FindCoordinatorRequestData.class);
    ResourceType type =
        data.keyType() == FindCoordinatorRequest.CoordinatorType.TRANSACTION.id()
            ? ResourceType.TRANSACTIONAL_ID
            : ResourceType.GROUP;
    return call.request().getVersion() < FindCoordinatorRequest.MIN_BATCHED_VERSION
        ? call.requireAccess(AclOperation.DESCRIBE, type, data.key()).callHandler()
        : call.filterItems(
            FindCoordinatorRequestData.class,
            FindCoordinatorRequestData::coordinatorKeys,
            key -> call.checkAccess(AclOperation.DESCRIBE, type, key),
            FindCoordinatorResponseData.class,
            FindCoordinatorResponseData::coordinators);
  }

  /**
   * The coordinator itself limits a regular expression to the topics that the member may describe.
   */
  private static CompletableFuture<? extends ApiMessage> processConsumerHeartbeat(
      AuthorizedRequest call) {
    ConsumerGroupHeartbeatRequestData data = call.getData(ConsumerGroupHeartbeatRequestData.class);
    return requireSubscriber(call, data.groupId(), data.subscribedTopicNames()).callHandler();
  }

  static AuthorizedRequest requireSubscriber(
      AuthorizedRequest call, String groupId, @Nullable List<String> topicNames) {
    requireMember(call, groupId);
    if (topicNames != null) {
      topicNames.forEach(
          name -> call.requireAccess(AclOperation.DESCRIBE, ResourceType.TOPIC, name));
    }
    return call;
  }

  private static CompletableFuture<? extends ApiMessage> listGroups(AuthorizedRequest call) {
    return call.isAllowedOnCluster(AclOperation.DESCRIBE)
        ? call.callHandler()
        : call.editResponse(
            ListGroupsResponseData.class,
            response ->
                response
                    .groups()
                    .removeIf(
                        group ->
                            !call.isAllowed(
                                AclOperation.DESCRIBE, ResourceType.GROUP, group.groupId())));
  }

  private static CompletableFuture<? extends ApiMessage> describeGroups(AuthorizedRequest call) {
    boolean includeOperations =
        call.getData(DescribeGroupsRequestData.class).includeAuthorizedOperations();
    return call.editResponse(
        call.filterItems(
            DescribeGroupsRequestData.class,
            DescribeGroupsRequestData::groups,
            groupId -> call.checkAccess(AclOperation.DESCRIBE, ResourceType.GROUP, groupId),
            DescribeGroupsResponseData.class,
            DescribeGroupsResponseData::groups),
        DescribeGroupsResponseData.class,
        response -> {
          for (var group : response.groups()) {
            if (includeOperations && group.errorCode() == Errors.NONE.code()) {
              group.setAuthorizedOperations(
                  call.getAllowedOperations(ResourceType.GROUP, group.groupId()));
            }
          }
        });
  }

  private static CompletableFuture<? extends ApiMessage> describeConsumerGroups(
      AuthorizedRequest call) {
    return call.editResponse(
        call.filterItems(
            ConsumerGroupDescribeRequestData.class,
            ConsumerGroupDescribeRequestData::groupIds,
            groupId -> call.checkAccess(AclOperation.DESCRIBE, ResourceType.GROUP, groupId),
            ConsumerGroupDescribeResponseData.class,
            ConsumerGroupDescribeResponseData::groups),
        ConsumerGroupDescribeResponseData.class,
        response -> response.groups().replaceAll(group -> restrictConsumerGroup(call, group)));
  }

  private static ConsumerGroupDescribeResponseData.DescribedGroup restrictConsumerGroup(
      AuthorizedRequest call, ConsumerGroupDescribeResponseData.DescribedGroup group) {
    boolean topicsVisible =
        group.members().stream()
            .flatMap(member -> Stream.of(member.assignment(), member.targetAssignment()))
            .flatMap(assignment -> assignment.topicPartitions().stream())
            .allMatch(
                topic ->
                    call.isAllowed(AclOperation.DESCRIBE, ResourceType.TOPIC, topic.topicName()));
    if (!topicsVisible) {
      return new ConsumerGroupDescribeResponseData.DescribedGroup()
          .setGroupId(group.groupId())
          .setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code())
          .setErrorMessage("The group has topics that the client may not describe.");
    }
    return call.getData(ConsumerGroupDescribeRequestData.class).includeAuthorizedOperations()
            && group.errorCode() == Errors.NONE.code()
        ? group.setAuthorizedOperations(
            call.getAllowedOperations(ResourceType.GROUP, group.groupId()))
        : group;
  }

  private static CompletableFuture<? extends ApiMessage> deleteOffsets(AuthorizedRequest call) {
    OffsetDeleteRequestData data = call.getData(OffsetDeleteRequestData.class);
    call.requireAccess(AclOperation.DELETE, ResourceType.GROUP, data.groupId());
    var refusals = new OffsetDeleteResponse.Builder();
    for (var topic : List.copyOf(data.topics())) {
      Errors error = call.checkTopic(AclOperation.READ, topic.name());
      if (error != Errors.NONE) {
        refusals.addPartitions(
            topic.name(),
            topic.partitions(),
            OffsetDeleteRequestData.OffsetDeleteRequestPartition::partitionIndex,
            error);
        data.topics().remove(topic);
      }
    }
    return call.callHandler()
        .thenApplyAsync(
            response -> refusals.merge((OffsetDeleteResponseData) response).build().data(),
            call.request().executor());
  }
}
