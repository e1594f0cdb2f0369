package io.tidelog.metadata.state;

import java.util.Arrays;

/**
 * The recent changes of owner, which every broker receives. Written elements never change, so
 * selecting a broker's changes copies nothing.
 */
final class RouteLog {
  /** Immutable. A partition that has changed repeatedly appears repeatedly. */
  record Range(long[] partitionIds, int startIndex, int endIndex) {
    int getCount() {
      return endIndex - startIndex;
    }
  }

  private static final int RETAINED_COUNT = 500_000;
  private static final int MIN_CAPACITY = 64;

  private long[] partitionIds = new long[0];
  private long[] versions = new long[0];
  private int count;
  private long evictedVersion;

  void recordChange(long partitionId, long version) {
    if (count == partitionIds.length) {
      int evictedCount = Math.max(0, count - RETAINED_COUNT);
      if (evictedCount > 0) {
        evictedVersion = versions[evictedCount - 1];
      }
      count -= evictedCount;
      int endIndex = evictedCount + Math.max(MIN_CAPACITY, 2 * count);
      partitionIds = Arrays.copyOfRange(partitionIds, evictedCount, endIndex);
      versions = Arrays.copyOfRange(versions, evictedCount, endIndex);
    }
    partitionIds[count] = partitionId;
    versions[count++] = version;
  }

  boolean hasChangeAfter(long knownVersion) {
    return count > 0 && versions[count - 1] > knownVersion;
  }

  /** Returns whether no change after {@code knownVersion} has been evicted. */
  boolean isCompleteAfter(long knownVersion) {
    return knownVersion >= evictedVersion;
  }

  Range getChangesAfter(long knownVersion) {
    int lowIndex = 0;
    int highIndex = count;
    while (lowIndex < highIndex) {
      int middleIndex = (lowIndex + highIndex) >>> 1;
      if (versions[middleIndex] > knownVersion) {
        highIndex = middleIndex;
      } else {
        lowIndex = middleIndex + 1;
      }
    }
    return new Range(partitionIds, lowIndex, count);
  }
}
