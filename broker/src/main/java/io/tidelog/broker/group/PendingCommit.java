package io.tidelog.broker.group;

import io.netty.buffer.ByteBufUtil;
import io.tidelog.broker.network.KafkaRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.apache.kafka.coordinator.group.SizeEstimates;
import org.apache.kafka.coordinator.group.StateSize;
import org.jspecify.annotations.Nullable;

/**
 * The offsets of an OffsetCommit or TxnOffsetCommit request. At the {@link GroupStateLimit}, only
 * those that replace an offset are committed, and longer metadata needs room in its reserve.
 */
final class PendingCommit {
  /** An existing offset may always have this much metadata. */
  private static final int MIN_METADATA_BYTES = 72;

  private record TopicOffsets<P>(
      String name,
      Uuid topicId,
      List<P> partitions,
      ToIntFunction<P> getIndex,
      ToIntFunction<P> getMetadataLength) {
    OffsetFetchRequestTopics toFetchRequest() {
      return new OffsetFetchRequestTopics()
          .setName(name)
          .setPartitionIndexes(partitions.stream().map(getIndex::applyAsInt).toList());
    }

    /** {@code stored} has one result for each element of {@code partitions}, in the same order. */
    long sumMetadataGrowth(OffsetFetchResponseTopics stored) {
      long addedBytes = 0;
      for (int position = 0; position < partitions.size(); position++) {
        OffsetFetchResponsePartitions previous = stored.partitions().get(position);
        if (previous.committedOffset() != OffsetFetchResponse.INVALID_OFFSET) {
          addedBytes +=
              Math.max(
                  0,
                  getMetadataLength.applyAsInt(partitions.get(position))
                      - getLength(previous.metadata()));
        }
      }
      return addedBytes;
    }

    void removeGrowth(
        OffsetFetchResponseTopics stored,
        boolean metadataMayGrow,
        RequestedTopic.ErrorSink errors) {
      List<P> requested = List.copyOf(partitions);
      partitions.clear();
      for (int position = 0; position < requested.size(); position++) {
        OffsetFetchResponsePartitions previous = stored.partitions().get(position);
        P partition = requested.get(position);
        if (previous.committedOffset() != OffsetFetchResponse.INVALID_OFFSET
            && (metadataMayGrow
                || getMetadataLength.applyAsInt(partition)
                    <= Math.max(MIN_METADATA_BYTES, getLength(previous.metadata())))) {
          partitions.add(partition);
        } else {
          errors.addError(
              topicId, name, previous.partitionIndex(), Errors.INVALID_COMMIT_OFFSET_SIZE);
        }
      }
    }
  }

  private final KafkaRequest request;
  private final String groupId;
  private final int groupIdBytes;
  private final List<TopicOffsets<?>> topics = new ArrayList<>();
  private StateSize size = new StateSize(0, SizeEstimates.GROUP_HEAP_BYTES);

  PendingCommit(KafkaRequest request, String groupId) {
    this.request = request;
    this.groupId = groupId;
    groupIdBytes = getLength(groupId);
  }

  void addTopic(OffsetCommitRequestTopic topic) {
    addTopic(
        topic.name(),
        topic.topicId(),
        topic.partitions(),
        OffsetCommitRequestPartition::partitionIndex,
        OffsetCommitRequestPartition::committedMetadata);
  }

  /** {@code partitions} is the request's list, from which refused offsets are removed. */
  <P> void addTopic(
      String name,
      Uuid topicId,
      List<P> partitions,
      ToIntFunction<P> getIndex,
      Function<P, @Nullable String> getMetadata) {
    ToIntFunction<P> getMetadataLength = partition -> getLength(getMetadata.apply(partition));
    topics.add(new TopicOffsets<>(name, topicId, partitions, getIndex, getMetadataLength));
    size =
        size.addSize(SizeEstimates.estimateTopic(name))
            .addSize(
                SizeEstimates.estimateOffsets(
                    partitions.size(),
                    (long) groupIdBytes + name.length(),
                    partitions.stream().mapToInt(getMetadataLength).sum()));
  }

  <T> CompletableFuture<T> commitWithinLimit(
      GroupService service,
      RequestedTopic.ErrorSink errors,
      T emptyResponse,
      Function<GroupCoordinator, CompletableFuture<T>> commit) {
    // Each record repeats the group id, so a small request can describe a very large batch.
    if (size.storedBytes() > service.getMaxWriteBytes()) {
      return CompletableFuture.failedFuture(Errors.INVALID_COMMIT_OFFSET_SIZE.exception());
    }
    return service.growState(
        request,
        groupId,
        GroupStateLimit.Growth.OFFSETS,
        size,
        commit,
        coordinator ->
            removeGrowth(service, coordinator, errors)
                // Even a commit without offsets would create its group.
                .thenCompose(
                    _ ->
                        topics.stream().allMatch(topic -> topic.partitions().isEmpty())
                            ? CompletableFuture.completedFuture(emptyResponse)
                            : commit.apply(coordinator)));
  }

  private CompletableFuture<Void> removeGrowth(
      GroupService service, GroupCoordinator coordinator, RequestedTopic.ErrorSink errors) {
    var fetch =
        new OffsetFetchRequestGroup()
            .setGroupId(groupId)
            .setTopics(topics.stream().map(TopicOffsets::toFetchRequest).toList());
    return coordinator
        .fetchOffsets(request.context(), fetch, false)
        .thenAcceptAsync(
            stored -> {
              Errors.forCode(stored.errorCode()).maybeThrow();
              long addedBytes =
                  IntStream.range(0, topics.size())
                      .mapToLong(
                          position ->
                              topics.get(position).sumMetadataGrowth(stored.topics().get(position)))
                      .sum();
              boolean metadataMayGrow =
                  service.hasCapacity(
                      groupId,
                      GroupStateLimit.Growth.OFFSET_METADATA,
                      new StateSize(addedBytes, addedBytes));
              for (int position = 0; position < topics.size(); position++) {
                topics
                    .get(position)
                    .removeGrowth(stored.topics().get(position), metadataMayGrow, errors);
              }
            },
            request.executor());
  }

  private static int getLength(@Nullable String text) {
    return text == null ? 0 : ByteBufUtil.utf8Bytes(text);
  }
}
