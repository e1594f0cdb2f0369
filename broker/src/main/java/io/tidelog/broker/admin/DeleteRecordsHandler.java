package io.tidelog.broker.admin;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.control.ControllerAccess;
import io.tidelog.broker.control.Futures;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.network.ApiHandler;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.apache.kafka.common.requests.DeleteRecordsResponse;
import org.apache.kafka.storage.internals.log.LogConfig;

/** Answers DeleteRecords with one controller command for all partitions of the request. */
final class DeleteRecordsHandler implements ApiHandler {
  private final LogAccess logAccess;
  private final ControllerAccess controller;

  /** A checked deletion, whose {@code result} holds the new log start offset. */
  private record Deletion(long partitionId, long offset, DeleteRecordsPartitionResult result) {}

  DeleteRecordsHandler(LogAccess logAccess, ControllerAccess controller) {
    this.logAccess = logAccess;
    this.controller = controller;
  }

  @Override
  public CompletableFuture<DeleteRecordsResponseData> handleRequest(KafkaRequest request) {
    DeleteRecordsRequestData data = request.getBody(DeleteRecordsRequest.class).data();
    var response = new DeleteRecordsResponseData();
    List<Supplier<CompletableFuture<Optional<Deletion>>>> checks = new ArrayList<>();
    for (DeleteRecordsTopic topic : data.topics()) {
      var topicResult = new DeleteRecordsTopicResult().setName(topic.name());
      response.topics().add(topicResult);
      for (DeleteRecordsPartition partition : topic.partitions()) {
        var result =
            new DeleteRecordsPartitionResult().setPartitionIndex(partition.partitionIndex());
        topicResult.partitions().add(result);
        checks.add(
            () ->
                Futures.captureApiException(
                        () -> checkDeletion(topic.name(), partition.offset(), request, result))
                    .exceptionally(
                        failure -> {
                          setError(result, failure);
                          return Optional.empty();
                        }));
      }
    }
    return Futures.mapInBatches(
            Futures.DEFAULT_BATCH_SIZE, request.executor(), checks, Supplier::get)
        .thenCompose(
            deletions ->
                commitDeletions(
                    deletions.stream().flatMap(Optional::stream).toList(),
                    data.timeoutMs(),
                    request))
        .thenApply(_ -> response);
  }

  /**
   * Returns the deletion, or nothing if no record below {@code requestedOffset} is visible or can
   * be restored.
   */
  private CompletableFuture<Optional<Deletion>> checkDeletion(
      String topicName,
      long requestedOffset,
      KafkaRequest request,
      DeleteRecordsPartitionResult result) {
    ClusterView view = logAccess.getView();
    long partitionId = TopicLookup.getPartitionId(view, topicName, result.partitionIndex());
    Topic topic = TopicLookup.getTopic(view, topicName);
    if (topic.isInternal()) {
      throw new InvalidTopicException(
          "Records of the internal topic " + topicName + " cannot be deleted.");
    }
    if (topic.isUnpromoted()) {
      throw new PolicyViolationException(
          "The link of " + topicName + " is not promoted, so delete the records in its source.");
    }
    LogConfig config = TopicConfigs.getEffectiveConfig(topic);
    if (config.compact && !config.delete) {
      throw new PolicyViolationException(
          "The cleanup.policy of " + topicName + " does not allow deleting records.");
    }
    long retainedStartOffset =
        requireNonNull(view.findPartition(partitionId)).getRetainedStartOffset();
    return logAccess.callWhenActive(
        partitionId,
        partition -> {
          if (requestedOffset == DeleteRecordsRequest.HIGH_WATERMARK
              && controller.mayBeAbandoned(request)) {
            // The high watermark may now include records that followed the client's timeout.
            throw Errors.REQUEST_TIMED_OUT.exception();
          }
          long highWatermark = partition.getHighWatermark();
          long offset =
              requestedOffset == DeleteRecordsRequest.HIGH_WATERMARK
                  ? highWatermark
                  : requestedOffset;
          return logAccess
              .confirmAnswer(partition, partition.getLogStartOffset())
              .thenApply(
                  logStartOffset -> {
                    if (offset < 0 || offset > highWatermark) {
                      throw Errors.OFFSET_OUT_OF_RANGE.exception();
                    }
                    result.setLowWatermark(Math.max(offset, logStartOffset));
                    return offset > Math.min(logStartOffset, retainedStartOffset)
                        ? Optional.of(new Deletion(partitionId, offset, result))
                        : Optional.empty();
                  });
        });
  }

  private CompletableFuture<Void> commitDeletions(
      List<Deletion> deletions, int timeoutMs, KafkaRequest request) {
    if (deletions.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    Map<Long, Long> offsets = new TreeMap<>();
    deletions.forEach(
        deletion -> offsets.merge(deletion.partitionId(), deletion.offset(), Math::max));
    return controller
        .submitAndAwaitView(
            new TopicCommand.AdvanceLogStartOffsets(offsets), request.getActor(), timeoutMs)
        .thenCompose(
            _ ->
                Futures.mapInBatches(
                    Futures.DEFAULT_BATCH_SIZE,
                    request.executor(),
                    deletions,
                    this::confirmDeletion))
        .thenAccept(_ -> {})
        .exceptionally(
            failure -> {
              deletions.forEach(deletion -> setError(deletion.result(), failure));
              return null;
            });
  }

  /** Only the owner can tell that the records are no longer served, and it may have changed. */
  private CompletableFuture<Deletion> confirmDeletion(Deletion deletion) {
    return logAccess
        .callWhenActive(
            deletion.partitionId(),
            partition -> CompletableFuture.completedFuture(partition.getLogStartOffset()))
        .handle(
            (logStartOffset, failure) -> {
              if (failure != null) {
                setError(deletion.result(), failure);
              } else if (logStartOffset < deletion.result().lowWatermark()) {
                setError(deletion.result(), Errors.REQUEST_TIMED_OUT.exception());
              }
              return deletion;
            });
  }

  private static void setError(DeleteRecordsPartitionResult result, Throwable failure) {
    result
        .setLowWatermark(DeleteRecordsResponse.INVALID_LOW_WATERMARK)
        .setErrorCode(Errors.forException(failure).code());
  }
}
