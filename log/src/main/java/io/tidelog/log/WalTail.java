package io.tidelog.log;

import static io.tidelog.common.Invariants.checkState;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.buffer.ByteBuf;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.state.PartitionState;
import io.tidelog.metadata.model.Tail;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One leader epoch of one partition in one WAL: its state, and where its batches are. Guarded by
 * the log's lock.
 */
final class WalTail {
  /** The life cycle of a tail. */
  enum Phase {
    /** Received in a handoff that the view does not yet show as committed. */
    INCOMING,
    OPEN,
    SEALED,
    /** Removed from its WAL. */
    RELEASED
  }

  static final int NOT_FROZEN = 0;

  private static final int RUN_SNAPSHOT_SIZE_BYTES = 24;

  final TailKey key;
  final PartitionState state;
  Phase phase;

  /** For an INCOMING tail, a view version at which its attempt had begun. */
  long attemptVersion;

  /** The leader epoch of the last attempt that this tail acted on. Each is tried once. */
  int lastAttemptEpoch;

  /** The leader epoch of the attempt for which appends are stopped. */
  int frozenAttemptEpoch = NOT_FROZEN;

  /** The ticket of the last append. */
  long lastTicket;

  /** The partition that clients reach this tail through. */
  @Nullable OwnedPartition leader;

  private final List<SegmentRun> runs = new ArrayList<>();
  private @Nullable SegmentRun lastRun;
  private long uploadedOffset;
  private long sealedEndOffset = Tail.OPEN_END;

  WalTail(TailKey key, PartitionState state, Phase phase) {
    this.key = key;
    this.state = state;
    this.phase = phase;
  }

  static WalTail fromSnapshot(StateRecord.TailSnapshot snapshot) {
    var tail =
        new WalTail(snapshot.key(), PartitionState.decodeState(snapshot.state()), Phase.OPEN);
    snapshot.runs().forEach(run -> tail.runs.add(SegmentRun.fromSnapshot(run)));
    tail.lastRun = tail.runs.isEmpty() ? null : tail.runs.getLast();
    return tail;
  }

  StateRecord.TailSnapshot toSnapshot() {
    return new StateRecord.TailSnapshot(
        key,
        getRuns(uploadedOffset, Tail.OPEN_END).stream().map(SegmentRun::toSnapshot).toList(),
        state.encodeState());
  }

  /** Returns an estimate of the encoded size of {@link #toSnapshot}. */
  long getSnapshotSizeBytes() {
    return state.getSizeBytes() + (long) runs.size() * RUN_SNAPSHOT_SIZE_BYTES;
  }

  /** Applies the next batch, or its descriptor, and returns the run that it extends. */
  @CanIgnoreReturnValue
  SegmentRun applyBatch(long segmentNumber, ByteBuf buffer, int index) {
    SegmentRun run = lastRun;
    if (run == null || run.segmentNumber != segmentNumber) {
      run = new SegmentRun(segmentNumber, state.getEndOffset());
      runs.add(run);
      lastRun = run;
    }
    state.applyBatch(buffer, index);
    run.endOffset = state.getEndOffset();
    run.maxTimestamp = Math.max(run.maxTimestamp, RecordBatches.getMaxTimestamp(buffer, index));
    run.sizeBytes += RecordBatches.getSizeBytes(buffer, index);
    return run;
  }

  /** Adopts the controller's bounds, and forgets the runs that are neither needed nor cached. */
  void applyBounds(Tail bounds) {
    long highWatermark = state.getHighWatermark();
    checkState(
        bounds.startOffset() <= highWatermark
            && (bounds.endOffset() == Tail.OPEN_END || bounds.endOffset() <= highWatermark),
        "%s of %s exceeds highWatermark=%d",
        bounds,
        key,
        highWatermark);
    uploadedOffset = bounds.startOffset();
    sealedEndOffset = bounds.endOffset();
    runs.removeIf(run -> run.endOffset <= uploadedOffset && run.batches == null);
    lastRun = runs.isEmpty() ? null : runs.getLast();
    phase = sealedEndOffset == Tail.OPEN_END ? Phase.OPEN : Phase.SEALED;
    if (phase == Phase.SEALED) {
      state.releaseOwnerState();
    }
  }

  long getUploadedOffset() {
    return uploadedOffset;
  }

  /** Returns the end of what may be read and uploaded. */
  long getConfirmedEndOffset() {
    return Math.min(sealedEndOffset, state.getHighWatermark());
  }

  /** Returns the end of the newest batch if it is in the hot cache, and otherwise -1. */
  long getCachedEndOffset() {
    return lastRun == null || lastRun.batches == null ? -1 : lastRun.batches.getEndOffset();
  }

  /** Returns the first offset that this tail can read. */
  long getFirstOffset() {
    return runs.isEmpty() ? state.getEndOffset() : runs.getFirst().startOffset;
  }

  /** Returns the runs that have offsets to upload, now or once they are confirmed. */
  List<SegmentRun> getUnuploadedRuns() {
    return getRuns(uploadedOffset, Math.min(sealedEndOffset, state.getEndOffset()));
  }

  /** Returns the size of the unuploaded offsets, prorated where a run is partly uploaded. */
  long getUnuploadedBytes() {
    long sizeBytes = 0;
    for (SegmentRun run : getUnuploadedRuns()) {
      sizeBytes +=
          run.sizeBytes
              * (run.endOffset - Math.max(run.startOffset, uploadedOffset))
              / (run.endOffset - run.startOffset);
    }
    return sizeBytes;
  }

  /** Returns a view of the runs that overlap [startOffset, endOffset). */
  List<SegmentRun> getRuns(long startOffset, long endOffset) {
    return startOffset >= endOffset
        ? List.of()
        : runs.subList(findRun(startOffset), Math.min(runs.size(), findRun(endOffset - 1) + 1));
  }

  /** Implements {@link LeaderPartition#readHot}. */
  long readHot(long offset, long endOffset, int maxBytes, boolean allowOversize, ByteBuf output) {
    if (lastRun != null && offset >= lastRun.startOffset && lastRun.batches != null) {
      return lastRun.batches.copyBatches(offset, endOffset, maxBytes, allowOversize, output);
    }
    int runIndex = findRun(offset);
    if (runIndex == runs.size()
        || runs.get(runIndex).startOffset > offset
        || runs.get(runIndex).batches == null) {
      return -1;
    }
    int startIndex = output.writerIndex();
    long nextOffset = offset;
    for (; runIndex < runs.size(); runIndex++) {
      SegmentRun run = runs.get(runIndex);
      int remainingBytes = maxBytes - (output.writerIndex() - startIndex);
      nextOffset =
          requireNonNull(run.batches)
              .copyBatches(
                  nextOffset,
                  endOffset,
                  remainingBytes,
                  allowOversize && nextOffset == offset,
                  output);
      if (nextOffset < run.endOffset) {
        break;
      }
    }
    return nextOffset;
  }

  /** Returns the index of the first run that ends after {@code offset}, or the run count. */
  private int findRun(long offset) {
    int low = 0;
    int high = runs.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (runs.get(middle).endOffset <= offset) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
