package io.tidelog.log;

import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.api.TimestampedOffset;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The best match so far of a search that follows the rules of {@link RecordBatches#findOffset}. */
final class BestTimestampMatch {
  private final long timestamp;
  private @Nullable TimestampedOffset match;

  BestTimestampMatch(long timestamp) {
    this.timestamp = timestamp;
  }

  /**
   * Returns whether records from {@code startOffset}, up to {@code maxTimestamp}, can be better.
   */
  boolean canImprove(long startOffset, long maxTimestamp) {
    if (match == null) {
      return maxTimestamp >= timestamp;
    }
    return timestamp == RecordBatches.HIGHEST_TIMESTAMP
        && (maxTimestamp > match.timestamp()
            || (maxTimestamp == match.timestamp() && startOffset < match.offset()));
  }

  /**
   * Returns the order in which to search candidates, for a stable sort of those in offset order.
   */
  <T> Comparator<T> getOrder(ToLongFunction<T> getMaxTimestamp) {
    return timestamp == RecordBatches.HIGHEST_TIMESTAMP
        ? Comparator.comparingLong(getMaxTimestamp).reversed()
        : (_, _) -> 0;
  }

  void offerMatch(Optional<TimestampedOffset> candidate) {
    candidate
        .filter(found -> canImprove(found.offset(), found.timestamp()))
        .ifPresent(found -> match = found);
  }

  Optional<TimestampedOffset> getMatch() {
    return Optional.ofNullable(match);
  }
}
