package io.tidelog.controller;

import io.tidelog.metadata.protocol.ClockQuery.Outage;
import io.tidelog.metadata.protocol.ClockQuery.OutageHistory;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The periods in which a running broker did not reach the leader, and may therefore have served an
 * outdated index. Times are ages of this leader's term. Confined to the state's scheduler.
 */
final class BrokerOutages {
  private static final int MAX_PERIOD_COUNT = 64;

  /**
   * The outage that is assumed before a term if no node has a history. Without a limit, a cluster
   * that restarts once per delete.retention.ms would keep its tombstones forever.
   */
  private static final long ASSUMED_OUTAGE_MS = 3_600_000;

  /** Disjoint periods. */
  private final TreeMap<Long, Long> endTimesByStartTimeMs = new TreeMap<>();

  /** The time up to which the earlier leaders' outages are known, or null without a history. */
  private @Nullable Long historyEndTimeMs;

  private long lastCompleteTimeMs;
  private boolean complete;

  /** {@code allReported} is whether every running broker has a recent report at {@code timeMs}. */
  void addObservation(long timeMs, boolean allReported) {
    complete = allReported;
    if (allReported) {
      lastCompleteTimeMs = timeMs;
    } else {
      addPeriod(endTimesByStartTimeMs, lastCompleteTimeMs - ClockReports.REPORT_TIMEOUT_MS, timeMs);
    }
  }

  /** Adding an outage again has no effect. It may precede the term. */
  void addOutages(long timeMs, List<Outage> outages) {
    for (Outage outage : outages) {
      long endTimeMs = timeMs - outage.ageMs();
      addPeriod(endTimesByStartTimeMs, endTimeMs - outage.durationMs(), endTimeMs);
    }
  }

  /** {@code history} is that of an earlier leader, with ages as of {@code timeMs}. */
  void addHistory(long timeMs, @Nullable OutageHistory history) {
    if (history != null) {
      addOutages(timeMs, history.outages());
      long endTimeMs = timeMs - history.ageMs();
      historyEndTimeMs =
          historyEndTimeMs == null ? endTimeMs : Math.max(historyEndTimeMs, endTimeMs);
    }
  }

  /** A silence that started after {@code oldestReportTimeMs} may not have been observed yet. */
  OutageHistory createHistory(long timeMs, long oldestReportTimeMs) {
    return new OutageHistory(listOutages(timeMs), timeMs - oldestReportTimeMs);
  }

  /** A broker that has ended since may have served between the history's end and this term. */
  private List<Outage> listOutages(long timeMs) {
    var periods = new TreeMap<>(endTimesByStartTimeMs);
    addPeriod(
        periods, historyEndTimeMs == null ? -ASSUMED_OUTAGE_MS : Math.min(historyEndTimeMs, 0), 0);
    return periods.entrySet().stream()
        .map(period -> new Outage(period.getValue() - period.getKey(), timeMs - period.getValue()))
        .toList();
  }

  private static void addPeriod(
      NavigableMap<Long, Long> endTimesByStartTimeMs, long startTimeMs, long endTimeMs) {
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
      mergeAdjacentPeriods(endTimesByStartTimeMs);
    }
  }

  /**
   * Merges the two adjacent periods whose span is the shortest relative to its age. Their gap then
   * counts as an outage, but only in windows that are longer than that age.
   */
  private static void mergeAdjacentPeriods(NavigableMap<Long, Long> endTimesByStartTimeMs) {
    List<Long> startTimesMs = List.copyOf(endTimesByStartTimeMs.keySet());
    List<Long> endTimesMs = List.copyOf(endTimesByStartTimeMs.values());
    int mergeIndex = 1;
    double minRatio = Double.MAX_VALUE;
    // Ages count from the end of the latest period, which is never merged.
    for (int index = 1; index < endTimesMs.size() - 1; index++) {
      double spanMs = endTimesMs.get(index) - startTimesMs.get(index - 1);
      double ratio = spanMs / (endTimesMs.getLast() - endTimesMs.get(index));
      if (ratio < minRatio) {
        minRatio = ratio;
        mergeIndex = index;
      }
    }
    endTimesByStartTimeMs.remove(startTimesMs.get(mergeIndex));
    endTimesByStartTimeMs.put(startTimesMs.get(mergeIndex - 1), endTimesMs.get(mergeIndex));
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
        listOutages(timeMs).stream()
            .filter(outage -> outage.ageMs() <= windowMs)
            .mapToLong(Outage::durationMs)
            .sum();
    return durationMs == 0 ? 0 : durationMs + marginMs;
  }
}
