package io.tidelog.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidelog.wal.Frames;
import io.tidelog.wal.GroupCommitter;
import io.tidelog.wal.StateWriter;
import io.tidelog.wal.WalWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the state ring sufficient for recovery: a descriptor for every batch, and a snapshot of
 * every tail in rotation. Once a rotation is confirmed, everything before it is free.
 *
 * <p>Half of the ring is reserved for the snapshots of the next rotation. Those consist of the
 * partition state and the backlog's state. Producers and handoffs stop when both together take 1/3
 * + 1/8 of the ring and a margin of 1/64. The coordinators' minimum shares can make that 47/96.
 */
final class Checkpointer {
  private static final int MAX_DESCRIPTOR_RECORD_BYTES = 128 << 10;
  private static final long MAX_QUEUED_DESCRIPTOR_BYTES = 16 << 20;
  private static final int MAX_ENCODING_BUFFER_BYTES = 1 << 20;
  private static final long MAX_QUEUED_BYTES = 256 << 20;
  private static final long MIN_BACKLOG_HEAP_BYTES = 128 << 20;

  /** In unpacked descriptors, so that it bounds the time to replay a small state's batches. */
  private static final long MIN_ROTATION_INTERVAL_BYTES = 8 << 20;

  /** A takeover shortens a producer's idle time by at most twice this interval. */
  private static final int TIME_RECORD_INTERVAL_SECONDS = 5;

  // A step runs in each cycle of the log's thread, and takes about 15 ns per byte of producer
  // state.
  private static final int ROTATION_STEP_TAIL_COUNT = 32;
  private static final int ROTATION_STEP_BYTES = 24 << 10;
  private static final int MAX_ROTATION_STEP_BYTES = 256 << 10;

  // Each step is padded to a block, which would multiply the size of small snapshots.
  private static final int MIN_ROTATION_STEP_BYTES = 6 << 10;
  private static final int MAX_PADDING_DIVISOR = 32;

  private final LogContext context;
  private final TailTable tails;
  private final GroupCommitter<?> committer;
  private final StateWriter writer;
  private final Runnable onSpaceFreed;
  private final long ringSizeBytes;

  /** The limit of the backlog's state in a ring that is larger than the heap. */
  private final long maxBacklogHeapBytes;

  private final Descriptors descriptors = new Descriptors();
  private final ArrayDeque<WalTail> rotationQueue = new ArrayDeque<>();

  private ByteBuf encodingBuffer = Unpooled.buffer();
  private long segmentNumber;
  private int timeSeconds;
  private int recordedTimeSeconds;
  private long queuedDescriptorBytes;
  private long confirmedScanPosition;
  private boolean rotating;
  private boolean movingStart;
  private long rotationStartPosition;

  /** The size of the snapshot frames of the current or last rotation. */
  private long rotationBytes;

  /** What packing has saved since the last rotation began. It does not shorten a replay. */
  private long savedDescriptorBytes;

  /** The size of the snapshots from handoffs since the last rotation began. */
  private long receivedBytes;

  /**
   * The sum of {@link WalTail#getSnapshotSizeBytes} when it was measured, and what was received
   * since.
   */
  private long stateSizeBytes;

  Checkpointer(
      LogContext context,
      TailTable tails,
      WalWriter walWriter,
      GroupCommitter<?> committer,
      Runnable onSpaceFreed) {
    this.context = context;
    this.tails = tails;
    this.committer = committer;
    this.writer = new StateWriter(walWriter, committer::getConfirmedPosition);
    this.onSpaceFreed = onSpaceFreed;
    this.ringSizeBytes = walWriter.getLayout().stateRing().getSizeBytes();
    maxBacklogHeapBytes = Math.max(MIN_BACKLOG_HEAP_BYTES, context.hotCacheBytes / 4);
  }

  /** Describes the batch that was just applied to {@code tail}. */
  void describeBatch(WalTail tail, ByteBuf segment, int batchIndex, long digest, boolean mayPack) {
    descriptors.addDescriptor(
        segment, batchIndex, digest, tail.state.needsRecords(segment, batchIndex), mayPack);
    if (descriptors.getUnpackedSizeBytes() >= getMaxRecordBytes()) {
      queueDescriptors(null, this::startRotationIfDue);
    }
  }

  /** Returns the next record, which may get {@link #countFreeDescriptors} regular batches. */
  Descriptors getDescriptors() {
    return descriptors;
  }

  int countFreeDescriptors() {
    return (getMaxRecordBytes() - descriptors.getUnpackedSizeBytes())
        / Descriptors.UNPACKED_SIZE_BYTES;
  }

  private int getMaxRecordBytes() {
    return (int) Math.min(MAX_DESCRIPTOR_RECORD_BYTES, ringSizeBytes / 32);
  }

  /** Ends the previous segment's descriptors, so that recovery scans about one segment. */
  void startSegment(long number) {
    queueDescriptors(null, this::startRotationIfDue);
    segmentNumber = number;
  }

  /** Must be called whenever the tails' producer tables count a second. */
  void advanceSecond() {
    timeSeconds++;
    if (!isStateRingNearlyFull()) {
      // Until a batch is described, only its frame's checksum protects its partition id and offset.
      recordTime(descriptors.getUnpackedSizeBytes() > 0 ? 1 : TIME_RECORD_INTERVAL_SECONDS);
    }
  }

  /**
   * Stores tails received in a handoff. Returns false, and stores nothing, if they do not fit.
   *
   * @param addedStateBytes the sum of {@link WalTail#getSnapshotSizeBytes} of the new tails
   */
  boolean storeSnapshots(
      List<StateRecord.TailSnapshot> snapshots, long addedStateBytes, Runnable onConfirmed) {
    long sizeBytes = snapshots.stream().mapToLong(snapshot -> snapshot.state().length).sum();
    if (exceedsStateLimit(addedStateBytes)
        || getNonRotationBytes() + sizeBytes > ringSizeBytes / 2
        || writer.getQueuedBytes() > MAX_QUEUED_BYTES) {
      startRotation();
      return false;
    }
    recordTime(1);
    receivedBytes += sizeBytes;
    stateSizeBytes += addedStateBytes;
    for (int index = 0; index < snapshots.size(); index++) {
      writer.queueRecord(
          StateRecord.CODEC.encodeValue(snapshots.get(index)),
          committer.getAllocatedPosition(),
          null,
          index == snapshots.size() - 1 ? onConfirmed : () -> {});
    }
    writer.submitFrames();
    return true;
  }

  void onDataConfirmed() {
    writer.submitFrames();
  }

  /** Returns whether appends must wait, so that the ring keeps room for a rotation to finish. */
  boolean isStateRingNearlyFull() {
    return queuedDescriptorBytes > Math.min(MAX_QUEUED_DESCRIPTOR_BYTES, ringSizeBytes / 16)
        || getNonRotationBytes() > ringSizeBytes / 2;
  }

  /** Returns whether the ring filled up before a rotation finished, which is permanent. */
  boolean isExhausted() {
    return writer.isFull() && !movingStart;
  }

  /** Returns the bytes of producer state for which the ring has room. */
  long getProducerBudgetBytes() {
    return ringSizeBytes / 4;
  }

  /**
   * Returns whether producers must wait for an upload to free run lists and sealed tails.
   *
   * @param dataBytes the used bytes of the data ring, which exceed the size of the packed runs
   */
  boolean exceedsBacklogLimit(long dataBytes) {
    if (dataBytes <= ringSizeBytes / 8 && stateSizeBytes <= ringSizeBytes / 3) {
      return stateSizeBytes > maxBacklogHeapBytes
          && tails.getTotals().backlogStateBytes > maxBacklogHeapBytes;
    }
    TailUsage totals = tails.getTotals();
    long backlogBytes = totals.backlogStateBytes;
    long partitionBytes = totals.snapshotBytes - backlogBytes;
    // A takeover can double the partition state, up to its third. The next 1/64 is the margin.
    long reservedBytes =
        Math.max(
            Math.min(2 * partitionBytes, ringSizeBytes / 3), partitionBytes - ringSizeBytes / 64);
    long roomBytes = ringSizeBytes * 11 / 24 - reservedBytes;
    return backlogBytes > Math.min(Math.max(roomBytes, ringSizeBytes / 16), maxBacklogHeapBytes)
        || (backlogBytes > ringSizeBytes / 8 && totals.packedRunBytes > ringSizeBytes / 8);
  }

  /** Returns whether the backlog's state has half of the least room that it may get. */
  boolean isBacklogStateHalfFull() {
    return tails.getTotals().backlogStateBytes > ringSizeBytes / 32;
  }

  /**
   * Returns how much of the backlog's state does not count against the limits of the partition
   * state: an eighth of the ring, and a margin for the tick by which appends overshoot their limit.
   */
  static long getExemptBacklogBytes(long ringSizeBytes) {
    return ringSizeBytes / 8 + ringSizeBytes / 64;
  }

  /** Returns the data position from which recovery would scan. */
  long getConfirmedScanPosition() {
    return confirmedScanPosition;
  }

  long getStateSizeBytes() {
    return stateSizeBytes;
  }

  void measureState() {
    stateSizeBytes = tails.getTotals().snapshotBytes;
  }

  /**
   * Starts a rotation once it frees a third of what recovery would read, and early enough to leave
   * half of the room for descriptors to the appends during the rotation.
   */
  void startRotationIfDue() {
    if (rotating) {
      return;
    }
    // The tails know only their size in memory, which is several times their encoded size.
    long stateBytes =
        Math.max(rotationBytes, Math.min(rotationBytes + receivedBytes, stateSizeBytes));
    long roomBytes = Math.max(ringSizeBytes / 2 - stateBytes, ringSizeBytes / 16);
    long maxIntervalBytes = Math.min(ringSizeBytes / 8, roomBytes / 2);
    long addedBytes = writer.getUsedBytes() - stateBytes;
    if ((addedBytes > Math.min(stateBytes / 2, maxIntervalBytes)
            && addedBytes + savedDescriptorBytes
                > Math.min(MIN_ROTATION_INTERVAL_BYTES, maxIntervalBytes))
        || getNonRotationBytes() > ringSizeBytes / 2) {
      startRotation();
    }
  }

  boolean exceedsStateLimit(long addedStateBytes) {
    if (stateSizeBytes + addedStateBytes > ringSizeBytes / 4) {
      measureState();
    }
    long excessBytes = stateSizeBytes + addedStateBytes - ringSizeBytes / 3;
    return excessBytes > getExemptBacklogBytes(ringSizeBytes)
        || (excessBytes > 0 && excessBytes > tails.getTotals().backlogStateBytes);
  }

  /** Returns the written and queued bytes, except the snapshots of a rotation in progress. */
  private long getNonRotationBytes() {
    return writer.getUsedBytes() + writer.getQueuedBytes() - (rotating ? rotationBytes : 0);
  }

  private void startRotation() {
    if (!rotating) {
      rotating = true;
      rotationBytes = 0;
      receivedBytes = 0;
      rotationQueue.addAll(tails.getAllTails());
      queueDescriptors(position -> rotationStartPosition = position, this::continueRotation);
      savedDescriptorBytes = 0;
    }
  }

  private void continueRotation() {
    List<byte[]> records = new ArrayList<>();
    int stepBytes = 0;
    while (!rotationQueue.isEmpty() && !isStepComplete(records.size(), stepBytes)) {
      WalTail tail = rotationQueue.removeFirst();
      if (tail.getPhase() != WalTail.Phase.RELEASED) {
        records.add(encodeRecord(tail.toSnapshot()));
        stepBytes += Integer.BYTES + records.getLast().length;
      }
    }
    if (records.isEmpty()) {
      // This frame states that the snapshots were confirmed, so damage to one is not taken for the
      // end.
      queueDescriptors(null, this::moveStart);
      return;
    }
    recordTime(1);
    rotationBytes += Frames.getFrameSizeBytes(stepBytes);
    for (int index = 0; index < records.size(); index++) {
      writer.queueRecord(
          records.get(index),
          committer.getAllocatedPosition(),
          null,
          index == records.size() - 1 ? this::continueRotation : () -> {});
    }
    writer.submitFrames();
  }

  /**
   * Steps are small so that appends are not delayed, unless those already wait for the rotation.
   */
  private boolean isStepComplete(int tailCount, int stepBytes) {
    return stepBytes >= MAX_ROTATION_STEP_BYTES
        || ((tailCount >= ROTATION_STEP_TAIL_COUNT
                || (stepBytes >= ROTATION_STEP_BYTES && !isStateRingNearlyFull()))
            && stepBytes >= MIN_ROTATION_STEP_BYTES
            && Frames.getFrameSizeBytes(stepBytes) - stepBytes <= stepBytes / MAX_PADDING_DIVISOR);
  }

  private void moveStart() {
    movingStart = true;
    writer.moveStart(rotationStartPosition, this::finishRotation);
  }

  private void finishRotation() {
    rotating = false;
    movingStart = false;
    context.countEvent(LogEvent.SNAPSHOT_ROTATION);
    if (getNonRotationBytes() > ringSizeBytes / 2) {
      startRotation();
    }
    onSpaceFreed.run();
  }

  /** A new buffer for each record would allocate four times its size as it grows. */
  private byte[] encodeRecord(StateRecord record) {
    StateRecord.CODEC.encodeValue(record, encodingBuffer.clear(), List.of());
    byte[] bytes = ByteBufUtil.getBytes(encodingBuffer);
    if (bytes.length > MAX_ENCODING_BUFFER_BYTES) {
      encodingBuffer = Unpooled.buffer();
    }
    return bytes;
  }

  private void recordTime(int minElapsedSeconds) {
    if (timeSeconds - recordedTimeSeconds >= minElapsedSeconds) {
      queueDescriptors(null, () -> {});
    }
  }

  private void queueDescriptors(@Nullable LongConsumer onStartPosition, Runnable onConfirmed) {
    long scanPosition = committer.getFramePosition();
    savedDescriptorBytes += descriptors.getUnpackedSizeBytes();
    byte[] entries = descriptors.takeEntries();
    savedDescriptorBytes -= entries.length;
    byte[] record =
        encodeRecord(
            new StateRecord.BatchDescriptors(segmentNumber, scanPosition, entries, timeSeconds));
    recordedTimeSeconds = timeSeconds;
    queuedDescriptorBytes += record.length;
    writer.queueRecord(
        record,
        committer.getAllocatedPosition(),
        onStartPosition,
        () -> {
          queuedDescriptorBytes -= record.length;
          confirmedScanPosition = scanPosition;
          onConfirmed.run();
          onSpaceFreed.run();
        });
    writer.submitFrames();
  }
}
