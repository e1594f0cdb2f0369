package io.tidelog.broker.security.authorization;

import io.tidelog.broker.group.StreamsTopologies;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.StreamsGroupDescribeRequestData;
import org.apache.kafka.common.message.StreamsGroupDescribeResponseData;
import org.apache.kafka.common.message.StreamsGroupDescribeResponseData.DescribedGroup;
import org.apache.kafka.common.message.StreamsGroupHeartbeatRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;

/** The rules for streams groups. The heartbeat's handler authorizes each topic that it creates. */
final class StreamsGroupRules {
  private StreamsGroupRules() {}

  static void addRules(Map<ApiKeys, Rule> rules) {
    rules.put(ApiKeys.STREAMS_GROUP_HEARTBEAT, StreamsGroupRules::processHeartbeat);
    rules.put(ApiKeys.STREAMS_GROUP_DESCRIBE, StreamsGroupRules::describeGroups);
  }

  private static CompletableFuture<? extends ApiMessage> processHeartbeat(AuthorizedRequest call) {
    StreamsGroupHeartbeatRequestData data = call.getData(StreamsGroupHeartbeatRequestData.class);
    GroupRules.requireMember(call, data.groupId());
    StreamsTopologies.listTopicNames(data.topology())
        .forEach(name -> call.requireAccess(AclOperation.DESCRIBE, ResourceType.TOPIC, name));
    return call.callHandler();
  }

  private static CompletableFuture<? extends ApiMessage> describeGroups(AuthorizedRequest call) {
    return call.editResponse(
        call.filterItems(
            StreamsGroupDescribeRequestData.class,
            StreamsGroupDescribeRequestData::groupIds,
            groupId -> call.checkAccess(AclOperation.DESCRIBE, ResourceType.GROUP, groupId),
            StreamsGroupDescribeResponseData.class,
            StreamsGroupDescribeResponseData::groups),
        StreamsGroupDescribeResponseData.class,
        response -> response.groups().replaceAll(group -> restrictGroup(call, group)));
  }

  private static DescribedGroup restrictGroup(AuthorizedRequest call, DescribedGroup group) {
    if (!StreamsTopologies.listTopicNames(group.topology()).stream()
        .allMatch(name -> call.isAllowed(AclOperation.DESCRIBE, ResourceType.TOPIC, name))) {
      return new DescribedGroup()
          .setGroupId(group.groupId())
          .setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code())
          .setErrorMessage("The group has topics that the client may not describe.");
    }
    return call.getData(StreamsGroupDescribeRequestData.class).includeAuthorizedOperations()
            && group.errorCode() == Errors.NONE.code()
        ? group.setAuthorizedOperations(
            call.getAllowedOperations(ResourceType.GROUP, group.groupId()))
        : group;
  }
}
