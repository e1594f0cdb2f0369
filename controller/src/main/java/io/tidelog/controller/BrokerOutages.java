package io.tidelog.controller;

import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;

/**
 * The periods in which a running broker did not reach the leader, and may therefore have served an
 * outdated index. Times are ages of this leader's term. Confined to the state's scheduler.
 */
final class BrokerOutages {
  private static final int MAX_PERIOD_COUNT = 64;

  /** Disjoint periods. */
  private final TreeMap<Long, Long> endTimesByStartTimeMs = new TreeMap<>();

  private long lastCompleteTimeMs;
  private boolean complete;

  /** {@code allReported} is whether every running broker has a recent report at {@code timeMs}. */
  void addObservation(long timeMs, boolean allReported) {
    complete = allReported;
    if (allReported) {
      lastCompleteTimeMs = timeMs;
    } else {
      addPeriod(lastCompleteTimeMs - ClockReports.REPORT_TIMEOUT_MS, timeMs);
    }
  }

  /** Adding a period again has no effect. It may precede the term. */
  void addPeriod(long startTimeMs, long endTimeMs) {
    for (Iterator<Map.Entry<Long, Long>> periods = endTimesByStartTimeMs.entrySet().iterator();
        periods.hasNext(); ) {
      Map.Entry<Long, Long> period = periods.next();
      if (period.getKey() <= endTimeMs && period.getValue() >= startTimeMs) {
        startTimeMs = Math.min(startTimeMs, period.getKey());
        endTimeMs = Math.max(endTimeMs, period.getValue());
        periods.remove();
      }
    }
    endTimesByStartTimeMs.put(startTimeMs, endTimeMs);
    if (endTimesByStartTimeMs.size() > MAX_PERIOD_COUNT) {
      endTimesByStartTimeMs.pollFirstEntry();
    }
  }

  /**
   * Returns the total duration of the periods that ended within {@code windowMs} before {@code
   * timeMs}, or Long.MAX_VALUE during one: its start may precede the term.
   *
   * @param marginMs is added unless the total is 0
   */
  long computeDurationMs(long timeMs, long windowMs, long marginMs) {
    if (!complete) {
      return Long.MAX_VALUE;
    }
    long durationMs =
        endTimesByStartTimeMs.entrySet().stream()
            .filter(period -> timeMs - period.getValue() <= windowMs)
            .mapToLong(period -> period.getValue() - period.getKey())
            .sum();
    return durationMs == 0 ? 0 : durationMs + marginMs;
  }
}
