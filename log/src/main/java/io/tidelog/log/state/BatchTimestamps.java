package io.tidelog.log.state;

import io.netty.buffer.ByteBuf;
import io.tidelog.history.api.RecordBatches;

/**
 * Changes a batch's maximum timestamp without reading its records. A CRC is linear, so the checksum
 * changes by the CRC of the changed bits followed by as many zero bytes as the batch has after
 * them. Polynomials are bit-reflected: the highest bit is the coefficient of x^0.
 */
final class BatchTimestamps {
  private static final int CRC32C_POLYNOMIAL = 0x82F6_3B78;

  /** Element n is x^(8 * 2^n) modulo the polynomial, which appends 2^n zero bytes. */
  private static final int[] ZERO_BYTE_FACTORS = new int[Integer.SIZE];

  static {
    ZERO_BYTE_FACTORS[0] = Integer.MIN_VALUE >>> Byte.SIZE;
    for (int index = 1; index < ZERO_BYTE_FACTORS.length; index++) {
      ZERO_BYTE_FACTORS[index] =
          multiplyPolynomials(ZERO_BYTE_FACTORS[index - 1], ZERO_BYTE_FACTORS[index - 1]);
    }
  }

  private BatchTimestamps() {}

  static boolean hasLogAppendTime(ByteBuf buffer, int index) {
    return (buffer.getShort(index + RecordBatches.ATTRIBUTES_OFFSET)
            & RecordBatches.LOG_APPEND_TIME_FLAG)
        != 0;
  }

  /** Returns the LogAppendTime, or 0 if the batch has none. */
  static long getAppendTimeMs(ByteBuf buffer, int index) {
    return hasLogAppendTime(buffer, index) ? RecordBatches.getMaxTimestamp(buffer, index) : 0;
  }

  /** Sets the maximum timestamp and the checksum. Needs only the batch's header. */
  static void replaceMaxTimestamp(ByteBuf buffer, int index, long timestamp) {
    buffer
        .setInt(index + RecordBatches.CHECKSUM_OFFSET, computeChecksum(buffer, index, timestamp))
        .setLong(index + RecordBatches.MAX_TIMESTAMP_OFFSET, timestamp);
  }

  /**
   * Returns the checksum that the batch would have with the maximum timestamp {@code timestamp}.
   */
  static int computeChecksum(ByteBuf buffer, int index, long timestamp) {
    long changedBits = Long.reverseBytes(RecordBatches.getMaxTimestamp(buffer, index) ^ timestamp);
    int remainder =
        appendZeroBytes((int) changedBits, Integer.BYTES) ^ (int) (changedBits >>> Integer.SIZE);
    int remainingBytes =
        RecordBatches.getSizeBytes(buffer, index)
            - RecordBatches.MAX_TIMESTAMP_OFFSET
            - Integer.BYTES;
    return buffer.getInt(index + RecordBatches.CHECKSUM_OFFSET)
        ^ appendZeroBytes(remainder, remainingBytes);
  }

  private static int appendZeroBytes(int remainder, int byteCount) {
    int result = remainder;
    for (int bits = byteCount; bits != 0; bits &= bits - 1) {
      result = multiplyPolynomials(ZERO_BYTE_FACTORS[Integer.numberOfTrailingZeros(bits)], result);
    }
    return result;
  }

  private static int multiplyPolynomials(int left, int right) {
    int product = 0;
    int shifted = right;
    for (int bits = left; bits != 0; bits <<= 1) {
      product ^= shifted & (bits >> (Integer.SIZE - 1));
      shifted = (shifted >>> 1) ^ (CRC32C_POLYNOMIAL & -(shifted & 1));
    }
    return product;
  }
}
