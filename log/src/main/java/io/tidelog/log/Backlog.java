package io.tidelog.log;

import java.util.List;

/**
 * The segments that a WAL's tails have yet to upload.
 *
 * @param firstSegmentNumber Long.MAX_VALUE if there is none
 */
record Backlog(
    long firstSegmentNumber,
    long lastSegmentNumber,
    boolean firstSegmentCached,
    boolean hasOpenTail) {
  static Backlog of(List<WalTail> tails) {
    long first = Long.MAX_VALUE;
    long last = 0;
    boolean cached = true;
    boolean hasOpenTail = false;
    for (WalTail tail : tails) {
      hasOpenTail |= tail.phase == WalTail.Phase.OPEN;
      List<SegmentRun> runs = tail.getUnuploadedRuns();
      if (!runs.isEmpty()) {
        first = Math.min(first, runs.getFirst().segmentNumber);
        last = Math.max(last, runs.getLast().segmentNumber);
        cached &= runs.getFirst().batches != null;
      }
    }
    return new Backlog(first, last, cached, hasOpenTail);
  }

  boolean isEmpty() {
    return firstSegmentNumber == Long.MAX_VALUE;
  }
}
