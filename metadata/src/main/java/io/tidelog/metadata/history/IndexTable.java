package io.tidelog.metadata.history;

import io.tidelog.metadata.model.Partition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The shard headers and the history of each partition that has data in objects. */
final class IndexTable {
  private final HistoryHost host;
  private final List<ShardHeader> headers;
  private final List<TreeMap<Long, PartitionHistory>> partitionsByShard = new ArrayList<>();

  IndexTable(HistoryHost host, HistorySnapshot snapshot) {
    this.host = host;
    headers = new ArrayList<>(snapshot.shards());
    headers.forEach(_ -> partitionsByShard.add(new TreeMap<>()));
    snapshot.partitions().forEach(this::putHistory);
  }

  HistorySnapshot createSnapshot(HistorySnapshot.ObjectTable objects) {
    return new HistorySnapshot(
        List.copyOf(headers),
        partitionsByShard.stream().flatMap(partitions -> partitions.values().stream()).toList(),
        objects);
  }

  ShardHeader getHeader(int shard) {
    return headers.get(shard);
  }

  void setHeader(int shard, ShardHeader header) {
    headers.set(shard, header);
  }

  Collection<PartitionHistory> getHistories(int shard) {
    return partitionsByShard.get(shard).values();
  }

  PartitionHistory getHistory(long partitionId) {
    PartitionHistory history = partitionsByShard.get(Shards.getShard(partitionId)).get(partitionId);
    return history == null ? new PartitionHistory(partitionId, null, new byte[0]) : history;
  }

  void putHistory(PartitionHistory history) {
    Map<Long, PartitionHistory> partitions =
        partitionsByShard.get(Shards.getShard(history.partitionId()));
    if (history.root() == null && history.recentExtents().length == 0) {
      partitions.remove(history.partitionId());
    } else {
      partitions.put(history.partitionId(), history);
    }
  }

  PartitionIndex describePartition(long partitionId) {
    Partition partition = host.findPartition(partitionId);
    return partition == null
        ? new PartitionIndex(getHistory(partitionId), Long.MAX_VALUE, List.of())
        : new PartitionIndex(
            getHistory(partitionId), partition.logStartOffset(), List.copyOf(partition.tails()));
  }
}
