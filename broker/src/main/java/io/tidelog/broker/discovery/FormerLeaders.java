package io.tidelog.broker.discovery;

import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.TopicView;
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
  @SuppressWarnings("ReferenceEquality") // An unchanged component of a view keeps its identity.
  void recordMoves(ClusterView previous, ClusterView current, long nowNs) {
    if (previous.topicsByNumber() == current.topicsByNumber()) {
      return;
    }
    for (TopicView before : previous.topicsByNumber().values()) {
      TopicView after = current.topicsByNumber().get(before.topic().topicNumber());
      if (after == null || after == before) {
        continue;
      }
      int partitionCount = Math.min(before.partitions().size(), after.partitions().size());
      for (int index = 0; index < partitionCount; index++) {
        Partition partition = before.partitions().get(index);
        if (partition.walEpoch() != after.partitions().get(index).walEpoch()) {
          endTimesNs.putLast(
              new Leadership(previous.getLeaderId(partition), before.topic().name()), nowNs);
        }
      }
    }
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
