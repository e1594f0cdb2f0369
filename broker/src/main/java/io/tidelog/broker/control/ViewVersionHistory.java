package io.tidelog.broker.control;

import java.util.ArrayDeque;

/** When this broker received its recent views. Thread-safe. */
final class ViewVersionHistory {
  private static final int MAX_ENTRY_COUNT = 4096;

  /** The lowest version that a precondition checks. */
  private static final long FIRST_VERSION = 1;

  private record Entry(long timeNs, long version) {}

  private final ArrayDeque<Entry> entries = new ArrayDeque<>();

  synchronized void recordVersion(long timeNs, long version) {
    entries.addFirst(new Entry(timeNs, version));
    if (entries.size() > MAX_ENTRY_COUNT) {
      entries.removeLast();
    }
  }

  /** Returns the view's version at {@code timeNs}, or a lower one if that is no longer known. */
  synchronized long getVersionAt(long timeNs) {
    return entries.stream()
        .filter(entry -> entry.timeNs() - timeNs <= 0)
        .mapToLong(Entry::version)
        .findFirst()
        .orElse(FIRST_VERSION);
  }
}
