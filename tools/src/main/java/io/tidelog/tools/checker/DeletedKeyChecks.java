package io.tidelog.tools.checker;

import io.tidelog.tools.checker.Event.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks that a key which key compaction has removed from a partition never returns. */
record DeletedKeyChecks(Violations<Anomaly> violations) {
  private record ScannedKeys(Event.Scan scan, Set<Long> keys) {}

  /**
   * Reports a record whose offset an earlier scan covered without finding any record of its key.
   */
  void checkScans(List<Event.Scan> scans) {
    var earlierScans = new ArrayList<ScannedKeys>();
    for (Event.Scan scan : scans) {
      List<ScannedKeys> overlapping =
          earlierScans.stream()
              .filter(
                  earlier ->
                      earlier.scan().endNs() < scan.startNs()
                          && earlier.scan().endOffset() > scan.startOffset())
              .toList();
      for (Entry entry : scan.entries()) {
        if (overlapping.stream().anyMatch(earlier -> omitsKey(earlier, entry))) {
          violations.addViolation(
              Anomaly.WRONG_COMPACTION,
              "%s has %s at timeNs=%d, but an earlier scan found its key deleted",
              scan.partition(),
              entry,
              scan.startNs());
        }
      }
      earlierScans.add(
          new ScannedKeys(
              scan,
              scan.entries().stream()
                  .map(entry -> Values.getKey(entry.valueId()))
                  .collect(Collectors.toSet())));
    }
  }

  private static boolean omitsKey(ScannedKeys earlier, Entry entry) {
    return entry.offset() >= earlier.scan().startOffset()
        && entry.offset() < earlier.scan().endOffset()
        && !earlier.keys().contains(Values.getKey(entry.valueId()));
  }
}
