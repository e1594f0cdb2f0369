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
/// would reach the range again, so its reset has one of two results:
///
/// - [#redirectReset] moves it to the end of the range, without a replay.
/// - If the reset is not redirected, [#recordFetch] sees the rewind, and the range becomes
///   readable.
///
/// A repeated Fetch alone has neither result, because a client can discard a prefetched error.
public final class LostRangeTracker {
  private enum Phase {
    REPORTED,
    /** A reset was answered with the start of the range. */
    REDIRECTED,
    REPORTED_AFTER_RESET
  }

  private record Report(LostRange range, Phase phase) {}

  private record PartitionRange(long partitionId, LostRange range) {}

  @GuardedBy("this")
  private final Map<Long, Report> reportsByPartitionId = new HashMap<>();

  @GuardedBy("this")
  private final Set<PartitionRange> readableRanges = new HashSet<>();

  /** Records that a Fetch in {@code range} gets OFFSET_OUT_OF_RANGE. */
  public synchronized void recordError(long partitionId, LostRange range) {
    Report previous = reportsByPartitionId.get(partitionId);
    boolean afterReset =
        previous != null && previous.range().equals(range) && previous.phase() != Phase.REPORTED;
    reportsByPartitionId.put(
        partitionId, new Report(range, afterReset ? Phase.REPORTED_AFTER_RESET : Phase.REPORTED));
  }

  /**
   * Records the consumer's position. After an error, a rewind to at most {@code maxResetOffset}
   * counts as a reset.
   */
  public synchronized void recordFetch(long partitionId, long fetchOffset, long maxResetOffset) {
    Report report = reportsByPartitionId.get(partitionId);
    if (report != null && !report.range().containsOffset(fetchOffset)) {
      reportsByPartitionId.remove(partitionId);
      if (fetchOffset <= Math.min(maxResetOffset, report.range().startOffset())) {
        readableRanges.add(new PartitionRange(partitionId, report.range()));
      }
    }
  }

  public synchronized boolean isReadable(long partitionId, LostRange range) {
    return readableRanges.contains(new PartitionRange(partitionId, range));
  }

  /**
   * Returns the earliest offset for this consumer. The first request after an error may be a seek
   * that discarded the error, so its answer causes the error again.
   */
  public synchronized long redirectReset(long partitionId, long earliestOffset) {
    Report report = reportsByPartitionId.get(partitionId);
    if (report == null || earliestOffset >= report.range().startOffset()) {
      return earliestOffset;
    }
    if (report.phase() == Phase.REPORTED_AFTER_RESET) {
      return report.range().endOffset();
    }
    reportsByPartitionId.put(partitionId, new Report(report.range(), Phase.REDIRECTED));
    return report.range().startOffset();
  }
}
