package io.tidelog.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidelog.history.api.RecordStreams;
import io.tidelog.metadata.model.AbortedTransaction;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the beginnings of keys and values. Kafka's iterator would allocate each whole record with
 * its headers, which a small compressed batch can make larger than a controller's heap.
 */
final class RecordPreviews {
  static final int MAX_FIELD_BYTES = 1024;
  private static final int MAX_SNAPPY_WINDOW_BYTES = 16 << 20;

  /**
   * A null key or value is null. Invalid UTF-8 is replaced, and cut text ends in an ellipsis.
   *
   * @param transaction "aborted", "pending" if a read_committed consumer waits for it, or null
   */
  record RecordRow(
      long offset,
      long timestampMs,
      @Nullable String key,
      @Nullable String value,
      @Nullable String transaction) {}

  private record Field(@Nullable String text, long encodedBytes) {}

  private RecordPreviews() {}

  /** Returns the records of {@code batches} in [startOffset, endOffset), without markers. */
  static List<RecordRow> decodeRecords(
      ByteBuffer batches,
      long startOffset,
      long endOffset,
      List<AbortedTransaction> abortedTransactions,
      long lastStableOffset)
      throws IOException {
    List<RecordRow> rows = new ArrayList<>();
    int position = batches.position();
    for (var element : MemoryRecords.readableRecords(batches).batches()) {
      ByteBuffer source = batches.slice(position, element.sizeInBytes());
      position += element.sizeInBytes();
      if (element instanceof DefaultRecordBatch batch && !batch.isControlBatch()) {
        String transaction = describeTransaction(batch, abortedTransactions, lastStableOffset);
        try (InputStream input =
            RecordStreams.openStream(
                batch, source, BufferSupplier.NO_CACHING, MAX_SNAPPY_WINDOW_BYTES)) {
          for (int remaining = batch.countOrNull(); remaining > 0; remaining--) {
            RecordRow row = readRecord(batch, input, transaction);
            if (row.offset() >= startOffset && row.offset() < endOffset) {
              rows.add(row);
            }
          }
        }
      }
    }
    return rows;
  }

  private static @Nullable String describeTransaction(
      DefaultRecordBatch batch,
      List<AbortedTransaction> abortedTransactions,
      long lastStableOffset) {
    if (!batch.isTransactional()) {
      return null;
    }
    if (abortedTransactions.stream()
        .anyMatch(
            aborted ->
                aborted.producerId() == batch.producerId()
                    && aborted.firstOffset() <= batch.lastOffset()
                    && batch.lastOffset() < aborted.markerOffset())) {
      return "aborted";
    }
    return batch.lastOffset() >= lastStableOffset ? "pending" : null;
  }

  private static RecordRow readRecord(
      DefaultRecordBatch batch, InputStream input, @Nullable String transaction)
      throws IOException {
    int sizeBytes = ByteUtils.readVarint(input);
    input.skipNBytes(Byte.BYTES); // The attributes.
    long timestampDelta = ByteUtils.readVarlong(input);
    int offsetDelta = ByteUtils.readVarint(input);
    Field key = readField(input);
    Field value = readField(input);
    input.skipNBytes(
        sizeBytes
            - key.encodedBytes()
            - value.encodedBytes()
            - Byte.BYTES
            - ByteUtils.sizeOfVarlong(timestampDelta)
            - ByteUtils.sizeOfVarint(offsetDelta));
    long timestampMs =
        batch.timestampType() == TimestampType.LOG_APPEND_TIME
            ? batch.maxTimestamp()
            : batch.baseTimestamp() + timestampDelta;
    return new RecordRow(
        batch.baseOffset() + offsetDelta, timestampMs, key.text(), value.text(), transaction);
  }

  private static Field readField(InputStream input) throws IOException {
    int length = ByteUtils.readVarint(input);
    long prefixBytes = ByteUtils.sizeOfVarint(length);
    if (length < 0) {
      return new Field(null, prefixBytes);
    }
    byte[] shown = input.readNBytes(Math.min(length, MAX_FIELD_BYTES));
    input.skipNBytes(length - shown.length);
    return new Field(
        new String(shown, UTF_8) + (length > shown.length ? "…" : ""), prefixBytes + length);
  }
}
