package io.tidelog.broker.security.authorization;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.resource.ResourceType;

/**
 * The rule for OffsetFetch. A topic that the client may not describe is refused if the request
 * names it, and is otherwise left out.
 */
final class OffsetFetchRule {

  private OffsetFetchRule() {}

  static CompletableFuture<? extends ApiMessage> fetchOffsets(AuthorizedRequest call) {
    if (!call.access().isEnabled()) {
      return call.callHandler();
    }
    return call.request().getVersion() < OffsetFetchRequest.BATCH_MIN_VERSION
        ? fetchOneGroup(call)
        : fetchGroups(call);
  }

  /**
   * Converts the response to the layout with groups and back, so that one function restricts both.
   */
  private static CompletableFuture<OffsetFetchResponseData> fetchOneGroup(AuthorizedRequest call) {
    OffsetFetchRequestGroup requested =
        call.request().getBody(OffsetFetchRequest.class).groups().getFirst();
    short version = call.request().getVersion();
    return call.requireAccess(AclOperation.DESCRIBE, ResourceType.GROUP, requested.groupId())
        .callHandler()
        .thenApplyAsync(
            response -> {
              var data = (OffsetFetchResponseData) response;
              if (data.errorCode() != Errors.NONE.code()) {
                return data; // It has no offsets, and at most the requested partitions.
              }
              OffsetFetchResponseGroup group =
                  new OffsetFetchResponse(data, version).group(requested.groupId()).duplicate();
              if (group.errorCode() != Errors.NONE.code()) {
                // Version 1 reports the error on each partition, and the conversion omits those.
                group =
                    OffsetFetchResponse.groupError(
                        requested, Errors.forCode(group.errorCode()), version);
              }
              restrictTopics(call, group, OffsetFetchRequest.requestAllOffsets(requested));
              return new OffsetFetchResponse.Builder(group).build(version).data();
            },
            call.request().executor());
  }

  private static CompletableFuture<OffsetFetchResponseData> fetchGroups(AuthorizedRequest call) {
    Set<String> groupsWithAllTopics =
        call.getData(OffsetFetchRequestData.class).groups().stream()
            .filter(OffsetFetchRequest::requestAllOffsets)
            .map(group -> group.groupId())
            .collect(Collectors.toSet());
    return call.editResponse(
        call.filterItems(
            OffsetFetchRequestData.class,
            OffsetFetchRequestData::groups,
            group -> call.checkAccess(AclOperation.DESCRIBE, ResourceType.GROUP, group.groupId()),
            OffsetFetchResponseData.class,
            OffsetFetchResponseData::groups),
        OffsetFetchResponseData.class,
        response -> {
          for (OffsetFetchResponseGroup group : response.groups()) {
            restrictTopics(call, group, groupsWithAllTopics.contains(group.groupId()));
          }
        });
  }

  private static void restrictTopics(
      AuthorizedRequest call, OffsetFetchResponseGroup group, boolean allTopics) {
    if (allTopics) {
      group.topics().removeIf(topic -> isHidden(call, topic.name(), topic.topicId()));
      return;
    }
    group.topics().stream()
        .filter(topic -> isHidden(call, topic.name(), topic.topicId()))
        .flatMap(topic -> topic.partitions().stream())
        .forEach(
            partition ->
                partition
                    .setCommittedOffset(-1)
                    .setCommittedLeaderEpoch(-1)
                    .setMetadata("")
                    .setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code()));
  }

  /** The result for an unknown topic id has neither a name nor offsets. */
  private static boolean isHidden(AuthorizedRequest call, String name, Uuid topicId) {
    String resolvedName = name.isEmpty() ? call.findTopicName(name, topicId) : name;
    return resolvedName != null
        && !call.isAllowed(AclOperation.DESCRIBE, ResourceType.TOPIC, resolvedName);
  }
}
