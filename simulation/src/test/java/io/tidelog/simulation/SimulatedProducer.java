package io.tidelog.simulation;

import static io.tidelog.simulation.Violation.checkInvariant;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.AppendCommands;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * A producer of one partition that retries without limit, with up to five batches in flight. A
 * transactional one also sends the markers that its coordinator would.
 */
final class SimulatedProducer {
  /** The guarantees that the producer asks for. */
  enum Mode {
    PLAIN,
    IDEMPOTENT,
    TRANSACTIONAL
  }

  /** The answer to an append, given once its commit is confirmed. */
  private record Response(AppendResult.Status status, long baseOffset) {}

  private static final class Batch {
    final ByteBuf bytes;
    final RecordBatch header;
    boolean inFlight;
    boolean acknowledged;

    Batch(MemoryRecords records) {
      bytes = Unpooled.wrappedBuffer(records.buffer());
      header = records.firstBatch();
    }
  }

  private static final int MAX_IN_FLIGHT_COUNT = 5;
  private static final long REQUEST_TIMEOUT_MS = 3_000;
  private static final long MAX_RETRY_DELAY_MS = 400;
  private static final int KEY_COUNT = 12;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final ReferenceLog reference;
  private final Mode mode;
  private final long producerId;
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private short epoch;
  private int nextSequence;
  private boolean transactionOpen;
  private boolean retryScheduled;
  private int leaderId = Broker.NO_BROKER;

  SimulatedProducer(SimulatedCluster cluster, ReferenceLog reference, Mode mode, long producerId) {
    this.cluster = cluster;
    this.random = cluster.getRandom();
    this.reference = reference;
    this.mode = mode;
    this.producerId = producerId;
  }

  /** Returns whether every batch has been acknowledged, or the topic has been deleted. */
  boolean isIdle() {
    return batches.isEmpty() || reference.isDeleted();
  }

  /** Sends a new batch of about {@code sizeBytes}, unless five are unacknowledged. */
  void produceBatch(int sizeBytes) {
    if (batches.size() < MAX_IN_FLIGHT_COUNT
        && (batches.isEmpty() || !batches.getFirst().header.isControlBatch())) {
      batches.add(new Batch(createRecords(sizeBytes)));
      transactionOpen = mode == Mode.TRANSACTIONAL;
      sendBatches();
    }
  }

  /** Commits or aborts the open transaction if all of its batches are acknowledged. */
  void endTransaction() {
    if (transactionOpen && batches.isEmpty()) {
      if (random.nextBoolean()) {
        startEpoch();
      }
      sendMarker(random.nextBoolean() ? ControlRecordType.COMMIT : ControlRecordType.ABORT);
    }
  }

  /** Discards the unacknowledged batches, which may still arrive, and aborts the transaction. */
  void bumpEpoch() {
    batches.clear();
    startEpoch();
    if (mode == Mode.TRANSACTIONAL) {
      sendMarker(ControlRecordType.ABORT);
    }
  }

  private void startEpoch() {
    epoch++;
    nextSequence = 0;
  }

  private void sendMarker(ControlRecordType type) {
    transactionOpen = false;
    batches.add(
        new Batch(
            MemoryRecords.withEndTransactionMarker(
                cluster.getScheduler().getWallTimeMs(),
                producerId,
                epoch,
                new EndTransactionMarker(type, 0))));
    sendBatches();
  }

  private MemoryRecords createRecords(int sizeBytes) {
    var records = new SimpleRecord[random.nextInt(1, 4)];
    Arrays.setAll(records, _ -> createRecord(sizeBytes / records.length));
    int sequence = nextSequence;
    nextSequence += records.length;
    return switch (mode) {
      case PLAIN -> MemoryRecords.withRecords(Compression.NONE, records);
      case IDEMPOTENT ->
          MemoryRecords.withIdempotentRecords(
              Compression.NONE, producerId, epoch, sequence, records);
      case TRANSACTIONAL ->
          MemoryRecords.withTransactionalRecords(
              Compression.NONE, producerId, epoch, sequence, records);
    };
  }

  private SimpleRecord createRecord(int sizeBytes) {
    var value = new byte[sizeBytes];
    random.nextBytes(value);
    return new SimpleRecord(
        cluster.getScheduler().getWallTimeMs() - random.nextInt(2_000),
        new byte[] {(byte) random.nextInt(KEY_COUNT)},
        random.nextInt(8) == 0 ? null : value);
  }

  private void sendBatches() {
    if (retryScheduled || isIdle()) {
      return;
    }
    if (leaderId == Broker.NO_BROKER) {
      refreshLeader();
    }
    if (leaderId == Broker.NO_BROKER) {
      scheduleRetry();
      return;
    }
    for (Batch batch : batches) {
      if (!batch.inFlight && !batch.acknowledged) {
        sendBatch(batch);
      }
    }
  }

  /** Asks any broker, whose view may be stale. */
  private void refreshLeader() {
    ClusterView view = cluster.drawElement(cluster.getBrokers()).getView();
    Partition partition = view.findPartition(reference.getPartitionId());
    leaderId = partition == null ? Broker.NO_BROKER : view.getLeaderId(partition);
  }

  private void scheduleRetry() {
    leaderId = Broker.NO_BROKER;
    if (!retryScheduled) {
      retryScheduled = true;
      cluster
          .getClientProcess()
          .scheduleMs(
              random.nextLong(MAX_RETRY_DELAY_MS),
              () -> {
                retryScheduled = false;
                sendBatches();
              });
    }
  }

  private void sendBatch(Batch batch) {
    batch.inFlight = true;
    boolean first = batch == batches.getFirst();
    SimulatedBroker broker = cluster.getBroker(leaderId);
    SimulatedProcess client = cluster.getClientProcess();
    client.onCompletion(
        cluster
            .getNetwork()
            .callProcess(
                client, broker.getProcess(), REQUEST_TIMEOUT_MS, () -> appendBatch(broker, batch)),
        response -> completeBatch(batch, first, response),
        _ -> completeBatch(batch, first, Optional.empty()));
  }

  /** Runs in the broker, as its Produce handler does. An empty response is a retriable error. */
  private CompletableFuture<Optional<Response>> appendBatch(SimulatedBroker broker, Batch batch) {
    LeaderPartition partition = broker.getLog().findPartition(reference.getPartitionId());
    if (partition == null || !partition.acceptsProducerBatches()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    boolean dualWrite = partition.getStatus() != LeaderPartition.Status.ACTIVE;
    if (dualWrite && (batch.header.isControlBatch() || reference.getTopic().isInternal())) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    var result = new AppendResult();
    if (tryAppendRegularBatch(broker, batch.bytes, result)) {
      cluster.getTrace().countPath("append.regular");
    } else {
      partition.appendBatch(batch.bytes, 0, batch.bytes.readableBytes(), result);
    }
    if (result.getStatus() == AppendResult.Status.WAL_FULL) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    if (result.getStatus() == AppendResult.Status.APPENDED && !reference.isDeleted()) {
      reference.recordAppend(copyBatch(batch, result, partition.getLeaderEpoch()));
      if (dualWrite) {
        Partition moving = broker.getView().findPartition(reference.getPartitionId());
        reference.recordDualWrite(copyBatch(batch, result, moving.attempt().leaderEpoch()));
      }
    }
    var response = new Response(result.getStatus(), result.getBaseOffset());
    return broker
        .getLog()
        .awaitCommit(result.getCommitSequence())
        .thenApply(confirmed -> Optional.of(response).filter(_ -> confirmed));
  }

  private static RecordBatch copyBatch(Batch batch, AppendResult result, int leaderEpoch) {
    ByteBuf stored = Unpooled.copiedBuffer(batch.bytes);
    RecordBatches.assignOffset(stored, 0, result.getBaseOffset(), leaderEpoch);
    return RecordBatches.wrapBatch(stored, 0);
  }

  private boolean tryAppendRegularBatch(
      SimulatedBroker broker, ByteBuf bytes, AppendResult result) {
    var commands = new AppendCommands();
    commands.addCommand(reference.getPartitionId(), 0, bytes.readableBytes());
    commands.setHeader(
        0,
        RecordBatches.getProducerId(bytes, 0),
        RecordBatches.getProducerEpoch(bytes, 0),
        RecordBatches.getBaseSequence(bytes, 0),
        RecordBatches.getOffsetCount(bytes, 0));
    ByteBuf request =
        Unpooled.directBuffer(bytes.readableBytes()).writeBytes(bytes, 0, bytes.readableBytes());
    try {
      broker.getLog().prefetchPartitions(commands, 1);
      if (broker.getLog().appendBatches(commands, 0, 1, request, 0) == 0) {
        return false;
      }
    } finally {
      request.release();
    }
    result.setOutcome(
        AppendResult.Status.APPENDED, commands.getBaseOffset(0), commands.getCommitSequence(0));
    return true;
  }

  private void completeBatch(Batch batch, boolean sentAsFirst, Optional<Response> response) {
    batch.inFlight = false;
    if (reference.isDeleted()) {
      return;
    }
    response.ifPresent(
        answer -> {
          cluster.getTrace().countPath("append." + answer.status());
          batch.acknowledged = checkResponse(batch.header, sentAsFirst, answer);
        });
    while (!batches.isEmpty() && batches.getFirst().acknowledged) {
      batches.removeFirst();
    }
    if (!batch.acknowledged) {
      scheduleRetry();
    }
  }

  /**
   * These markers bypass TransactionMarkerWriter, so a delayed copy of one can end the next
   * transaction.
   */
  private boolean precedesMarker(RecordBatch batch) {
    return reference.getBatchesFrom(0).values().stream()
        .filter(stored -> stored.producerId() == producerId)
        .dropWhile(stored -> stored.checksum() != batch.checksum())
        .anyMatch(RecordBatch::isControlBatch);
  }

  /** Returns whether the response acknowledges the batch. */
  private boolean checkResponse(RecordBatch batch, boolean sentAsFirst, Response response) {
    return switch (response.status()) {
      case APPENDED, DUPLICATE -> {
        RecordBatch stored = reference.acknowledgeBatch(response.baseOffset());
        checkInvariant(
            stored != null && stored.checksum() == batch.checksum(),
            "no lost write",
            "%s has %s at the offset of %s for %s",
            reference,
            stored,
            response,
            batch);
        yield true;
      }
      case OLD_DUPLICATE -> {
        checkInvariant(
            reference
                    .getState()
                    .hasSequence(producerId, batch.producerEpoch(), batch.lastSequence())
                || reference.acknowledgeDualWrite(batch),
            "no lost write",
            "%s answered %s for %s, which it does not have",
            reference,
            response,
            batch);
        yield true;
      }
      case OUT_OF_ORDER_SEQUENCE,
          REUSED_SEQUENCE,
          UNKNOWN_SEQUENCE,
          PRODUCER_STATE_FULL,
          INVALID_PRODUCER_EPOCH,
          COORDINATOR_FENCED,
          INVALID_TRANSACTION_STATE,
          WAL_FULL -> {
        boolean replaced = batch.producerEpoch() < epoch;
        boolean reordered =
            (response.status() == AppendResult.Status.OUT_OF_ORDER_SEQUENCE
                    || response.status() == AppendResult.Status.UNKNOWN_SEQUENCE)
                && !sentAsFirst;
        if (response.status() == AppendResult.Status.REUSED_SEQUENCE && precedesMarker(batch)) {
          yield true;
        }
        checkInvariant(
            replaced || reordered,
            "no false error",
            "%s answered %s for %s, whose predecessors were acknowledged",
            reference,
            response,
            batch);
        yield false;
      }
    };
  }
}
