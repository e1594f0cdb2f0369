package io.tidelog.broker.group;

import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.metadata.model.ClusterView;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetCommitResponse;
import org.apache.kafka.common.requests.OffsetDeleteRequest;
import org.apache.kafka.common.requests.OffsetDeleteResponse;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;
import org.apache.kafka.common.requests.TxnOffsetCommitResponse;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/**
 * Answers OffsetCommit, TxnOffsetCommit and OffsetDelete. Partitions that do not exist are refused
 * here and removed from the request; the coordinator gets the rest.
 */
final class OffsetHandlers {
  private final GroupService service;
  private final LogAccess logAccess;

  OffsetHandlers(GroupService service, LogAccess logAccess) {
    this.service = service;
    this.logAccess = logAccess;
  }

  CompletableFuture<OffsetCommitResponseData> commitOffsets(KafkaRequest request) {
    OffsetCommitRequestData data = request.getBody(OffsetCommitRequest.class).data();
    boolean byId = OffsetCommitResponse.useTopicIds(request.getVersion());
    OffsetCommitResponse.Builder response = OffsetCommitResponse.newBuilder(byId);
    ClusterView view = logAccess.getView();
    for (OffsetCommitRequestTopic entry : data.topics()) {
      RequestedTopic topic = RequestedTopic.resolveTopic(view, byId, entry.name(), entry.topicId());
      entry.setName(topic.name()).setTopicId(topic.topicId());
      topic.removeMissingPartitions(
          entry.partitions(), OffsetCommitRequestPartition::partitionIndex, response::addPartition);
    }
    data.topics().removeIf(entry -> entry.partitions().isEmpty());
    if (data.topics().isEmpty()) {
      return CompletableFuture.completedFuture(response.build().data());
    }
    var commit = new PendingCommit(request, data.groupId());
    data.topics().forEach(commit::addTopic);
    return commit
        .commitWithinLimit(
            service,
            response::addPartition,
            new OffsetCommitResponseData(),
            coordinator ->
                coordinator.commitOffsets(request.context(), data, BufferSupplier.NO_CACHING))
        .exceptionally(
            failure -> OffsetCommitRequest.getErrorResponse(data, Errors.forException(failure)))
        .thenApplyAsync(result -> response.merge(result).build().data(), request.executor());
  }

  CompletableFuture<TxnOffsetCommitResponseData> commitTransactionalOffsets(KafkaRequest request) {
    TxnOffsetCommitRequestData data = request.getBody(TxnOffsetCommitRequest.class).data();
    boolean byId = TxnOffsetCommitResponse.useTopicIds(request.getVersion());
    TxnOffsetCommitResponse.Builder response = TxnOffsetCommitResponse.newBuilder(byId);
    ClusterView view = logAccess.getView();
    for (TxnOffsetCommitRequestTopic entry : data.topics()) {
      RequestedTopic topic = RequestedTopic.resolveTopic(view, byId, entry.name(), entry.topicId());
      entry.setName(topic.name()).setTopicId(topic.topicId());
      topic.removeMissingPartitions(
          entry.partitions(),
          TxnOffsetCommitRequestPartition::partitionIndex,
          response::addPartition);
    }
    data.topics().removeIf(entry -> entry.partitions().isEmpty());
    if (data.topics().isEmpty()) {
      return CompletableFuture.completedFuture(response.build().data());
    }
    var commit = new PendingCommit(request, data.groupId());
    data.topics()
        .forEach(
            topic ->
                commit.addTopic(
                    topic.name(),
                    topic.topicId(),
                    topic.partitions(),
                    TxnOffsetCommitRequestPartition::partitionIndex,
                    TxnOffsetCommitRequestPartition::committedMetadata));
    return commit
        .commitWithinLimit(
            service,
            response::addPartition,
            new TxnOffsetCommitResponseData(),
            coordinator ->
                coordinator.commitTransactionalOffsets(
                    request.context(), data, BufferSupplier.NO_CACHING))
        .exceptionally(
            failure -> TxnOffsetCommitRequest.getErrorResponse(data, Errors.forException(failure)))
        .thenApplyAsync(result -> response.merge(result).build().data(), request.executor());
  }

  CompletableFuture<OffsetDeleteResponseData> deleteOffsets(KafkaRequest request) {
    OffsetDeleteRequestData data = request.getBody(OffsetDeleteRequest.class).data();
    var response = new OffsetDeleteResponse.Builder();
    ClusterView view = logAccess.getView();
    for (OffsetDeleteRequestTopic entry : data.topics()) {
      RequestedTopic topic = RequestedTopic.resolveTopic(view, false, entry.name(), Uuid.ZERO_UUID);
      topic.removeMissingPartitions(
          entry.partitions(),
          OffsetDeleteRequestPartition::partitionIndex,
          (_, name, index, error) -> response.addPartition(name, index, error));
    }
    data.topics().removeIf(entry -> entry.partitions().isEmpty());
    return service
        .callCoordinator(
            request,
            data.groupId(),
            coordinator ->
                coordinator.deleteOffsets(request.context(), data, BufferSupplier.NO_CACHING))
        .thenApplyAsync(result -> response.merge(result).build().data(), request.executor());
  }
}
