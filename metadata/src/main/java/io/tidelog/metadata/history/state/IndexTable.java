package io.tidelog.metadata.history.state;

import io.tidelog.metadata.collections.SortedLongMap;
import io.tidelog.metadata.history.HistoryHost;
import io.tidelog.metadata.history.HistorySnapshot;
import io.tidelog.metadata.history.JobRecord;
import io.tidelog.metadata.history.PartitionHistory;
import io.tidelog.metadata.history.PartitionIndex;
import io.tidelog.metadata.history.ShardHeader;
import io.tidelog.metadata.history.Shards;
import io.tidelog.metadata.model.Partition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** The shard headers and the history of each partition that has data in objects. */
final class IndexTable {
  private final HistoryHost host;
  private final List<ShardHeader> headers;
  private final List<SortedLongMap<PartitionHistory>> partitionsByShard = new ArrayList<>();

  IndexTable(HistoryHost host, HistorySnapshot snapshot) {
    this.host = host;
    headers = new ArrayList<>(snapshot.shards());
    headers.forEach(_ -> partitionsByShard.add(new SortedLongMap<>()));
    snapshot.partitions().forEach(this::putHistory);
  }

  /** Creates an immutable copy of {@code source}. */
  IndexTable(HistoryHost host, IndexTable source) {
    this.host = host;
    headers = List.copyOf(source.headers);
    source.partitionsByShard.forEach(partitions -> partitionsByShard.add(partitions.getSnapshot()));
  }

  HistorySnapshot createSnapshot(HistorySnapshot.ObjectTable objects, List<JobRecord> jobs) {
    return new HistorySnapshot(
        List.copyOf(headers),
        partitionsByShard.stream().flatMap(partitions -> partitions.getValues().stream()).toList(),
        objects,
        jobs);
  }

  int getShardCount() {
    return headers.size();
  }

  int getShard(long partitionId) {
    return Shards.getShard(partitionId, headers.size());
  }

  /** Returns whether no extent has ever been committed. */
  boolean isUnused() {
    return partitionsByShard.stream().allMatch(SortedLongMap::isEmpty)
        && headers.stream().allMatch(header -> header.generation() == 0);
  }

  /** Raises the shard count of an unused table. */
  void addShards(int shardCount) {
    while (headers.size() < shardCount) {
      headers.add(ShardHeader.EMPTY);
      partitionsByShard.add(new SortedLongMap<>());
    }
  }

  ShardHeader getHeader(int shard) {
    return headers.get(shard);
  }

  void setHeader(int shard, ShardHeader header) {
    headers.set(shard, header);
  }

  Collection<PartitionHistory> getHistories(int shard) {
    return partitionsByShard.get(shard).getValues();
  }

  PartitionHistory getHistory(long partitionId) {
    PartitionHistory history = partitionsByShard.get(getShard(partitionId)).findValue(partitionId);
    return history == null ? new PartitionHistory(partitionId, null, new byte[0], 0) : history;
  }

  void putHistory(PartitionHistory history) {
    SortedLongMap<PartitionHistory> partitions =
        partitionsByShard.get(getShard(history.partitionId()));
    if (history.root() == null && history.recentExtents().length == 0) {
      partitions.removeKey(history.partitionId());
    } else {
      partitions.putValue(history.partitionId(), history);
    }
  }

  PartitionIndex describePartition(long partitionId) {
    Partition partition = host.findPartition(partitionId);
    return partition == null
        ? new PartitionIndex(getHistory(partitionId), Long.MAX_VALUE, List.of())
        : new PartitionIndex(
            getHistory(partitionId),
            partition.getRetainedStartOffset(),
            List.copyOf(partition.tails()));
  }
}
