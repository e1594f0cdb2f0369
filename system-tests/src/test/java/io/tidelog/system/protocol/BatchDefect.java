package io.tidelog.system.protocol;

import io.tidelog.history.api.RecordBatches;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** The ways in which a client's batch can be malformed, and the error that each gets. */
public enum BatchDefect {
  WRONG_CHECKSUM(Errors.CORRUPT_MESSAGE),
  NO_RECORDS(Errors.INVALID_RECORD),
  NONZERO_BASE_OFFSET(Errors.INVALID_RECORD),
  WRONG_RECORD_COUNT(Errors.INVALID_RECORD),
  MISSING_RECORD(Errors.INVALID_RECORD),
  CONTROL_FLAG(Errors.INVALID_RECORD),
  LOG_APPEND_TIME_FLAG(Errors.INVALID_TIMESTAMP),
  TRUNCATED(Errors.INVALID_RECORD),
  TWO_BATCHES(Errors.INVALID_RECORD),
  EMPTY(Errors.INVALID_RECORD);

  private static final int LAST_OFFSET_DELTA_OFFSET = 23;

  final Errors error;

  BatchDefect(Errors error) {
    this.error = error;
  }

  public MemoryRecords applyTo(MemoryRecords batch) {
    int recordCount = batch.firstBatch().countOrNull();
    return switch (this) {
      case WRONG_CHECKSUM -> Batches.corruptChecksum(batch);
      case NO_RECORDS -> setCounts(batch, 0, 0);
      case NONZERO_BASE_OFFSET -> Batches.editBatch(batch, bytes -> bytes.putLong(0, 5));
      case WRONG_RECORD_COUNT -> setCounts(batch, recordCount, recordCount + 1);
      case MISSING_RECORD -> setCounts(batch, recordCount + 1, recordCount + 1);
      case CONTROL_FLAG -> setFlag(batch, 0x20);
      case LOG_APPEND_TIME_FLAG -> setFlag(batch, 0x08);
      case TRUNCATED ->
          MemoryRecords.readableRecords(batch.buffer().limit(batch.sizeInBytes() - 1));
      case TWO_BATCHES ->
          MemoryRecords.readableRecords(
              ByteBuffer.allocate(2 * batch.sizeInBytes())
                  .put(batch.buffer())
                  .put(batch.buffer())
                  .flip());
      case EMPTY -> MemoryRecords.EMPTY;
    };
  }

  private static MemoryRecords setCounts(MemoryRecords batch, int recordCount, int offsetCount) {
    return Batches.editBatch(
        batch,
        bytes ->
            bytes
                .putInt(RecordBatches.RECORD_COUNT_OFFSET, recordCount)
                .putInt(LAST_OFFSET_DELTA_OFFSET, offsetCount - 1));
  }

  private static MemoryRecords setFlag(MemoryRecords batch, int flag) {
    return Batches.editBatch(
        batch,
        bytes ->
            bytes.putShort(
                RecordBatches.ATTRIBUTES_OFFSET,
                (short) (bytes.getShort(RecordBatches.ATTRIBUTES_OFFSET) | flag)));
  }
}
