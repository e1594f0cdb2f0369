package io.tidelog.broker.forwarding;

import io.tidelog.broker.control.TopicLookup;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The leader epochs in which a write was routed, by the keys of its items. Only their sum is sent.
 * Views are totally ordered and leader epochs only rise, so a higher sum means a later epoch.
 */
record RoutedEpochs(Map<RequestLayout.Key, Integer> epochsByKey) {
  int computeSum() {
    return epochsByKey.values().stream().mapToInt(Integer::intValue).sum();
  }

  /** Returns whether no broker can apply any item of the write. */
  boolean haveEnded(ClusterView view) {
    return epochsByKey.entrySet().stream()
        .allMatch(
            entry -> {
              Partition partition = findPartition(view, entry.getKey());
              return partition == null || partition.leaderEpoch() > entry.getValue();
            });
  }

  /** Returns whether {@code view} lacks a key's partition, or has a sum above {@code routedSum}. */
  static boolean hasLaterEpoch(
      ClusterView view, Collection<RequestLayout.Key> keys, int routedSum) {
    int sum = 0;
    for (RequestLayout.Key key : keys) {
      Partition partition = findPartition(view, key);
      if (partition == null) {
        return true;
      }
      sum += partition.leaderEpoch();
    }
    return sum - routedSum > 0;
  }

  static @Nullable Partition findPartition(ClusterView view, RequestLayout.Key key) {
    long partitionId = key.findPartitionId(view);
    return partitionId == TopicLookup.NO_PARTITION ? null : view.findPartition(partitionId);
  }
}
