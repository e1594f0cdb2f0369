package io.tidelog.log;

import java.util.List;

/**
 * The range of segments that a WAL's tails have yet to upload.
 *
 * @param firstSegmentNumber Long.MAX_VALUE if there is none
 */
record UnuploadedSegments(long firstSegmentNumber, long lastSegmentNumber, boolean hasOpenTail) {
  static UnuploadedSegments of(List<WalTail> tails, boolean hasOpenTail) {
    long first = Long.MAX_VALUE;
    long last = 0;
    for (WalTail tail : tails) {
      if (tail.hasUnuploadedBatches()) {
        first = Math.min(first, tail.getFirstSegmentNumber());
        last = Math.max(last, tail.getLastSegmentNumber());
      }
    }
    return new UnuploadedSegments(first, last, hasOpenTail);
  }

  boolean isEmpty() {
    return firstSegmentNumber == Long.MAX_VALUE;
  }
}
