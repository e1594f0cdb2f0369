package io.tidelog.log;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.log.api.StateUsage;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.PartitionKey;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicView;
import io.tidelog.wal.CorruptWalException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The tails of one WAL, in a deterministic order. Confined to the log's thread. */
final class TailTable {
  private final Map<PartitionKey, List<WalTail>> tailsByPartitionId = new LinkedHashMap<>();

  /**
   * Includes every tail that has runs, so that the backlog's cost does not depend on idle tails.
   */
  private final Set<WalTail> writtenTails = new LinkedHashSet<>();

  private final Consumer<WalTail> firstRunListener = writtenTails::add;
  private final Set<WalTail> incomingTails = new LinkedHashSet<>();
  private int openTailCount;

  void addTail(WalTail tail) {
    tail.setFirstRunListener(firstRunListener);
    if (tail.hasRuns()) {
      writtenTails.add(tail);
    }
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
    writtenTails.remove(tail);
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

  /** Returns the tails that have runs. Later changes to the table do not affect the list. */
  List<WalTail> getWrittenTails() {
    writtenTails.removeIf(tail -> !tail.hasRuns());
    return List.copyOf(writtenTails);
  }

  /** Returns a live view. */
  Collection<WalTail> getIncomingTails() {
    return incomingTails;
  }

  long getUnuploadedBytes() {
    return writtenTails.stream().mapToLong(WalTail::getUnuploadedBytes).sum();
  }

  boolean hasOpenTail() {
    return openTailCount > 0;
  }

  /** Throws if a tail that the view has in this WAL is missing from this table or shorter. */
  void checkCoverage(long walEpoch, ClusterView view) {
    for (TopicView topic : view.topicsByNumber().values()) {
      for (Partition partition : topic.partitions()) {
        for (Tail bounds : partition.tails()) {
          if (bounds.walEpoch() == walEpoch
              && !coversBounds(topic.topic(), partition.partitionId(), bounds)) {
            throw new CorruptWalException("The WAL lacks %s of %s", bounds, partition);
          }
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

  long sumOverTails(ToLongFunction<WalTail> getValue) {
    long sum = 0;
    for (List<WalTail> tails : tailsByPartitionId.values()) {
      for (int index = 0; index < tails.size(); index++) {
        sum += getValue.applyAsLong(tails.get(index));
      }
    }
    return sum;
  }

  private void removeFromPhase(WalTail tail) {
    if (tail.isLast()) {
      openTailCount--;
    } else if (tail.getPhase() == WalTail.Phase.INCOMING) {
      incomingTails.remove(tail);
    }
  }

  /** Takes time in proportion to the tails. */
  StateUsage measureStateUsage(long ringBytes, ClusterView view) {
    Topic transactionTopic = view.topicsByName().get(Topic.TRANSACTION_STATE);
    int partitionCount = 0;
    int transactionPartitionCount = 0;
    long backlogBytes = sumOverTails(WalTail::getBacklogStateBytes);
    long totalBytes = Math.max(0, backlogBytes - Checkpointer.getExemptBacklogBytes(ringBytes));
    long producerBytes = 0;
    long transactionalIdBytes = 0;
    long groupBytes = 0;
    for (WalTail tail : getAllTails()) {
      if (tail.getPhase() == WalTail.Phase.SEALED) {
        continue;
      }
      partitionCount++;
      totalBytes += tail.state.getSizeBytes();
      producerBytes += tail.state.getProducerSizeBytes();
      if (transactionTopic != null
          && PartitionIds.getTopicNumber(tail.key.partitionId())
              == transactionTopic.topicNumber()) {
        transactionPartitionCount++;
        transactionalIdBytes += tail.state.getKeyedSizeBytes();
      } else {
        groupBytes += tail.state.getKeyedSizeBytes();
      }
    }
    return new StateUsage(
        ringBytes,
        partitionCount,
        totalBytes,
        producerBytes,
        transactionalIdBytes,
        transactionPartitionCount,
        groupBytes);
  }
}
