package io.tidelog.broker.group;

import io.tidelog.broker.compatibility.ClientTrait;
import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.network.ApiHandler;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.ClusterView;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.coordinator.group.GroupCoordinator;

/**
 * Answers OffsetFetch. A stale answer would make a consumer rewind or reset, so each one waits for
 * proof that this broker still owned the group when it was read. An offset belongs to a topic id,
 * so each read names the current id, and an offset of a deleted topic with the same name is absent.
 */
final class OffsetFetchHandler implements ApiHandler {
  /** A reserved id, which therefore matches no stored offset. */
  private static final Uuid ABSENT_TOPIC_ID = Uuid.ONE_UUID;

  /** RD_KAFKA_OFFSET_STORED: the committed offset has yet to be fetched. */
  private static final long LIBRDKAFKA_STORED_OFFSET = -1000;

  private final GroupService service;
  private final LogAccess logAccess;
  private final RestoredTopicCheck restorations;

  OffsetFetchHandler(GroupService service, LogAccess logAccess, RestoredTopicCheck restorations) {
    this.restorations = restorations;
    this.service = service;
    this.logAccess = logAccess;
  }

  @Override
  public CompletableFuture<OffsetFetchResponseData> handleRequest(KafkaRequest request) {
    Set<String> listedGroupIds = new HashSet<>();
    List<OffsetFetchRequestGroup> groups =
        request.getBody(OffsetFetchRequest.class).groups().stream()
            .filter(group -> group.topics() != null || listedGroupIds.add(group.groupId()))
            .toList();
    return service
        .callGroups(
            request,
            groups,
            OffsetFetchRequestGroup::groupId,
            (coordinator, group) ->
                group.topics() == null
                    ? fetchAllTopics(request, coordinator, group)
                    : fetchTopics(
                        request,
                        coordinator,
                        group,
                        OffsetFetchRequest.useTopicIds(request.getVersion())),
            (group, error) -> OffsetFetchResponse.groupError(group, error, request.getVersion()))
        .thenApply(results -> buildResponse(request, logAccess.getView(), groups, results));
  }

  /** Returns a response in which every group has {@code error}. */
  static OffsetFetchResponseData buildRefusal(
      KafkaRequest request, ClusterView view, Errors error) {
    List<OffsetFetchRequestGroup> groups = request.getBody(OffsetFetchRequest.class).groups();
    return buildResponse(
        request,
        view,
        groups,
        groups.stream()
            .map(group -> OffsetFetchResponse.groupError(group, error, request.getVersion()))
            .toList());
  }

  private static OffsetFetchResponseData buildResponse(
      KafkaRequest request,
      ClusterView view,
      List<OffsetFetchRequestGroup> groups,
      List<OffsetFetchResponseGroup> results) {
    results.forEach(LinkedPositions::removeCopyMarks);
    if (request.hasTrait(ClientTrait.RETRIES_ONLY_UNSTABLE_OFFSET_FETCH)) {
      for (int position = 0; position < groups.size(); position++) {
        markPartitionsForRetry(groups.get(position), results.get(position));
        preventAdminCrash(view, groups.get(position), results.get(position));
        preventOffsetReset(results.get(position));
      }
    }
    return new OffsetFetchResponse.Builder(results).build(request.getVersion()).data();
  }

  /**
   * After a group's error, librdkafka looks up the coordinator but never starts the partitions of
   * its assignment. It repeats the request if a partition also has UNSTABLE_OFFSET_COMMIT.
   */
  private static void markPartitionsForRetry(
      OffsetFetchRequestGroup requested, OffsetFetchResponseGroup result) {
    if (requested.topics() != null && hasRetriableError(result)) {
      result.setTopics(
          requested.topics().stream()
              .map(topic -> buildError(topic, Errors.UNSTABLE_OFFSET_COMMIT).setName(topic.name()))
              .toList());
    }
  }

  /**
   * Before 2.17, a librdkafka client without a group dereferences null after an error that calls
   * for a coordinator lookup. Only the admin call requests all topics. A consumer needs no lookup
   * while its group has no coordinator, because this broker forwards its retries.
   */
  private static void preventAdminCrash(
      ClusterView view, OffsetFetchRequestGroup requested, OffsetFetchResponseGroup result) {
    if (hasRetriableError(result)
        && (requested.topics() == null || isAwaitingCoordinator(view, requested.groupId()))) {
      result.setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
    }
  }

  private static boolean isAwaitingCoordinator(ClusterView view, String groupId) {
    return ActiveFeatureLevel.getLevel(view.entries()) >= FeatureLevel.REQUEST_FORWARDING
        && TopicLookup.findLeader(view, CoordinatorTopic.GROUPS.findPartitionId(view, groupId))
            == null;
  }

  private static boolean hasRetriableError(OffsetFetchResponseGroup result) {
    return Errors.forCode(result.errorCode()).exception() instanceof RetriableException;
  }

  /**
   * If librdkafka's assignment has changed since the request, it starts a partition that has
   * UNSTABLE_OFFSET_COMMIT at the response's offset, and -1 triggers {@code auto.offset.reset}.
   */
  private static void preventOffsetReset(OffsetFetchResponseGroup result) {
    result.topics().stream()
        .flatMap(topic -> topic.partitions().stream())
        .filter(partition -> partition.errorCode() == Errors.UNSTABLE_OFFSET_COMMIT.code())
        .forEach(partition -> partition.setCommittedOffset(LIBRDKAFKA_STORED_OFFSET));
  }

  /** The coordinator lists offsets without their topic ids, so the listed ones are read again. */
  private CompletableFuture<OffsetFetchResponseGroup> fetchAllTopics(
      KafkaRequest request, GroupCoordinator coordinator, OffsetFetchRequestGroup group) {
    return readOffsets(request, coordinator, group)
        .thenComposeAsync(
            listing -> {
              if (listing.topics().isEmpty()) {
                return CompletableFuture.completedFuture(listing);
              }
              List<OffsetFetchRequestTopics> topics =
                  listing.topics().stream()
                      .map(
                          topic ->
                              new OffsetFetchRequestTopics()
                                  .setName(topic.name())
                                  .setPartitionIndexes(
                                      topic.partitions().stream()
                                          .map(partition -> partition.partitionIndex())
                                          .toList()))
                      .toList();
              return fetchTopics(request, coordinator, group.duplicate().setTopics(topics), false)
                  .thenApplyAsync(
                      current -> removeAbsentOffsets(current, listing), request.executor());
            },
            request.executor());
  }

  /**
   * Unless {@code current} has an error, it has the partitions of {@code listing} in their order.
   */
  private static OffsetFetchResponseGroup removeAbsentOffsets(
      OffsetFetchResponseGroup current, OffsetFetchResponseGroup listing) {
    for (int position = 0; position < current.topics().size(); position++) {
      Iterator<OffsetFetchResponsePartitions> listed =
          listing.topics().get(position).partitions().iterator();
      // A client may also have committed the offset that denotes absence.
      current
          .topics()
          .get(position)
          .partitions()
          .removeIf(partition -> !isAbsent(listed.next()) && isAbsent(partition));
    }
    return current.setTopics(
        current.topics().stream()
            .filter(
                topic -> !topic.partitions().isEmpty() && !topic.topicId().equals(ABSENT_TOPIC_ID))
            .toList());
  }

  private static boolean isAbsent(OffsetFetchResponsePartitions partition) {
    return partition.committedOffset() == OffsetFetchResponse.INVALID_OFFSET
        && partition.errorCode() == Errors.NONE.code();
  }

  private CompletableFuture<OffsetFetchResponseGroup> fetchTopics(
      KafkaRequest request,
      GroupCoordinator coordinator,
      OffsetFetchRequestGroup group,
      boolean byId) {
    ClusterView view = logAccess.getView();
    List<OffsetFetchRequestTopics> resolvedTopics = new ArrayList<>();
    List<OffsetFetchResponseTopics> unknownTopics = new ArrayList<>();
    List<String> absentNames = new ArrayList<>();
    for (OffsetFetchRequestTopics entry : group.topics()) {
      RequestedTopic topic = RequestedTopic.resolveTopic(view, byId, entry.name(), entry.topicId());
      if (topic.partitionCount() > 0) {
        resolvedTopics.add(entry.setName(topic.name()).setTopicId(topic.topicId()));
      } else if (byId) {
        unknownTopics.add(buildError(entry, topic.missingError()));
      } else {
        resolvedTopics.add(entry.setTopicId(ABSENT_TOPIC_ID));
        absentNames.add(entry.name());
      }
    }
    return readOffsets(request, coordinator, group.setTopics(resolvedTopics))
        .thenCombine(restorations.verifyAbsence(view, absentNames), (result, _) -> result)
        .thenApply(
            result ->
                result.errorCode() == Errors.NONE.code()
                    ? result.setTopics(
                        Stream.concat(result.topics().stream(), unknownTopics.stream()).toList())
                    : result);
  }

  private static CompletableFuture<OffsetFetchResponseGroup> readOffsets(
      KafkaRequest request, GroupCoordinator coordinator, OffsetFetchRequestGroup group) {
    return coordinator.fetchOffsets(
        request.context(), group, request.getBody(OffsetFetchRequest.class).requireStable());
  }

  private static OffsetFetchResponseTopics buildError(
      OffsetFetchRequestTopics topic, Errors error) {
    return new OffsetFetchResponseTopics()
        .setTopicId(topic.topicId())
        .setPartitions(
            topic.partitionIndexes().stream()
                .map(
                    index ->
                        new OffsetFetchResponsePartitions()
                            .setPartitionIndex(index)
                            .setCommittedOffset(OffsetFetchResponse.INVALID_OFFSET)
                            .setErrorCode(error.code()))
                .toList());
  }
}
