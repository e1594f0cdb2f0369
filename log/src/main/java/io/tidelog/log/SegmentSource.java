package io.tidelog.log;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Provides the unuploaded segments of one WAL. Confined to the log's thread. */
interface SegmentSource {
  /** What the loads for a flush may take from the rest of the broker. */
  enum Priority {
    /** The memory that the flushes of all WALs share. */
    LOW,
    /** Also memory of the hot cache. */
    MEDIUM,
    /** Also enough of the volume's bandwidth to delay the WAL's writes. */
    HIGH
  }

  /** Returns the segment of {@code run}, on the log's thread. The caller releases its buffer. */
  CompletableFuture<SegmentBatches> acquireForRead(SegmentRun run);

  /** Returns the end of the segments that one read may use, if it starts in {@code number}. */
  default long computeReadEndNumber(long number) {
    return number + 1;
  }

  /** Equals {@link #acquireForRead} for a segment that is in memory or reserved. */
  CompletableFuture<SegmentBatches> acquireForUpload(long number);

  /**
   * Starts to load the first segment for a flush, and as many further ones as the memory allows.
   * Those from {@code endNumber} are for the next flush.
   *
   * @param runs one run of each segment, in WAL order
   * @return {@code endNumber}, or the first segment below it that is not reserved
   */
  default long reserveSegments(List<SegmentRun> runs, long endNumber, Priority priority) {
    return endNumber;
  }

  /** Frees the reserved segments that no flush has acquired. */
  default void releaseReservations() {}

  /** Returns whether acquiring the segment takes no further memory and no read. */
  boolean isInMemory(long number);

  /** Frees what is kept of the segments below {@code number}, which no tail needs. */
  void releaseSegments(long number);
}
