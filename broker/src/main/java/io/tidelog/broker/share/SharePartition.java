package io.tidelog.broker.share;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.control.TopicLookup;
import io.tidelog.history.api.TimestampedOffset;
import io.tidelog.log.api.ReadablePartition;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.InvalidRecordStateException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.group.ShareGroupAutoOffsetResetStrategy;
import org.apache.kafka.coordinator.group.ShareState;
import org.apache.kafka.coordinator.group.ShareStateCoordinator.Outcome;
import org.apache.kafka.coordinator.group.ShareStateCoordinator.Update;
import org.jspecify.annotations.Nullable;

/**
 * One share group's use of one owned partition, during one claim of its stored state. It claims the
 * state, stores its start offset if it has none, and only then delivers. Any refusal of a write
 * closes it for good, and the next fetch starts again from the stored state. Guarded by the share
 * lock.
 */
final class SharePartition {
  /**
   * With the call in progress, an acknowledgement is answered within a client's timeout of 30 s.
   */
  private static final long WRITE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(15);

  /** How long an idle partition may miss that an administrator has reset its state. */
  private static final long VERIFICATION_INTERVAL_NS = TimeUnit.SECONDS.toNanos(20);

  final PartitionKey key;
  final ReadablePartition log;
  final ActiveGroup group;

  /** The sessions that fetch this partition, of which the first was served longest ago. */
  final SequencedSet<ShareSession> sessions = new LinkedHashSet<>();

  private final ShareContext context;
  private final BatchSource source;
  private final Consumer<SharePartition> changeListener;

  private long claimId = ShareState.NO_CLAIM;
  private long sequence;
  private @Nullable DeliveryWindow window;
  private boolean started;
  private long reportedChangeCount;
  private @Nullable Errors closeReason;
  private @Nullable CompletableFuture<?> offsetLookup;

  private @Nullable Write nextWrite;
  private @Nullable Write runningWrite;
  private long lastWriteNs;

  /** Covers all that changed before it began. */
  private record Write(CompletableFuture<Errors> result, long deadlineNs) {}

  /** {@code changeListener} is told when a waiting fetch may be able to continue. */
  SharePartition(
      ShareContext context,
      ActiveGroup group,
      PartitionKey key,
      ReadablePartition log,
      Consumer<SharePartition> changeListener) {
    this.context = context;
    this.group = group;
    this.key = key;
    this.log = log;
    this.changeListener = changeListener;
    source = new BatchSource(context, log, () -> changeListener.accept(this));
    var _ = requestWrite();
  }

  /** Returns null until the partition is closed. */
  @Nullable Errors findCloseReason() {
    if (closeReason == null && log.getStatus() == ReadablePartition.Status.CLOSED) {
      close(Errors.NOT_LEADER_OR_FOLLOWER);
    }
    return closeReason;
  }

  boolean isUnused() {
    return sessions.isEmpty()
        && (window == null || (nextWrite == null && runningWrite == null && !window.hasLocks()));
  }

  boolean isStarted() {
    return started;
  }

  /** Returns whether {@link #acquireRecords} may find records, or has to read some. */
  boolean hasAvailableRecords() {
    return findAvailableRange(0, getLimitOffset()) != null;
  }

  /** Returns the size of the records that could be acquired, or at least {@code enoughBytes}. */
  int measureAvailableBytes(int enoughBytes) {
    long limitOffset = getLimitOffset();
    DeliveryWindow.AvailableRange range = findAvailableRange(0, limitOffset);
    return range == null ? 0 : source.measureBytes(range.startOffset(), limitOffset, enoughBytes);
  }

  /** Adds to {@code acquisition} what is in memory, and starts to read what is not. */
  void acquireRecords(Acquisition acquisition) {
    long limitOffset = getLimitOffset();
    DeliveryWindow.AvailableRange range = findAvailableRange(0, limitOffset);
    if (range == null) {
      return;
    }
    DeliveryWindow current = requireNonNull(window);
    ShareGroupPolicy policy = group.getPolicy();
    long nowNs = context.scheduler().getTimeNs();
    source.releaseChunks(nowNs, range.startOffset());
    int previousBytes = acquisition.getSizeBytes();
    while (range != null && acquisition.admitsRange(key, range, policy)) {
      StoredBatch.Sequence batches =
          source.readBatches(
              range.startOffset(),
              acquisition.getExpectedEndOffset(range),
              limitOffset,
              acquisition.getAvailableBytes(),
              policy.readCommitted());
      if (batches == null) {
        break;
      }
      long nextOffset =
          acquisition.acquireRange(key, current, range, batches, limitOffset, policy, nowNs);
      range = nextOffset > range.startOffset() ? findAvailableRange(nextOffset, limitOffset) : null;
    }
    context.hotReader().unpinSegments();
    if (log.getStatus() == ReadablePartition.Status.ACTIVE) {
      context.hotReader().recordFetch(log.getSlot(), acquisition.getSizeBytes() - previousBytes);
    }
    reportChanges();
  }

  /** Completes once the acknowledgements are durable. Throws if they are invalid. */
  CompletableFuture<Errors> acknowledgeRecords(
      String memberId, List<DeliveryWindow.Acknowledgement> acknowledgements) {
    if (window == null || !started) {
      throw createUnknownLockError();
    }
    window.acknowledgeOffsets(
        acknowledgements, memberId, context.scheduler().getTimeNs(), group.getPolicy());
    reportChanges();
    return requestWrite();
  }

  static InvalidRecordStateException createUnknownLockError() {
    return new InvalidRecordStateException(
        "The member has no lock in this partition, which may have moved.");
  }

  /** Counts a failed delivery for each record of a member that has left. */
  void releaseRecords(String memberId) {
    if (window != null && isServing()) {
      window.releaseLocks(memberId, group.getPolicy());
      reportChanges();
    }
  }

  void runPeriodicCheck(long nowNs) {
    if (nextWrite != null && nowNs - nextWrite.deadlineNs() > 0) {
      Write expired = nextWrite;
      nextWrite = null;
      var _ = requestWrite();
      expired.result().complete(Errors.COORDINATOR_NOT_AVAILABLE);
    }
    source.releaseChunks(nowNs, 0);
    if (window != null && isServing()) {
      window.expireLocks(nowNs, group.getPolicy());
      reportChanges();
      if (nowNs - lastWriteNs > VERIFICATION_INTERVAL_NS && runningWrite == null) {
        var _ = requestWrite();
      }
    }
  }

  /** Completes with NONE once the current state is stored, which proves that the claim is valid. */
  CompletableFuture<Errors> requestWrite() {
    if (closeReason != null) {
      return CompletableFuture.completedFuture(closeReason);
    }
    if (nextWrite == null) {
      nextWrite =
          new Write(new CompletableFuture<>(), context.scheduler().getTimeNs() + WRITE_TIMEOUT_NS);
      group.writer.addPartition(this);
    }
    return nextWrite.result();
  }

  /** Returns null if there is nothing to write. Otherwise {@link #endWrite} must follow. */
  @Nullable Update beginWrite() {
    if (nextWrite == null) {
      return null;
    }
    runningWrite = nextWrite;
    nextWrite = null;
    ShareState state =
        window == null
            ? ShareState.createInitial(log.getLeaderEpoch(), ShareState.NO_OFFSET)
            : new ShareState(
                log.getLeaderEpoch(),
                claimId,
                ++sequence,
                window.getStartOffset(),
                window.countCompletedOffsets(),
                window.encodeRuns());
    return new Update(TopicLookup.fromKafkaId(key.topicId()), key.partitionIndex(), state);
  }

  void endWrite(Outcome outcome) {
    CompletableFuture<Errors> result = requireNonNull(runningWrite).result();
    long deadlineNs = runningWrite.deadlineNs();
    runningWrite = null;
    Errors error = Errors.forCode(outcome.errorCode());
    switch (error) {
      case NONE -> {
        lastWriteNs = context.scheduler().getTimeNs();
        if (outcome.claimedState() != null) {
          applyClaim(outcome.claimedState());
        } else if (!started) {
          started = true;
          changeListener.accept(this);
        }
      }
      case COORDINATOR_NOT_AVAILABLE, THROTTLING_QUOTA_EXCEEDED -> {
        CompletableFuture<Errors> retry = requestWrite();
        if (error == Errors.COORDINATOR_NOT_AVAILABLE
            && context.scheduler().getTimeNs() - deadlineNs < 0) {
          // Everyone who waits for the next write then waits with the earlier deadline.
          var _ = retry.thenAccept(result::complete);
          nextWrite = nextWrite == null ? null : new Write(retry, deadlineNs);
          return;
        }
      }
      case UNKNOWN_TOPIC_OR_PARTITION -> close(error);
      default -> {
        error = Errors.NOT_LEADER_OR_FOLLOWER;
        close(error);
      }
    }
    result.complete(error);
  }

  /** Discards what is not stored. A write in progress still reports its outcome. */
  void close(Errors reason) {
    if (closeReason != null) {
      return;
    }
    closeReason = reason;
    source.close();
    if (offsetLookup != null) {
      offsetLookup.cancel(false);
    }
    changeListener.accept(this);
    Write abandoned = nextWrite;
    nextWrite = null;
    if (abandoned != null) {
      abandoned.result().complete(reason);
    }
  }

  private boolean isServing() {
    return started && closeReason == null && log.getStatus() == ReadablePartition.Status.ACTIVE;
  }

  private long getLimitOffset() {
    return group.getPolicy().readCommitted() ? log.getLastStableOffset() : log.getHighWatermark();
  }

  private DeliveryWindow.@Nullable AvailableRange findAvailableRange(
      long minOffset, long limitOffset) {
    if (window == null || !isServing()) {
      return null;
    }
    window.skipOffsets(0, log.getLogStartOffset());
    DeliveryWindow.AvailableRange range = window.findAvailableRange(minOffset, group.getPolicy());
    return range == null || range.startOffset() >= limitOffset ? null : range;
  }

  private void reportChanges() {
    long changeCount = requireNonNull(window).getChangeCount();
    if (changeCount != reportedChangeCount) {
      reportedChangeCount = changeCount;
      var _ = requestWrite();
      changeListener.accept(this);
    }
  }

  private void applyClaim(ShareState state) {
    claimId = state.claimId();
    if (state.startOffset() >= 0) {
      window = new DeliveryWindow(state.startOffset(), state.runs());
      reportedChangeCount = window.getChangeCount();
      started = true;
      changeListener.accept(this);
      return;
    }
    ShareGroupAutoOffsetResetStrategy reset = group.getPolicy().offsetReset();
    long highWatermark = log.getHighWatermark();
    switch (reset.type()) {
      case EARLIEST -> setFirstOffset(log.getLogStartOffset());
      case LATEST -> setFirstOffset(highWatermark);
      case BY_DURATION -> {
        var lookup = log.findOffset(group.getPolicy().computeResetTimestamp());
        offsetLookup = lookup;
        context
            .scheduler()
            .onCompletion(
                lookup,
                match -> setFirstOffset(match.map(TimestampedOffset::offset).orElse(highWatermark)),
                _ -> close(Errors.OFFSET_NOT_AVAILABLE));
      }
    }
  }

  /** A later owner would choose a higher offset, so this one must be stored before any delivery. */
  private void setFirstOffset(long offset) {
    window = new DeliveryWindow(offset, new byte[0]);
    var _ = requestWrite();
  }
}
