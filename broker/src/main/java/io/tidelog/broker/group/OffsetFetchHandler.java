package io.tidelog.broker.group;

import io.tidelog.broker.control.Futures;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.network.ApiHandler;
import io.tidelog.broker.network.KafkaRequest;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;

/**
 * Answers OffsetFetch. A stale answer would make a consumer rewind or reset, so each one waits for
 * proof that this broker still owned the group when it was read.
 */
final class OffsetFetchHandler implements ApiHandler {
  private final GroupService service;
  private final LogAccess logAccess;

  OffsetFetchHandler(GroupService service, LogAccess logAccess) {
    this.service = service;
    this.logAccess = logAccess;
  }

  @Override
  public CompletableFuture<OffsetFetchResponseData> handleRequest(KafkaRequest request) {
    List<OffsetFetchRequestGroup> groups = request.getBody(OffsetFetchRequest.class).groups();
    return Futures.mapConcurrently(new LinkedHashSet<>(groups), group -> fetchGroup(request, group))
        .thenApply(
            results -> new OffsetFetchResponse.Builder(results).build(request.getVersion()).data());
  }

  private CompletableFuture<OffsetFetchResponseGroup> fetchGroup(
      KafkaRequest request, OffsetFetchRequestGroup group) {
    boolean byId = OffsetFetchRequest.useTopicIds(request.getVersion());
    boolean requireStable = request.getBody(OffsetFetchRequest.class).requireStable();
    List<OffsetFetchResponseTopics> unknownTopics = new ArrayList<>();
    if (byId && group.topics() != null) {
      List<OffsetFetchRequestTopics> knownTopics = new ArrayList<>();
      for (OffsetFetchRequestTopics entry : group.topics()) {
        RequestedTopic topic =
            RequestedTopic.resolveTopic(logAccess.getView(), true, entry.name(), entry.topicId());
        if (topic.partitionCount() == 0) {
          unknownTopics.add(buildError(entry, topic.missingError()));
        } else {
          knownTopics.add(entry.setName(topic.name()));
        }
      }
      group.setTopics(knownTopics);
    }
    return service
        .readCoordinator(
            group.groupId(),
            coordinator -> coordinator.fetchOffsets(request.context(), group, requireStable))
        .thenApply(
            result ->
                byId && result.errorCode() == Errors.NONE.code()
                    ? result.setTopics(
                        Stream.concat(
                                result.topics().stream().filter(this::resolveTopicId),
                                unknownTopics.stream())
                            .toList())
                    : result)
        .exceptionally(
            failure ->
                OffsetFetchResponse.groupError(
                    group, Errors.forException(failure), request.getVersion()));
  }

  /** Sets a missing topic id from the name, and returns whether the topic has one. */
  private boolean resolveTopicId(OffsetFetchResponseTopics topic) {
    if (topic.topicId().equals(Uuid.ZERO_UUID)) {
      topic.setTopicId(
          RequestedTopic.resolveTopic(logAccess.getView(), false, topic.name(), Uuid.ZERO_UUID)
              .topicId());
    }
    return !topic.topicId().equals(Uuid.ZERO_UUID);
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
