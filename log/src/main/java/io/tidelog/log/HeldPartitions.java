package io.tidelog.log;

import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionKey;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The partitions in which the view shows this broker a role. Confined to the log's thread. */
final class HeldPartitions {
  private final Set<PartitionKey> partitionIds = new LinkedHashSet<>();

  void applyChange(ViewChange change) {
    for (long partitionId : change.partitionIds()) {
      if (ViewChange.hasRole(change.view().findPartition(partitionId))) {
        partitionIds.add(new PartitionKey(partitionId));
      } else {
        partitionIds.remove(new PartitionKey(partitionId));
      }
    }
  }

  /** Returns those with a tail in {@code walEpoch}. {@code view} must be the latest one. */
  List<Partition> listPartitions(ClusterView view, long walEpoch) {
    return partitionIds.stream()
        .map(key -> requireNonNull(view.findPartition(key.partitionId())))
        .filter(
            partition -> partition.tails().stream().anyMatch(tail -> tail.walEpoch() == walEpoch))
        .toList();
  }
}
