package io.tidelog.log;

import java.util.concurrent.CompletableFuture;

/** Provides the unuploaded segments of one WAL. Confined to the log's thread. */
interface SegmentSource {
  /** Why a segment is needed. */
  enum Purpose {
    READ,
    UPLOAD
  }

  /** Completes on the log's thread. The caller releases the result's buffer. */
  CompletableFuture<SegmentBatches> acquireSegment(long number, Purpose purpose);

  /** Starts to load a complete segment that the next flush will probably acquire. */
  default void prefetchSegment(long number) {}

  /** Returns whether acquiring the segment takes no further memory and no read. */
  boolean isInMemory(long number);

  /** Frees what is kept of the segments below {@code number}, which no tail needs. */
  void releaseSegments(long number);
}
