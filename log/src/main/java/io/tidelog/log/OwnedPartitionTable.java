package io.tidelog.log;

import io.tidelog.log.api.LeaderPartition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that clients reach on this broker, derived from the tails of the WALs that it
 * writes or wrote. Guarded by the log's lock.
 */
final class OwnedPartitionTable {
  private final LogContext context;
  private final Long2ObjectHashMap<OwnedPartition> partitionsById = new Long2ObjectHashMap<>();
  private List<OwnedPartition> changedPartitions = new ArrayList<>();

  OwnedPartitionTable(LogContext context) {
    this.context = context;
  }

  @Nullable OwnedPartition findPartition(long partitionId) {
    return partitionsById.get(partitionId);
  }

  int getPartitionCount() {
    return partitionsById.size();
  }

  boolean hasChanges() {
    return !changedPartitions.isEmpty();
  }

  /** Returns the partitions that appeared or changed since the previous call. */
  List<OwnedPartition> takeChanges() {
    List<OwnedPartition> changes = changedPartitions;
    changedPartitions = new ArrayList<>();
    return changes;
  }

  /** The open tail leads. Without one, requests wait for the newest incoming handoff. */
  void updatePartition(long partitionId, Collection<HeldWal> wals, long logStartOffset) {
    WriterWal leaderWal = null;
    WalTail leaderTail = null;
    for (HeldWal held : wals) {
      if (held instanceof WriterWal writer) {
        for (WalTail tail : writer.getTails(partitionId)) {
          if (tail.phase == WalTail.Phase.OPEN
              || (tail.phase == WalTail.Phase.INCOMING
                  && (leaderTail == null
                      || (leaderTail.phase != WalTail.Phase.OPEN
                          && leaderTail.key.leaderEpoch() < tail.key.leaderEpoch())))) {
            leaderWal = writer;
            leaderTail = tail;
          }
        }
      }
    }
    OwnedPartition owned = partitionsById.get(partitionId);
    if (owned != null && owned.getTail() != leaderTail) {
      owned.close();
      owned.getTail().leader = null;
      partitionsById.remove(partitionId);
      changedPartitions.add(owned);
    }
    if (leaderWal != null && leaderTail != null) {
      updateLeader(leaderWal, leaderTail, logStartOffset);
    }
  }

  private void updateLeader(WriterWal wal, WalTail tail, long logStartOffset) {
    OwnedPartition owned = tail.leader;
    boolean created = owned == null;
    if (owned == null) {
      owned = new OwnedPartition(context, wal.getAppender(), tail);
      tail.leader = owned;
      partitionsById.put(tail.key.partitionId(), owned);
    }
    boolean active =
        tail.phase == WalTail.Phase.OPEN
            && tail.frozenAttemptEpoch == WalTail.NOT_FROZEN
            && wal.isWritable();
    if (owned.updateStatus(
            active ? LeaderPartition.Status.ACTIVE : LeaderPartition.Status.PAUSED, logStartOffset)
        || created) {
      changedPartitions.add(owned);
    }
  }
}
