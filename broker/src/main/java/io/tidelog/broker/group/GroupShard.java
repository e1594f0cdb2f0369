package io.tidelog.broker.group;

import io.tidelog.broker.control.ShardTable;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.metadata.model.PartitionIds;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.apache.kafka.coordinator.group.StateSize;

/** The election of Kafka's coordinator for one leader epoch of an offsets partition. */
final class GroupShard implements ShardTable.Shard {
  private final LeaderPartition partition;
  private final GroupCoordinator coordinator;
  private final CompletableFuture<Void> loading = new CompletableFuture<>();

  /** The estimated growth by the requests in progress. */
  final AtomicReference<StateSize> reservedSize = new AtomicReference<>(StateSize.ZERO);

  private volatile long storedBytes;

  GroupShard(LeaderPartition partition, GroupCoordinator coordinator) {
    this.partition = partition;
    this.coordinator = coordinator;
    storedBytes = partition.getKeyedSizeBytes();
    coordinator.onElection(
        PartitionIds.getPartitionIndex(partition.getPartitionId()), partition.getLeaderEpoch());
  }

  @Override
  public LeaderPartition getPartition() {
    return partition;
  }

  /** Requires the log's thread. */
  void updateStoredSize() {
    storedBytes = partition.getKeyedSizeBytes();
  }

  long getStoredBytes() {
    return storedBytes;
  }

  int getPartitionIndex() {
    return PartitionIds.getPartitionIndex(partition.getPartitionId());
  }

  /** Returns whether the shard is loaded and its partition takes appends. Thread-safe. */
  boolean isActive() {
    return loading.isDone() && partition.getStatus() == LeaderPartition.Status.ACTIVE;
  }

  /** Returns a future that completes once loading has ended, whatever its outcome. */
  CompletableFuture<Void> getLoading() {
    return loading;
  }

  @Override
  public void close() {
    coordinator.onResignation(
        PartitionIds.getPartitionIndex(partition.getPartitionId()), OptionalInt.empty());
    loading.complete(null);
  }
}
