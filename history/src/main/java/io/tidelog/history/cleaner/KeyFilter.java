package io.tidelog.history.cleaner;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/**
 * The second pass of key compaction, with Kafka's rules. It removes aborted batches, records
 * without a key and records that a later one supersedes. A tombstone, or the marker of a
 * transaction that has no record left, gets a delete horizon, and is removed by the first pass
 * after that time.
 */
final class KeyFilter extends MemoryRecords.RecordFilter {
  private static final int SCRATCH_SIZE_BYTES = 64 << 10;

  private final OffsetMap offsets;
  private final AbortedRanges aborted;
  private final long limitOffset;
  private final long endOffset;
  private final BufferSupplier buffers = BufferSupplier.create();
  private final Set<Long> producersWithRecords = new HashSet<>();
  private ByteBuffer scratch = ByteBuffer.allocate(SCRATCH_SIZE_BYTES);
  private boolean emptyTransaction;
  private long deleteHorizonMs = Long.MAX_VALUE;

  /**
   * Creates a filter for consecutive batches.
   *
   * @param limitOffset from here on, only aborted batches are removed
   * @param endOffset the end of the last batch, which stays even if empty, so that consumers
   *     advance
   */
  KeyFilter(
      OffsetMap offsets,
      AbortedRanges aborted,
      long limitOffset,
      long endOffset,
      long timeMs,
      long deleteRetentionMs) {
    super(timeMs, Math.min(deleteRetentionMs, Long.MAX_VALUE - timeMs));
    this.offsets = offsets;
    this.aborted = aborted;
    this.limitOffset = limitOffset;
    this.endOffset = endOffset;
  }

  /** Returns the earliest delete horizon of what was retained, or Long.MAX_VALUE. */
  long getDeleteHorizonMs() {
    return deleteHorizonMs;
  }

  /** Returns what remains of the one batch in {@code source}. It is valid until the next call. */
  ByteBuffer filterBatch(ByteBuffer source) {
    MemoryRecords records = MemoryRecords.readableRecords(source);
    RecordBatch batch = records.firstBatch();
    if (batch.baseOffset() >= limitOffset && !aborted.isAborted(batch)) {
      return source;
    }
    scratch = records.filterTo(this, scratch.clear(), buffers, Integer.MAX_VALUE).outputBuffer();
    return scratch.flip();
  }

  @Override
  protected BatchRetentionResult checkBatchRetention(RecordBatch batch) {
    emptyTransaction = batch.isControlBatch() && !producersWithRecords.remove(batch.producerId());
    return new BatchRetentionResult(
        batch.nextOffset() == endOffset ? BatchRetention.RETAIN_EMPTY : BatchRetention.DELETE_EMPTY,
        emptyTransaction);
  }

  @Override
  protected boolean shouldRetainRecord(RecordBatch batch, Record record) {
    if (batch.isControlBatch()) {
      return !emptyTransaction || retainUntilHorizon(batch);
    }
    boolean retained =
        !aborted.isAborted(batch)
            && (record.offset() >= limitOffset
                || (record.hasKey()
                    && record.offset() >= offsets.getOffset(record.key())
                    && (record.hasValue() || retainUntilHorizon(batch))));
    if (retained && batch.isTransactional()) {
      producersWithRecords.add(batch.producerId());
    }
    return retained;
  }

  private boolean retainUntilHorizon(RecordBatch batch) {
    OptionalLong horizonMs = batch.deleteHorizonMs();
    if (horizonMs.isPresent() && horizonMs.getAsLong() <= currentTime) {
      return false;
    }
    deleteHorizonMs = Math.min(deleteHorizonMs, horizonMs.orElse(currentTime + deleteRetentionMs));
    return true;
  }
}
