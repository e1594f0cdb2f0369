package io.tidelog.history.cleaner;

import io.tidelog.history.api.StreamingRecordReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * The first pass of key compaction. It maps the keys of the committed records from a start offset,
 * until a limit or until the map is full, and then reads on to the markers of their transactions.
 */
final class KeyScanner {
  private final OffsetMap offsets;
  private final AbortedRanges aborted;
  private final long startOffset;
  private final StreamingRecordReader cursor = new StreamingRecordReader();
  private final Map<Long, Long> undecidedOffsetsByProducerId = new HashMap<>();
  private long limitOffset;
  private long scannedOffset;

  KeyScanner(OffsetMap offsets, AbortedRanges aborted, long startOffset, long limitOffset) {
    this.offsets = offsets;
    this.aborted = aborted;
    this.startOffset = startOffset;
    this.limitOffset = limitOffset;
    scannedOffset = startOffset;
  }

  /** Returns the offset below which every key is mapped. */
  long getLimitOffset() {
    return limitOffset;
  }

  /** Returns the first mapped offset whose transaction has no marker yet, or else the limit. */
  long getDecidedOffset() {
    return undecidedOffsetsByProducerId.values().stream().reduce(limitOffset, Math::min);
  }

  boolean needsMoreBatches() {
    return scannedOffset < limitOffset || !undecidedOffsetsByProducerId.isEmpty();
  }

  void scanBatch(RecordBatch batch, ByteBuffer source) {
    scannedOffset = Math.max(scannedOffset, batch.nextOffset());
    if (batch.nextOffset() <= startOffset) {
      return;
    }
    if (batch.isControlBatch()) {
      undecidedOffsetsByProducerId.remove(batch.producerId());
    } else if (batch.baseOffset() < limitOffset && !aborted.isAborted(batch)) {
      if (batch.isTransactional()) {
        undecidedOffsetsByProducerId.putIfAbsent(
            batch.producerId(), Math.max(startOffset, batch.baseOffset()));
      }
      mapKeys(batch, source);
    }
  }

  private void mapKeys(RecordBatch batch, ByteBuffer source) {
    try (cursor) {
      cursor.openBatch(batch, source);
      while (cursor.advanceRecord() && cursor.getOffset() < limitOffset) {
        ByteBuffer hash = cursor.getOffset() >= startOffset ? cursor.readKeyHash() : null;
        if (hash != null && !offsets.putOffset(hash, cursor.getOffset())) {
          limitOffset = cursor.getOffset();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
