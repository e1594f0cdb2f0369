package io.tidelog.history.maintenance;

import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.UsageEntry;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The changes to live bytes that one index job will commit, summed by object. */
final class UsageChanges {
  /** Bounds the commit command. Retention continues in the next job. */
  private static final int MAX_OBJECT_COUNT = 50_000;

  private final Map<ObjectId, UsageEntry> changes = new HashMap<>();

  void addChange(UsageEntry change) {
    changes.merge(change.objectId(), change, UsageEntry::addChange);
  }

  void releaseBlock(BlockLocation location) {
    addChange(UsageEntry.ofRelease(location));
  }

  void releaseBlock(BlockLocation location, long releaseAgeMs) {
    addChange(UsageEntry.ofRelease(location, releaseAgeMs));
  }

  boolean isFull() {
    return changes.size() >= MAX_OBJECT_COUNT;
  }

  List<UsageEntry> toList() {
    return changes.values().stream().sorted(Comparator.comparing(UsageEntry::objectId)).toList();
  }
}
