package io.tidelog.broker.discovery;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Recognizes the refresh of a KafkaJS client that has begun to use another topic: its list of
 * topics is new, and slightly longer than a recent one. KafkaJS shuffles each list. Thread-safe.
 */
final class GrowingTopicLists {
  private static final int MAX_KEY_COUNT = 20_000;
  private static final long MAX_AGE_NS = TimeUnit.SECONDS.toNanos(15);

  /** Shorter lists more likely belong to different clients, and their delays add up to little. */
  private static final int MIN_TOPIC_COUNT = 10;

  /** The refreshes in between went to other brokers. */
  private static final int MAX_ADDED_TOPIC_COUNT = 512;

  /** {@code hash} is zero in the key that stands for all lists of that length. */
  private record ListKey(Object tenant, int topicCount, long hash) {}

  private final LinkedHashMap<ListKey, Long> requestTimesNs = new LinkedHashMap<>();

  /** Returns whether {@code topicNames} probably extends a recent list of {@code tenant}. */
  synchronized boolean recordList(Object tenant, List<String> topicNames, long nowNs) {
    int topicCount = topicNames.size();
    var key =
        new ListKey(
            tenant,
            topicCount,
            topicNames.stream()
                .mapToLong(name -> new SplittableRandom(name.hashCode()).nextLong())
                .sum());
    boolean grown =
        !isRecent(key, nowNs)
            && IntStream.range(
                    Math.max(MIN_TOPIC_COUNT, topicCount - MAX_ADDED_TOPIC_COUNT), topicCount)
                .anyMatch(count -> isRecent(new ListKey(tenant, count, 0), nowNs));
    requestTimesNs.putLast(key, nowNs);
    requestTimesNs.putLast(new ListKey(tenant, topicCount, 0), nowNs);
    while (requestTimesNs.size() > MAX_KEY_COUNT) {
      requestTimesNs.pollFirstEntry();
    }
    return grown;
  }

  private boolean isRecent(ListKey key, long nowNs) {
    Long timeNs = requestTimesNs.get(key);
    return timeNs != null && nowNs - timeNs < MAX_AGE_NS;
  }
}
