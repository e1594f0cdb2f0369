package io.tidelog.log;

/**
 * The range of segments that a WAL's tails have yet to upload.
 *
 * @param firstSegmentNumber Long.MAX_VALUE if there is none
 */
record UnuploadedSegments(long firstSegmentNumber, long lastSegmentNumber) {
  static final UnuploadedSegments NONE = new UnuploadedSegments(Long.MAX_VALUE, 0);

  /** Returns the number of segments before the last one. */
  long countEarlierSegments() {
    return isEmpty() ? 0 : lastSegmentNumber - firstSegmentNumber;
  }

  boolean isEmpty() {
    return firstSegmentNumber == Long.MAX_VALUE;
  }
}
