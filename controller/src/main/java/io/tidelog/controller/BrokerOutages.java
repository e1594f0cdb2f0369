package io.tidelog.controller;

import io.tidelog.metadata.model.StoredTime.Outage;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The periods in which a running broker did not reach the leader, and may therefore have served an
 * outdated index. Times are those of the {@link ExpiryClock}. Confined to the state's scheduler.
 */
final class BrokerOutages {
  /** A broker without a report for longer has missed one. */
  static final long MAX_SILENCE_MS = 5000;

  private static final int MAX_PERIOD_COUNT = 64;

  /** Disjoint periods. */
  private final NavigableMap<Long, Long> endTimesByStartTimeMs = new TreeMap<>();

  private long lastCompleteTimeMs;
  private boolean complete;

  /** The time from {@code storedTimeMs} until every broker has reported is an outage too. */
  BrokerOutages(List<Outage> storedOutages, long storedTimeMs) {
    storedOutages.forEach(outage -> addPeriod(outage.startTimeMs(), outage.endTimeMs()));
    lastCompleteTimeMs = storedTimeMs;
  }

  /** {@code allReported} is whether every running broker has a recent report at {@code timeMs}. */
  void addObservation(long timeMs, boolean allReported) {
    if (!allReported || !complete || timeMs - lastCompleteTimeMs >= MAX_SILENCE_MS) {
      addPeriod(lastCompleteTimeMs - MAX_SILENCE_MS, timeMs);
    }
    complete = allReported;
    if (allReported) {
      lastCompleteTimeMs = timeMs;
    }
  }

  /**
   * Keeps the age of each period through a step of the time, in which no scan has progressed. A
   * forward step lengthens the periods, because the stored horizons do not move.
   */
  void applyStep(long stepMs) {
    if (stepMs == 0) {
      return;
    }
    List<Outage> outages = listOutages();
    endTimesByStartTimeMs.clear();
    for (Outage outage : outages) {
      addPeriod(outage.startTimeMs() + Math.min(0, stepMs), outage.endTimeMs() + stepMs);
    }
    lastCompleteTimeMs += stepMs;
  }

  List<Outage> listOutages() {
    return endTimesByStartTimeMs.entrySet().stream()
        .map(period -> new Outage(period.getKey(), period.getValue()))
        .toList();
  }

  private void addPeriod(long startTimeMs, long endTimeMs) {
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
      mergeAdjacentPeriods();
    }
  }

  /**
   * Merges the two adjacent periods whose span is the shortest relative to its age. Their gap then
   * counts as an outage, but only in windows that are longer than that age.
   */
  private void mergeAdjacentPeriods() {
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
   * timeMs}, or Long.MAX_VALUE during one.
   *
   * @param marginMs is added unless the total is 0
   */
  long computeDurationMs(long timeMs, long windowMs, long marginMs) {
    if (!complete) {
      return Long.MAX_VALUE;
    }
    long durationMs =
        listOutages().stream()
            .filter(outage -> timeMs - outage.endTimeMs() <= windowMs)
            .mapToLong(outage -> outage.endTimeMs() - outage.startTimeMs())
            .sum();
    return durationMs == 0 ? 0 : durationMs + marginMs;
  }
}
