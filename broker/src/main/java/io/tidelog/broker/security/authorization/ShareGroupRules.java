package io.tidelog.broker.security.authorization;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.AlterShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData.DescribeShareGroupOffsetsResponseGroup;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData.DescribeShareGroupOffsetsResponsePartition;
import org.apache.kafka.common.message.ShareGroupDescribeRequestData;
import org.apache.kafka.common.message.ShareGroupDescribeResponseData;
import org.apache.kafka.common.message.ShareGroupDescribeResponseData.DescribedGroup;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;

/**
 * The rules for the coordinator's APIs of share groups. Fetches and acknowledgements check their
 * own.
 */
final class ShareGroupRules {
  private static final Errors TOPIC_DENIED = Errors.TOPIC_AUTHORIZATION_FAILED;

  private ShareGroupRules() {}

  static void addRules(Map<ApiKeys, Rule> rules) {
    rules.put(ApiKeys.SHARE_GROUP_HEARTBEAT, ShareGroupRules::processHeartbeat);
    rules.put(ApiKeys.SHARE_GROUP_DESCRIBE, ShareGroupRules::describeGroups);
    rules.put(ApiKeys.DESCRIBE_SHARE_GROUP_OFFSETS, ShareGroupRules::describeOffsets);
    rules.put(ApiKeys.ALTER_SHARE_GROUP_OFFSETS, ShareGroupRules::alterOffsets);
    rules.put(ApiKeys.DELETE_SHARE_GROUP_OFFSETS, ShareGroupRules::deleteOffsets);
  }

  private static CompletableFuture<? extends ApiMessage> processHeartbeat(AuthorizedRequest call) {
    ShareGroupHeartbeatRequestData data = call.getData(ShareGroupHeartbeatRequestData.class);
    return GroupRules.requireSubscriber(call, data.groupId(), data.subscribedTopicNames())
        .callHandler();
  }

  private static CompletableFuture<? extends ApiMessage> describeGroups(AuthorizedRequest call) {
    return call.editResponse(
        call.filterItems(
            ShareGroupDescribeRequestData.class,
            ShareGroupDescribeRequestData::groupIds,
            groupId -> call.checkAccess(AclOperation.DESCRIBE, ResourceType.GROUP, groupId),
            ShareGroupDescribeResponseData.class,
            ShareGroupDescribeResponseData::groups),
        ShareGroupDescribeResponseData.class,
        response -> response.groups().replaceAll(group -> restrictGroup(call, group)));
  }

  private static DescribedGroup restrictGroup(AuthorizedRequest call, DescribedGroup group) {
    if (!group.members().stream()
        .flatMap(member -> member.assignment().topicPartitions().stream())
        .allMatch(topic -> mayDescribe(call, topic.topicName()))) {
      return new DescribedGroup()
          .setGroupId(group.groupId())
          .setErrorCode(TOPIC_DENIED.code())
          .setErrorMessage("The group has topics that the client may not describe.");
    }
    if (call.getData(ShareGroupDescribeRequestData.class).includeAuthorizedOperations()
        && group.errorCode() == Errors.NONE.code()) {
      group.setAuthorizedOperations(call.getAllowedOperations(ResourceType.GROUP, group.groupId()));
    }
    return group;
  }

  private static CompletableFuture<? extends ApiMessage> describeOffsets(AuthorizedRequest call) {
    Set<String> fullyListedGroupIds =
        call.getData(DescribeShareGroupOffsetsRequestData.class).groups().stream()
            .filter(group -> group.topics() == null)
            .map(group -> group.groupId())
            .collect(Collectors.toSet());
    return call.editResponse(
        call.filterItems(
            DescribeShareGroupOffsetsRequestData.class,
            DescribeShareGroupOffsetsRequestData::groups,
            group -> call.checkAccess(AclOperation.DESCRIBE, ResourceType.GROUP, group.groupId()),
            DescribeShareGroupOffsetsResponseData.class,
            DescribeShareGroupOffsetsResponseData::groups),
        DescribeShareGroupOffsetsResponseData.class,
        response ->
            response
                .groups()
                .forEach(
                    group ->
                        restrictOffsets(
                            call, group, fullyListedGroupIds.contains(group.groupId()))));
  }

  /** A topic that the request named gets an error, and any other is omitted. */
  private static void restrictOffsets(
      AuthorizedRequest call,
      DescribeShareGroupOffsetsResponseGroup group,
      boolean listsAllTopics) {
    group.topics().removeIf(topic -> listsAllTopics && !mayDescribe(call, topic.topicName()));
    for (var topic : group.topics()) {
      if (call.checkTopic(AclOperation.DESCRIBE, topic.topicName()) != Errors.NONE) {
        topic
            .setTopicId(Uuid.ZERO_UUID)
            .partitions()
            .replaceAll(
                partition ->
                    new DescribeShareGroupOffsetsResponsePartition()
                        .setPartitionIndex(partition.partitionIndex())
                        .setStartOffset(-1)
                        .setErrorCode(TOPIC_DENIED.code())
                        .setErrorMessage(TOPIC_DENIED.message()));
      }
    }
  }

  private static CompletableFuture<? extends ApiMessage> alterOffsets(AuthorizedRequest call) {
    AlterShareGroupOffsetsRequestData data = call.getData(AlterShareGroupOffsetsRequestData.class);
    GroupRules.requireMember(call, data.groupId());
    var denied = removeUnreadableTopics(call, data.topics(), topic -> topic.topicName());
    return call.editResponse(
        AlterShareGroupOffsetsResponseData.class,
        response -> {
          for (var topic : denied) {
            var result =
                new AlterShareGroupOffsetsResponseData.AlterShareGroupOffsetsResponseTopic()
                    .setTopicName(topic.topicName());
            for (var partition : topic.partitions()) {
              result
                  .partitions()
                  .add(
                      new AlterShareGroupOffsetsResponseData
                              .AlterShareGroupOffsetsResponsePartition()
                          .setPartitionIndex(partition.partitionIndex())
                          .setErrorCode(TOPIC_DENIED.code())
                          .setErrorMessage(TOPIC_DENIED.message()));
            }
            response.responses().add(result);
          }
        });
  }

  private static CompletableFuture<? extends ApiMessage> deleteOffsets(AuthorizedRequest call) {
    DeleteShareGroupOffsetsRequestData data =
        call.getData(DeleteShareGroupOffsetsRequestData.class);
    call.requireAccess(AclOperation.DELETE, ResourceType.GROUP, data.groupId());
    var denied = removeUnreadableTopics(call, data.topics(), topic -> topic.topicName());
    return call.editResponse(
        DeleteShareGroupOffsetsResponseData.class,
        response ->
            denied.forEach(
                topic ->
                    response
                        .responses()
                        .add(
                            new DeleteShareGroupOffsetsResponseData
                                    .DeleteShareGroupOffsetsResponseTopic()
                                .setTopicName(topic.topicName())
                                .setErrorCode(TOPIC_DENIED.code())
                                .setErrorMessage(TOPIC_DENIED.message()))));
  }

  private static <T> List<T> removeUnreadableTopics(
      AuthorizedRequest call, Collection<T> topics, Function<T, String> getName) {
    List<T> denied = new ArrayList<>();
    topics.removeIf(
        topic ->
            call.checkTopic(AclOperation.READ, getName.apply(topic)) != Errors.NONE
                && denied.add(topic));
    return denied;
  }

  private static boolean mayDescribe(AuthorizedRequest call, String topicName) {
    return call.isAllowed(AclOperation.DESCRIBE, ResourceType.TOPIC, topicName);
  }
}
