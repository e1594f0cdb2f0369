package io.tidelog.broker.security.authorization;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.resource.ResourceType;

/**
 * The rule for OffsetFetch. A topic that the client may not describe is refused if the request
 * names it, and is otherwise left out.
 */
final class OffsetFetchRule {
  private static final short REFUSAL = Errors.TOPIC_AUTHORIZATION_FAILED.code();

  private OffsetFetchRule() {}

  static CompletableFuture<? extends ApiMessage> fetchOffsets(Call call) {
    if (!call.access().isEnabled()) {
      return call.callHandler();
    }
    return call.request().getVersion() < OffsetFetchRequest.BATCH_MIN_VERSION
        ? fetchOneGroup(call)
        : fetchGroups(call);
  }

  private static CompletableFuture<OffsetFetchResponseData> fetchOneGroup(Call call) {
    OffsetFetchRequestData data = call.getData(OffsetFetchRequestData.class);
    return call.requireAccess(AclOperation.DESCRIBE, ResourceType.GROUP, data.groupId())
        .editResponse(
            OffsetFetchResponseData.class,
            response -> {
              response
                  .topics()
                  .removeIf(
                      topic ->
                          data.topics() == null && isHidden(call, topic.name(), Uuid.ZERO_UUID));
              response.topics().stream()
                  .filter(topic -> isHidden(call, topic.name(), Uuid.ZERO_UUID))
                  .flatMap(topic -> topic.partitions().stream())
                  .forEach(
                      partition ->
                          partition
                              .setCommittedOffset(-1)
                              .setCommittedLeaderEpoch(-1)
                              .setMetadata("")
                              .setErrorCode(REFUSAL));
            });
  }

  private static CompletableFuture<OffsetFetchResponseData> fetchGroups(Call call) {
    Set<String> groupsWithAllTopics =
        call.getData(OffsetFetchRequestData.class).groups().stream()
            .filter(OffsetFetchRequest::requestAllOffsets)
            .map(group -> group.groupId())
            .collect(Collectors.toSet());
    return Call.editResponse(
        call.filterItems(
            OffsetFetchRequestData.class,
            OffsetFetchRequestData::groups,
            group -> call.checkAccess(AclOperation.DESCRIBE, ResourceType.GROUP, group.groupId()),
            OffsetFetchResponseData.class,
            OffsetFetchResponseData::groups),
        OffsetFetchResponseData.class,
        response -> {
          for (var group : response.groups()) {
            group
                .topics()
                .removeIf(
                    topic ->
                        groupsWithAllTopics.contains(group.groupId())
                            && isHidden(call, topic.name(), topic.topicId()));
            group.topics().stream()
                .filter(topic -> isHidden(call, topic.name(), topic.topicId()))
                .flatMap(topic -> topic.partitions().stream())
                .forEach(
                    partition ->
                        partition
                            .setCommittedOffset(-1)
                            .setCommittedLeaderEpoch(-1)
                            .setMetadata("")
                            .setErrorCode(REFUSAL));
          }
        });
  }

  /** The result for an unknown topic id has neither a name nor offsets. */
  private static boolean isHidden(Call call, String name, Uuid topicId) {
    String resolvedName = name.isEmpty() ? call.findTopicName(name, topicId) : name;
    return resolvedName != null
        && !call.isAllowed(AclOperation.DESCRIBE, ResourceType.TOPIC, resolvedName);
  }
}
