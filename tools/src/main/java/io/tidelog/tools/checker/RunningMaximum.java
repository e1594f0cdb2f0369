package io.tidelog.tools.checker;

import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;

/** The maximum of the values observed before any given time. Not thread-safe. */
final class RunningMaximum {
  /** Increasing in both key and value. */
  private final TreeMap<Long, Long> valuesByTimeNs = new TreeMap<>();

  void addObservation(long timeNs, long value) {
    if (value > getMaximumBefore(timeNs + 1)) {
      valuesByTimeNs.put(timeNs, value);
      Iterator<Long> laterValues = valuesByTimeNs.tailMap(timeNs, false).values().iterator();
      while (laterValues.hasNext() && laterValues.next() <= value) {
        laterValues.remove();
      }
    }
  }

  /** Returns -1 if nothing was observed before {@code timeNs}. */
  long getMaximumBefore(long timeNs) {
    Map.Entry<Long, Long> entry = valuesByTimeNs.lowerEntry(timeNs);
    return entry == null ? -1 : entry.getValue();
  }
}
