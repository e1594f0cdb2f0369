package io.tidelog.history.api;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/// Reads the header of a Kafka record batch of format 2 that starts at `index` in a buffer.
///
///     offset  size  field
///          0     8  baseOffset
///          8     4  length           excludes the first 12 bytes
///         12     4  leaderEpoch
///         16     1  magic
///         17     4  checksum         CRC32C of the bytes from offset 21
///         21     2  attributes
///         23     4  lastOffsetDelta
///         27     8  baseTimestamp
///         35     8  maxTimestamp
///         43     8  producerId
///         51     2  producerEpoch
///         53     4  baseSequence
///         57     4  recordCount
public final class RecordBatches {
  public static final int HEADER_SIZE_BYTES = 61;

  /** The timestamp argument of {@link #findOffset} that selects the highest timestamp. */
  public static final long HIGHEST_TIMESTAMP = Long.MIN_VALUE;

  public static final int LENGTH_OFFSET = 8;
  public static final int LEADER_EPOCH_OFFSET = 12;
  public static final int MAGIC_OFFSET = 16;
  public static final int CHECKSUM_OFFSET = 17;
  public static final int ATTRIBUTES_OFFSET = 21;
  public static final int LAST_OFFSET_DELTA_OFFSET = 23;
  public static final int BASE_TIMESTAMP_OFFSET = 27;
  public static final int MAX_TIMESTAMP_OFFSET = 35;
  public static final int PRODUCER_ID_OFFSET = 43;
  public static final int PRODUCER_EPOCH_OFFSET = 51;
  public static final int BASE_SEQUENCE_OFFSET = 53;
  public static final int RECORD_COUNT_OFFSET = 57;

  public static final int LOG_APPEND_TIME_FLAG = 0x08;
  public static final int TRANSACTIONAL_FLAG = 0x10;
  public static final int CONTROL_FLAG = 0x20;
  public static final int DELETE_HORIZON_FLAG = 0x40;

  private RecordBatches() {}

  public static long getBaseOffset(ByteBuf buffer, int index) {
    return buffer.getLong(index);
  }

  /** Returns the size of the whole batch. */
  public static int getSizeBytes(ByteBuf buffer, int index) {
    return buffer.getInt(index + LENGTH_OFFSET) + LEADER_EPOCH_OFFSET;
  }

  public static int getLeaderEpoch(ByteBuf buffer, int index) {
    return buffer.getInt(index + LEADER_EPOCH_OFFSET);
  }

  /** Returns how many offsets the batch spans. */
  public static int getOffsetCount(ByteBuf buffer, int index) {
    return buffer.getInt(index + LAST_OFFSET_DELTA_OFFSET) + 1;
  }

  /** Returns the offset after the batch. */
  public static long getEndOffset(ByteBuf buffer, int index) {
    return getBaseOffset(buffer, index) + getOffsetCount(buffer, index);
  }

  public static long getMaxTimestamp(ByteBuf buffer, int index) {
    return buffer.getLong(index + MAX_TIMESTAMP_OFFSET);
  }

  public static long getProducerId(ByteBuf buffer, int index) {
    return buffer.getLong(index + PRODUCER_ID_OFFSET);
  }

  public static short getProducerEpoch(ByteBuf buffer, int index) {
    return buffer.getShort(index + PRODUCER_EPOCH_OFFSET);
  }

  public static int getBaseSequence(ByteBuf buffer, int index) {
    return buffer.getInt(index + BASE_SEQUENCE_OFFSET);
  }

  /** Also updates the checksum, such that an invalid one stays invalid. */
  public static void replaceProducerFields(
      ByteBuf buffer, int index, long producerId, short producerEpoch, int baseSequence) {
    int checksumError = buffer.getInt(index + CHECKSUM_OFFSET) ^ computeChecksum(buffer, index);
    buffer
        .setLong(index + PRODUCER_ID_OFFSET, producerId)
        .setShort(index + PRODUCER_EPOCH_OFFSET, producerEpoch)
        .setInt(index + BASE_SEQUENCE_OFFSET, baseSequence);
    buffer.setInt(index + CHECKSUM_OFFSET, checksumError ^ computeChecksum(buffer, index));
  }

  /** Undoes a broker's choice of LogAppendTime, except for the maximum timestamp. */
  public static void clearLogAppendTime(ByteBuf buffer, int index) {
    clearFlag(buffer, index, LOG_APPEND_TIME_FLAG);
  }

  /** Removes {@code flag} from the attributes, and updates the checksum. */
  public static void clearFlag(ByteBuf buffer, int index, int flag) {
    short attributes = buffer.getShort(index + ATTRIBUTES_OFFSET);
    if ((attributes & flag) != 0) {
      buffer.setShort(index + ATTRIBUTES_OFFSET, attributes & ~flag);
      buffer.setInt(index + CHECKSUM_OFFSET, computeChecksum(buffer, index));
    }
  }

  private static int computeChecksum(ByteBuf buffer, int index) {
    var checksum = new CRC32C();
    checksum.update(
        buffer.nioBuffer(
            index + ATTRIBUTES_OFFSET, getSizeBytes(buffer, index) - ATTRIBUTES_OFFSET));
    return (int) checksum.getValue();
  }

  public static boolean isTransactional(ByteBuf buffer, int index) {
    return (buffer.getShort(index + ATTRIBUTES_OFFSET) & TRANSACTIONAL_FLAG) != 0;
  }

  public static boolean isControl(ByteBuf buffer, int index) {
    return (buffer.getShort(index + ATTRIBUTES_OFFSET) & CONTROL_FLAG) != 0;
  }

  /** Sets the two fields that the broker assigns, which the checksum does not cover. */
  public static void assignOffset(ByteBuf buffer, int index, long baseOffset, int leaderEpoch) {
    buffer.setLong(index, baseOffset).setInt(index + LEADER_EPOCH_OFFSET, leaderEpoch);
  }

  /** Returns a batch without records, which moves a consumer from its start to its end. */
  public static ByteBuf createEmptyBatch(long startOffset, long endOffset, int leaderEpoch) {
    var batch = ByteBuffer.allocate(HEADER_SIZE_BYTES);
    DefaultRecordBatch.writeEmptyHeader(
        batch,
        RecordBatch.MAGIC_VALUE_V2,
        RecordBatch.NO_PRODUCER_ID,
        RecordBatch.NO_PRODUCER_EPOCH,
        RecordBatch.NO_SEQUENCE,
        startOffset,
        endOffset - 1,
        leaderEpoch,
        TimestampType.CREATE_TIME,
        RecordBatch.NO_TIMESTAMP,
        false,
        false);
    return Unpooled.wrappedBuffer(batch.array());
  }

  /**
   * Replaces each control batch that has no record with a plain empty batch of the same size and
   * offsets. Earlier key compactions stored such batches, at which kafka-python and aiokafka fail.
   * Consumes {@code batches}, whose memory is not modified.
   */
  public static ByteBuf replaceEmptyMarkers(ByteBuf batches) {
    ByteBuf copy = null;
    int startIndex = batches.readerIndex();
    for (int index = startIndex;
        index < batches.writerIndex();
        index += getSizeBytes(batches, index)) {
      if (isControl(batches, index) && getSizeBytes(batches, index) == HEADER_SIZE_BYTES) {
        copy = copy == null ? batches.copy() : copy;
        copy.setBytes(
            index - startIndex,
            createEmptyBatch(
                getBaseOffset(batches, index),
                getEndOffset(batches, index),
                batches.getInt(index + LEADER_EPOCH_OFFSET)));
      }
    }
    if (copy == null) {
      return batches;
    }
    batches.release();
    return copy;
  }

  /** Returns Kafka's view of the batch, which shares the buffer's memory. */
  public static RecordBatch wrapBatch(ByteBuf buffer, int index) {
    return MemoryRecords.readableRecords(buffer.nioBuffer(index, getSizeBytes(buffer, index)))
        .batches()
        .iterator()
        .next();
  }

  /** Returns whether a control batch is an abort marker. */
  public static boolean isAbortMarker(RecordBatch controlBatch) {
    return ControlRecordType.parse(controlBatch.iterator().next().key()) == ControlRecordType.ABORT;
  }

  /**
   * Finds the batch's first record from {@code startOffset} that is at or after {@code timestamp},
   * or that has the highest timestamp if that is {@link #HIGHEST_TIMESTAMP}.
   */
  public static Optional<TimestampedOffset> findOffset(
      ByteBuf buffer, int index, long timestamp, long startOffset) {
    TimestampedOffset best = null;
    RecordBatch batch = wrapBatch(buffer, index);
    boolean hasAppendTime = batch.timestampType() == TimestampType.LOG_APPEND_TIME;
    try (var cursor = new StreamingRecordReader()) {
      cursor.openBatch(batch, buffer.nioBuffer(index, batch.sizeInBytes()).slice());
      while (cursor.advanceRecord()) {
        long recordTimestamp = hasAppendTime ? batch.maxTimestamp() : cursor.getTimestamp();
        if (cursor.getOffset() >= startOffset
            && recordTimestamp >= timestamp
            && (best == null || recordTimestamp > best.timestamp())) {
          best =
              new TimestampedOffset(
                  cursor.getOffset(), recordTimestamp, getLeaderEpoch(buffer, index));
          if (timestamp != HIGHEST_TIMESTAMP) {
            break;
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Optional.ofNullable(best);
  }
}
