package io.tidelog.link.copy;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tidelog.common.Scheduler;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.link.BatchHasher;
import io.tidelog.log.api.AppendResult.Status;
import io.tidelog.log.api.BatchDigests;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.Log;
import io.tidelog.log.api.MirroredPartition;
import io.tidelog.metadata.history.RetentionPolicy;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends the chunks of all links in the order of their arrival, in steps that delay no producer
 * for long. Confined to the log's thread.
 */
final class ChunkAppender {
  private static final Logger LOG = LoggerFactory.getLogger(ChunkAppender.class);
  private static final int MAX_STEP_BYTES = 512 << 10;

  /** The log's cost of one batch, in copied bytes. */
  private static final int BATCH_OVERHEAD_BYTES = 1024;

  /** A producer's commit waits for the volume to write this much. */
  private static final int MAX_UNCONFIRMED_BYTES = 4 << 20;

  private static final long CAPACITY_POLL_MS = 10;

  private record Commit(long sequence, int sizeBytes) {}

  private record QueuedChunk(LinkedPartition target, Chunk chunk) {}

  private final Log log;
  private final Scheduler scheduler;
  private final BatchHasher hasher;
  private final Consumer<LinkedPartition> onDeletedOffsets;
  private final int producerExpirationMs;
  private final ArrayDeque<QueuedChunk> queue = new ArrayDeque<>();
  private final ArrayDeque<Commit> unconfirmedCommits = new ArrayDeque<>();
  private long unconfirmedBytes;

  /** How many batches of the first chunk are appended. */
  private int appendedCount;

  private int stepBytes;
  private boolean stepScheduled;
  private boolean pollScheduled;
  private volatile boolean hasBackfillCapacity = true;
  private final LongAdder copiedBytes = new LongAdder();

  ChunkAppender(
      Log log,
      BatchHasher hasher,
      Consumer<LinkedPartition> onDeletedOffsets,
      int producerExpirationMs) {
    this.log = log;
    this.hasher = hasher;
    this.onDeletedOffsets = onDeletedOffsets;
    this.producerExpirationMs = producerExpirationMs;
    scheduler = log.getScheduler();
  }

  /** Takes over the chunk's memory. */
  void addChunk(LinkedPartition target, Chunk chunk) {
    queue.add(new QueuedChunk(target, chunk));
    scheduleStep();
  }

  /** Thread-safe. */
  boolean hasBackfillCapacity() {
    return hasBackfillCapacity;
  }

  /** Thread-safe. */
  long getCopiedBytes() {
    return copiedBytes.sum();
  }

  void onCommitsResolved() {
    while (!unconfirmedCommits.isEmpty()
        && log.getCommitStatus(unconfirmedCommits.getFirst().sequence())
            != Log.CommitStatus.PENDING) {
      unconfirmedBytes -= unconfirmedCommits.removeFirst().sizeBytes();
    }
    if (!queue.isEmpty()) {
      scheduleStep();
    }
  }

  private void scheduleStep() {
    if (!stepScheduled) {
      stepScheduled = true;
      scheduler.execute(this::runStep);
    }
  }

  private void pollCapacity() {
    pollScheduled = false;
    onCommitsResolved();
    scheduleStep();
  }

  private void runStep() {
    stepScheduled = false;
    stepBytes = 0;
    boolean walFull = false;
    while (!queue.isEmpty() && !walFull && hasStepRoom()) {
      QueuedChunk first = queue.getFirst();
      Outcome outcome =
          first.chunk().task().cancelled
              ? Outcome.DONE
              : appendOrStop(first.target(), first.chunk());
      walFull = outcome == Outcome.WAL_FULL;
      if (outcome == Outcome.DONE) {
        queue.removeFirst().chunk().memory().release();
        appendedCount = 0;
      }
    }
    if (stepBytes > 0) {
      unconfirmedCommits.add(new Commit(log.requestCommit(), stepBytes));
      unconfirmedBytes += stepBytes;
    }
    hasBackfillCapacity = log.hasBackfillCapacity();
    if (!queue.isEmpty() && !walFull && unconfirmedBytes < MAX_UNCONFIRMED_BYTES) {
      scheduleStep();
    } else if (!pollScheduled && (!queue.isEmpty() || !hasBackfillCapacity)) {
      pollScheduled = true;
      scheduler.scheduleMs(CAPACITY_POLL_MS, this::pollCapacity);
    }
  }

  private boolean hasStepRoom() {
    return stepBytes < MAX_STEP_BYTES && unconfirmedBytes < MAX_UNCONFIRMED_BYTES;
  }

  private enum Outcome {
    /** The chunk is appended, or its task is cancelled. */
    DONE,
    INCOMPLETE,
    WAL_FULL
  }

  private Outcome appendOrStop(LinkedPartition target, Chunk chunk) {
    if (target.partition.getStatus() != LeaderPartition.Status.ACTIVE
        || (appendedCount == 0 && target.mirror.getEndOffset() < chunk.startOffset())) {
      target.stopTask("");
      return Outcome.DONE;
    }
    try {
      Status status = appendChunk(target, chunk);
      if (status == Status.PRODUCER_STATE_FULL) {
        // It lasts until producers are evicted, for which the other partitions must not wait.
        target.stopTask("The partition's producers exceed producer.state.max.bytes");
        return Outcome.DONE;
      }
      if (status == Status.WAL_FULL) {
        return Outcome.WAL_FULL;
      }
      return target.mirror.getEndOffset() == chunk.endOffset() ? Outcome.DONE : Outcome.INCOMPLETE;
    } catch (UncopyableDataException e) {
      target.failCopy(requireNonNull(e.getMessage()));
      return Outcome.DONE;
    }
  }

  private Status appendChunk(LinkedPartition target, Chunk chunk) throws UncopyableDataException {
    long nowMs = scheduler.getWallTimeMs();
    if (chunk.startsLog()) {
      target.markAsComplete(chunk.receiveTimeNs());
    }
    // Kafka, too, expires a producer by its last timestamp. One at the log's end may be active.
    long minActiveTimestamp = chunk.reachesEnd() ? Long.MIN_VALUE : nowMs - producerExpirationMs;
    for (; appendedCount < chunk.batchIndexes().size(); appendedCount++) {
      if (!hasStepRoom()) {
        return Status.APPENDED;
      }
      Status status =
          appendBatch(
              target, chunk, chunk.batchIndexes().getInt(appendedCount), minActiveTimestamp);
      if (status != Status.APPENDED) {
        return status;
      }
    }
    return fillGap(target, chunk, chunk.endOffset(), chunk.endEpoch());
  }

  private Status appendBatch(
      LinkedPartition target, Chunk chunk, int index, long minActiveTimestamp)
      throws UncopyableDataException {
    ByteBuf batches = chunk.batches();
    long baseOffset = RecordBatches.getBaseOffset(batches, index);
    int sizeBytes = RecordBatches.getSizeBytes(batches, index);
    int recordCount = BatchScanner.getRecordCount(batches, index);
    if (recordCount == 0 && RecordBatches.isControl(batches, index)) {
      if (target.mirror.hasOpenTransaction(RecordBatches.getProducerId(batches, index))) {
        throw new UncopyableDataException(
            "The source's compaction has emptied the marker at offset %d, so the outcome of a copied transaction is unknown"
                .formatted(baseOffset));
      }
      // It becomes part of the next gap, since some clients fail at an empty marker.
      return Status.APPENDED;
    }
    Status status =
        fillGap(target, chunk, baseOffset, RecordBatches.getLeaderEpoch(batches, index));
    if (status != Status.APPENDED) {
      return status;
    }
    if (recordCount < RecordBatches.getOffsetCount(batches, index)) {
      checkTombstones(target, chunk);
    }
    // A smaller WAL may have appeared since the scan.
    if (sizeBytes > log.getMaxBatchSizeBytes()) {
      throw BatchScanner.describeOversize(batches, index, log.getMaxBatchSizeBytes());
    }
    long timestamp = RecordBatches.getMaxTimestamp(batches, index);
    status =
        target.mirror.appendCopy(
            batches,
            index,
            timestamp >= 0 && timestamp < minActiveTimestamp,
            computeDigest(target, batches, index));
    if (status == Status.APPENDED) {
      copiedBytes.add(sizeBytes);
      stepBytes += sizeBytes + BATCH_OVERHEAD_BYTES;
      target.relayed.recordCopy(batches, index);
    }
    return status;
  }

  /** Hashes only the relayed batches of the clients that may reuse a sequence. */
  private long computeDigest(LinkedPartition target, ByteBuf batches, int index) {
    long relayedDigest = target.relayed.findDigest(batches, index);
    long producerId = RecordBatches.getProducerId(batches, index);
    boolean retained =
        BatchDigests.isRetained(relayedDigest)
            || (producerId >= 0 && target.mirror.hasRetainedDigest(producerId));
    return retained || relayedDigest != BatchDigests.NONE
        ? hasher.computeDigest(batches, index, retained)
        : BatchDigests.NONE;
  }

  private Status fillGap(LinkedPartition target, Chunk chunk, long endOffset, int sourceEpoch)
      throws UncopyableDataException {
    MirroredPartition mirror = target.mirror;
    long gapOffsetCount = endOffset - mirror.getEndOffset();
    if (gapOffsetCount == 0) {
      return Status.APPENDED;
    }
    if (mirror.getEndOffset() < chunk.sourceStartOffset()) {
      int openCount = target.partition.listOpenTransactions().size();
      if (openCount > gapOffsetCount) {
        throw new UncopyableDataException(
            "The source has deleted the offsets from %d to %d before their copy, with the markers of up to %d transactions"
                .formatted(mirror.getEndOffset(), endOffset, openCount));
      }
      long startOffset = Math.min(endOffset, chunk.sourceStartOffset());
      if (mirror.getEndOffset() > 0) {
        LOG.warn(
            "The source has deleted the offsets from {} to {} of {}-{} before their copy",
            mirror.getEndOffset(),
            startOffset - 1,
            chunk.task().topic.name(),
            chunk.task().partitionIndex);
      }
      onDeletedOffsets.accept(target);
      Status status = mirror.skipDeletedOffsets(startOffset, sourceEpoch);
      if (status != Status.APPENDED) {
        return status;
      }
    } else {
      checkTombstones(target, chunk);
    }
    Status status = mirror.fillGap(endOffset, sourceEpoch);
    stepBytes += status == Status.APPENDED ? BATCH_OVERHEAD_BYTES : 0;
    return status;
  }

  /**
   * The source has removed records ahead of the copy. They may delete or abort records of the copy.
   */
  private void checkTombstones(LinkedPartition target, Chunk chunk) throws UncopyableDataException {
    if (chunk.startsLog()) {
      return;
    }
    long lagMs = target.getLagMs();
    RetentionPolicy policy =
        RetentionPolicy.of(log.getView().findTopic(target.partition.getPartitionId()));
    long retentionMs =
        Math.min(RetentionProbe.getTombstoneRetentionMs(policy), chunk.tombstoneRetentionMs());
    if (lagMs > retentionMs) {
      throw new UncopyableDataException(
          "The copy is %d ms behind, more than delete.retention.ms=%d, so the source may have removed tombstones or abort markers after offset %d"
              .formatted(lagMs, retentionMs, target.mirror.getEndOffset()));
    }
  }
}
