package io.tidelog.broker.forwarding;

import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import org.jspecify.annotations.Nullable;

/**
 * Where a view sends the requests for one partition.
 *
 * @param ownerId is {@link Broker#NO_BROKER} during a takeover
 * @param firstLeaderEpoch lower epochs belong to a deleted topic of the same name
 */
public record PartitionRoute(int ownerId, int leaderEpoch, int firstLeaderEpoch) {
  /** Returns null if {@code view} has no such partition. */
  public static @Nullable PartitionRoute findRoute(ClusterView view, long partitionId) {
    Partition partition = partitionId < 0 ? null : view.findVisiblePartition(partitionId);
    return partition == null
        ? null
        : new PartitionRoute(
            view.getLeaderId(partition),
            partition.leaderEpoch(),
            requireNonNull(view.findTopic(partitionId)).firstLeaderEpoch());
  }

  public boolean hasOwner() {
    return ownerId != Broker.NO_BROKER;
  }

  /**
   * Returns the epoch to send to the owner. A client with a home is not told of moves, so any
   * earlier epoch of this topic stands for the current one.
   */
  public int translateLeaderEpoch(int clientEpoch) {
    return clientEpoch >= firstLeaderEpoch ? Math.max(clientEpoch, leaderEpoch) : clientEpoch;
  }
}
