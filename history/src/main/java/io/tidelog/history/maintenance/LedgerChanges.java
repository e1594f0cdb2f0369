package io.tidelog.history.maintenance;

import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.LedgerEntry;
import io.tidelog.metadata.history.ObjectId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The changes to live bytes that one index job will commit, summed by object. */
final class LedgerChanges {
  /** Bounds the commit command. Retention continues in the next job. */
  private static final int MAX_OBJECT_COUNT = 50_000;

  private final Map<ObjectId, LedgerEntry> changes = new HashMap<>();

  void addChange(LedgerEntry change) {
    changes.merge(change.objectId(), change, LedgerEntry::addChange);
  }

  void releaseBlock(BlockLocation location) {
    addChange(LedgerEntry.ofRelease(location));
  }

  boolean isFull() {
    return changes.size() >= MAX_OBJECT_COUNT;
  }

  List<LedgerEntry> toList() {
    return changes.values().stream().sorted(Comparator.comparing(LedgerEntry::objectId)).toList();
  }
}
