package io.tidelog.history.cleaner;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.api.StreamingRecordReader;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/**
 * Removes records from a batch. Its memory is one bit for each record, and the result. Not
 * thread-safe.
 */
final class BatchRewriter {
  /** Decides for the cursor's record whether it stays. */
  interface RecordFilter {
    boolean retainsRecord(StreamingRecordReader cursor) throws IOException;
  }

  private static final int COMPRESSION_MASK = 0x07;
  private static final int BUFFER_BYTES = 1024;

  private static final int MAX_ZSTD_HEADER_BYTES = 18;
  private static final int DEFAULT_ZSTD_WINDOW_LOG = 21;

  /** Decoders refuse a larger window by default. */
  private static final int MAX_ZSTD_WINDOW_LOG = 27;

  /** A batch can grow if its producer compressed it with other parameters. */
  private static final int MAX_GROWTH_BYTES = 32 << 20;

  private final StreamingRecordReader cursor = new StreamingRecordReader();

  /** Returns the indexes of the records that {@code filter} retains. */
  BitSet selectRecords(RecordBatch batch, ByteBuffer source, RecordFilter filter) {
    var retained = new BitSet();
    try (cursor) {
      cursor.openBatch(batch, source);
      for (int index = 0; cursor.advanceRecord(); index++) {
        retained.set(index, filter.retainsRecord(cursor));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return retained;
  }

  /**
   * Returns the batch with only the {@code retained} records, and the same offsets and producer.
   *
   * @param newDeleteHorizonMs to store in a batch that has none yet
   */
  ByteBuffer rewriteBatch(
      RecordBatch batch, ByteBuffer source, BitSet retained, OptionalLong newDeleteHorizonMs) {
    if (newDeleteHorizonMs.isEmpty()
        && retained.cardinality() == source.getInt(RecordBatches.RECORD_COUNT_OFFSET)) {
      return source;
    }
    long baseTimestamp =
        newDeleteHorizonMs.orElse(source.getLong(RecordBatches.BASE_TIMESTAMP_OFFSET));
    int attributes =
        source.getShort(RecordBatches.ATTRIBUTES_OFFSET)
            | (newDeleteHorizonMs.isPresent() ? RecordBatches.DELETE_HORIZON_FLAG : 0);
    long maxTimestamp = batch.maxTimestamp();
    var output =
        new ByteBufferOutputStream(
            retained.isEmpty() ? RecordBatches.HEADER_SIZE_BYTES : source.limit() + BUFFER_BYTES);
    output.write(source.slice(0, RecordBatches.HEADER_SIZE_BYTES));
    if (retained.isEmpty()) {
      attributes &= ~(COMPRESSION_MASK | RecordBatches.DELETE_HORIZON_FLAG);
      baseTimestamp = RecordBatch.NO_TIMESTAMP;
    } else {
      long maxRecordTimestamp = copyRecords(batch, source, retained, baseTimestamp, output);
      if (batch.timestampType() == TimestampType.CREATE_TIME) {
        maxTimestamp = maxRecordTimestamp;
      }
    }
    ByteBuffer result = output.buffer().flip();
    result
        .putInt(
            RecordBatches.LENGTH_OFFSET,
            result.limit() - RecordBatches.LENGTH_OFFSET - Integer.BYTES)
        .putShort(RecordBatches.ATTRIBUTES_OFFSET, (short) attributes)
        .putLong(RecordBatches.BASE_TIMESTAMP_OFFSET, baseTimestamp)
        .putLong(RecordBatches.MAX_TIMESTAMP_OFFSET, maxTimestamp)
        .putInt(RecordBatches.RECORD_COUNT_OFFSET, retained.cardinality());
    var checksum = new CRC32C();
    checksum.update(result.duplicate().position(RecordBatches.ATTRIBUTES_OFFSET));
    return result.putInt(RecordBatches.CHECKSUM_OFFSET, (int) checksum.getValue());
  }

  /** Keeps a zstd window that exceeds the default, without which the batch could grow a lot. */
  private static OutputStream openCompressor(
      RecordBatch batch, ByteBuffer source, ByteBufferOutputStream output) throws IOException {
    int windowLog = batch.compressionType() == CompressionType.ZSTD ? readZstdWindowLog(source) : 0;
    return windowLog > DEFAULT_ZSTD_WINDOW_LOG
        ? new ZstdOutputStreamNoFinalizer(output).setLong(Math.min(windowLog, MAX_ZSTD_WINDOW_LOG))
        : Compression.of(batch.compressionType()).build().wrapForOutput(output, batch.magic());
  }

  /** Returns log2 of the first frame's window, rounded up. See RFC 8878, section 3.1.1.1. */
  private static int readZstdWindowLog(ByteBuffer source) {
    var header = new byte[MAX_ZSTD_HEADER_BYTES];
    source.get(
        RecordBatches.HEADER_SIZE_BYTES,
        header,
        0,
        Math.min(header.length, source.limit() - RecordBatches.HEADER_SIZE_BYTES));
    boolean singleSegment = (header[4] & 0x20) != 0;
    if (singleSegment) {
      return Long.SIZE
          - Long.numberOfLeadingZeros(Math.max(1, Zstd.getFrameContentSize(header)) - 1);
    }
    int exponent = (header[5] & 0xFF) >> 3;
    int mantissa = header[5] & 0x07;
    return 10 + exponent + Integer.signum(mantissa);
  }

  /** Returns the highest timestamp of the copied records. */
  private long copyRecords(
      RecordBatch batch,
      ByteBuffer source,
      BitSet retained,
      long baseTimestamp,
      ByteBufferOutputStream output) {
    long maxTimestamp = RecordBatch.NO_TIMESTAMP;
    try (cursor;
        var records =
            new DataOutputStream(
                new BufferedOutputStream(openCompressor(batch, source, output), BUFFER_BYTES))) {
      cursor.openBatch(batch, source);
      for (int index = 0; index < retained.length() && cursor.advanceRecord(); index++) {
        if (retained.get(index)) {
          cursor.copyRecord(records, baseTimestamp);
          maxTimestamp = Math.max(maxTimestamp, cursor.getTimestamp());
        }
        if (output.position() - source.limit() > MAX_GROWTH_BYTES) {
          throw new IOException(
              "The batch with baseOffset="
                  + batch.baseOffset()
                  + " grows by more than "
                  + MAX_GROWTH_BYTES
                  + " bytes when it is compressed again");
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return maxTimestamp;
  }
}
