package io.tidelog.broker.network;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.metadata.model.LostRange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// The lost ranges that one connection's consumer has been told of. Thread-safe.
///
/// A Fetch in a lost range gets OFFSET_OUT_OF_RANGE. A consumer that then resets to the log start
/// would reach the range again, so its reset makes the range readable on this connection. A
/// repeated Fetch or a seek to a known offset does not, because a client can discard a prefetched
/// error. A reset to a timestamp (`by_duration`) sends the same requests as a seek to one, but
/// repeats after every error, so only the second such rewind makes the range readable.
public final class LostRangeTracker {

  private static final long NO_MATCH = -1;

  private record Report(LostRange range, boolean followedByLookup, long timestampMatchOffset) {}

  private record PartitionRange(long partitionId, LostRange range) {}

  @GuardedBy("this")
  private final Map<Long, Report> reportsByPartitionId = new HashMap<>();

  @GuardedBy("this")
  private final Set<PartitionRange> readableRanges = new HashSet<>();

  @GuardedBy("this")
  private final Set<PartitionRange> rangesWithTimestampRewind = new HashSet<>();

  /** Records that a Fetch in {@code range} gets OFFSET_OUT_OF_RANGE. */
  public synchronized void recordError(long partitionId, LostRange range) {
    reportsByPartitionId.merge(
        partitionId,
        new Report(range, false, NO_MATCH),
        (previous, next) -> previous.range().equals(range) ? previous : next);
  }

  /** Records a ListOffsets request that may be part of a reset to an earlier offset. */
  public synchronized void recordLookup(long partitionId) {
    reportsByPartitionId.computeIfPresent(
        partitionId, (_, report) -> new Report(report.range(), true, NO_MATCH));
  }

  /** Records the offset that a lookup of a timestamp returns. */
  public synchronized void recordTimestampMatch(long partitionId, long offset) {
    reportsByPartitionId.computeIfPresent(
        partitionId, (_, report) -> new Report(report.range(), report.followedByLookup(), offset));
  }

  /**
   * Records the consumer's position. After an error, any rewind counts as a reset, unless {@code
   * resetsToLogStart}.
   *
   * @param resetsToLogStart whether the client's reset is a lookup on this connection, and then a
   *     Fetch at {@code earliestOffset} or at the lookup's timestamp match
   */
  public synchronized void recordFetch(
      long partitionId, long fetchOffset, long earliestOffset, boolean resetsToLogStart) {
    Report report = reportsByPartitionId.get(partitionId);
    if (report != null && !report.range().containsOffset(fetchOffset)) {
      reportsByPartitionId.remove(partitionId);
      if (fetchOffset >= report.range().startOffset()) {
        return;
      }
      var range = new PartitionRange(partitionId, report.range());
      if (!resetsToLogStart
          || (report.followedByLookup() && fetchOffset <= earliestOffset)
          || (fetchOffset == report.timestampMatchOffset()
              && !rangesWithTimestampRewind.add(range))) {
        readableRanges.add(range);
      }
    }
  }

  /**
   * Makes the range that starts at {@code fetchOffset} readable, for a consumer that would only
   * rebuild the state that it has. One inside a range has applied lost records, and needs the
   * error.
   */
  public synchronized void recordArrival(
      long partitionId, long fetchOffset, List<LostRange> ranges) {
    for (LostRange range : ranges) {
      if (range.startOffset() == fetchOffset) {
        readableRanges.add(new PartitionRange(partitionId, range));
      }
    }
  }

  public synchronized boolean isReadable(long partitionId, LostRange range) {
    return readableRanges.contains(new PartitionRange(partitionId, range));
  }
}
