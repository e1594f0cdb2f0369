package io.tidelog.log;

import static io.tidelog.common.Invariants.checkState;

import io.netty.buffer.ByteBuf;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.state.PartitionState;
import io.tidelog.log.state.ProducerBudget;
import io.tidelog.log.state.TailRow;
import io.tidelog.metadata.model.Tail;
import java.util.function.Consumer;
import java.util.stream.Stream;

/// One leader epoch of one partition in one WAL: its state, and where its batches are. Confined to
/// the log's thread. These are all of its transitions:
///
///     from                    to        method         cause
///     (none)                  INCOMING  createIncoming a handoff's source sent the state
///     (none)                  OPEN      createOpen     a new partition, or recovery
///     INCOMING                OPEN      applyBounds    the view shows the handoff as committed
///     OPEN                    FROZEN    freezeAppends  the transfer of an attempt starts
///     FROZEN                  OPEN      resumeAppends  that attempt is abandoned or aborted
///     INCOMING, OPEN, FROZEN  SEALED    applyBounds    the view shows a later tail
///     any                     RELEASED  release        the view lacks the tail, or the WAL closes
final class WalTail {
  /** The life cycle of a tail. */
  enum Phase {
    INCOMING,
    OPEN,
    FROZEN,
    SEALED,
    RELEASED
  }

  /** An estimate for the two runs that a snapshot stores whole: the base and the last one. */
  private static final int UNPACKED_RUNS_BYTES = 32;

  private static final long NO_SEGMENT = -1;

  final TailKey key;
  final PartitionState state;
  final TailRow row;

  /** Lacks the newest batches, which only the row has. Read it through {@link #getRuns}. */
  private final SegmentRunList storedRuns;

  /** The start of the batches that only the row has. */
  private long rowStartOffset;

  private Phase phase;
  private Consumer<WalTail> changeListener = _ -> {};
  private boolean changed;

  // Belong to TailAccounting.
  final TailUsage usage = new TailUsage();
  int countedSeconds;

  /** For an INCOMING tail, a view version at which its attempt had begun. */
  private long attemptVersion;

  /** The leader epoch of the last attempt that this tail acted on. */
  private int lastAttemptEpoch;

  private long uploadedOffset;
  private long sealedEndOffset = Tail.OPEN_END;

  /** The end offset of an undecided handoff's state. Later batches are a {@link DualWriter}'s. */
  private long handoffOffset = Tail.OPEN_END;

  private WalTail(TailKey key, PartitionState state, SegmentRunList runs, Phase phase) {
    this.key = key;
    this.state = state;
    storedRuns = runs;
    row = state.getRow();
    row.setField(TailRow.RUN_SEGMENT_NUMBER, NO_SEGMENT);
    this.phase = phase;
  }

  static WalTail createOpen(TailKey key, PartitionState state) {
    return new WalTail(key, state, new SegmentRunList(), Phase.OPEN);
  }

  static WalTail createOpen(StateRecord.TailSnapshot snapshot) {
    return new WalTail(
        snapshot.key(),
        PartitionState.decodeState(snapshot.state()),
        SegmentRunList.fromSnapshot(snapshot.earlierRuns(), snapshot.runs()),
        Phase.OPEN);
  }

  static WalTail createIncoming(TailKey key, PartitionState state, long attemptVersion) {
    var tail = new WalTail(key, state, new SegmentRunList(), Phase.INCOMING);
    tail.attemptVersion = attemptVersion;
    tail.uploadedOffset = state.getEndOffset();
    tail.handoffOffset = state.getEndOffset();
    return tail;
  }

  Phase getPhase() {
    return phase;
  }

  /** Returns whether the view shows this tail as its partition's last one. */
  boolean isLast() {
    return phase == Phase.OPEN || phase == Phase.FROZEN;
  }

  long getAttemptVersion() {
    return attemptVersion;
  }

  /** Returns whether the attempt is new to this tail, which tries each one once. */
  boolean claimAttempt(int attemptEpoch) {
    boolean claimed = attemptEpoch > lastAttemptEpoch;
    lastAttemptEpoch = Math.max(lastAttemptEpoch, attemptEpoch);
    return claimed;
  }

  boolean isFrozenFor(int attemptEpoch) {
    return phase == Phase.FROZEN && lastAttemptEpoch == attemptEpoch;
  }

  /** Stops appends for the attempt that was claimed last. */
  void freezeAppends() {
    checkState(phase == Phase.OPEN, "Cannot freeze %s in phase=%s", key, phase);
    markChanged();
    phase = Phase.FROZEN;
  }

  /** Returns the state for the target of the handoff, which ends this tail at its end offset. */
  byte[] encodeHandoffState() {
    handoffOffset = state.getEndOffset();
    return state.encodeState();
  }

  void resumeAppends() {
    checkState(phase == Phase.FROZEN, "Cannot resume %s in phase=%s", key, phase);
    phase = Phase.OPEN;
    handoffOffset = Tail.OPEN_END;
  }

  /** Adopts the controller's bounds, and forgets the runs that are uploaded. */
  void applyBounds(Tail bounds) {
    long highWatermark = state.getHighWatermark();
    checkState(
        bounds.startOffset() <= highWatermark
            && (bounds.endOffset() == Tail.OPEN_END || bounds.endOffset() <= highWatermark),
        "%s of %s exceeds highWatermark=%d",
        bounds,
        key,
        highWatermark);
    markChanged();
    uploadedOffset = bounds.startOffset();
    sealedEndOffset = bounds.endOffset();
    getRuns().removeRuns(uploadedOffset);
    if (sealedEndOffset != Tail.OPEN_END) {
      phase = Phase.SEALED;
      // Dual writes beyond the end are never read, and a truncation would need the owner's state.
      state.confirmOffsets(state.getEndOffset());
      state.releaseOwnerState();
    } else if (phase == Phase.INCOMING) {
      phase = Phase.OPEN;
      handoffOffset = Tail.OPEN_END;
    }
  }

  void release() {
    phase = Phase.RELEASED;
    state.releaseOwnerState();
  }

  StateRecord.TailSnapshot toSnapshot() {
    markChanged();
    return toSnapshot(state.encodeState());
  }

  StateRecord.TailSnapshot toSnapshot(byte[] encodedState) {
    return new StateRecord.TailSnapshot(
        key, getRuns().getUnpackedRuns(), encodedState, getRuns().getPackedRuns());
  }

  /** Returns an estimate of the encoded size of {@link #toSnapshot}. */
  long getSnapshotSizeBytes() {
    return state.getSizeBytes() + getRunListSizeBytes();
  }

  /**
   * Returns the part of {@link #getSnapshotSizeBytes} that uploads free and no handoff transfers.
   */
  long getBacklogStateBytes() {
    return phase == Phase.SEALED ? getSnapshotSizeBytes() : getRunListSizeBytes();
  }

  long getPackedRunBytes() {
    return getRuns().getPackedSizeBytes();
  }

  private long getRunListSizeBytes() {
    return getRuns().isEmpty() ? 0 : UNPACKED_RUNS_BYTES + getRuns().getPackedSizeBytes();
  }

  /**
   * {@code listener} runs at the next {@link #markChanged}, and after each {@link #clearChanged}.
   */
  void setChangeListener(Consumer<WalTail> listener) {
    changeListener = listener;
    changed = false;
  }

  /** Must precede each change of the tail's sizes, and each use of its producers' time. */
  void markChanged() {
    if (!changed) {
      changed = true;
      changeListener.accept(this);
    }
  }

  void clearChanged() {
    storeRowBatches();
    row.setField(TailRow.RUN_SEGMENT_NUMBER, NO_SEGMENT);
    changed = false;
  }

  /** Returns the runs for another thread. */
  SegmentRunList copyRuns() {
    return getRuns().copyRuns();
  }

  /** As {@link PartitionState#checkBatch}, which stores the time of a retry. */
  void checkBatch(
      ByteBuf buffer,
      int index,
      boolean oldest,
      long digest,
      ProducerBudget budget,
      AppendResult result) {
    markChanged();
    state.checkBatch(buffer, index, oldest, digest, budget, result);
  }

  /** Applies the next batch, or its descriptor. */
  void applyBatch(long segmentNumber, ByteBuf buffer, int index, long digest) {
    if (row.getField(TailRow.RUN_SEGMENT_NUMBER) != segmentNumber) {
      startRun(segmentNumber);
    }
    state.applyBatch(buffer, index, digest);
    extendRun(
        row,
        RecordBatches.getMaxTimestamp(buffer, index),
        RecordBatches.getSizeBytes(buffer, index));
  }

  /**
   * Precedes a batch if the row has another segment number, which it has unless the tail is
   * changed.
   */
  void startRun(long segmentNumber) {
    markChanged();
    storeRowBatches();
    rowStartOffset = state.getEndOffset();
    row.setField(TailRow.RUN_SEGMENT_NUMBER, segmentNumber);
  }

  /** Adds the batch that ends at the row's end offset. */
  static void extendRun(TailRow row, long maxTimestamp, int sizeBytes) {
    row.setField(TailRow.RUN_END_OFFSET, row.getField(TailRow.END_OFFSET));
    row.setField(
        TailRow.RUN_MAX_TIMESTAMP, Math.max(row.getField(TailRow.RUN_MAX_TIMESTAMP), maxTimestamp));
    row.addToField(TailRow.RUN_SIZE_BYTES, sizeBytes);
  }

  private SegmentRunList getRuns() {
    storeRowBatches();
    return storedRuns;
  }

  private void storeRowBatches() {
    if (row.getField(TailRow.RUN_SIZE_BYTES) > 0) {
      storedRuns.addBatches(
          row.getField(TailRow.RUN_SEGMENT_NUMBER),
          rowStartOffset,
          row.getField(TailRow.RUN_END_OFFSET),
          row.getField(TailRow.RUN_MAX_TIMESTAMP),
          (int) row.getField(TailRow.RUN_SIZE_BYTES));
      row.setField(TailRow.RUN_SIZE_BYTES, 0);
      rowStartOffset = row.getField(TailRow.RUN_END_OFFSET);
    }
    row.setField(TailRow.RUN_MAX_TIMESTAMP, Long.MIN_VALUE);
  }

  /** Returns the tail's newest entry in the {@link BatchIndex}. */
  long getLastEntryId() {
    return BatchIndex.getLastEntryId(row);
  }

  long getUploadedOffset() {
    return uploadedOffset;
  }

  /** Returns the end of what may be read and uploaded. */
  long getConfirmedEndOffset() {
    return Math.min(Math.min(sealedEndOffset, handoffOffset), state.getHighWatermark());
  }

  /** Returns the first offset that this tail can read from its volume. */
  long getFirstOffset() {
    return getRuns().isEmpty() ? state.getEndOffset() : getRuns().getFirstRun().startOffset();
  }

  /** Returns whether the tail has offsets to upload, now or once they are confirmed. */
  boolean hasUnuploadedBatches() {
    return !getRuns().isEmpty() && uploadedOffset < Math.min(sealedEndOffset, state.getEndOffset());
  }

  /** Requires {@link #hasUnuploadedBatches}. */
  long getFirstSegmentNumber() {
    return getRuns().getFirstRun().segmentNumber();
  }

  /** Requires {@link #hasUnuploadedBatches}. */
  long getLastSegmentNumber() {
    return getRuns().getLastRun().segmentNumber();
  }

  /** Returns the size of the unuploaded offsets, prorated where a run is partly uploaded. */
  long getUnuploadedBytes() {
    if (!hasUnuploadedBatches()) {
      return 0;
    }
    SegmentRun first = getRuns().getFirstRun();
    return getRuns().getBatchBytes()
        - first.sizeBytes()
            * Math.max(0, uploadedOffset - first.startOffset())
            / (first.endOffset() - first.startOffset());
  }

  /** Returns the runs that overlap [startOffset, endOffset). Consume it before the tail changes. */
  Stream<SegmentRun> streamRuns(long startOffset, long endOffset) {
    return getRuns().streamRuns(startOffset, endOffset);
  }
}
