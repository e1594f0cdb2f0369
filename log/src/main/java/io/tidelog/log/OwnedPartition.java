package io.tidelog.log;

import io.netty.buffer.ByteBuf;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.api.TimestampedOffset;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.KeyedRecord;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.ProducerDescription;
import io.tidelog.log.state.PartitionState;
import io.tidelog.metadata.history.RetentionPolicy;
import io.tidelog.metadata.model.AbortedTransaction;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link LeaderPartition} over an incoming or open tail of a WAL that this broker writes. Guarded
 * by the log's lock.
 */
final class OwnedPartition implements LeaderPartition {
  private final LogContext context;
  private final WalAppender appender;
  private final WalTail tail;
  private final PartitionState state;
  private Status status = Status.PAUSED;
  private long logStartOffset;
  private @Nullable Object attachment;

  OwnedPartition(LogContext context, WalAppender appender, WalTail tail) {
    this.context = context;
    this.appender = appender;
    this.tail = tail;
    this.state = tail.state;
  }

  WalTail getTail() {
    return tail;
  }

  /** Returns whether anything changed. */
  boolean updateStatus(Status newStatus, long newLogStartOffset) {
    boolean changed = status != newStatus || logStartOffset != newLogStartOffset;
    status = newStatus;
    logStartOffset = newLogStartOffset;
    return changed;
  }

  void close() {
    status = Status.CLOSED;
  }

  @Override
  public long getPartitionId() {
    return tail.key.partitionId();
  }

  @Override
  public int getLeaderEpoch() {
    return tail.key.leaderEpoch();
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
    return state.getHighWatermark();
  }

  @Override
  public long getLastStableOffset() {
    return Math.max(logStartOffset, state.getLastStableOffset());
  }

  @Override
  public long getUnuploadedBytes() {
    return tail.getUnuploadedBytes();
  }

  @Override
  public @Nullable Object getAttachment() {
    return attachment;
  }

  @Override
  public void setAttachment(Object attachment) {
    this.attachment = attachment;
  }

  @Override
  public long prefetchState(long producerId) {
    return tail.getCachedEndOffset()
        + state.getLastStableOffset()
        + (producerId < 0 ? 0 : state.getProducerEpoch(producerId));
  }

  @Override
  public void appendBatch(
      ByteBuf source, int batchIndex, int batchSizeBytes, boolean oldest, AppendResult result) {
    if (status != Status.ACTIVE) {
      throw new IllegalStateException(
          "Append to %s, whose status is %s".formatted(tail.key, status));
    }
    appender.appendBatch(tail, source, batchIndex, batchSizeBytes, oldest, result);
  }

  @Override
  public long readHot(
      long offset, long endOffset, int maxBytes, boolean allowOversize, ByteBuf output) {
    // Key compaction rewrites only objects, so the cache may still have records that it removed.
    if (offset < tail.getUploadedOffset()
        && RetentionPolicy.of(context.getView().findTopic(getPartitionId())).compacted()) {
      return -1;
    }
    return tail.readHot(offset, endOffset, maxBytes, allowOversize, output);
  }

  @Override
  public List<AbortedTransaction> getAbortedTransactions(long startOffset, long endOffset) {
    return state.getAbortedTransactions(startOffset, endOffset);
  }

  @Override
  public CompletableFuture<ReadResult> readCold(long offset, long endOffset, int maxBytes) {
    return new ChainReader(context, this).readBatches(offset, endOffset, maxBytes);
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
  public int getKeyedValueSizeBytes(byte[] key) {
    return state.getKeyedValueSizeBytes(key);
  }
}
