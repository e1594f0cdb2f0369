package io.tidelog.broker.group;

import io.tidelog.broker.control.Futures;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.network.ApiHandler;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.link.control.Position;
import io.tidelog.link.control.PositionCopier;
import io.tidelog.link.control.TargetCluster.GroupPositions;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListGroupsRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.coordinator.group.CopiedOffsetCommit;

/** The positions in linked topics of the groups that this broker coordinates. Thread-safe. */
public final class LinkedPositions {
  /** Keeps a commit below the size of a batch, with the longest names. */
  private static final int MAX_POSITIONS_PER_COMMIT = 500;

  /** Copies positions from the links' sources before they are read. */
  public interface Refresher {
    boolean hasLinks();

    /** Completes once the group's positions are copied, or the sources have failed. */
    CompletableFuture<Void> refreshGroup(String groupId);

    /** Fails while a position is unknown. */
    CompletableFuture<Void> refreshPositions(String groupId, List<TopicPartition> partitions);

    /** Fails with a Kafka error unless the sources are known to lack these positions. */
    CompletableFuture<Void> checkDeletion(String groupId, List<TopicPartition> partitions);
  }

  private final GroupService service;
  private final Supplier<ClusterView> getView;

  /** Stands for the link in the coordinator's operations. */
  private final KafkaRequest linkRequest;

  public LinkedPositions(GroupService service, Supplier<ClusterView> getView, Executor executor) {
    this.service = service;
    this.getView = getView;
    linkRequest =
        KafkaRequest.createInternalRequest(
            new ListGroupsRequest.Builder(new ListGroupsRequestData()).build(), executor);
  }

  /** Reports a copied position without a leader epoch, because the source's has no meaning here. */
  static void removeCopyMarks(OffsetFetchResponseGroup group) {
    group.topics().stream()
        .flatMap(topic -> topic.partitions().stream())
        .filter(LinkedPositions::isCopy)
        .forEach(partition -> partition.setCommittedLeaderEpoch(-1));
  }

  /** Stores a {@link CopiedOffsetCommit}, and returns its overtaken partitions. */
  public CompletableFuture<List<TopicPartition>> storePositions(
      String groupId, Map<TopicPartition, Position> positions, boolean replacesOwnPositions) {
    return Futures.mapInBatches(
            1,
            linkRequest.executor(),
            positions.entrySet().stream()
                .gather(Gatherers.windowFixed(MAX_POSITIONS_PER_COMMIT))
                .toList(),
            entries -> commitCopies(groupId, entries, replacesOwnPositions))
        .thenApply(parts -> parts.stream().flatMap(List::stream).toList());
  }

  /** Returns the groups that have committed in the link's unpromoted topics. */
  public CompletableFuture<List<GroupPositions>> listOwnPositions(String linkName) {
    return service
        .readAllShards(
            coordinator ->
                coordinator.listGroups(linkRequest.context(), new ListGroupsRequestData()))
        .thenCompose(
            listing -> {
              Errors.forCode(listing.errorCode()).maybeThrow();
              return Futures.mapInBatches(
                  Futures.DEFAULT_BATCH_SIZE,
                  linkRequest.executor(),
                  listing.groups(),
                  group ->
                      readOffsets(
                              linkRequest,
                              new OffsetFetchRequestGroup()
                                  .setGroupId(group.groupId())
                                  .setTopics(null))
                          .thenApplyAsync(
                              stored -> selectOwnPositions(linkName, group, stored),
                              linkRequest.executor()));
            })
        .thenApply(
            groups -> groups.stream().filter(group -> !group.byPartitionId().isEmpty()).toList());
  }

  /**
   * {@code handler} answers OffsetFetch. A consumer that has just left the source then starts at
   * its last commit there, instead of at the last periodic copy.
   */
  public ApiHandler wrapHandler(ApiHandler handler, Refresher refresher) {
    return request -> {
      if (!refresher.hasLinks()) {
        return handler.handleRequest(request);
      }
      return Futures.mapInBatches(
              /* batchSize= */ 32,
              request.executor(),
              request.getBody(OffsetFetchRequest.class).groups(),
              group -> refreshOffsets(request, group, refresher))
          .thenComposeAsync(
              errors ->
                  errors.stream()
                      .filter(error -> error != Errors.NONE)
                      .findFirst()
                      .<CompletableFuture<ApiMessage>>map(
                          error ->
                              CompletableFuture.completedFuture(
                                  OffsetFetchHandler.buildRefusal(request, getView.get(), error)))
                      .orElseGet(
                          () -> handler.handleRequest(request).thenApply(response -> response)),
              request.executor());
    };
  }

  /** Returns where the group has a position, copied or not, in a topic with a source's offsets. */
  CompletableFuture<List<TopicPartition>> listLinkedPartitions(
      KafkaRequest request, String groupId) {
    return readOffsets(request, new OffsetFetchRequestGroup().setGroupId(groupId).setTopics(null))
        .thenApplyAsync(
            stored ->
                stored.topics().stream()
                    .filter(
                        entry -> {
                          Topic topic = getView.get().topicsByName().get(entry.name());
                          return topic != null && PositionCopier.hasSourceOffsets(topic);
                        })
                    .flatMap(
                        topic ->
                            topic.partitions().stream()
                                .map(
                                    entry ->
                                        new TopicPartition(topic.name(), entry.partitionIndex())))
                    .toList(),
            request.executor());
  }

  /** Returns the error with which to refuse the request, or NONE. */
  private CompletableFuture<Errors> refreshOffsets(
      KafkaRequest request, OffsetFetchRequestGroup group, Refresher refresher) {
    ClusterView view = getView.get();
    if (group.topics() == null) {
      return refresher.refreshGroup(group.groupId()).handle((_, _) -> Errors.NONE);
    }
    List<OffsetFetchRequestTopics> topics =
        StartOffsets.resolveTopics(request, view, group).topics().stream()
            .filter(
                topic -> PositionCopier.hasSourceOffsets(TopicLookup.getTopic(view, topic.name())))
            .toList();
    if (topics.isEmpty()) {
      return CompletableFuture.completedFuture(Errors.NONE);
    }
    return readOffsets(request, group.duplicate().setTopics(topics))
        .thenComposeAsync(
            stored ->
                refresher
                    .refreshPositions(group.groupId(), listFollowedPartitions(view, stored))
                    .handle(
                        (_, failure) ->
                            failure == null ? Errors.NONE : Errors.COORDINATOR_LOAD_IN_PROGRESS),
            request.executor())
        .exceptionally(Errors::forException);
  }

  private static List<TopicPartition> listFollowedPartitions(
      ClusterView view, OffsetFetchResponseGroup stored) {
    return stored.topics().stream()
        .flatMap(
            topic ->
                topic.partitions().stream()
                    .filter(partition -> !isOwnPosition(partition))
                    .filter(
                        partition ->
                            TopicLookup.hasPartition(
                                view, topic.name(), partition.partitionIndex()))
                    .map(partition -> new TopicPartition(topic.name(), partition.partitionIndex())))
        .distinct()
        .toList();
  }

  private CompletableFuture<OffsetFetchResponseGroup> readOffsets(
      KafkaRequest request, OffsetFetchRequestGroup group) {
    return service
        .callCoordinator(
            request,
            group.groupId(),
            coordinator -> coordinator.fetchOffsets(request.context(), group, false))
        .thenApply(
            stored -> {
              Errors.forCode(stored.errorCode()).maybeThrow();
              return stored;
            });
  }

  private GroupPositions selectOwnPositions(
      String linkName, ListGroupsResponseData.ListedGroup group, OffsetFetchResponseGroup stored) {
    ClusterView view = getView.get();
    Map<Long, Position> positions = new HashMap<>();
    for (var entry : stored.topics()) {
      Topic topic = view.topicsByName().get(entry.name());
      if (topic != null && topic.isLinkedBy(linkName) && topic.isUnpromoted()) {
        entry.partitions().stream()
            .filter(LinkedPositions::isOwnPosition)
            .forEach(
                partition ->
                    positions.put(
                        PartitionIds.of(topic.topicNumber(), partition.partitionIndex()),
                        new Position(
                            partition.committedOffset(),
                            Objects.requireNonNullElse(partition.metadata(), ""))));
      }
    }
    GroupState state = GroupState.parse(group.groupState());
    return new GroupPositions(
        group.groupId(), state != GroupState.EMPTY && state != GroupState.DEAD, positions);
  }

  private CompletableFuture<List<TopicPartition>> commitCopies(
      String groupId,
      List<Map.Entry<TopicPartition, Position>> positions,
      boolean replacesOwnPositions) {
    ClusterView view = getView.get();
    var data = new CopiedOffsetCommit(replacesOwnPositions);
    data.setGroupId(groupId);
    var commit = new PendingCommit(linkRequest, groupId);
    positions.stream()
        .collect(Collectors.groupingBy(entry -> entry.getKey().topic()))
        .forEach(
            (name, entries) -> {
              var topic =
                  new OffsetCommitRequestTopic()
                      .setName(name)
                      .setTopicId(TopicLookup.findTopicId(view, name));
              for (var entry : entries) {
                topic
                    .partitions()
                    .add(
                        new OffsetCommitRequestPartition()
                            .setPartitionIndex(entry.getKey().partition())
                            .setCommittedOffset(entry.getValue().offset())
                            .setCommittedMetadata(entry.getValue().metadata()));
              }
              data.topics().add(topic);
              commit.addTopic(topic);
            });
    var refusedCount = new AtomicInteger();
    return commit
        .commitWithinLimit(
            service,
            (_, _, _, _) -> refusedCount.incrementAndGet(),
            new OffsetCommitResponseData(),
            coordinator ->
                coordinator.commitOffsets(linkRequest.context(), data, BufferSupplier.NO_CACHING))
        .thenApply(
            response -> {
              if (refusedCount.get() > 0) {
                throw Errors.INVALID_COMMIT_OFFSET_SIZE.exception(
                    "The coordinator has no room for further positions.");
              }
              response.topics().stream()
                  .flatMap(topic -> topic.partitions().stream())
                  .forEach(partition -> Errors.forCode(partition.errorCode()).maybeThrow());
              return data.getOvertakenPartitions();
            });
  }

  private static boolean isOwnPosition(OffsetFetchResponsePartitions partition) {
    return partition.committedOffset() != OffsetFetchResponse.INVALID_OFFSET && !isCopy(partition);
  }

  private static boolean isCopy(OffsetFetchResponsePartitions partition) {
    return partition.committedLeaderEpoch() == CopiedOffsetCommit.COPIED_LEADER_EPOCH;
  }
}
