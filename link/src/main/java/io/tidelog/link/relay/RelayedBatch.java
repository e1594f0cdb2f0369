package io.tidelog.link.relay;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.metadata.model.Topic;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** A copy of a client's batch on its way to the source. Thread-safe. */
public final class RelayedBatch {
  final Topic topic;
  final long partitionId;
  final long producerId;

  /** The batches of one partition that have equal keys are sent one at a time, in order. */
  final Object orderKey;

  /** Whether the source either accepts only the producer's next sequence, or this is it. */
  final boolean cannotOvertake;

  /** Whether the source is known to have its producer's sequence 0, if this is not it. */
  final boolean hasFirstSequence;

  final Consumer<RelayResult> onResponse;
  private final byte[] bytes;
  private final long deadlineNs;
  private volatile boolean cancelled;

  /**
   * Copies the batch.
   *
   * @param isProducerKnown whether the source has had a batch of the producer on this partition
   * @param hasFirstSequence whether it has had all of them
   * @param onResponse runs at most once, on the source client's scheduler
   */
  public RelayedBatch(
      Topic topic,
      long partitionId,
      RelayRequest request,
      boolean isProducerKnown,
      boolean hasFirstSequence,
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
    this.hasFirstSequence =
        hasFirstSequence || producerId < 0 || RecordBatches.getBaseSequence(batch, 0) == 0;
    cannotOvertake = this.hasFirstSequence || isProducerKnown || request.oldest();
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
