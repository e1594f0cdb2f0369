package io.tidelog.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.state.ProducerBudget;
import io.tidelog.wal.Frames;
import io.tidelog.wal.GroupCommitter;
import io.tidelog.wal.Ring;
import io.tidelog.wal.WalVolume;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The write side of a broker's own WAL: appends, their confirmation, checkpoints and trimming.
 * Guarded by the log's lock.
 */
final class WalAppender implements GroupCommitter.Listener<WalAppender.CommitContents> {
  /** Receives the appender's events, each in a task of its own. */
  interface Listener {
    void onConfirmed(long ticket, List<OwnedPartition> advanced);

    void onCapacityAvailable();
  }

  /** The tails that a commit extends, and their end offsets. */
  record CommitContents(WalTail[] tails, long[] endOffsets) {}

  private final LogContext context;
  private final WalVolume volume;
  private final Ring ring;
  private final Listener listener;
  private final GroupCommitter<CommitContents> committer;
  private final Checkpointer checkpointer;
  private final HotCache hotCache;
  private final ProducerBudget producerBudget;
  private final List<WalTail> appendedTails = new ArrayList<>();
  private final List<OwnedPartition> advancedPartitions = new ArrayList<>();

  private ByteBuf segment = Unpooled.EMPTY_BUFFER;
  private long segmentNumber;
  private long firstNeededSegmentNumber;
  private boolean appendRefused;

  WalAppender(
      LogContext context, TailTable tails, WalVolume volume, long firstTicket, Listener listener) {
    this.context = context;
    this.volume = volume;
    this.ring = volume.getLayout().dataRing();
    this.listener = listener;
    long intervalNs =
        TimeUnit.MICROSECONDS.toNanos(context.getSetting(LogSettings.COMMIT_INTERVAL_US));
    committer = new GroupCommitter<>(volume, context.scheduler, intervalNs, firstTicket, this);
    checkpointer = new Checkpointer(context, tails, volume, committer, this::releaseCapacity);
    producerBudget =
        new ProducerBudget(
            Math.min(
                checkpointer.getProducerBudgetBytes(),
                context.getSetting(LogSettings.PRODUCER_STATE_MAX_BYTES)),
            context.getSetting(LogSettings.PRODUCER_EXPIRATION_MS),
            context.getSetting(LogSettings.PRODUCER_RETRY_WINDOW_MS));
    hotCache = new HotCache(context, ring.segmentSizeBytes());
  }

  static int getMaxBatchSizeBytes(Ring dataRing) {
    return dataRing.segmentSizeBytes() - Frames.HEADER_SIZE_BYTES - DataEntries.HEADER_SIZE_BYTES;
  }

  /** Implements {@link LeaderPartition#appendBatch}. */
  void appendBatch(
      WalTail tail,
      ByteBuf source,
      int sourceIndex,
      int sizeBytes,
      boolean oldest,
      AppendResult result) {
    if (sizeBytes > getMaxBatchSizeBytes(ring)) {
      throw new IllegalArgumentException(
          "Batch of sizeBytes=%d exceeds the WAL's limit of %d"
              .formatted(sizeBytes, getMaxBatchSizeBytes(ring)));
    }
    tail.state.checkBatch(source, sourceIndex, oldest, producerBudget, result);
    if (result.getStatus() != AppendResult.Status.APPENDED) {
      if (result.getStatus() == AppendResult.Status.PRODUCER_STATE_FULL) {
        context.countEvent(LogEvent.PRODUCER_STATE_FULL);
      }
      result.setOutcome(result.getStatus(), result.getBaseOffset(), committer.requestTicket());
      return;
    }
    int entryIndex =
        checkpointer.isBacklogged()
            ? -1
            : committer.allocateEntry(DataEntries.HEADER_SIZE_BYTES + sizeBytes);
    if (entryIndex < 0) {
      appendRefused = true;
      context.countEvent(LogEvent.WAL_FULL);
      result.setOutcome(AppendResult.Status.WAL_FULL, -1, 0);
      return;
    }
    long baseOffset = tail.state.getEndOffset();
    int batchIndex =
        DataEntries.writeEntry(
            segment, entryIndex, tail.key.partitionId(), source, sourceIndex, sizeBytes);
    RecordBatches.assignOffset(segment, batchIndex, baseOffset, tail.key.leaderEpoch());
    hotCache.indexBatch(tail.applyBatch(segmentNumber, segment, batchIndex), batchIndex);
    checkpointer.describeBatch(tail, segment, batchIndex, sizeBytes);
    long ticket = committer.getOpenTicket();
    if (tail.lastTicket != ticket) {
      tail.lastTicket = ticket;
      appendedTails.add(tail);
    }
    result.setOutcome(AppendResult.Status.APPENDED, baseOffset, ticket);
  }

  GroupCommitter<CommitContents> getCommitter() {
    return committer;
  }

  ProducerBudget getProducerBudget() {
    return producerBudget;
  }

  Checkpointer getCheckpointer() {
    return checkpointer;
  }

  WalVolume getVolume() {
    return volume;
  }

  /** Returns the bytes of the data ring that cannot be overwritten. */
  long getUsedBytes() {
    return Math.max(
        0, committer.getFramePosition() - ring.getSegmentPosition(firstNeededSegmentNumber));
  }

  /** Frees the segments below {@code number}, which no tail needs. */
  void trimSegments(long number) {
    if (volume.isStopped()) {
      hotCache.releaseSegments(number);
    } else {
      firstNeededSegmentNumber = Math.min(number, segmentNumber);
      releaseCapacity();
    }
  }

  @Override
  public ByteBuf openSegment(long number, int sizeBytes) {
    checkpointer.startSegment(number);
    segmentNumber = number;
    segment = hotCache.openSegment(number, ring.getSegmentNumber(committer.getConfirmedPosition()));
    return segment;
  }

  @Override
  public CommitContents onCommitSubmitted() {
    context.countEvent(LogEvent.GROUP_COMMIT);
    WalTail[] tails = appendedTails.toArray(new WalTail[0]);
    appendedTails.clear();
    var endOffsets = new long[tails.length];
    for (int index = 0; index < tails.length; index++) {
      endOffsets[index] = tails[index].state.getEndOffset();
    }
    return new CommitContents(tails, endOffsets);
  }

  @Override
  public void onCommitsConfirmed(List<CommitContents> commits) {
    for (CommitContents commit : commits) {
      for (int index = 0; index < commit.tails().length; index++) {
        WalTail tail = commit.tails()[index];
        tail.state.confirmOffsets(commit.endOffsets()[index]);
        if (tail.leader != null) {
          advancedPartitions.add(tail.leader);
        }
      }
    }
    listener.onConfirmed(committer.getConfirmedTicket(), advancedPartitions);
    advancedPartitions.clear();
    checkpointer.onDataConfirmed();
    releaseCapacity();
  }

  private void releaseCapacity() {
    committer.trimSegments(
        Math.min(
            firstNeededSegmentNumber,
            ring.getSegmentNumber(checkpointer.getConfirmedScanPosition())));
    if (appendRefused
        && !checkpointer.isBacklogged()
        && committer.canOpenSegment(segmentNumber + 1)) {
      appendRefused = false;
      listener.onCapacityAvailable();
    }
  }
}
