package io.tidelog.broker.transaction;

import io.tidelog.broker.control.Futures;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.control.Marker;
import io.tidelog.broker.transaction.TransactionRpc.MarkerRequest;
import io.tidelog.broker.transaction.TransactionRpc.MarkerResponse;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.metadata.model.OpenTransaction;
import io.tidelog.metadata.model.Topic;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Appends markers to the partitions that this broker owns. Thread-safe. */
final class TransactionMarkerWriter {
  private static final Logger LOG = LoggerFactory.getLogger(TransactionMarkerWriter.class);

  private final LogAccess logAccess;
  private final LongSupplier wallClockMs;
  private final OffsetsMarkerWriter offsetsWriter;

  TransactionMarkerWriter(
      LogAccess logAccess, LongSupplier wallClockMs, OffsetsMarkerWriter offsetsWriter) {
    this.logAccess = logAccess;
    this.wallClockMs = wallClockMs;
    this.offsetsWriter = offsetsWriter;
  }

  /** Writes a coordinator's marker to each partition that does not have it yet. */
  CompletableFuture<MarkerResponse> writeMarkers(MarkerRequest request) {
    return Futures.mapConcurrently(
            request.partitionIds(),
            id ->
                writeMarkerOnce(id, request.marker())
                    .handle(
                        (_, failure) -> failure == null ? Optional.<Long>empty() : Optional.of(id)))
        .thenApply(
            failures -> new MarkerResponse(failures.stream().flatMap(Optional::stream).toList()));
  }

  /** Aborts a producer's open transaction on an operator's request, without its coordinator. */
  CompletableFuture<Void> abortHangingTransaction(long partitionId, Marker marker) {
    return logAccess.callWhenActive(
        partitionId,
        partition -> {
          if (partition.findMirror() != null) {
            throw Errors.POLICY_VIOLATION.exception(
                "The topic's link is not promoted, so abort the transaction in its source.");
          }
          if (partition.getProducerEpoch(marker.producerId()) != marker.producerEpoch()) {
            throw Errors.INVALID_PRODUCER_EPOCH.exception();
          }
          int latestSequence = partition.getCoordinatorEpoch(marker.producerId());
          if (marker.sequence() < latestSequence) {
            throw Errors.TRANSACTION_COORDINATOR_FENCED.exception();
          }
          return appendAbort(partition, marker.producerId(), marker.producerEpoch());
        });
  }

  /** Aborts those of {@code transactions} that are still open. Runs on the log's scheduler. */
  void abortIfOpen(LeaderPartition partition, List<OpenTransaction> transactions) {
    if (transactions.isEmpty()
        || partition.findMirror() != null
        || partition.getStatus() != LeaderPartition.Status.ACTIVE) {
      return;
    }
    Set<OpenTransaction> selected = Set.copyOf(transactions);
    for (OpenTransaction open : partition.listOpenTransactions()) {
      if (selected.contains(open)) {
        LOG.warn(
            "Aborting {} on partitionId={}, which no coordinator knows",
            open,
            partition.getPartitionId());
        // After a failure the transaction stays open, and the next check finds it again.
        var _ =
            Futures.captureApiException(
                () -> appendAbort(partition, open.producerId(), open.producerEpoch()));
      }
    }
  }

  private CompletableFuture<Void> appendAbort(
      LeaderPartition partition, long producerId, short producerEpoch) {
    // A higher sequence would make the partition ignore the coordinator's next marker.
    var marker =
        new Marker(producerId, producerEpoch, partition.getCoordinatorEpoch(producerId), false);
    return isOffsetsPartition(partition.getPartitionId())
        ? offsetsWriter.writeMarker(partition.getPartitionId(), marker, false)
        : appendMarker(partition, marker);
  }

  private CompletableFuture<Void> writeMarkerOnce(long partitionId, Marker marker) {
    return logAccess.callForMarker(
        partitionId,
        partition -> {
          CompletableFuture<Void> write =
              Futures.captureApiException(() -> appendUnlessStored(partition, marker));
          // Either error means that the partition has this marker or a later one, perhaps
          // unconfirmed.
          return write.exceptionallyCompose(
              failure ->
                  switch (Errors.forException(failure)) {
                    case INVALID_PRODUCER_EPOCH, TRANSACTION_COORDINATOR_FENCED ->
                        logAccess.confirmAnswer(partition, marker).thenAccept(_ -> {});
                    default -> write;
                  });
        });
  }

  private CompletableFuture<Void> appendUnlessStored(LeaderPartition partition, Marker marker) {
    if (isOffsetsPartition(partition.getPartitionId())) {
      return offsetsWriter.writeMarker(partition.getPartitionId(), marker, true);
    }
    if (partition.findMirror() != null) {
      // The partition has refused the transaction's batches. A marker would take a source's offset.
      return CompletableFuture.completedFuture(null);
    }
    if (Marker.isStored(partition, marker.producerId(), marker.sequence())) {
      throw Errors.TRANSACTION_COORDINATOR_FENCED.exception();
    }
    return appendMarker(partition, marker);
  }

  private CompletableFuture<Void> appendMarker(LeaderPartition partition, Marker marker) {
    AppendResult result =
        logAccess.appendBatch(partition, marker.buildBatch(wallClockMs.getAsLong()));
    Marker.throwIfRefused(result);
    return logAccess.confirmCommit(result.getCommitSequence(), marker).thenAccept(_ -> {});
  }

  private boolean isOffsetsPartition(long partitionId) {
    Topic topic = logAccess.getView().findTopic(partitionId);
    return topic != null && topic.name().equals(Topic.CONSUMER_OFFSETS);
  }
}
