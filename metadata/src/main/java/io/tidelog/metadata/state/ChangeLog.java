package io.tidelog.metadata.state;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;

/** The most recently changed keys, each with the version of its last change. */
final class ChangeLog<K> {
  private final LinkedHashMap<K, Long> versionByKey = new LinkedHashMap<>();
  private final IntSupplier maxKeyCount;
  private long evictedVersion;

  ChangeLog(IntSupplier maxKeyCount) {
    this.maxKeyCount = maxKeyCount;
  }

  void recordChange(K key, long version) {
    versionByKey.putLast(key, version);
    while (versionByKey.size() > maxKeyCount.getAsInt()) {
      evictedVersion = versionByKey.pollFirstEntry().getValue();
    }
  }

  /** Returns whether no change after {@code knownVersion} has been evicted. */
  boolean isCompleteAfter(long knownVersion) {
    return knownVersion >= evictedVersion;
  }

  /** Also returns true if a change after {@code knownVersion} has been evicted. */
  boolean mayHaveChangedAfter(K key, long knownVersion) {
    return versionByKey.getOrDefault(key, evictedVersion) > knownVersion;
  }

  /** Returns the keys that changed after {@code knownVersion}, in O(result size). */
  List<K> getKeysAfter(long knownVersion) {
    List<K> keys = new ArrayList<>();
    for (Map.Entry<K, Long> entry : versionByKey.sequencedEntrySet().reversed()) {
      if (entry.getValue() <= knownVersion) {
        break;
      }
      keys.add(entry.getKey());
    }
    return keys.reversed();
  }
}
