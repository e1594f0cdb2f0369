package io.tidelog.link.relay;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.metadata.model.Topic;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/** A copy of a client's batch on its way to the source. Thread-safe. */
public final class RelayedBatch {
  final Topic topic;
  final long partitionId;
  final long producerId;

  /** The batches of one partition that have equal keys are sent one at a time, in order. */
  final Object orderKey;

  /** Whether the source may lack an earlier batch of its producer, once it has this one. */
  final boolean lacksHistory;

  /** Whether the source has acknowledged it. */
  private final AtomicBoolean stored = new AtomicBoolean();

  /** The same of the batch with the preceding sequence, if the copy lacks that one. */
  private final @Nullable AtomicBoolean predecessorStored;

  final Consumer<RelayResult> onResponse;
  private final byte[] bytes;
  private final long digest;
  private final long deadlineNs;
  private volatile boolean cancelled;

  /**
   * Copies the batch.
   *
   * @param predecessor must be stored before this batch is sent
   * @param onResponse runs at most once, on the source client's scheduler
   */
  public RelayedBatch(
      Topic topic,
      long partitionId,
      RelayRequest request,
      @Nullable RelayedBatch predecessor,
      boolean lacksHistory,
      Consumer<RelayResult> onResponse) {
    this.topic = topic;
    this.partitionId = partitionId;
    this.onResponse = onResponse;
    deadlineNs = request.deadlineNs();
    bytes = new byte[RecordBatches.getSizeBytes(request.buffer(), request.batchIndex())];
    request.buffer().getBytes(request.batchIndex(), bytes);
    ByteBuf batch = Unpooled.wrappedBuffer(bytes);
    RecordBatches.clearLogAppendTime(batch, 0);
    producerId = RecordBatches.getProducerId(batch, 0);
    orderKey = producerId < 0 ? request.connection() : producerId;
    this.lacksHistory = predecessor == null ? lacksHistory : predecessor.lacksHistory;
    predecessorStored = predecessor == null ? null : predecessor.stored;
    digest = request.digest();
  }

  public ByteBuf getBatch() {
    return Unpooled.wrappedBuffer(bytes);
  }

  public long getDigest() {
    return digest;
  }

  void markAsStored() {
    stored.set(true);
  }

  /** Valid once the earlier batches of its queue have ended. */
  boolean lacksPredecessor() {
    return predecessorStored != null && !predecessorStored.get();
  }

  public int getSizeBytes() {
    return bytes.length;
  }

  public long getDeadlineNs() {
    return deadlineNs;
  }

  /** Keeps the batch from being sent, or sent again. */
  public void cancel() {
    cancelled = true;
  }

  boolean isCancelled() {
    return cancelled;
  }

  MemoryRecords getRecords() {
    return MemoryRecords.readableRecords(ByteBuffer.wrap(bytes));
  }
}
