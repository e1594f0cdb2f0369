package io.tidelog.broker.discovery;

import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.ViewComparison;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The brokers that a client's cached metadata may still name as leaders. Not thread-safe. */
final class FormerLeaders {
  /** Java's default {@code metadata.max.age.ms}. */
  private static final long RETENTION_NS = TimeUnit.MINUTES.toNanos(5);

  private static final int MAX_ENTRY_COUNT = 50_000;

  private record Leadership(int brokerId, String topicName) {}

  private final LinkedHashMap<Leadership, Long> endTimesNs = new LinkedHashMap<>();

  /** Visits only the topics that have changed. */
  void recordMoves(ClusterView previous, ClusterView current, long nowNs) {
    ViewComparison.visitChangedPartitions(
        previous,
        current,
        (partitionId, before, after) -> {
          if (before != null && after != null && before.walEpoch() != after.walEpoch()) {
            String topicName = requireNonNull(previous.findTopic(partitionId)).name();
            endTimesNs.putLast(new Leadership(previous.getLeaderId(before), topicName), nowNs);
          }
        });
    removeOldEntries(nowNs);
  }

  /** Returns the topics of which a partition has recently left {@code brokerId}. */
  List<String> listTopics(int brokerId, long nowNs) {
    removeOldEntries(nowNs);
    return endTimesNs.keySet().stream()
        .filter(leadership -> leadership.brokerId() == brokerId)
        .map(Leadership::topicName)
        .toList();
  }

  private void removeOldEntries(long nowNs) {
    while (endTimesNs.size() > MAX_ENTRY_COUNT
        || (!endTimesNs.isEmpty() && nowNs - endTimesNs.firstEntry().getValue() > RETENTION_NS)) {
      endTimesNs.pollFirstEntry();
    }
  }
}
