package io.tidelog.log;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.BatchDigests;
import io.tidelog.log.state.ProducerBudget;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.wal.GroupCommitter;
import io.tidelog.wal.Ring;
import io.tidelog.wal.WalWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The write side of a broker's own WAL: appends, their confirmation, checkpoints and trimming.
 * Confined to the log's thread.
 */
final class WalAppender implements GroupCommitter.Listener<WalAppender.CommitContents> {
  /** The partitions that a commit extends, and their end offsets. */
  record CommitContents(OwnedPartition[] partitions, long[] endOffsets) {}

  /** One in this many segments is for coordinators, so that groups can consume a full WAL. */
  private static final int RESERVE_DIVISOR = 16;

  private final LogContext context;
  private final WalWriter writer;
  private final Ring ring;
  private final CommitTracker.WalCommits walCommits;
  private final int maxBatchSizeBytes;
  private final GroupCommitter<CommitContents> committer;
  private final Checkpointer checkpointer;
  private final HotCache hotCache;
  private final ProducerBudget producerBudget;
  private final List<OwnedPartition> appendedPartitions = new ArrayList<>();

  private @Nullable HotSegment segment;
  private long segmentNumber;
  private long firstNeededSegmentNumber;
  private boolean appendRefused;
  private int featureLevel;

  @SuppressWarnings("UnusedVariable") // See LeaderPartition.prefetchState.
  private long prefetchResult;

  /**
   * Whether the tails' run lists have reached their share of the state ring, and so of the heap.
   */
  private boolean runListsFull;

  WalAppender(LogContext context, TailTable tails, WalWriter writer, CommitTracker commitTracker) {
    this.context = context;
    this.writer = writer;
    this.ring = writer.getLayout().dataRing();
    walCommits = commitTracker.new WalCommits();
    maxBatchSizeBytes = getMaxBatchSizeBytes(ring);
    long intervalNs =
        TimeUnit.MICROSECONDS.toNanos(context.getSetting(LogSettings.COMMIT_INTERVAL_US));
    committer =
        new GroupCommitter<>(
            writer, context.scheduler, intervalNs, /* firstCommitSequence= */ 1, this);
    checkpointer = new Checkpointer(context, tails, writer, committer, this::releaseCapacity);
    producerBudget =
        new ProducerBudget(
            Math.min(
                checkpointer.getProducerBudgetBytes(),
                context.getSetting(LogSettings.PRODUCER_STATE_MAX_BYTES)),
            context.getSetting(LogSettings.PRODUCER_EXPIRATION_MS),
            context.getSetting(LogSettings.PRODUCER_RETRY_WINDOW_MS));
    hotCache =
        new HotCache(context, ring.segmentSizeBytes(), GroupCommitter.getMaxEntrySizeBytes(ring));
  }

  static int getMaxBatchSizeBytes(Ring dataRing) {
    return GroupCommitter.getMaxEntrySizeBytes(dataRing) - DataEntries.MAX_HEADER_SIZE_BYTES;
  }

  /** Implements {@link LeaderPartition#appendBatch}. */
  void appendBatch(
      OwnedPartition partition,
      ByteBuf source,
      int sourceIndex,
      int sizeBytes,
      boolean oldest,
      long digest,
      AppendResult result) {
    WalTail tail = partition.getTail();
    if (sizeBytes > maxBatchSizeBytes) {
      throw new IllegalArgumentException(
          "Batch of sizeBytes=%d exceeds the WAL's limit of %d"
              .formatted(sizeBytes, maxBatchSizeBytes));
    }
    tail.state.checkBatch(source, sourceIndex, oldest, digest, producerBudget, result);
    if (result.getStatus() != AppendResult.Status.APPENDED) {
      if (result.getStatus() == AppendResult.Status.PRODUCER_STATE_FULL) {
        context.countEvent(LogEvent.PRODUCER_STATE_FULL);
        context.stateRefusalTimeNs = context.scheduler.getTimeNs();
      }
      result.setOutcome(result.getStatus(), result.getBaseOffset(), requestCommit());
      return;
    }
    long storedDigest =
        digest != BatchDigests.NONE && isLevelActive(FeatureLevel.BATCH_DIGESTS)
            ? digest
            : BatchDigests.NONE;
    int entrySizeBytes = DataEntries.getHeaderSizeBytes(storedDigest) + sizeBytes;
    if (!hasCapacity(entrySizeBytes, tail.state.needsRecords(source, sourceIndex))) {
      appendRefused = true;
      context.countEvent(LogEvent.WAL_FULL);
      result.setOutcome(AppendResult.Status.WAL_FULL, -1, 0);
      return;
    }
    long baseOffset = tail.state.getEndOffset();
    int entryIndex = committer.allocateEntry(entrySizeBytes);
    HotSegment target = requireNonNull(segment);
    ByteBuf buffer = target.getBuffer();
    int batchIndex =
        DataEntries.writeEntry(
            buffer,
            entryIndex,
            storedDigest,
            partition.getPartitionId(),
            source,
            sourceIndex,
            sizeBytes);
    RecordBatches.assignOffset(buffer, batchIndex, baseOffset, partition.getLeaderEpoch());
    target.addBatch(batchIndex);
    tail.applyBatch(segmentNumber, buffer, batchIndex, digest);
    context.batchIndex.addEntry(
        tail.hotBatches,
        baseOffset,
        RecordBatches.getOffsetCount(buffer, batchIndex),
        BatchIndex.toLocation(target.id, batchIndex),
        sizeBytes);
    checkpointer.describeBatch(
        tail, buffer, batchIndex, storedDigest, isLevelActive(FeatureLevel.PACKED_DESCRIPTORS));
    long commitSequence = walCommits.mapCommit(committer.getOpenCommitSequence());
    if (partition.recordAppend(sizeBytes, commitSequence)) {
      appendedPartitions.add(partition);
    }
    result.setOutcome(AppendResult.Status.APPENDED, baseOffset, commitSequence);
  }

  /** Has the open commit submitted, and returns its sequence in the log. */
  long requestCommit() {
    return walCommits.mapCommit(committer.requestCommit());
  }

  /** Like {@link #requestCommit}, but the commit also fails if the log's latest one does. */
  long requestJointCommit() {
    return walCommits.mapJointCommit(committer.requestCommit());
  }

  void failUnconfirmedCommits() {
    walCommits.failCommits();
  }

  GroupCommitter<CommitContents> getCommitter() {
    return committer;
  }

  ProducerBudget getProducerBudget() {
    return producerBudget;
  }

  void limitProducerState(long walLimitBytes) {
    producerBudget.setLimitBytes(
        Math.min(walLimitBytes, context.getSetting(LogSettings.PRODUCER_STATE_MAX_BYTES)));
  }

  Checkpointer getCheckpointer() {
    return checkpointer;
  }

  HotCache getHotCache() {
    return hotCache;
  }

  WalWriter getWriter() {
    return writer;
  }

  /** Returns the bytes of the data ring that cannot be overwritten. */
  long getUsedBytes() {
    return Math.max(
        0, committer.getFramePosition() - ring.getSegmentPosition(firstNeededSegmentNumber));
  }

  boolean hasFullRunLists() {
    return runListsFull;
  }

  /** Stops the writer, and lets the caches of later WALs evict this one's. */
  void stopWrites() {
    writer.stopWrites();
    hotCache.releaseSegments(firstNeededSegmentNumber);
  }

  /** Frees the segments below {@code number}, which no tail needs. */
  void trimSegments(long number) {
    if (writer.isStopped()) {
      hotCache.releaseSegments(number);
    } else {
      firstNeededSegmentNumber = Math.min(number, segmentNumber);
      hotCache.reclaimBuffers();
      runListsFull = checkpointer.exceedsBacklogLimit(getUsedBytes());
      releaseCapacity();
    }
  }

  @Override
  public ByteBuf openSegment(long number, int sizeBytes) {
    checkpointer.startSegment(number);
    segmentNumber = number;
    segment =
        hotCache.openSegment(
            number, sizeBytes, ring.getSegmentNumber(committer.getConfirmedPosition()));
    return segment.getBuffer();
  }

  @Override
  public CommitContents onCommitSubmitted() {
    context.countEvent(LogEvent.GROUP_COMMIT);
    walCommits.recordSubmission(context.scheduler.getTimeNs());
    OwnedPartition[] partitions = appendedPartitions.toArray(new OwnedPartition[0]);
    appendedPartitions.clear();
    var endOffsets = new long[partitions.length];
    for (int index = 0; index < partitions.length; index++) {
      endOffsets[index] = partitions[index].getEndOffset();
    }
    return new CommitContents(partitions, endOffsets);
  }

  @Override
  public void onCommitConfirmed(CommitContents commit) {
    long sum = 0;
    for (OwnedPartition partition : commit.partitions()) {
      sum += partition.prefetchOffsets();
    }
    prefetchResult += sum;
    for (int index = 0; index < commit.partitions().length; index++) {
      commit.partitions()[index].confirmOffsets(commit.endOffsets()[index]);
      context.effects.advancedPartitions.add(commit.partitions()[index]);
    }
    context.batchIndex.publishEntries();
    walCommits.confirmCommits(committer.getConfirmedCommitSequence());
    context.effects.addEffect(LogEffects.Kind.COMMITS_RESOLVED);
    checkpointer.onDataConfirmed();
    releaseCapacity();
  }

  boolean hasCapacity(int entrySizeBytes, boolean fromCoordinator) {
    return !checkpointer.isStateRingNearlyFull()
        && (fromCoordinator || !(runListsFull || hotCache.isExhausted()))
        && committer.canAllocate(
            entrySizeBytes, fromCoordinator ? 0 : ring.segmentCount() / RESERVE_DIVISOR);
  }

  private boolean isLevelActive(int level) {
    if (featureLevel < level) {
      featureLevel = ActiveFeatureLevel.getLevel(context.getView().entries());
    }
    return featureLevel >= level;
  }

  private void releaseCapacity() {
    committer.trimSegments(
        Math.min(
            firstNeededSegmentNumber,
            ring.getSegmentNumber(checkpointer.getConfirmedScanPosition())));
    if (appendRefused && hasCapacity(1, true)) {
      appendRefused = false;
      context.effects.addEffect(LogEffects.Kind.CAPACITY_AVAILABLE);
    }
  }
}
