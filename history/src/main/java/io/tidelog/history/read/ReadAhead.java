package io.tidelog.history.read;

import io.tidelog.common.Scheduler;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.IndexEntries;
import io.tidelog.metadata.history.IndexEntry;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Detects sequential readers and prefetches for them. A reader's window grows whenever it has to
 * wait, up to half of its share of the cache. The rest of that share is read only together with a
 * neighbor. Confined to the scheduler.
 */
final class ReadAhead {
  private static final int MAX_WINDOW_EXTENT_COUNT = 96;
  private static final int MAX_EXPECTED_EXTENT_COUNT = 128;
  private static final int WINDOW_GROWTH_FACTOR = 3;
  private static final int MAX_READER_COUNT = 32_768;
  private static final long READER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);

  private record Position(long partitionId, long offset) {}

  private record Reader(Position lastStart, int windowExtentCount, long readTimeNs) {
    int computeNextWindow(boolean waited) {
      return waited
          ? Math.min(MAX_WINDOW_EXTENT_COUNT, WINDOW_GROWTH_FACTOR * windowExtentCount + 2)
          : windowExtentCount;
    }
  }

  private final Scheduler scheduler;
  private final IndexReader indexReader;
  private final BlockCache extents;

  /** By the offset that each is expected to read next, least recent first. */
  private final LinkedHashMap<Position, Reader> readers = new LinkedHashMap<>();

  /** The keys of {@link #readers} by their lastStart, since a discarded read is repeated. */
  private final Map<Position, Position> positionsByLastStart = new HashMap<>();

  ReadAhead(Scheduler scheduler, IndexReader indexReader, BlockCache extents) {
    this.scheduler = scheduler;
    this.indexReader = indexReader;
    this.extents = extents;
  }

  /**
   * Records a read of {@code range} that returned the batches up to {@code nextOffset}, and
   * prefetches what follows.
   *
   * @param entries those that end after the range's startOffset
   * @param waited whether an extent that fit the read was not in memory
   */
  void recordRead(OffsetRange range, long nextOffset, List<IndexEntry> entries, boolean waited) {
    long timeNs = scheduler.getTimeNs();
    var start = new Position(range.partitionId(), range.startOffset());
    Reader previous =
        removeReader(
            readers.containsKey(start) ? start : positionsByLastStart.getOrDefault(start, start));
    while (!readers.isEmpty()
        && (readers.size() >= MAX_READER_COUNT
            || timeNs - readers.firstEntry().getValue().readTimeNs() > READER_TIMEOUT_NS)) {
      var _ = removeReader(readers.firstEntry().getKey());
    }
    int ownWindowCount = previous == null ? 0 : previous.computeNextWindow(waited);
    if (nextOffset >= range.endOffset()) {
      return;
    }
    var next = new Position(range.partitionId(), nextOffset);
    // A consumer that follows another never waits, and must not reset its window when they meet.
    Reader leader = removeReader(next);
    int windowExtentCount =
        Math.max(ownWindowCount, leader == null ? 0 : leader.windowExtentCount());
    readers.putLast(next, new Reader(start, windowExtentCount, timeNs));
    if (previous != null) {
      positionsByLastStart.put(start, next);
    }
    var remaining = new OffsetRange(range.partitionId(), nextOffset, range.endOffset());
    List<IndexEntry> following = IndexEntries.listEndingAfter(entries, nextOffset);
    // A failure is reported by the read that needs the same page.
    scheduler.onCompletion(
        indexReader.expandEntries(
            following,
            remaining,
            previous == null ? 0 : MAX_WINDOW_EXTENT_COUNT,
            Requester.READ_AHEAD),
        expanded -> expectExtents(expanded, remaining, windowExtentCount),
        _ -> {});
  }

  private @Nullable Reader removeReader(Position position) {
    Reader reader = readers.remove(position);
    if (reader != null) {
      positionsByLastStart.remove(reader.lastStart(), position);
    }
    return reader;
  }

  /** The share is extended to the end of a run of adjacent extents, which one request can read. */
  private void expectExtents(List<IndexEntry> entries, OffsetRange range, int windowExtentCount) {
    long shareBytes = extents.getPrefetchCapacityBytes() / Math.max(1, readers.size());
    long expectedBytes = 0;
    BlockLocation previous = null;
    for (int index = 0; index < Math.min(MAX_EXPECTED_EXTENT_COUNT, entries.size()); index++) {
      if (!(entries.get(index) instanceof Extent extent) || !range.overlapsEntry(extent)) {
        return;
      }
      BlockLocation location = extent.location();
      boolean adjacent = previous != null && previous.objectId().equals(location.objectId());
      if (expectedBytes >= shareBytes + (adjacent ? extents.getMaxRangeBytes() : 0)) {
        return;
      }
      extents.expectBlock(
          location,
          extent.dataSizeBytes(),
          index < windowExtentCount && expectedBytes + location.sizeBytes() <= shareBytes / 2);
      expectedBytes += location.sizeBytes();
      previous = location;
    }
  }
}
