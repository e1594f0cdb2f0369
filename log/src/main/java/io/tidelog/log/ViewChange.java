package io.tidelog.log;

import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.ViewComparison;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An update as the log's thread receives it.
 *
 * @param partitionIds the changed partitions in which this broker has or had a role
 */
public record ViewChange(
    ClusterView previous, ClusterView view, boolean full, List<Long> partitionIds) {
  static ViewChange computeChange(ClusterView previous, ClusterUpdate update) {
    ClusterView view = previous.applyUpdate(update);
    List<Long> partitionIds = new ArrayList<>();
    ViewComparison.visitChangedPartitions(
        previous,
        view,
        (partitionId, before, after) -> {
          if (hasRole(before) || hasRole(after)) {
            partitionIds.add(partitionId);
          }
        });
    return new ViewChange(previous, view, update.full(), partitionIds);
  }

  /** See {@link Partition#toRoute}. */
  static boolean hasRole(@Nullable Partition partition) {
    return partition != null && (!partition.tails().isEmpty() || partition.attempt() != null);
  }
}
