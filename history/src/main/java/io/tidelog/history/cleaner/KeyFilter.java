package io.tidelog.history.cleaner;

import io.tidelog.history.api.StreamingRecordReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * The second pass of key compaction, with Kafka's rules. It removes aborted batches, records
 * without a key and records that a later one supersedes. A tombstone, or the marker of a
 * transaction that has no record left, gets a delete horizon, and is removed by the first pass
 * after that time. The last record before {@code limitOffset} stays, as in Kafka's active segment,
 * because a read may end there: several clients fail or rewind at a result without a record.
 */
final class KeyFilter {

  private final OffsetMap offsets;
  private final AbortedRanges aborted;
  private final long limitOffset;
  private final long endOffset;
  private final long timeMs;
  private final long newDeleteHorizonMs;
  private final BatchRewriter rewriter = new BatchRewriter();
  private final Set<Long> producersWithRecords = new HashSet<>();
  private boolean batchNeedsHorizon;
  private boolean horizonAssigned;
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
      PassTimes times,
      long deleteRetentionMs) {
    timeMs = times.expiryTimeMs();
    newDeleteHorizonMs =
        times.visibleTimeMs() + Math.min(deleteRetentionMs, Long.MAX_VALUE - times.visibleTimeMs());
    this.offsets = offsets;
    this.aborted = aborted;
    this.limitOffset = limitOffset;
    this.endOffset = endOffset;
  }

  /** Returns the earliest delete horizon of what was retained, or Long.MAX_VALUE. */
  long getDeleteHorizonMs() {
    return deleteHorizonMs;
  }

  boolean hasAssignedHorizon() {
    return horizonAssigned;
  }

  /** Returns what remains of {@code batch}, whose bytes are {@code source}, or null. */
  @Nullable ByteBuffer filterBatch(RecordBatch batch, ByteBuffer source) {
    batchNeedsHorizon = false;
    BitSet retained;
    if (batch.isControlBatch()) {
      boolean kept =
          batch.baseOffset() >= limitOffset || producersWithRecords.remove(batch.producerId());
      retained =
          rewriter.selectRecords(
              batch, source, cursor -> kept || retainUntilHorizon(batch, cursor));
    } else if (aborted.isAborted(batch)) {
      retained = new BitSet();
    } else if (batch.baseOffset() >= limitOffset) {
      return source;
    } else {
      retained = rewriter.selectRecords(batch, source, cursor -> retainsRecord(batch, cursor));
      if (batch.isTransactional() && !retained.isEmpty()) {
        producersWithRecords.add(batch.producerId());
      }
    }
    return retained.isEmpty() && batch.nextOffset() != endOffset
        ? null
        : rewriter.rewriteBatch(
            batch,
            source,
            retained,
            batchNeedsHorizon ? OptionalLong.of(newDeleteHorizonMs) : OptionalLong.empty());
  }

  private boolean retainsRecord(RecordBatch batch, StreamingRecordReader cursor)
      throws IOException {
    if (cursor.getOffset() >= limitOffset) {
      return true;
    }
    ByteBuffer hash = cursor.readKeyHash();
    if (hash == null) {
      return isLastMappedRecord(cursor);
    }
    if (cursor.getOffset() < offsets.getOffset(hash)) {
      return false;
    }
    // A horizon covers the whole batch, so it starts only once every key of the batch is mapped.
    return cursor.hasValue()
        || batch.nextOffset() > limitOffset
        || retainUntilHorizon(batch, cursor);
  }

  private boolean isLastMappedRecord(StreamingRecordReader cursor) {
    return cursor.getOffset() == limitOffset - 1;
  }

  private boolean retainUntilHorizon(RecordBatch batch, StreamingRecordReader cursor) {
    OptionalLong horizonMs = batch.deleteHorizonMs();
    if (horizonMs.isPresent() && horizonMs.getAsLong() <= timeMs) {
      return isLastMappedRecord(cursor);
    }
    batchNeedsHorizon = horizonMs.isEmpty();
    horizonAssigned |= batchNeedsHorizon;
    deleteHorizonMs = Math.min(deleteHorizonMs, horizonMs.orElse(newDeleteHorizonMs));
    return true;
  }
}
