package io.tidelog.log;

import io.tidelog.wal.CorruptWalException;
import org.jspecify.annotations.Nullable;

/** The offsets that one tail has in one segment of the data ring. Guarded by the log's lock. */
final class SegmentRun {
  /** The stored form. */
  record Snapshot(
      long segmentNumber, long startOffset, long endOffset, long maxTimestamp, int sizeBytes) {}

  final long segmentNumber;
  final long startOffset;
  long endOffset;
  long maxTimestamp = Long.MIN_VALUE;
  int sizeBytes;

  /** Present while the segment is in the hot cache. */
  @Nullable BatchList batches;

  SegmentRun(long segmentNumber, long startOffset) {
    // A reader would take a negative segment for a trimmed one, and retry without a report.
    if (segmentNumber < 0) {
      throw new CorruptWalException("segmentNumber=%d is negative", segmentNumber);
    }
    this.segmentNumber = segmentNumber;
    this.startOffset = startOffset;
    this.endOffset = startOffset;
  }

  static SegmentRun fromSnapshot(Snapshot snapshot) {
    var run = new SegmentRun(snapshot.segmentNumber(), snapshot.startOffset());
    run.endOffset = snapshot.endOffset();
    run.maxTimestamp = snapshot.maxTimestamp();
    run.sizeBytes = snapshot.sizeBytes();
    return run;
  }

  Snapshot toSnapshot() {
    return new Snapshot(segmentNumber, startOffset, endOffset, maxTimestamp, sizeBytes);
  }
}
