package io.tidelog.log;

/** The offsets that one tail has in one segment of the data ring. */
record SegmentRun(
    long segmentNumber, long startOffset, long endOffset, long maxTimestamp, int sizeBytes) {}
