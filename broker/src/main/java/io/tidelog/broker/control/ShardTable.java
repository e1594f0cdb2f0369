package io.tidelog.broker.control;

import static java.util.Objects.requireNonNull;

import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.Log;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One shard for each partition of an internal topic that this broker owns. A shard is created when
 * its partition first becomes ACTIVE, survives pauses, and is closed with the partition. Confined
 * to the log's thread.
 */
public final class ShardTable<S extends ShardTable.Shard> implements Log.Listener {
  /** A coordinator's state for one leader epoch of one partition. */
  public interface Shard {
    LeaderPartition getPartition();

    void close();
  }

  private final Log log;
  private final CoordinatorTopic topic;
  private final Function<LeaderPartition, S> shardFactory;
  private final Map<Integer, S> shardsByIndex = new TreeMap<>();
  private final Map<Long, Integer> closedEpochsByPartitionId = new TreeMap<>();

  public ShardTable(Log log, CoordinatorTopic topic, Function<LeaderPartition, S> shardFactory) {
    this.log = log;
    this.topic = topic;
    this.shardFactory = shardFactory;
  }

  /** Returns the shard of an ACTIVE partition. */
  public S getShard(LeaderPartition partition) {
    int index = PartitionIds.getPartitionIndex(partition.getPartitionId());
    reconcilePartition(partition.getPartitionId());
    return requireNonNull(shardsByIndex.get(index));
  }

  public @Nullable S findShard(int partitionIndex) {
    return shardsByIndex.get(partitionIndex);
  }

  public List<S> getShards() {
    return List.copyOf(shardsByIndex.values());
  }

  /**
   * Throws COORDINATOR_LOAD_IN_PROGRESS if {@code listed} lacks a partition that has arrived, is
   * moving or has no leader. Its former owner may not list it either, so the client must ask this
   * broker again.
   */
  public void requireCompleteListing(List<S> listed) {
    Topic internalTopic = log.getView().topicsByName().get(topic.getTopicName());
    for (int index = 0; internalTopic != null && index < internalTopic.partitionCount(); index++) {
      long partitionId = PartitionIds.of(internalTopic.topicNumber(), index);
      Partition partition = log.getView().findPartition(partitionId);
      if ((log.findPartition(partitionId) != null
              || (partition != null && !hasOtherOwner(partition)))
          && listed.stream()
              .noneMatch(shard -> shard.getPartition().getPartitionId() == partitionId)) {
        throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
      }
    }
  }

  @Override
  public void onPartitionsChanged(List<? extends LeaderPartition> partitions) {
    reconcileShards();
  }

  @Override
  public void onViewChanged(ClusterView view) {
    reconcileShards();
  }

  @Override
  public void onFenced() {
    reconcileShards();
  }

  /** Makes the shards match the log's partitions. */
  public void reconcileShards() {
    Topic internalTopic = log.getView().topicsByName().get(topic.getTopicName());
    if (internalTopic != null) {
      for (int index = 0; index < internalTopic.partitionCount(); index++) {
        reconcilePartition(PartitionIds.of(internalTopic.topicNumber(), index));
      }
    }
  }

  /** The view may still assign a partition to the leader epoch that a fence has closed here. */
  private boolean hasOtherOwner(Partition partition) {
    return partition.attempt() == null
        && log.getView().getLeaderId(partition) != Broker.NO_BROKER
        && partition.leaderEpoch()
            > closedEpochsByPartitionId.getOrDefault(partition.partitionId(), -1);
  }

  private void reconcilePartition(long partitionId) {
    int index = PartitionIds.getPartitionIndex(partitionId);
    S shard = shardsByIndex.get(index);
    if (shard != null) {
      if (shard.getPartition().getStatus() != LeaderPartition.Status.CLOSED) {
        return;
      }
      shardsByIndex.remove(index);
      closedEpochsByPartitionId.put(partitionId, shard.getPartition().getLeaderEpoch());
      shard.close();
    }
    LeaderPartition partition = log.findPartition(partitionId);
    if (partition != null && partition.getStatus() == LeaderPartition.Status.ACTIVE) {
      shardsByIndex.put(index, shardFactory.apply(partition));
    }
  }
}
