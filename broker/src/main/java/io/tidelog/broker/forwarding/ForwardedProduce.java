package io.tidelog.broker.forwarding;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidelog.broker.compatibility.ClientProfile;
import io.tidelog.broker.forwarding.PooledProducer.Sequence;
import io.tidelog.broker.partition.WireTopic;
import io.tidelog.broker.partition.WireTopicTable;
import io.tidelog.broker.produce.SequencePolicy;
import io.tidelog.broker.protocol.WireReader;
import io.tidelog.history.api.RecordBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;

/**
 * A client's Produce request, divided into its batches. The owners validate them. Confined to the
 * forwarding loop once it has been submitted, except for its volatile fields and its future.
 */
final class ForwardedProduce {
  private static final short FIRST_LOG_START_OFFSET_VERSION = 5;
  private static final short FIRST_RECORD_ERROR_VERSION = 8;
  private static final int MAX_BATCH_COUNT = 1 << 16;
  private static final long MIN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  /** A partition's part of a response, without its tagged fields. */
  record Result(Errors error, byte[] bytes) {
    Result withError(Errors replacement) {
      return new Result(
          replacement,
          ByteBuffer.wrap(bytes.clone()).putShort(Integer.BYTES, replacement.code()).array());
    }

    long getBaseOffset() {
      return ByteBuffer.wrap(bytes).getLong(Integer.BYTES + Short.BYTES);
    }
  }

  /** The records for one partition. */
  final class Batch {
    final WireTopic topic;
    final int partitionIndex;
    final long partitionId;
    private final int position;
    private final int sizeBytes;

    /** Whether an attempt had an unknown outcome. */
    boolean mayBeStored;

    /** That of the latest attempt. */
    int routedLeaderEpoch;

    /** Why the latest attempt failed. */
    Errors error = Errors.NOT_LEADER_OR_FOLLOWER;

    /** Replaces the client's producer fields. */
    @Nullable Sequence assignedSequence;

    private byte @Nullable [] resultBytes;

    // What the client sent, while the batch has an assigned sequence.
    private short clientEpoch;
    private int clientSequence;

    private Batch(WireTopic topic, int partitionIndex, int position, int sizeBytes) {
      this.topic = topic;
      this.partitionIndex = partitionIndex;
      this.position = position;
      this.sizeBytes = sizeBytes;
      partitionId = topic.getPartitionId(partitionIndex);
    }

    ForwardedProduce getRequest() {
      return ForwardedProduce.this;
    }

    boolean isIdempotent() {
      return sizeBytes >= RecordBatches.HEADER_SIZE_BYTES
          && RecordBatches.getProducerId(bytes, position) >= 0
          && RecordBatches.getBaseSequence(bytes, position) >= 0;
    }

    /** Anything but one batch without a producer id stays unchanged, for the owner to validate. */
    boolean needsSequence() {
      return partitionId >= 0
          && transactionalId == null
          && sizeBytes >= RecordBatches.HEADER_SIZE_BYTES
          && RecordBatches.getSizeBytes(bytes, position) == sizeBytes
          && bytes.getByte(position + RecordBatches.MAGIC_OFFSET) == RecordBatch.MAGIC_VALUE_V2
          && RecordBatches.getProducerId(bytes, position) == RecordBatch.NO_PRODUCER_ID
          && !RecordBatches.isTransactional(bytes, position)
          && getOffsetCount() > 0
          && getOffsetCount() <= PooledProducer.MAX_SEQUENCE;
    }

    int getOffsetCount() {
      return RecordBatches.getOffsetCount(bytes, position);
    }

    void assignSequence(Sequence sequence) {
      clientEpoch = RecordBatches.getProducerEpoch(bytes, position);
      clientSequence = RecordBatches.getBaseSequence(bytes, position);
      assignedSequence = sequence;
      RecordBatches.replaceProducerFields(
          bytes,
          position,
          sequence.epoch().producerId,
          sequence.epoch().producerEpoch,
          sequence.baseSequence());
    }

    boolean hasAssignedSequence() {
      return assignedSequence != null;
    }

    /** Returns what an owner's DUPLICATE_SEQUENCE_NUMBER means for the client. */
    Errors translateDuplicate(long baseOffset) {
      if (hasAssignedSequence()) {
        return Errors.NONE;
      }
      // Without an offset, the owner could compare the records only at sequence 0.
      int sequence = RecordBatches.getBaseSequence(bytes, position);
      return baseOffset < 0 && sequence > 0 && SequencePolicy.mayReuseSequence(client, sequence)
          ? Errors.OUT_OF_ORDER_SEQUENCE_NUMBER
          : Errors.DUPLICATE_SEQUENCE_NUMBER;
    }

    /** The batch must not be stored with that sequence. */
    void removeAssignedSequence() {
      RecordBatches.replaceProducerFields(
          bytes, position, RecordBatch.NO_PRODUCER_ID, clientEpoch, clientSequence);
      assignedSequence = null;
      mayBeStored = false;
      error = Errors.NOT_LEADER_OR_FOLLOWER;
    }

    /** Without {@code ownerResult}, the client gets the error of the latest attempt. */
    void completeBatch(@Nullable Result ownerResult) {
      if (ownerResult != null) {
        error = ownerResult.error();
        resultBytes = ownerResult.bytes();
      } else if (mayBeStored) {
        // Clients take NOT_LEADER_OR_FOLLOWER to mean that the batch was not stored.
        error = Errors.REQUEST_TIMED_OUT;
      }
      completedCount++;
      completeIfDone();
    }
  }

  final RequestHeader header;
  final @Nullable String transactionalId;
  final short acks;
  final long arrivalNs;
  final List<Batch> batches = new ArrayList<>();
  final CompletableFuture<Void> completion = new CompletableFuture<>();

  /** Whether the client has disconnected, and may repeat the request on another connection. */
  volatile boolean cancelled;

  /** When the response was written, which also waits for those of earlier requests. */
  volatile OptionalLong responseTimeNs = OptionalLong.empty();

  private final ClientProfile client;
  private final long timeoutNs;
  private final ByteBuf bytes;
  private int completedCount;

  /**
   * Parses the body at which {@code reader} is positioned, and keeps its bytes until completion.
   */
  ForwardedProduce(
      RequestHeader header,
      WireReader reader,
      WireTopicTable topics,
      ClientProfile client,
      long nowNs) {
    this.client = client;
    this.header = header;
    transactionalId = reader.readNullableString();
    acks = reader.readShort();
    arrivalNs = nowNs;
    timeoutNs =
        Math.max(
            TimeUnit.MILLISECONDS.toNanos(reader.readInt()),
            acks == 0 ? PartitionOutages.MAX_HOLD_NS : MIN_TIMEOUT_NS);
    int topicCount = reader.readCount(MAX_BATCH_COUNT);
    for (int topicIndex = 0; topicIndex < topicCount; topicIndex++) {
      WireTopic topic = topics.readTopic(reader, header.apiVersion());
      int partitionCount = reader.readCount(MAX_BATCH_COUNT - batches.size());
      reader.checkElementCount(topicCount + batches.size() + partitionCount);
      for (; partitionCount > 0; partitionCount--) {
        int partitionIndex = reader.readInt();
        int sizeBytes = Math.max(0, reader.readLength());
        batches.add(
            new Batch(
                topic,
                partitionIndex,
                reader.skipBytes(sizeBytes) - reader.getStartIndex(),
                sizeBytes));
        reader.skipTaggedFields();
      }
      reader.skipTaggedFields();
    }
    reader.skipTaggedFields();
    ByteBuf source = reader.getBuffer().slice(reader.getStartIndex(), reader.getSizeBytes());
    // A small request must not retain a large buffer while it is held.
    bytes = source.capacity() < reader.getBuffer().capacity() / 2 ? source.copy() : source.retain();
  }

  /** With acks=0, the timeout applies to each attempt, since the client never learns of it. */
  long getRemainingNs(long nowNs) {
    return acks == 0 ? timeoutNs : timeoutNs - (nowNs - arrivalNs);
  }

  void completeIfDone() {
    if (completedCount == batches.size()) {
      bytes.release();
      completion.complete(null);
    }
  }

  /**
   * Encodes a request with some of the batches. Without a response, a refusal would be invisible.
   */
  ByteBuf encodeRequest(List<Batch> selected, int correlationId, int timeoutMs) {
    FrameBuilder builder = FrameBuilder.beginRequest(header, correlationId);
    builder.writer.writeString(transactionalId);
    builder.buffer.writeShort(acks == 0 ? 1 : acks).writeInt(timeoutMs);
    builder.writeTopics(
        selected,
        batch -> batch.topic,
        batch -> {
          builder.buffer.writeInt(batch.partitionIndex);
          builder.writer.writeLength(batch.sizeBytes);
          builder.writeBytes(bytes, batch.position, batch.sizeBytes);
        });
    builder.writer.writeTaggedFieldCount(0);
    return builder.buildFrame();
  }

  /** Parses and releases an owner's response. */
  List<Result> parseResults(ByteBuf frame, int batchCount) {
    try {
      WireReader reader = ResponseReader.openResponse(frame, header);
      return ResponseReader.readPartitions(
          reader, header.apiVersion(), batchCount, () -> readResult(reader));
    } finally {
      frame.release();
    }
  }

  /** Counts the batches that failed at this broker. Follows {@link #completion}, on any thread. */
  long countUnansweredBatches() {
    return batches.stream().filter(batch -> batch.resultBytes == null).count();
  }

  /** Follows {@link #completion}, on any thread. */
  ByteBuf encodeResponse(int throttleMs) {
    FrameBuilder builder = FrameBuilder.beginResponse(header);
    builder.writeTopics(batches, batch -> batch.topic, batch -> writeResult(builder, batch));
    builder.buffer.writeInt(throttleMs);
    builder.writer.writeTaggedFieldCount(0);
    return builder.buildFrame();
  }

  private Result readResult(WireReader reader) {
    int startIndex = reader.skipBytes(Integer.BYTES);
    Errors error = Errors.forCode(reader.readShort());
    reader.skipBytes(getOffsetFieldCount() * Long.BYTES);
    if (header.apiVersion() >= FIRST_RECORD_ERROR_VERSION) {
      for (int errorCount = reader.readLength(); errorCount > 0; errorCount--) {
        reader.skipBytes(Integer.BYTES);
        reader.skipNullableString();
        reader.skipTaggedFields();
      }
      reader.skipNullableString();
    }
    return new Result(
        error,
        ByteBufUtil.getBytes(reader.getBuffer(), startIndex, reader.skipBytes(0) - startIndex));
  }

  private void writeResult(FrameBuilder builder, Batch batch) {
    if (batch.resultBytes != null) {
      builder.buffer.writeBytes(batch.resultBytes);
      return;
    }
    builder.buffer.writeInt(batch.partitionIndex).writeShort(batch.error.code());
    for (int index = 0; index < getOffsetFieldCount(); index++) {
      builder.buffer.writeLong(-1);
    }
    if (header.apiVersion() >= FIRST_RECORD_ERROR_VERSION) {
      builder.writer.writeLength(0);
      builder.writer.writeString(null);
    }
  }

  /** Counts the base offset, the append time and the log start offset. */
  private int getOffsetFieldCount() {
    return header.apiVersion() >= FIRST_LOG_START_OFFSET_VERSION ? 3 : 2;
  }
}
