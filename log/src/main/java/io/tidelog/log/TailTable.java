package io.tidelog.log;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.log.api.StateUsage;
import io.tidelog.log.state.ProducerBudget;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.PartitionKey;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Topic;
import io.tidelog.wal.CorruptWalException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The tails of one WAL, in a deterministic order. Confined to the log's thread. */
final class TailTable {
  private final Map<PartitionKey, List<WalTail>> tailsByPartitionId = new LinkedHashMap<>();

  private final TailAccounting accounting = new TailAccounting();
  private final Set<WalTail> incomingTails = new LinkedHashSet<>();
  private int openTailCount;

  void addTail(WalTail tail) {
    accounting.addTail(tail);
    List<WalTail> tails = new ArrayList<>(getTails(tail.key.partitionId()));
    tails.add(tail);
    tailsByPartitionId.put(new PartitionKey(tail.key.partitionId()), List.copyOf(tails));
    openTailCount += tail.isLast() ? 1 : 0;
    if (tail.getPhase() == WalTail.Phase.INCOMING) {
      incomingTails.add(tail);
    }
  }

  /** Calls {@link WalTail#applyBounds} for a tail of this table, which may open or seal it. */
  void applyBounds(WalTail tail, Tail bounds) {
    removeFromPhase(tail);
    tail.applyBounds(bounds);
    openTailCount += tail.isLast() ? 1 : 0;
  }

  void removeTail(WalTail tail) {
    removeFromPhase(tail);
    tail.release();
    accounting.removeTail(tail);
    List<WalTail> tails = new ArrayList<>(getTails(tail.key.partitionId()));
    tails.remove(tail);
    tailsByPartitionId.compute(
        new PartitionKey(tail.key.partitionId()),
        (_, _) -> tails.isEmpty() ? null : List.copyOf(tails));
  }

  @CanIgnoreReturnValue
  List<WalTail> removeAllTails() {
    List<WalTail> tails = getAllTails();
    tails.forEach(this::removeTail);
    return tails;
  }

  @Nullable WalTail findTail(TailKey key) {
    for (WalTail tail : getTails(key.partitionId())) {
      if (tail.key.leaderEpoch() == key.leaderEpoch()) {
        return tail;
      }
    }
    return null;
  }

  /** Returns a partition's tails. Later changes to the table do not affect the list. */
  List<WalTail> getTails(long partitionId) {
    return tailsByPartitionId.getOrDefault(new PartitionKey(partitionId), List.of());
  }

  /** Returns every tail. Later changes to the table do not affect the list. */
  List<WalTail> getAllTails() {
    List<WalTail> tails = new ArrayList<>(tailsByPartitionId.size());
    for (List<WalTail> partitionTails : tailsByPartitionId.values()) {
      for (int index = 0; index < partitionTails.size(); index++) {
        tails.add(partitionTails.get(index));
      }
    }
    return tails;
  }

  /** See {@link TailAccounting#listUnuploadedTails}. */
  List<WalTail> listUnuploadedTails(long endSegmentNumber) {
    return accounting.listUnuploadedTails(endSegmentNumber);
  }

  UnuploadedSegments getUnuploadedSegments() {
    return accounting.getUnuploadedSegments();
  }

  /** See {@link TailAccounting#getTotals}. */
  TailUsage getTotals() {
    return accounting.getTotals();
  }

  /** See {@link TailAccounting#advanceSecond}. */
  boolean advanceSecond(ProducerBudget budget) {
    return accounting.advanceSecond(budget);
  }

  /** Returns a live view. */
  Collection<WalTail> getIncomingTails() {
    return incomingTails;
  }

  long getUnuploadedBytes() {
    return getTotals().unuploadedBytes;
  }

  boolean hasOpenTail() {
    return openTailCount > 0;
  }

  /** Throws if a tail that the view has in this WAL is missing from this table or shorter. */
  void checkCoverage(long walEpoch, ClusterView view, HeldPartitions heldPartitions) {
    for (Partition partition : heldPartitions.listPartitions(view, walEpoch)) {
      Topic topic = requireNonNull(view.findTopic(partition.partitionId()));
      for (Tail bounds : partition.tails()) {
        if (bounds.walEpoch() == walEpoch
            && !coversBounds(topic, partition.partitionId(), bounds)) {
          throw new CorruptWalException("The WAL lacks %s of %s", bounds, partition);
        }
      }
    }
  }

  /** A partition's first tail has no state until its first append. */
  private boolean coversBounds(Topic topic, long partitionId, Tail bounds) {
    WalTail tail = findTail(new TailKey(partitionId, bounds.leaderEpoch()));
    long requiredOffset =
        bounds.endOffset() == Tail.OPEN_END ? bounds.startOffset() : bounds.endOffset();
    return tail == null
        ? bounds.leaderEpoch() == topic.firstLeaderEpoch() && requiredOffset == topic.firstOffset()
        : requiredOffset <= tail.state.getHighWatermark();
  }

  private void removeFromPhase(WalTail tail) {
    if (tail.isLast()) {
      openTailCount--;
    } else if (tail.getPhase() == WalTail.Phase.INCOMING) {
      incomingTails.remove(tail);
    }
  }

  StateUsage measureStateUsage(long ringBytes, ClusterView view) {
    TailUsage totals = getTotals();
    var transactions = new TailUsage();
    Topic topic = view.topicsByName().get(Topic.TRANSACTION_STATE);
    for (int index = 0; topic != null && index < topic.partitionCount(); index++) {
      for (WalTail tail : getTails(PartitionIds.of(topic.topicNumber(), index))) {
        transactions.addUsage(tail.usage, 1);
      }
    }
    return new StateUsage(
        ringBytes,
        totals.unsealedCount,
        totals.unsealedStateBytes
            + Math.max(0, totals.backlogStateBytes - Checkpointer.getExemptBacklogBytes(ringBytes)),
        totals.unsealedProducerBytes,
        transactions.unsealedKeyedBytes,
        transactions.unsealedCount,
        totals.unsealedKeyedBytes - transactions.unsealedKeyedBytes);
  }
}
