package io.tidelog.metadata.state;

import io.tidelog.metadata.history.HistoryState;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.CommandResult;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One generation of the controller's state. Loading a snapshot replaces it. */
final class Tables implements HistoryContext {
  final ChangeTracker changes = new ChangeTracker();
  final FleetTable fleet = new FleetTable(changes);
  final TopicTable topics = new TopicTable(changes);
  final PartitionTable partitions = new PartitionTable(changes, fleet);
  final HistoryState history = new HistoryState(this);

  CommandResult createResult(long value) { return new CommandResult(CommandResult.Status.OK, "", changes.getVersion(), value, List.of()); }

  List<PartitionTable.Row> getRows(Topic topic) {
    return IntStream.range(0, topic.partitionCount()).mapToObj(index -> partitions.getRow(PartitionIds.of(topic.topicNumber(), index))).toList();
  }

  @Override public String getClusterId() { return fleet.getClusterId(); }
  @Override public @Nullable Broker findBroker(int brokerId) { return fleet.findBroker(brokerId); }
  @Override public @Nullable Wal findWal(long walEpoch) { return fleet.findWal(walEpoch); }
  @Override public Collection<Wal> getWals() { return fleet.getWals(); }
  @Override public boolean verifyHolder(long walEpoch, long holderEpoch) { return fleet.verifyHolder(walEpoch, holderEpoch); }
  @Override public @Nullable Partition findPartition(long partitionId) { return partitions.findPartition(partitionId); }
  @Override public @Nullable Topic findTopic(int topicNumber) { return topics.findTopic(topicNumber); }
  @Override public Collection<Topic> getTopics() { return topics.getTopics(); }
  @Override public long allocateEpoch() { return fleet.allocateEpoch(); }
  @Override public void raiseTailStartOffset(long partitionId, int leaderEpoch, long offset) { partitions.raiseTailStartOffset(partitionId, leaderEpoch, offset); }
  @Override public void raiseLogStartOffset(long partitionId, long offset) {
    if (partitions.raiseLogStartOffset(partitionId, offset)) { history.onLogStartOffsetRaised(partitionId, offset); }
  }
}
