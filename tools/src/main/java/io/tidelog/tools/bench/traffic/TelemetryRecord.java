package io.tidelog.tools.bench.traffic;

import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The big-endian layout of a record's value.
 *
 * <pre>
 * offset  size  field
 *      0     4  checksum        CRC32C of the key and of the value from offset 4
 *      4     4  sourceId        identifies the generator process, and so the clock
 *      8     4  partitionIndex
 *     12     8  intendedTimeNs
 *     20     4  nonce
 *     24        {@link Payload}
 * </pre>
 */
public final class TelemetryRecord {
  public static final int MIN_SIZE_BYTES = 24;
  private static final int SOURCE_ID_OFFSET = 4;
  private static final int PARTITION_INDEX_OFFSET = 8;
  private static final int INTENDED_TIME_OFFSET = 12;
  private static final int NONCE_OFFSET = 20;

  private TelemetryRecord() {}

  /** Fills {@code value} with fresh content, and returns its checksum. */
  static int writeValue(
      byte[] key,
      byte[] value,
      int sizeBytes,
      Traffic traffic,
      int partitionIndex,
      long intendedTimeNs,
      RandomGenerator random) {
    ByteBuffer buffer = ByteBuffer.wrap(value, 0, sizeBytes);
    buffer
        .putInt(SOURCE_ID_OFFSET, traffic.sourceId())
        .putInt(PARTITION_INDEX_OFFSET, partitionIndex)
        .putLong(INTENDED_TIME_OFFSET, intendedTimeNs)
        .putInt(NONCE_OFFSET, random.nextInt());
    traffic.payload().writeContent(buffer.position(MIN_SIZE_BYTES), random);
    int checksum = computeChecksum(ByteBuffer.wrap(key), buffer.rewind());
    buffer.putInt(0, checksum);
    return checksum;
  }

  /** Returns whether the record is intact and was sent to {@code partitionIndex}. */
  public static boolean isValid(
      @Nullable ByteBuffer key, @Nullable ByteBuffer value, int partitionIndex) {
    return key != null
        && value != null
        && value.remaining() >= MIN_SIZE_BYTES
        && value.getInt(value.position() + PARTITION_INDEX_OFFSET) == partitionIndex
        && getChecksum(value) == computeChecksum(key, value);
  }

  public static int getChecksum(ByteBuffer value) {
    return value.getInt(value.position());
  }

  public static int getSourceId(ByteBuffer value) {
    return value.getInt(value.position() + SOURCE_ID_OFFSET);
  }

  public static long getIntendedTimeNs(ByteBuffer value) {
    return value.getLong(value.position() + INTENDED_TIME_OFFSET);
  }

  private static int computeChecksum(ByteBuffer key, ByteBuffer value) {
    var checksum = new CRC32C();
    checksum.update(key.duplicate());
    checksum.update(
        value.slice(value.position() + SOURCE_ID_OFFSET, value.remaining() - SOURCE_ID_OFFSET));
    return (int) checksum.getValue();
  }
}
