package io.tidelog.tools.checker;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * For each partition, counts of records and sums of their 64-bit hashes. The sums do not depend on
 * order, so producers in any number of processes can add to them, and they equal a consumer's only
 * if both saw the same records at the same offsets. Thread-safe.
 */
public final class RecordDigests {
  /** The values of one partition. */
  public enum Field {
    RECORD_COUNT,
    /** Of each record's checksum. */
    CONTENT_HASH_SUM,
    /** Of each record's offset and checksum. */
    POSITION_HASH_SUM,
    /** Records that were acknowledged without an offset. */
    UNKNOWN_OFFSET_COUNT,
    /** Sends that failed, and may or may not be stored. */
    FAILURE_COUNT
  }

  private static final int FIELD_COUNT = Field.values().length;

  private final AtomicLongArray values;

  public RecordDigests(int partitionCount) {
    values = new AtomicLongArray(FIELD_COUNT * partitionCount);
  }

  /** Takes the result of {@link #toArray}, or the sum of several. */
  public RecordDigests(long[] values) {
    this.values = new AtomicLongArray(values);
  }

  /** {@code offset} is negative if unknown. */
  public void addRecord(int partitionIndex, long offset, int checksum) {
    addValue(partitionIndex, Field.CONTENT_HASH_SUM, computeHash(checksum));
    if (offset < 0) {
      addValue(partitionIndex, Field.UNKNOWN_OFFSET_COUNT, 1);
    } else {
      addValue(
          partitionIndex,
          Field.POSITION_HASH_SUM,
          computeHash(offset * 0x9E3779B97F4A7C15L + checksum));
    }
    addValue(partitionIndex, Field.RECORD_COUNT, 1);
  }

  public void addFailure(int partitionIndex) {
    addValue(partitionIndex, Field.FAILURE_COUNT, 1);
  }

  public long getValue(int partitionIndex, Field field) {
    return values.get(FIELD_COUNT * partitionIndex + field.ordinal());
  }

  public long getTotalRecordCount() {
    return IntStream.range(0, values.length() / FIELD_COUNT)
        .mapToLong(index -> getValue(index, Field.RECORD_COUNT))
        .sum();
  }

  public long[] toArray() {
    return IntStream.range(0, values.length()).mapToLong(values::get).toArray();
  }

  private void addValue(int partitionIndex, Field field, long value) {
    values.addAndGet(FIELD_COUNT * partitionIndex + field.ordinal(), value);
  }

  /** The finalizer of SplitMix64. */
  private static long computeHash(long value) {
    long hash = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
    return hash ^ (hash >>> 31);
  }
}
