package io.tidelog.wal;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.common.CycleStage;
import io.tidelog.common.Scheduler;
import io.tidelog.common.Step;

/**
 * Writes the data ring as group commits, several in flight. A commit without data only checks the
 * fence.
 *
 * <p>Commits are paced by a token bucket, so a light load waits for no timer and a heavy load costs
 * one write per interval. They are spaced further while several are unconfirmed, because a volume
 * that cannot sustain that rate would only queue them. Confined to the scheduler.
 *
 * @param <T> what the listener attaches to each commit
 */
public final class GroupCommitter<T> {
  /** The owner's side of the committer. */
  public interface Listener<T> {
    /**
     * Returns {@code sizeBytes} of memory: one segment, or one frame that spans the segments from
     * {@code segmentNumber}. The committer does not retain it beyond its writes.
     */
    ByteBuf openSegment(long segmentNumber, int sizeBytes);

    /** Returns the attachment for the entries allocated since the previous call. */
    T onCommitSubmitted();

    /** The oldest unconfirmed commit, which has this attachment, is confirmed. */
    void onCommitConfirmed(T attachment);
  }

  private static final class Commit<T> {
    final T attachment;
    long endPosition;

    Commit(T attachment) {
      this.attachment = attachment;
    }
  }

  private static final int MAX_UNCONFIRMED_COMMIT_COUNT = 16;
  private static final int BURST_COMMIT_COUNT = 6;
  private static final int MAX_UNCONFIRMED_SEGMENT_COUNT = 4;
  private static final int MAX_SPANNING_ENTRY_SIZE_BYTES = (64 << 20) + Long.BYTES;

  /** An entry's optional digest does not count against the largest batch. */
  private static final int DIGEST_SIZE_BYTES = Long.BYTES;

  private final WalWriter writer;
  private final Ring ring;
  private final Scheduler scheduler;
  private final long intervalNs;
  private final Listener<T> listener;
  private final Step submitStep;

  private ByteBuf segment = Unpooled.EMPTY_BUFFER;
  private long segmentEndPosition;
  private long framePosition;
  private int payloadSizeBytes;
  private long firstRetainedSegmentNumber;
  private long confirmedPosition;
  private long confirmedSegmentNumber;

  private long openCommitSequence;
  private long confirmedCommitSequence;
  private boolean commitRequested;

  private boolean submitScheduled;
  private long nextTokenTimeNs;
  private long submitTimeNs;

  public GroupCommitter(
      WalWriter writer,
      Scheduler scheduler,
      long intervalNs,
      long firstCommitSequence,
      Listener<T> listener) {
    this.writer = writer;
    this.ring = writer.getLayout().dataRing();
    this.scheduler = scheduler;
    this.intervalNs = intervalNs;
    this.listener = listener;
    submitStep = scheduler.createStep(CycleStage.COMMIT, this::submitScheduledCommit);
    openCommitSequence = firstCommitSequence;
    confirmedCommitSequence = firstCommitSequence - 1;
    nextTokenTimeNs = scheduler.getTimeNs() - BURST_COMMIT_COUNT * intervalNs;
  }

  /** Returns the largest entry. One that exceeds a segment is the only entry of its frame. */
  public static int getMaxEntrySizeBytes(Ring ring) {
    return (int)
        Math.max(
            ring.segmentSizeBytes() - Frames.HEADER_SIZE_BYTES,
            Math.min(MAX_SPANNING_ENTRY_SIZE_BYTES, ring.getSizeBytes() / 4) + DIGEST_SIZE_BYTES);
  }

  /**
   * Allocates an entry in the open commit and returns its index in the last opened segment, or -1
   * if the ring is full or too much is unconfirmed. The caller fills it before its task ends.
   */
  public int allocateEntry(int sizeBytes) {
    if (!canAllocate(sizeBytes, 0)) {
      return -1;
    }
    if (!fitsInOpenSegment(sizeBytes)) {
      if (hasOpenSegment()) {
        submitCommit(true);
      }
      segment =
          listener.openSegment(
              ring.getSegmentNumber(framePosition), computeSegmentSizeBytes(sizeBytes));
      segmentEndPosition = framePosition + ring.segmentSizeBytes();
    }
    int index = getNextEntryIndex();
    payloadSizeBytes += sizeBytes;
    scheduleCommit();
    return index;
  }

  /**
   * Returns whether {@link #allocateEntry} would succeed and leave {@code reservedSegmentCount}
   * segments free. If that is positive, it must also leave one of the segments that may be
   * unconfirmed, which a slow volume would otherwise keep full. {@code sizeBytes} is at most {@link
   * #getMaxEntrySizeBytes}.
   */
  public boolean canAllocate(int sizeBytes, int reservedSegmentCount) {
    long limitPosition =
        ring.getSegmentPosition(
            firstRetainedSegmentNumber + ring.segmentCount() - reservedSegmentCount);
    long windowEndPosition =
        ring.getSegmentPosition(
            confirmedSegmentNumber
                + MAX_UNCONFIRMED_SEGMENT_COUNT
                + (reservedSegmentCount > 0 ? 0 : 1));
    if (fitsInOpenSegment(sizeBytes)) {
      return segmentEndPosition <= limitPosition && framePosition < windowEndPosition;
    }
    long position =
        hasOpenSegment()
            ? ring.alignToSegment(framePosition + Frames.HEADER_SIZE_BYTES + payloadSizeBytes)
            : framePosition;
    return position + Frames.HEADER_SIZE_BYTES + sizeBytes <= limitPosition
        && position < windowEndPosition;
  }

  /** Returns what the open segment can still hold, whether or not {@link #canAllocate} agrees. */
  public int getOpenSegmentRoomBytes() {
    return (int)
        Math.max(
            0, segmentEndPosition - framePosition - Frames.HEADER_SIZE_BYTES - payloadSizeBytes);
  }

  /** Returns the size of the memory that an entry opens if it does not fit in the open segment. */
  public int computeSegmentSizeBytes(int entrySizeBytes) {
    return Math.max(ring.segmentSizeBytes(), Frames.getFrameSizeBytes(entrySizeBytes));
  }

  /** Returns the index of the next entry, if it fits in the open segment. */
  public int getNextEntryIndex() {
    return getFrameIndex() + Frames.HEADER_SIZE_BYTES + payloadSizeBytes;
  }

  /** Returns the sequence of the commit that is not yet submitted. */
  public long getOpenCommitSequence() {
    return openCommitSequence;
  }

  /** Returns the open commit's sequence, and has it submitted even if it gets no data. */
  @CanIgnoreReturnValue
  public long requestCommit() {
    commitRequested = true;
    scheduleCommit();
    return openCommitSequence;
  }

  public long getConfirmedCommitSequence() {
    return confirmedCommitSequence;
  }

  /** Returns the position of the open commit's frame. */
  public long getFramePosition() {
    return framePosition;
  }

  /** Returns the confirmed position at which every entry allocated so far is confirmed. */
  public long getAllocatedPosition() {
    return payloadSizeBytes == 0 ? framePosition : framePosition + 1;
  }

  public long getConfirmedPosition() {
    return confirmedPosition;
  }

  /** Allows the segments below {@code number} to be overwritten. */
  public void trimSegments(long number) {
    firstRetainedSegmentNumber = Math.max(firstRetainedSegmentNumber, number);
  }

  private boolean hasOpenSegment() {
    return framePosition < segmentEndPosition;
  }

  private boolean fitsInOpenSegment(int sizeBytes) {
    return framePosition + Frames.HEADER_SIZE_BYTES + payloadSizeBytes + sizeBytes
        <= segmentEndPosition;
  }

  private int getFrameIndex() {
    return ring.segmentSizeBytes() - ring.getRemainingBytes(framePosition);
  }

  private boolean needsCommit() {
    return (payloadSizeBytes > 0 || commitRequested)
        && openCommitSequence - confirmedCommitSequence <= MAX_UNCONFIRMED_COMMIT_COUNT
        && !writer.isStopped();
  }

  private void scheduleCommit() {
    if (submitScheduled || !needsCommit()) {
      return;
    }
    submitScheduled = true;
    // The step follows the appends of this round, whose entries join the commit.
    long dueTimeNs = computeDueTimeNs();
    if (dueTimeNs - scheduler.getTimeNs() <= 0) {
      submitStep.requestRun();
    } else {
      submitStep.requestRunAt(dueTimeNs);
    }
  }

  /** Waits one interval after the last commit for each unconfirmed commit before that one. */
  private long computeDueTimeNs() {
    long queuedCount = openCommitSequence - confirmedCommitSequence - 2;
    long spacedTimeNs = submitTimeNs + queuedCount * intervalNs;
    return queuedCount > 0 && spacedTimeNs - nextTokenTimeNs > 0 ? spacedTimeNs : nextTokenTimeNs;
  }

  private void submitScheduledCommit() {
    submitScheduled = false;
    if (needsCommit()) {
      nextTokenTimeNs =
          Math.max(nextTokenTimeNs, scheduler.getTimeNs() - BURST_COMMIT_COUNT * intervalNs)
              + intervalNs;
      boolean spansSegments = payloadSizeBytes > 0 && !fitsInOpenSegment(0);
      submitCommit(spansSegments);
    }
  }

  private void submitCommit(boolean endsSegment) {
    openCommitSequence++;
    submitTimeNs = scheduler.getTimeNs();
    var commit = new Commit<>(listener.onCommitSubmitted());
    commitRequested = false;
    if (endsSegment || payloadSizeBytes > 0) {
      ByteBuf frame =
          segment.retainedSlice(getFrameIndex(), Frames.getFrameSizeBytes(payloadSizeBytes));
      framePosition =
          writer.writeFrame(
              ring,
              framePosition,
              confirmedPosition,
              frame,
              payloadSizeBytes,
              endsSegment,
              () -> confirmCommit(commit));
      payloadSizeBytes = 0;
    } else {
      writer.checkFence(() -> confirmCommit(commit));
    }
    commit.endPosition = framePosition;
  }

  private void confirmCommit(Commit<T> commit) {
    confirmedCommitSequence++;
    confirmedPosition = commit.endPosition;
    confirmedSegmentNumber = ring.getSegmentNumber(confirmedPosition);
    // The open commit may be due earlier now.
    submitScheduled = false;
    scheduleCommit();
    listener.onCommitConfirmed(commit.attachment);
  }
}
