package io.tidelog.log;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.api.TimestampedOffset;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.KeyedRecord;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.ProducerDescription;
import io.tidelog.log.state.PartitionState;
import io.tidelog.metadata.model.AbortedTransaction;
import io.tidelog.metadata.model.LostRange;
import io.tidelog.metadata.model.OpenTransaction;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionLoad;
import io.tidelog.metadata.model.Topic;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link LeaderPartition} over an incoming or open tail of a WAL that this broker writes. Only
 * the log's thread changes it, and it publishes what readers need in volatile fields.
 */
final class OwnedPartition implements LeaderPartition {
  private static final AtomicLongFieldUpdater<OwnedPartition> FETCHED_BYTES =
      AtomicLongFieldUpdater.newUpdater(OwnedPartition.class, "fetchedBytes");

  /**
   * With more aborted transactions, which count against the producer budget, uploaded batches are
   * read from the objects.
   */
  private static final int MAX_CACHED_ABORTED_COUNT = 32;

  private final LogContext context;
  private final WalAppender appender;
  private final WalTail tail;
  private final PartitionState state;
  private final HotCache hotCache;
  private final long partitionId;
  private final int leaderEpoch;

  private volatile Status status = Status.PAUSED;
  private volatile long pauseStartNs;
  private volatile long logStartOffset;
  private volatile List<LostRange> lostRanges = List.of();
  private volatile long minHotOffset;
  private volatile long lastEntryId;
  private volatile long highWatermark;
  private volatile long lastStableOffset;

  /** The commit of the last append. */
  private long lastCommitSequence;

  // The traffic since takeLoad.
  private long appendedBytes;
  private long appendedBatchCount;
  private volatile long fetchedBytes;
  private boolean hasHadTraffic;

  OwnedPartition(LogContext context, WalAppender appender, WalTail tail) {
    this.context = context;
    this.appender = appender;
    this.tail = tail;
    this.state = tail.state;
    hotCache = appender.getHotCache();
    partitionId = tail.key.partitionId();
    leaderEpoch = tail.key.leaderEpoch();
    pauseStartNs = context.scheduler.getTimeNs();
    publishOffsets();
  }

  WalTail getTail() {
    return tail;
  }

  HotCache getHotCache() {
    return hotCache;
  }

  long getMinHotOffset() {
    return minHotOffset;
  }

  /** Returns an entry of the {@link BatchIndex} from which every confirmed batch is linked. */
  long getLastEntryId() {
    return lastEntryId;
  }

  /** Loads the first, a middle and the last field in the object's layout. */
  long prefetchFields() {
    return partitionId + fetchedBytes + lostRanges.size();
  }

  long getEndOffset() {
    return state.getEndOffset();
  }

  /** Counts an append, and returns whether it is the first with {@code commitSequence}. */
  boolean recordAppend(int sizeBytes, long commitSequence) {
    appendedBytes += sizeBytes;
    appendedBatchCount++;
    boolean first = lastCommitSequence != commitSequence;
    lastCommitSequence = commitSequence;
    return first;
  }

  /** Loads what {@link #confirmOffsets} needs. */
  long prefetchOffsets() {
    return highWatermark + state.getLastStableOffset() + tail.hotBatches.getLastEntryId();
  }

  void confirmOffsets(long confirmedOffset) {
    state.confirmOffsets(confirmedOffset);
    publishOffsets();
  }

  /** Returns the rates since the previous call, or null if no client has used the partition. */
  @Nullable PartitionLoad takeLoad(long elapsedMs) {
    hasHadTraffic |= appendedBytes > 0 || fetchedBytes > 0;
    if (!hasHadTraffic) {
      return null;
    }
    var load =
        new PartitionLoad(
            partitionId,
            appendedBytes * 1000 / elapsedMs,
            FETCHED_BYTES.getAndSet(this, 0) * 1000 / elapsedMs,
            Math.ceilDiv(appendedBatchCount * 1000, elapsedMs));
    appendedBytes = 0;
    appendedBatchCount = 0;
    return load;
  }

  /** Follows the view, and returns whether the status or logStartOffset changed. */
  boolean updateStatus(Status newStatus, @Nullable Partition partition) {
    long newLogStartOffset = partition == null ? 0 : partition.logStartOffset();
    boolean changed = status != newStatus || logStartOffset != newLogStartOffset;
    if (partition != null && tail.isLast()) {
      limitHotReads(partition);
      lostRanges = partition.lostRanges();
    }
    if (status != newStatus) {
      pauseStartNs = context.scheduler.getTimeNs();
    }
    logStartOffset = newLogStartOffset;
    status = newStatus;
    return changed;
  }

  private void limitHotReads(Partition partition) {
    // Key compaction rewrites only objects, so the cache may still have records that it removed.
    if (minHotOffset < tail.getUploadedOffset()
        && requireNonNull(context.getView().findTopic(partitionId)).mayBeCompacted()) {
      minHotOffset = tail.getUploadedOffset();
    }
    long uploadedOffset = partition.tails().getFirst().startOffset();
    if (state.getAbortedTransactionCount() > MAX_CACHED_ABORTED_COUNT
        && minHotOffset < uploadedOffset) {
      minHotOffset = uploadedOffset;
    }
    if (state.getAbortedTransactionCount() > 0) {
      state.removeAbortedTransactions(
          Math.min(
              uploadedOffset,
              Math.max(minHotOffset, hotCache.getFirstCachedOffset(tail.hotBatches))));
    }
  }

  private void publishOffsets() {
    lastEntryId = tail.hotBatches.getLastEntryId();
    highWatermark = state.getHighWatermark();
    lastStableOffset = state.getLastStableOffset();
  }

  void close() {
    status = Status.CLOSED;
  }

  @Override
  public long getPartitionId() {
    return partitionId;
  }

  @Override
  public int getLeaderEpoch() {
    return leaderEpoch;
  }

  @Override
  public Status getStatus() {
    return status;
  }

  @Override
  public long getLogStartOffset() {
    return logStartOffset;
  }

  @Override
  public long getHighWatermark() {
    return highWatermark;
  }

  @Override
  public long getLastStableOffset() {
    return Math.max(logStartOffset, lastStableOffset);
  }

  @Override
  public long getUnuploadedBytes() {
    return tail.getUnuploadedBytes();
  }

  @Override
  public long getPauseStartNs() {
    return pauseStartNs;
  }

  @Override
  public void recordFetch(int sizeBytes) {
    FETCHED_BYTES.addAndGet(this, sizeBytes);
  }

  @Override
  public long prefetchState(int step, long producerId) {
    return switch (step) {
      case 0 -> prefetchFields() + tail.getUploadedOffset() + state.getEndOffset();
      case 1 ->
          tail.hotBatches.getLastEntryId() + tail.prefetchRuns() + state.getProducerSizeBytes();
      default -> state.prefetchProducer(producerId);
    };
  }

  @Override
  public void appendBatch(
      ByteBuf source,
      int batchIndex,
      int batchSizeBytes,
      boolean oldest,
      long digest,
      AppendResult result) {
    if (status != Status.ACTIVE) {
      throw new IllegalStateException(
          "Append to %s, whose status is %s".formatted(tail.key, status));
    }
    appender.appendBatch(this, source, batchIndex, batchSizeBytes, oldest, digest, result);
  }

  @Override
  public List<AbortedTransaction> getAbortedTransactions(long startOffset, long endOffset) {
    return state.getAbortedTransactions(startOffset, endOffset);
  }

  @Override
  public CompletableFuture<ReadResult> readCold(
      long offset, long endOffset, int maxBytes, IntPredicate reservation) {
    return new ChainReader(context, this).readBatches(offset, endOffset, maxBytes, reservation);
  }

  @Override
  public CompletableFuture<Optional<TimestampedOffset>> findOffset(long timestamp) {
    return new ChainReader(context, this).findOffset(timestamp);
  }

  @Override
  public CompletableFuture<Optional<TimestampedOffset>> findMaxTimestamp() {
    return new ChainReader(context, this).findOffset(RecordBatches.HIGHEST_TIMESTAMP);
  }

  @Override
  public boolean hasOpenTransaction(long producerId, short producerEpoch) {
    return state.hasOpenTransaction(producerId, producerEpoch);
  }

  @Override
  public short getProducerEpoch(long producerId) {
    return state.getProducerEpoch(producerId);
  }

  @Override
  public int getCoordinatorEpoch(long producerId) {
    return state.getCoordinatorEpoch(producerId);
  }

  @Override
  public List<ProducerDescription> describeProducers() {
    return state.describeProducers(context.scheduler.getWallTimeMs());
  }

  @Override
  public Supplier<List<KeyedRecord>> copyKeyedRecords() {
    return state.copyKeyedRecords();
  }

  @Override
  public long getKeyedSizeBytes() {
    return state.getKeyedSizeBytes();
  }

  @Override
  public List<OpenTransaction> listOpenTransactions() {
    return state.listOpenTransactions();
  }

  @Override
  public List<LostRange> getLostRanges() {
    return lostRanges;
  }

  @Override
  public boolean isUnspecifiedEpoch(int clientEpoch) {
    Topic topic = clientEpoch == 0 ? context.getView().findTopic(partitionId) : null;
    return clientEpoch < 0 || (topic != null && topic.ignoresEpochZero());
  }
}
