package io.tidelog.log;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionKey;
import io.tidelog.metadata.model.Wal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the open tails of a recovered WAL as encoded snapshots while their partitions have no
 * target. One then takes about as much heap as its partition does in the view, so that a full
 * broker can recover further WALs and serve their coordinators. A few tails with a backlog stay
 * decoded at a time, for their upload. Confined to the log's thread.
 */
final class OfflineTails {
  private static final long IDLE_TICK_COUNT = 2_000 / HeldWal.TICK_MS;
  private static final int MAX_TAILS_PER_TICK = 8_192;

  /** The broker's capacity divided by this is the number of tails that are uploaded together. */
  private static final int UPLOAD_DIVISOR = 32;

  private final LogContext context;
  private final Wal wal;
  private final TailTable tails;
  private final Map<PartitionKey, byte[]> snapshots = new HashMap<>();

  /** The encoded tails that have a backlog, with its size. */
  private final SequencedMap<PartitionKey, Long> backlogBytesByKey = new LinkedHashMap<>();

  /** The partitions of this WAL for which the view shows an attempt. */
  private final Set<Long> attemptedPartitionIds = new HashSet<>();

  private long backlogBytes;
  private long idleTickCount;

  /** Whether no decoded tail is left that {@link #encodeTails} would encode. */
  private boolean encoded;

  OfflineTails(LogContext context, Wal wal, TailTable tails) {
    this.context = context;
    this.wal = wal;
    this.tails = tails;
  }

  /** Returns whether the WAL owns partitions, and only those being uploaded are decoded. */
  boolean isEncoded() {
    return encoded && (!snapshots.isEmpty() || tails.hasOpenTail());
  }

  long getUnuploadedBytes() {
    return backlogBytes;
  }

  /** Decodes the tail if {@code partition} needs it. Returns false if it stays encoded. */
  boolean prepareTail(long partitionId, @Nullable Partition partition) {
    boolean attempted = isAttempted(partition);
    if (attempted) {
      attemptedPartitionIds.add(partitionId);
      idleTickCount = 0;
      encoded = false;
    }
    if (snapshots.isEmpty() || !snapshots.containsKey(new PartitionKey(partitionId))) {
      return true;
    }
    if (attempted || partition == null) {
      decodeTail(new PartitionKey(partitionId));
    }
    return attempted || partition == null;
  }

  void runTick(TailManager manager) {
    attemptedPartitionIds.removeIf(id -> !isAttempted(context.getView().findPartition(id)));
    idleTickCount = attemptedPartitionIds.isEmpty() ? idleTickCount + 1 : 0;
    Broker broker = context.getView().brokers().get(wal.holderBrokerId());
    if (idleTickCount < IDLE_TICK_COUNT || broker == null) {
      return;
    }
    int uploadCount =
        Math.clamp(broker.getMaxPartitionCount() / UPLOAD_DIVISOR, 1, MAX_TAILS_PER_TICK);
    if (!encoded) {
      encoded = encodeTails(uploadCount);
    } else if (tails.hasOpenTail() && tails.getUnuploadedSegments().isEmpty()) {
      encoded = encodeTails(0);
    } else if (!tails.hasOpenTail()) {
      for (PartitionKey key : backlogBytesByKey.keySet().stream().limit(uploadCount).toList()) {
        decodeTail(key);
        manager.reconcilePartition(
            key.partitionId(), context.getView().findPartition(key.partitionId()));
      }
    }
  }

  void removeAllTails() {
    snapshots.clear();
    backlogBytesByKey.clear();
    backlogBytes = 0;
    encoded = false;
  }

  /** Keeps {@code uploadCount} tails with a backlog. Returns whether all others are encoded. */
  private boolean encodeTails(int uploadCount) {
    int keptCount = 0;
    int encodedCount = 0;
    for (WalTail tail : tails.hasOpenTail() ? tails.getAllTails() : List.<WalTail>of()) {
      // Reconciliation needs all tails of a partition.
      if (tail.getPhase() != WalTail.Phase.OPEN
          || tails.getTails(tail.key.partitionId()).size() > 1
          || (tail.hasUnuploadedBatches() && keptCount++ < uploadCount)) {
        continue;
      }
      if (encodedCount++ == MAX_TAILS_PER_TICK) {
        return false;
      }
      var key = new PartitionKey(tail.key.partitionId());
      snapshots.put(key, StateRecord.CODEC.encodeValue(tail.toSnapshot()));
      if (tail.hasUnuploadedBatches()) {
        backlogBytesByKey.put(key, tail.getUnuploadedBytes());
        backlogBytes += tail.getUnuploadedBytes();
      }
      tails.removeTail(tail);
    }
    return true;
  }

  private void decodeTail(PartitionKey key) {
    var snapshot =
        (StateRecord.TailSnapshot)
            StateRecord.CODEC.decodeValue(requireNonNull(snapshots.remove(key)));
    backlogBytes -= requireNonNullElse(backlogBytesByKey.remove(key), 0L);
    tails.addTail(WalTail.createOpen(snapshot));
  }

  private boolean isAttempted(@Nullable Partition partition) {
    return partition != null
        && partition.walEpoch() == wal.walEpoch()
        && partition.attempt() != null;
  }
}
