package io.tidelog.broker.network;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.metadata.model.LostRange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/// The lost ranges that one connection's consumer has been told of. Thread-safe.
///
/// A Fetch in a lost range gets OFFSET_OUT_OF_RANGE. A consumer that then resets to the log start
/// would reach the range again, so its reset makes the range readable on this connection. A
/// repeated Fetch or a seek to a known offset does not, because a client can discard a prefetched
/// error.
public final class LostRangeTracker {

  private record Report(LostRange range, boolean followedByLookup) {}

  private record PartitionRange(long partitionId, LostRange range) {}

  @GuardedBy("this")
  private final Map<Long, Report> reportsByPartitionId = new HashMap<>();

  @GuardedBy("this")
  private final Set<PartitionRange> readableRanges = new HashSet<>();

  /** Records that a Fetch in {@code range} gets OFFSET_OUT_OF_RANGE. */
  public synchronized void recordError(long partitionId, LostRange range) {
    reportsByPartitionId.merge(
        partitionId,
        new Report(range, false),
        (previous, next) -> previous.range().equals(range) ? previous : next);
  }

  /** Records a ListOffsets request that may be part of a reset to an earlier offset. */
  public synchronized void recordLookup(long partitionId) {
    reportsByPartitionId.computeIfPresent(
        partitionId, (_, report) -> new Report(report.range(), true));
  }

  /**
   * Records the consumer's position. After an error, any rewind counts as a reset, unless {@code
   * resetsToLogStart}.
   *
   * @param resetsToLogStart whether the client's reset is a lookup on this connection, and then a
   *     Fetch at {@code earliestOffset}
   */
  public synchronized void recordFetch(
      long partitionId, long fetchOffset, long earliestOffset, boolean resetsToLogStart) {
    Report report = reportsByPartitionId.get(partitionId);
    if (report != null && !report.range().containsOffset(fetchOffset)) {
      reportsByPartitionId.remove(partitionId);
      if (fetchOffset < report.range().startOffset()
          && (!resetsToLogStart || (report.followedByLookup() && fetchOffset <= earliestOffset))) {
        readableRanges.add(new PartitionRange(partitionId, report.range()));
      }
    }
  }

  public synchronized boolean isReadable(long partitionId, LostRange range) {
    return readableRanges.contains(new PartitionRange(partitionId, range));
  }
}
