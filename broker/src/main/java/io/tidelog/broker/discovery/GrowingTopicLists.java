package io.tidelog.broker.discovery;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Recognizes the refresh of a KafkaJS client that has begun to use another topic: it repeats the
 * topics of an earlier request in their order, and appends the new one. Thread-safe.
 */
final class GrowingTopicLists {
  private static final int MAX_LIST_COUNT = 10_000;
  private static final long MAX_AGE_NS = TimeUnit.SECONDS.toNanos(15);
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final LinkedHashMap<Long, Long> timesNsByListHash = new LinkedHashMap<>();

  /** Returns whether {@code topicNames} is new, and extends a recent list of {@code tenant}. */
  synchronized boolean recordList(Object tenant, List<String> topicNames, long nowNs) {
    long hash = tenant.hashCode();
    boolean hasRecentPrefix = false;
    for (String name : topicNames) {
      hasRecentPrefix |= isRecent(hash, nowNs);
      hash = hash * HASH_MULTIPLIER + name.hashCode();
    }
    boolean grown = hasRecentPrefix && !isRecent(hash, nowNs);
    timesNsByListHash.putLast(hash, nowNs);
    if (timesNsByListHash.size() > MAX_LIST_COUNT) {
      timesNsByListHash.pollFirstEntry();
    }
    return grown;
  }

  private boolean isRecent(long hash, long nowNs) {
    Long timeNs = timesNsByListHash.get(hash);
    return timeNs != null && nowNs - timeNs < MAX_AGE_NS;
  }
}
