package io.tidelog.broker.group;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.broker.control.EndOffsetLookup;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.network.ApiRegistry;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Topic;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.AlterShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData.DescribeShareGroupOffsetsRequestGroup;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData.DescribeShareGroupOffsetsResponseGroup;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData.DescribeShareGroupOffsetsResponsePartition;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData.DescribeShareGroupOffsetsResponseTopic;
import org.apache.kafka.common.message.ShareGroupDescribeResponseData;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AlterShareGroupOffsetsRequest;
import org.apache.kafka.common.requests.DeleteShareGroupOffsetsRequest;
import org.apache.kafka.common.requests.DescribeShareGroupOffsetsRequest;
import org.apache.kafka.common.requests.ShareGroupDescribeRequest;
import org.apache.kafka.common.requests.ShareGroupHeartbeatRequest;
import org.apache.kafka.coordinator.group.ShareState;
import org.apache.kafka.coordinator.group.ShareStateCoordinator;
import org.apache.kafka.coordinator.group.ShareStateKey;
import org.jspecify.annotations.Nullable;

/** Answers the requests that the coordinator of a share group (KIP-932) gets from clients. */
public record ShareGroupApis(
    GroupService service, Supplier<ClusterView> viewSupplier, EndOffsetLookup endOffsets) {
  private static final int MAX_MEMBER_ID_LENGTH = 36;

  public void registerHandlers(ApiRegistry registry) {
    // Level 2 would promise dead-letter queues.
    registry.registerFeature("share.version", 1);
    registry.registerHandler(ApiKeys.SHARE_GROUP_HEARTBEAT, 1, 1, this::processHeartbeat);
    registry.registerHandler(ApiKeys.SHARE_GROUP_DESCRIBE, 1, 1, this::describeGroups);
    registry.registerHandler(ApiKeys.DESCRIBE_SHARE_GROUP_OFFSETS, 0, 1, this::describeOffsets);
    registry.registerHandler(ApiKeys.ALTER_SHARE_GROUP_OFFSETS, 0, 0, this::alterOffsets);
    registry.registerHandler(ApiKeys.DELETE_SHARE_GROUP_OFFSETS, 0, 0, this::deleteOffsets);
  }

  /** Throws unless the cluster supports share groups. */
  public static void requireFeatureLevel(ClusterView view) {
    if (ActiveFeatureLevel.getLevel(view.entries()) < FeatureLevel.SHARE_GROUPS) {
      throw new UnsupportedVersionException(
          "Share groups need feature level "
              + FeatureLevel.SHARE_GROUPS
              + "; run tidelog finish-upgrade.");
    }
  }

  /** Returns {@code memberId}, or throws if Kafka would refuse it. */
  @CanIgnoreReturnValue
  public static String validateMemberId(@Nullable String memberId) {
    if (memberId == null || memberId.isEmpty() || memberId.length() > MAX_MEMBER_ID_LENGTH) {
      throw new InvalidRequestException(
          "The member id must have 1 to " + MAX_MEMBER_ID_LENGTH + " characters.");
    }
    return memberId;
  }

  private CompletableFuture<ShareGroupHeartbeatResponseData> processHeartbeat(
      KafkaRequest request) {
    ShareGroupHeartbeatRequestData data = request.getBody(ShareGroupHeartbeatRequest.class).data();
    try {
      requireFeatureLevel(viewSupplier.get());
      validateMemberId(data.memberId());
    } catch (ApiException e) {
      return CompletableFuture.completedFuture(
          new ShareGroupHeartbeatResponseData()
              .setErrorCode(Errors.forException(e).code())
              .setErrorMessage(e.getMessage()));
    }
    request.client().markAsConsumer();
    return service.callCoordinator(
        request,
        data.groupId(),
        coordinator -> coordinator.shareGroupHeartbeat(request.context(), data));
  }

  private CompletableFuture<ShareGroupDescribeResponseData> describeGroups(KafkaRequest request) {
    requireFeatureLevel(viewSupplier.get());
    return service
        .describeGroups(
            request,
            request.getBody(ShareGroupDescribeRequest.class).data().groupIds(),
            (coordinator, ids) -> coordinator.shareGroupDescribe(request.context(), ids),
            (groupId, error) ->
                new ShareGroupDescribeResponseData.DescribedGroup()
                    .setGroupId(groupId)
                    .setErrorCode(error.code()))
        .thenApply(groups -> new ShareGroupDescribeResponseData().setGroups(groups));
  }

  private CompletableFuture<AlterShareGroupOffsetsResponseData> alterOffsets(KafkaRequest request) {
    requireFeatureLevel(viewSupplier.get());
    AlterShareGroupOffsetsRequestData data =
        request.getBody(AlterShareGroupOffsetsRequest.class).data();
    if (data.topics().stream()
        .flatMap(topic -> topic.partitions().stream())
        .anyMatch(partition -> partition.partitionIndex() < 0)) {
      throw new InvalidRequestException("A partition index is negative.");
    }
    return service.callCoordinator(
        request,
        data.groupId(),
        coordinator -> coordinator.alterShareGroupOffsets(request.context(), data.groupId(), data));
  }

  private CompletableFuture<DeleteShareGroupOffsetsResponseData> deleteOffsets(
      KafkaRequest request) {
    requireFeatureLevel(viewSupplier.get());
    DeleteShareGroupOffsetsRequestData data =
        request.getBody(DeleteShareGroupOffsetsRequest.class).data();
    return service.callCoordinator(
        request,
        data.groupId(),
        coordinator -> coordinator.deleteShareGroupOffsets(request.context(), data));
  }

  private CompletableFuture<DescribeShareGroupOffsetsResponseData> describeOffsets(
      KafkaRequest request) {
    requireFeatureLevel(viewSupplier.get());
    return service
        .callGroups(
            request,
            request.getBody(DescribeShareGroupOffsetsRequest.class).data().groups(),
            DescribeShareGroupOffsetsRequestGroup::groupId,
            (coordinator, group) ->
                ((ShareStateCoordinator) coordinator)
                    .listStates(group.groupId())
                    .thenComposeAsync(
                        states -> describeStates(request, group, states), request.executor()),
            (group, error) ->
                DescribeShareGroupOffsetsRequest.getErrorDescribedGroup(group.groupId(), error))
        .thenApply(groups -> new DescribeShareGroupOffsetsResponseData().setGroups(groups));
  }

  private CompletableFuture<DescribeShareGroupOffsetsResponseGroup> describeStates(
      KafkaRequest request,
      DescribeShareGroupOffsetsRequestGroup group,
      Map<ShareStateKey, ShareState> states) {
    ClusterView view = viewSupplier.get();
    Map<String, Set<Integer>> indexesByTopicName = new LinkedHashMap<>();
    if (group.topics() == null) {
      for (ShareStateKey key : states.keySet()) {
        Topic topic = view.topicsById().get(TopicLookup.fromKafkaId(key.topicId()));
        if (topic != null) {
          indexesByTopicName
              .computeIfAbsent(topic.name(), _ -> new TreeSet<>())
              .add(key.partitionIndex());
        }
      }
    } else {
      group
          .topics()
          .forEach(
              topic ->
                  indexesByTopicName
                      .computeIfAbsent(topic.topicName(), _ -> new TreeSet<>())
                      .addAll(topic.partitions()));
    }
    var result = new DescribeShareGroupOffsetsResponseGroup().setGroupId(group.groupId());
    Map<Long, DescribeShareGroupOffsetsResponsePartition> startedById = new HashMap<>();
    Map<Long, ShareState> statesById = new HashMap<>();
    indexesByTopicName.forEach(
        (name, indexes) -> {
          var topic =
              new DescribeShareGroupOffsetsResponseTopic()
                  .setTopicName(name)
                  .setTopicId(TopicLookup.findTopicId(view, name));
          result.topics().add(topic);
          for (int index : indexes) {
            var partition =
                new DescribeShareGroupOffsetsResponsePartition()
                    .setPartitionIndex(index)
                    .setStartOffset(ShareState.NO_OFFSET);
            topic.partitions().add(partition);
            ShareState state =
                states.get(new ShareStateKey(group.groupId(), topic.topicId(), index));
            if (state != null && state.startOffset() >= 0) {
              long partitionId = TopicLookup.findPartitionId(view, name, index);
              startedById.put(
                  partitionId,
                  partition
                      .setStartOffset(state.startOffset())
                      .setLeaderEpoch(state.leaderEpoch()));
              statesById.put(partitionId, state);
            }
          }
        });
    return endOffsets
        .findRanges(List.copyOf(startedById.keySet()))
        .thenApplyAsync(
            ranges -> {
              // A partition whose owner does not answer keeps the lag -1.
              ranges.forEach(
                  (partitionId, range) ->
                      requireNonNull(startedById.get(partitionId))
                          .setLag(
                              ShareLag.computeLag(
                                  requireNonNull(statesById.get(partitionId)), range)));
              return result;
            },
            request.executor());
  }
}
