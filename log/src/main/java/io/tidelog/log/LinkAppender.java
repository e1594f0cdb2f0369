package io.tidelog.log;

import static io.tidelog.common.Invariants.checkState;

import io.netty.buffer.ByteBuf;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.AppendResult.Status;
import io.tidelog.log.api.BatchDigests;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.MirroredPartition;
import io.tidelog.log.state.PartitionState;
import io.tidelog.metadata.model.OpenTransaction;
import io.tidelog.wal.Ring;
import java.util.List;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Appends a link's batches to an {@link OwnedPartition}, and ends the copy after its promotion.
 * They are ordinary WAL entries with a {@link BatchDigests#createMirrorDigest mirror digest}, so
 * recovery, handoff and upload treat them like any other. Confined to the log's thread.
 */
final class LinkAppender implements MirroredPartition {
  private static final int NO_EPOCH = RecordBatch.NO_PARTITION_LEADER_EPOCH;

  private final OwnedPartition partition;
  private final WalAppender appender;
  private final PartitionState state;
  private final AppendResult result = new AppendResult();

  LinkAppender(OwnedPartition partition, WalAppender appender) {
    this.partition = partition;
    this.appender = appender;
    state = partition.getTail().state;
  }

  /**
   * A flush takes up to a third of the ring, and more than half stays free for producers. A WAL
   * that has grown for an outage of the object store gives a backfill no more than a few flushes.
   */
  static boolean hasBackfillCapacity(LogContext context, WalAppender appender) {
    Ring ring = appender.getWriter().getLayout().dataRing();
    long flushBytes =
        Math.max(context.getSetting(LogSettings.FLUSH_BYTES), ring.segmentSizeBytes());
    return appender.getUsedBytes() < Math.min(ring.getSizeBytes() / 16 * 7, 4 * flushBytes);
  }

  @Override
  public long getEndOffset() {
    return state.getEndOffset();
  }

  @Override
  public int getSourceLeaderEpoch() {
    return state.getSourcePosition().leaderEpoch();
  }

  @Override
  public int getLagSeconds() {
    return state.getTimeSeconds() - state.getSourcePosition().completeTimeSeconds();
  }

  @Override
  public long getCompleteWallTimeMs() {
    return state.getSourcePosition().completeWallTimeMs();
  }

  @Override
  public void markAsComplete(long ageMs, long wallTimeMs) {
    state.setCompleteTime(
        state.getTimeSeconds() - (int) Math.min(ageMs / 1000, getLagSeconds()), wallTimeMs - ageMs);
  }

  @Override
  public long getSourceEndOffset() {
    return state.getSourcePosition().sourceEndOffset();
  }

  @Override
  public void setSourceEndOffset(long offset) {
    state.setSourceEndOffset(offset);
  }

  @Override
  public long getDeletedEndOffset() {
    long offset = state.getSourcePosition().deletedEndOffset();
    return offset <= partition.getTail().getConfirmedEndOffset() ? offset : 0;
  }

  @Override
  public void checkBatch(
      ByteBuf source, int batchIndex, boolean oldest, long digest, AppendResult outcome) {
    partition
        .getTail()
        .checkBatch(source, batchIndex, oldest, digest, appender.getProducerBudget(), outcome);
  }

  @Override
  public boolean hasRetainedDigest(long producerId) {
    return state.hasRetainedDigest(producerId);
  }

  @Override
  public boolean hasSequences(long producerId, short epoch, int baseSequence, int offsetCount) {
    partition.getTail().markChanged();
    return state.hasSequences(producerId, epoch, baseSequence, offsetCount);
  }

  @Override
  public boolean hasOpenTransaction(long producerId) {
    return state.hasOpenTransaction(producerId, state.getProducerEpoch(producerId));
  }

  @Override
  public Status appendCopy(ByteBuf source, int batchIndex, boolean producerExpired, long digest) {
    checkState(
        RecordBatches.getBaseOffset(source, batchIndex) == getEndOffset(),
        "The copy for %s does not start at its end offset",
        partition.getTail().key);
    // The WAL's reserve is for this cluster's markers.
    if (RecordBatches.isControl(source, batchIndex)
        && !appender.hasCapacity(RecordBatches.getSizeBytes(source, batchIndex), false)) {
      return Status.WAL_FULL;
    }
    boolean untracked =
        producerExpired
            && appender.getProducerBudget().isHalfUsed(state.getProducerSizeBytes())
            && !RecordBatches.isTransactional(source, batchIndex)
            && !state.hasProducer(RecordBatches.getProducerId(source, batchIndex));
    return appendBatch(
        source,
        batchIndex,
        BatchDigests.addProducerDigest(
            BatchDigests.createMirrorDigest(
                RecordBatches.getLeaderEpoch(source, batchIndex), untracked),
            digest));
  }

  @Override
  public Status fillGap(long endOffset, int sourceLeaderEpoch) {
    return appendEmptyBatches(endOffset, sourceLeaderEpoch, /* deleted= */ false);
  }

  @Override
  public Status skipDeletedOffsets(long endOffset, int sourceLeaderEpoch) {
    Status status = abortOpenTransactions(/* deleted= */ true);
    return status == Status.APPENDED
        ? appendEmptyBatches(endOffset, sourceLeaderEpoch, /* deleted= */ true)
        : status;
  }

  private Status appendEmptyBatches(long endOffset, int sourceLeaderEpoch, boolean deleted) {
    Status status = Status.APPENDED;
    while (status == Status.APPENDED && getEndOffset() < endOffset) {
      long batchEndOffset = Math.min(endOffset, getEndOffset() + Integer.MAX_VALUE);
      status =
          appendSyntheticBatch(
              RecordBatches.createEmptyBatch(getEndOffset(), batchEndOffset, sourceLeaderEpoch),
              deleted);
    }
    return status;
  }

  private Status abortOpenTransactions(boolean deleted) {
    for (OpenTransaction open : listSourceTransactions()) {
      Status status =
          appendSyntheticBatch(LostTails.createMarker(open, false, getEndOffset()), deleted);
      if (status != Status.APPENDED) {
        return status;
      }
    }
    return Status.APPENDED;
  }

  /** Returns whether {@link #finishCopy} has something to append. */
  boolean isUnfinished(long firstWritableOffset) {
    return getEndOffset() < firstWritableOffset || !listSourceTransactions().isEmpty();
  }

  /**
   * Skips the offsets that the source may have used, and then aborts its open transactions. Returns
   * false if the WAL is full. Any owner can continue it.
   */
  boolean finishCopy(long firstWritableOffset) {
    return fillGap(firstWritableOffset, NO_EPOCH) == Status.APPENDED
        && abortOpenTransactions(/* deleted= */ false) == Status.APPENDED;
  }

  private List<OpenTransaction> listSourceTransactions() {
    return state.listOpenTransactions().stream()
        .filter(open -> open.firstOffset() < state.getSourcePosition().endOffset())
        .toList();
  }

  private Status appendSyntheticBatch(ByteBuf batch, boolean deleted) {
    long digest = BatchDigests.createMirrorDigest(RecordBatches.getLeaderEpoch(batch, 0), false);
    return appendBatch(batch, 0, deleted ? BatchDigests.markAsDeleted(digest) : digest);
  }

  private Status appendBatch(ByteBuf source, int batchIndex, long digest) {
    checkState(
        partition.getStatus() == LeaderPartition.Status.ACTIVE,
        "Copy to %s, which is not ACTIVE",
        partition.getTail().key);
    appender.appendBatch(
        partition,
        source,
        batchIndex,
        RecordBatches.getSizeBytes(source, batchIndex),
        /* oldest= */ false,
        digest,
        result);
    // Some clients advance only by records. Only the cold path searches for the next one.
    if (result.getStatus() == Status.APPENDED
        && source.getInt(batchIndex + RecordBatches.RECORD_COUNT_OFFSET)
            < RecordBatches.getOffsetCount(source, batchIndex)) {
      partition.setMinHotOffset(getEndOffset());
    }
    return result.getStatus();
  }
}
