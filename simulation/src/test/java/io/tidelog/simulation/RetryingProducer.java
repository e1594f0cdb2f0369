package io.tidelog.simulation;

import static io.tidelog.simulation.ClusterConfiguration.drawValue;
import static io.tidelog.simulation.Violation.checkInvariant;

import io.tidelog.broker.transaction.EmbeddedTransactions.Answer;
import io.tidelog.metadata.model.Broker;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * One epoch of an idempotent producer on one partition, with the retry logic that
 * model/sequences.pml describes. It stops at its first failed batch.
 */
final class RetryingProducer {
  enum Library {
    JAVA,
    LIBRDKAFKA
  }

  private enum Phase {
    UNSENT,
    IN_FLIGHT,
    /** librdkafka counts it neither as in flight nor as queued. */
    REQUEUING,
    QUEUED
  }

  private static final class Batch {
    final CompletableFuture<Boolean> acknowledged = new CompletableFuture<>();
    ClientOracle.Send send;
    MemoryRecords records;
    long deadlineNs;
    Phase phase = Phase.UNSENT;
  }

  /** With the broker's own wait, this stays below the aged producer.retry.window.ms. */
  private static final long DELIVERY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(4);

  private static final int BROKER_TIMEOUT_MS = 1000;
  private static final long BACKOFF_MS = 100;
  private static final int MAX_IN_FLIGHT_COUNT = 5;

  private final SimulatedCluster cluster;
  private final SimulatedProcess process;
  private final ClientOracle oracle;
  private final ClientConnections connections;
  private final Library library;
  private final TopicPartition partition;
  private final Answer identity;
  private final String transactionalId;
  private final List<Batch> batches = new ArrayList<>();
  private int nextSequence;
  private int leaderId = Broker.NO_BROKER;
  private long backoffEndNs;
  private boolean draining;
  private boolean pollScheduled;
  private boolean hasSequenceGap;
  private boolean stopped;

  /**
   * Whether, since the queue was last empty, a batch was REQUEUING for so long that its successor
   * may have counted as the oldest.
   */
  private boolean hasStalled;

  /** The first partition to which a batch was sent without getting an outcome. */
  private OptionalLong uncertainPartitionId = OptionalLong.empty();

  RetryingProducer(
      SimulatedCluster cluster,
      ClientOracle oracle,
      ClientConnections connections,
      Library library,
      TopicPartition partition,
      Answer identity,
      String transactionalId) {
    this.cluster = cluster;
    this.oracle = oracle;
    this.connections = connections;
    this.library = library;
    this.partition = partition;
    this.identity = identity;
    this.transactionalId = transactionalId;
    process = cluster.getClientProcess();
  }

  /** Sends one record, and returns whether it was acknowledged. {@code transaction} may be null. */
  CompletableFuture<Boolean> sendRecord(ClientOracle.Transaction transaction) {
    if (stopped) {
      return CompletableFuture.completedFuture(false);
    }
    hasStalled &= !batches.isEmpty();
    var batch = new Batch();
    batch.send = oracle.createSend(this, partition, transaction);
    batch.records =
        transaction == null
            ? MemoryRecords.withIdempotentRecords(
                Compression.NONE,
                identity.producerId(),
                identity.epoch(),
                nextSequence++,
                batch.send.toRecord())
            : MemoryRecords.withTransactionalRecords(
                Compression.NONE,
                identity.producerId(),
                identity.epoch(),
                nextSequence++,
                batch.send.toRecord());
    batch.deadlineNs = process.getTimeNs() + DELIVERY_TIMEOUT_NS;
    batches.add(batch);
    schedulePoll(0);
    return batch.acknowledged;
  }

  /** Drops a record that has a sequence, as librdkafka's purge() does. */
  void skipSequence() {
    nextSequence++;
    hasSequenceGap = true;
  }

  private void schedulePoll(long delayMs) {
    if (!pollScheduled && !batches.isEmpty()) {
      pollScheduled = true;
      process.scheduleMs(delayMs, this::pollBatches);
    }
  }

  private void pollBatches() {
    pollScheduled = false;
    if (!batches.isEmpty() && process.getTimeNs() > batches.getFirst().deadlineNs) {
      stopProducer("delivery_timeout");
    }
    int newLeaderId = connections.findLeaderId(partition);
    draining |= newLeaderId != leaderId;
    leaderId = newLeaderId;
    for (Batch batch : batches) {
      if (batch.phase == Phase.UNSENT || batch.phase == Phase.QUEUED) {
        if (!maySend(batch)) {
          break;
        }
        sendBatch(batch);
      }
    }
    schedulePoll(cluster.getRandom().nextLong(5, 40));
  }

  private boolean maySend(Batch batch) {
    long inFlightCount = batches.stream().filter(other -> other.phase == Phase.IN_FLIGHT).count();
    return leaderId != Broker.NO_BROKER
        && process.getTimeNs() >= backoffEndNs
        && inFlightCount < MAX_IN_FLIGHT_COUNT
        && (library == Library.JAVA
            ? batch.phase == Phase.UNSENT || batch == batches.getFirst()
            : !draining || inFlightCount == 0);
  }

  private void sendBatch(Batch batch) {
    draining = false;
    batch.phase = Phase.IN_FLIGHT;
    if (batches.getFirst().phase == Phase.REQUEUING) {
      cluster.getTrace().countPath("produce.overtaking_batch");
    }
    var request = createRequest(partition, batch.records).setTransactionalId(transactionalId);
    int brokerId = leaderId;
    ClientOracle.Destination destination = oracle.findDestination(partition);
    // From version 12, Produce adds the partition to the transaction.
    connections
        .getConnection(brokerId)
        .sendRequest(
            request,
            library == Library.JAVA ? 12 : 10,
            batch.deadlineNs,
            response ->
                completeBatch(
                    batch,
                    brokerId,
                    destination,
                    response
                        .map(
                            data ->
                                ((ProduceResponseData) data)
                                    .responses()
                                    .iterator()
                                    .next()
                                    .partitionResponses()
                                    .getFirst())
                        .orElse(
                            new PartitionProduceResponse()
                                .setErrorCode(Errors.REQUEST_TIMED_OUT.code()))));
  }

  static ProduceRequestData createRequest(TopicPartition partition, MemoryRecords records) {
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(BROKER_TIMEOUT_MS);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(partition.topic())
                .setPartitionData(
                    List.of(
                        new ProduceRequestData.PartitionProduceData()
                            .setIndex(partition.partition())
                            .setRecords(records))));
    return request;
  }

  private void completeBatch(
      Batch batch,
      int brokerId,
      ClientOracle.Destination destination,
      PartitionProduceResponse response) {
    Errors error = Errors.forCode(response.errorCode());
    cluster.getTrace().countPath("produce." + error);
    if (Trace.isPrinted()) {
      cluster
          .getTrace()
          .printMessage(
              "producerId=%d, sequence=%d: %s at offset=%d from brokerId=%d for %s"
                  .formatted(
                      identity.producerId(),
                      batch.records.firstBatch().baseSequence(),
                      error,
                      response.baseOffset(),
                      brokerId,
                      destination));
    }
    if (error == Errors.REQUEST_TIMED_OUT && uncertainPartitionId.isEmpty()) {
      uncertainPartitionId = OptionalLong.of(destination.partitionId());
    }
    if (error == Errors.NONE || error == Errors.DUPLICATE_SEQUENCE_NUMBER) {
      if (library == Library.LIBRDKAFKA && error == Errors.NONE && batches.contains(batch)) {
        // librdkafka concludes that the earlier batches in its queue are stored.
        batches.subList(0, batches.indexOf(batch)).stream()
            .filter(earlier -> earlier.phase == Phase.QUEUED)
            .toList()
            .forEach(earlier -> acknowledgeBatch(earlier, earlier.send.firstDestination(), -1));
      }
      acknowledgeBatch(batch, destination, response.baseOffset());
    } else if (error.exception() instanceof RetriableException) {
      requeueBatch(batch, brokerId);
    } else {
      checkInvariant(
          isExplained(error),
          "no false error",
          "%s producer %s got %s on %s",
          library,
          identity,
          error,
          partition);
      stopProducer(error.name());
    }
  }

  private boolean isExplained(Errors error) {
    return switch (error) {
      // A topic's successor may get the retry of one batch, but not the batch that followed it.
      case OUT_OF_ORDER_SEQUENCE_NUMBER ->
          hasSequenceGap
              || hasStalled
              || stopped
              || uncertainPartitionId.stream()
                  .anyMatch(id -> id != oracle.findDestination(partition).partitionId());
      case INVALID_PRODUCER_EPOCH, INVALID_PRODUCER_ID_MAPPING -> transactionalId != null;
      default -> false;
    };
  }

  private void acknowledgeBatch(Batch batch, ClientOracle.Destination destination, long offset) {
    oracle.recordAcknowledgement(batch.send, destination, offset);
    batches.remove(batch);
    batch.acknowledged.complete(true);
  }

  private void requeueBatch(Batch batch, int brokerId) {
    draining = true;
    if (library == Library.LIBRDKAFKA
        && brokerId != leaderId
        && cluster.getRandom().nextBoolean()) {
      batch.phase = Phase.REQUEUING;
      long stallMs =
          cluster.getRandom().nextLong(drawValue(cluster.getRandom(), 2, 5) * BACKOFF_MS);
      hasStalled |= stallMs >= 2 * BACKOFF_MS;
      process.scheduleMs(stallMs, () -> batch.phase = Phase.QUEUED);
    } else {
      batch.phase = Phase.QUEUED;
      backoffEndNs = process.getTimeNs() + TimeUnit.MILLISECONDS.toNanos(BACKOFF_MS);
    }
  }

  private void stopProducer(String cause) {
    cluster.getTrace().countPath("producer_stopped." + cause);
    stopped = true;
    List<Batch> failed = List.copyOf(batches);
    batches.clear();
    failed.forEach(batch -> batch.acknowledged.complete(false));
  }
}
