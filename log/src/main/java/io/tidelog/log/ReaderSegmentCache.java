package io.tidelog.log;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The segments that readers have loaded from any of a broker's WALs. Each stays charged to the
 * readers' budget, so the least recently used are evicted when a load waits for it. Confined to the
 * log's thread.
 */
final class ReaderSegmentCache {
  private record Key(long holderEpoch, long segmentNumber) {}

  private final LoadBudget budget;
  private final LinkedHashMap<Key, SegmentBatches> segmentsByKey = new LinkedHashMap<>();

  ReaderSegmentCache(LoadBudget budget) {
    this.budget = budget;
  }

  /** Returns the segment without retaining its buffer. */
  @Nullable SegmentBatches findSegment(long holderEpoch, long number) {
    var key = new Key(holderEpoch, number);
    SegmentBatches segment = segmentsByKey.get(key);
    if (segment != null) {
      segmentsByKey.putLast(key, segment);
    }
    return segment;
  }

  /** Retains the buffer of a segment that is not cached. */
  void addSegment(long holderEpoch, long number, SegmentBatches segment) {
    segmentsByKey.put(new Key(holderEpoch, number), segment.retainBuffer());
    evictSegments();
  }

  /** See {@link LoadBudget#reserveMemory}. */
  LoadBudget.Reservation reserveMemory(long sizeBytes, Runnable onGranted) {
    LoadBudget.Reservation reservation = budget.reserveMemory(sizeBytes, onGranted);
    evictSegments();
    return reservation;
  }

  /** Removes the WAL's segments below {@code number}. */
  void removeSegments(long holderEpoch, long number) {
    for (var entries = segmentsByKey.entrySet().iterator(); entries.hasNext(); ) {
      var entry = entries.next();
      if (entry.getKey().holderEpoch() == holderEpoch && entry.getKey().segmentNumber() < number) {
        entry.getValue().buffer().release();
        entries.remove();
      }
    }
  }

  long getLimitBytes() {
    return budget.getLimitBytes();
  }

  long getUsedBytes() {
    return budget.getUsedBytes();
  }

  private void evictSegments() {
    long shortfallBytes = budget.computeShortfallBytes();
    while (shortfallBytes > 0 && !segmentsByKey.isEmpty()) {
      SegmentBatches segment = segmentsByKey.pollFirstEntry().getValue();
      int sizeBytes = segment.buffer().capacity();
      // A segment that a worker still scans frees nothing yet.
      if (segment.buffer().release()) {
        shortfallBytes -= sizeBytes;
      }
    }
  }
}
