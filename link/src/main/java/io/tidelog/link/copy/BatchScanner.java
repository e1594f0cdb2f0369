package io.tidelog.link.copy;

import io.netty.buffer.ByteBuf;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.MirroredPartition;
import java.util.zip.CRC32C;
import org.agrona.collections.IntArrayList;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Checks the batches of a Fetch response for everything that the log's thread assumes. It does not
 * decompress them: the source has validated their records, and the checksum covers those. Not
 * thread-safe.
 */
final class BatchScanner {
  /**
   * The usable prefix of a response.
   *
   * @param batchIndexes of the batches to append. The offsets of the others are left as gaps
   * @param lastEpoch the leader epoch of the batch that ends at {@code endOffset}, or -1
   */
  record Result(IntArrayList batchIndexes, long endOffset, int lastEpoch) {
    long countRecords(ByteBuf batches) {
      long recordCount = 0;
      for (int index = 0; index < batchIndexes.size(); index++) {
        recordCount += getRecordCount(batches, batchIndexes.getInt(index));
      }
      return recordCount;
    }
  }

  private static final int COMPRESSION_MASK = 0x07;
  private static final int MAX_MARKER_BYTES = 1024;

  private final CRC32C checksum = new CRC32C();

  /**
   * Ends before an incomplete or invalid batch.
   *
   * @param startOffset the end of the previous batches
   * @throws UncopyableDataException if the first batch is invalid
   */
  Result scanBatches(ByteBuf batches, long startOffset, long highWatermark, int maxBatchBytes)
      throws UncopyableDataException {
    var indexes = new IntArrayList();
    long offset = startOffset;
    int lastEpoch = -1;
    for (int index = 0; batches.writerIndex() - index > RecordBatches.MAGIC_OFFSET; ) {
      int sizeBytes = RecordBatches.getSizeBytes(batches, index);
      if (sizeBytes > batches.writerIndex() - index) {
        break;
      }
      try {
        checkEnvelope(batches, index, sizeBytes, maxBatchBytes);
        checkHeader(batches, index, offset, highWatermark);
        if (needsCopy(batches, index, offset)) {
          indexes.addInt(index);
        }
      } catch (UncopyableDataException e) {
        if (index == 0) {
          throw e;
        }
        break;
      }
      offset = RecordBatches.getEndOffset(batches, index);
      lastEpoch = RecordBatches.getLeaderEpoch(batches, index);
      index += sizeBytes;
    }
    return new Result(indexes, offset, lastEpoch);
  }

  private void checkEnvelope(ByteBuf batches, int index, int sizeBytes, int maxBatchBytes)
      throws UncopyableDataException {
    byte magic = batches.getByte(index + RecordBatches.MAGIC_OFFSET);
    if (magic != RecordBatch.MAGIC_VALUE_V2) {
      throw describeBatch(
          batches, index, "has the record format " + magic + ", and only format 2 can be copied");
    }
    if (sizeBytes < RecordBatches.HEADER_SIZE_BYTES) {
      throw describeBatch(batches, index, "has sizeBytes=" + sizeBytes + ", less than its header");
    }
    if (sizeBytes > maxBatchBytes) {
      throw describeOversize(batches, index, maxBatchBytes);
    }
    checksum.reset();
    checksum.update(
        batches.internalNioBuffer(
            index + RecordBatches.ATTRIBUTES_OFFSET, sizeBytes - RecordBatches.ATTRIBUTES_OFFSET));
    if ((int) checksum.getValue() != batches.getInt(index + RecordBatches.CHECKSUM_OFFSET)) {
      throw describeBatch(batches, index, "has an invalid checksum");
    }
  }

  private static void checkHeader(ByteBuf batches, int index, long offset, long highWatermark)
      throws UncopyableDataException {
    long baseOffset = RecordBatches.getBaseOffset(batches, index);
    int offsetCount = RecordBatches.getOffsetCount(batches, index);
    int recordCount = getRecordCount(batches, index);
    long producerId = RecordBatches.getProducerId(batches, index);
    if (offsetCount <= 0
        || recordCount < 0
        || recordCount > offsetCount
        || (recordCount > 0
            && RecordBatches.getSizeBytes(batches, index) == RecordBatches.HEADER_SIZE_BYTES)
        || getCodecId(batches, index) > CompressionType.ZSTD.id
        || RecordBatches.getMaxTimestamp(batches, index) < RecordBatch.NO_TIMESTAMP
        || (producerId >= 0 && offsetCount > MirroredPartition.MAX_PRODUCER_OFFSET_COUNT)
        || (producerId >= 0 && RecordBatches.getProducerEpoch(batches, index) < 0)
        || (producerId < 0 && RecordBatches.isTransactional(batches, index))) {
      throw describeBatch(batches, index, "has an invalid header");
    }
    long endOffset = baseOffset + offsetCount;
    if (baseOffset < 0 || baseOffset >= highWatermark || endOffset > highWatermark) {
      throw describeBatch(
          batches, index, "is outside the source's log, whose highWatermark is " + highWatermark);
    }
    if (endOffset <= offset || (baseOffset < offset && recordCount > 0)) {
      throw describeBatch(
          batches, index, "overlaps the copy's end=" + offset + ", so the logs have diverged");
    }
  }

  private static boolean needsCopy(ByteBuf batches, int index, long offset)
      throws UncopyableDataException {
    boolean control = RecordBatches.isControl(batches, index);
    if (getRecordCount(batches, index) == 0) {
      // An empty batch must not open a transaction, whose marker compaction may remove.
      return RecordBatches.getBaseOffset(batches, index) >= offset
          && (control || !RecordBatches.isTransactional(batches, index));
    }
    return !control || isMarker(batches, index);
  }

  /** Returns false for the other control records, which mean nothing to a consumer. */
  private static boolean isMarker(ByteBuf batches, int index) throws UncopyableDataException {
    if (RecordBatches.getProducerId(batches, index) < 0) {
      return false;
    }
    if (getCodecId(batches, index) != 0
        || getRecordCount(batches, index) != 1
        || RecordBatches.getSizeBytes(batches, index) > MAX_MARKER_BYTES) {
      throw describeBatch(batches, index, "is a compressed or large control batch");
    }
    try {
      Record record = RecordBatches.wrapBatch(batches, index).iterator().next();
      ControlRecordType type = ControlRecordType.parse(record.key());
      if (type != ControlRecordType.COMMIT && type != ControlRecordType.ABORT) {
        return false;
      }
      var _ = EndTransactionMarker.deserialize(record);
      return true;
    } catch (RuntimeException e) {
      throw describeBatch(batches, index, "is an invalid transaction marker: " + e.getMessage());
    }
  }

  static int getRecordCount(ByteBuf batches, int index) {
    return batches.getInt(index + RecordBatches.RECORD_COUNT_OFFSET);
  }

  private static int getCodecId(ByteBuf batches, int index) {
    return batches.getShort(index + RecordBatches.ATTRIBUTES_OFFSET) & COMPRESSION_MASK;
  }

  static UncopyableDataException describeOversize(ByteBuf batches, int index, int maxBatchBytes) {
    return describeBatch(
        batches,
        index,
        "has sizeBytes=%d, and wal.capacity.bytes allows %d"
            .formatted(RecordBatches.getSizeBytes(batches, index), maxBatchBytes));
  }

  private static UncopyableDataException describeBatch(ByteBuf batches, int index, String defect) {
    return new UncopyableDataException(
        "The source's batch at offset "
            + RecordBatches.getBaseOffset(batches, index)
            + " "
            + defect);
  }
}
