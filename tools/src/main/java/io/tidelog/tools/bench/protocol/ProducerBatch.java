package io.tidelog.tools.bench.protocol;

import io.tidelog.tools.bench.measure.AcknowledgementRecorder;
import io.tidelog.tools.bench.traffic.RecordGenerator;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.jspecify.annotations.Nullable;

/** A record batch, built by Kafka's own code, with what is needed to verify its acknowledgement. */
final class ProducerBatch {
  private static final int RECORD_OVERHEAD_BYTES = 32;

  private final long firstSendNumber;
  private final ByteBufferOutputStream output;
  private final MemoryRecordsBuilder builder;

  /** For each record, its intended send time, then its checksum and size. */
  private long[] entries = new long[2];

  private int recordCount;
  private int valueBytes;

  /** The request that carries the batch, or null while none is in flight. */
  @Nullable Object request;

  ProducerBatch(
      long producerId,
      short producerEpoch,
      long firstSendNumber,
      Compression compression,
      RecordGenerator firstRecord) {
    this.firstSendNumber = firstSendNumber;
    ByteBuffer buffer =
        ByteBuffer.allocate(
            DefaultRecordBatch.RECORD_BATCH_OVERHEAD
                + RECORD_OVERHEAD_BYTES
                + firstRecord.getSizeBytes());
    output = new ByteBufferOutputStream(buffer);
    builder =
        new MemoryRecordsBuilder(
            output,
            RecordBatch.CURRENT_MAGIC_VALUE,
            compression,
            TimestampType.CREATE_TIME,
            0,
            RecordBatch.NO_TIMESTAMP,
            producerId,
            producerEpoch,
            (int) (firstSendNumber & Integer.MAX_VALUE),
            /* isTransactional= */ false,
            /* isControlBatch= */ false,
            RecordBatch.NO_PARTITION_LEADER_EPOCH,
            Integer.MAX_VALUE);
  }

  boolean hasRoomFor(int sizeBytes, int batchBytes) {
    return !builder.isClosed()
        && valueBytes + sizeBytes + (recordCount + 1) * RECORD_OVERHEAD_BYTES <= batchBytes;
  }

  void appendRecord(RecordGenerator record, long intendedTimeNs) {
    if (entries.length == 2 * recordCount) {
      entries = Arrays.copyOf(entries, 2 * entries.length);
      // By itself, the stream grows by only a tenth at a time.
      output.ensureRemaining(valueBytes + recordCount * RECORD_OVERHEAD_BYTES);
    }
    builder.append(
        System.currentTimeMillis(),
        ByteBuffer.wrap(record.getKey()),
        ByteBuffer.wrap(record.getValue(), 0, record.getSizeBytes()));
    entries[2 * recordCount] = intendedTimeNs;
    entries[2 * recordCount + 1] = ((long) record.getChecksum() << 32) | record.getSizeBytes();
    recordCount++;
    valueBytes += record.getSizeBytes();
  }

  int getValueBytes() {
    return valueBytes;
  }

  /** Closes the batch; every attempt sends the same bytes. */
  MemoryRecords buildRecords() {
    return builder.build();
  }

  void recordAcknowledgements(
      AcknowledgementRecorder recorder, int partitionIndex, long baseOffset, long nowNs) {
    for (int index = 0; index < recordCount; index++) {
      long entry = entries[2 * index + 1];
      recorder.recordAcknowledgement(
          partitionIndex,
          firstSendNumber + index,
          baseOffset < 0 ? -1 : baseOffset + index,
          (int) (entry >>> 32),
          (int) entry,
          entries[2 * index],
          nowNs);
    }
  }
}
