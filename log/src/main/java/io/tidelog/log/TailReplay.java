package io.tidelog.log;

import io.netty.buffer.ByteBuf;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.state.PartitionState;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.wal.CorruptWalException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the tails of a WAL from consecutive state records and batches. Positions are those of
 * the state frames in which the records end. Not thread-safe.
 */
final class TailReplay {
  /**
   * A tail, and the position of its last snapshot or of its first batch.
   *
   * @param timeOffsetSeconds the tail's time minus the WAL's
   */
  private record ReplayedTail(WalTail tail, long position, int timeOffsetSeconds) {
    WalTail advanceTail(int walTimeSeconds) {
      tail.state.replayTime(walTimeSeconds + timeOffsetSeconds);
      return tail;
    }
  }

  private record PendingRecord<T>(T value, long position, int timeSeconds) {}

  /** The heap of a tail beside its state, with the collector's headroom. */
  private static final int TAIL_HEAP_BYTES = 1536;

  private final Map<TailKey, PendingRecord<StateRecord.TailSnapshot>> snapshots =
      new LinkedHashMap<>();
  private final List<PendingRecord<StateRecord.BatchDescriptors>> descriptors = new ArrayList<>();
  private final Map<TailKey, ReplayedTail> tails = new LinkedHashMap<>();

  /** The batches at offset 0 whose topic the view lacked: it was deleted, or the view was stale. */
  private final Map<TailKey, Long> skippedPositionsByKey = new HashMap<>();

  private long queuedBytes;
  private long scanPosition;
  private int queuedTimeSeconds;
  private int timeSeconds;
  private long lastDescriptorsPosition = -1;

  /** Returns the data frame from which the batches after the applied descriptors are found. */
  long getScanPosition() {
    return scanPosition;
  }

  /** Returns the position of the last applied descriptors, or -1. */
  long getLastDescriptorsPosition() {
    return lastDescriptorsPosition;
  }

  /** Queues a record for {@link #applyRecords}. */
  void addRecord(StateRecord stateRecord, long position) {
    switch (stateRecord) {
      case StateRecord.TailSnapshot snapshot -> {
        snapshots.put(snapshot.key(), new PendingRecord<>(snapshot, position, queuedTimeSeconds));
        queuedBytes += snapshot.state().length;
      }
      case StateRecord.BatchDescriptors record -> {
        queuedTimeSeconds = record.timeSeconds();
        descriptors.add(new PendingRecord<>(record, position, queuedTimeSeconds));
        queuedBytes += record.entries().length;
      }
    }
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  /** A snapshot includes the batches of all earlier descriptors, so it is applied before them. */
  void applyRecords(ClusterView view) {
    snapshots.forEach(
        (key, snapshot) -> {
          skippedPositionsByKey.remove(key);
          var tail = WalTail.createOpen(snapshot.value());
          tail.state.startReplay();
          int timeOffsetSeconds = tail.state.getTimeSeconds() - snapshot.timeSeconds();
          ReplayedTail previous =
              tails.put(key, new ReplayedTail(tail, snapshot.position(), timeOffsetSeconds));
          if (previous != null) {
            previous.tail().release();
          }
        });
    snapshots.clear();
    descriptors.forEach(record -> replayDescriptors(record, view));
    descriptors.clear();
    queuedBytes = 0;
  }

  /** Applies a batch, or its descriptor, unless its tail includes it or has been released. */
  void replayBatch(
      TailKey key, long segmentNumber, ByteBuf buffer, int index, long digest, ClusterView view) {
    long baseOffset = RecordBatches.getBaseOffset(buffer, index);
    ReplayedTail replayed = tails.get(key);
    // Only a partition's first tail starts without a snapshot.
    WalTail tail =
        replayed != null
            ? replayed.advanceTail(timeSeconds)
            : createFirstTail(key, baseOffset, view);
    if (tail == null) {
      return;
    }
    if (baseOffset == tail.state.getEndOffset()) {
      tail.applyBatch(segmentNumber, buffer, index, digest);
      tail.state.confirmOffsets(tail.state.getEndOffset());
    } else if (baseOffset > tail.state.getEndOffset()) {
      throw new CorruptWalException(
          "Batch of %s has baseOffset=%d, expected %d", key, baseOffset, tail.state.getEndOffset());
    }
  }

  /** Returns whether {@code view} has the topic of a batch that was skipped for an earlier view. */
  boolean hasSkippedBatch(ClusterView view) {
    return skippedPositionsByKey.keySet().stream()
        .anyMatch(key -> view.findTopic(key.partitionId()) != null);
  }

  /** Removes what a replay from {@code startPosition} would not have found so far. */
  void removeTailsBefore(long startPosition) {
    skippedPositionsByKey.values().removeIf(position -> position < startPosition);
    for (Iterator<ReplayedTail> iterator = tails.values().iterator(); iterator.hasNext(); ) {
      ReplayedTail replayed = iterator.next();
      if (replayed.position() < startPosition) {
        replayed.tail().release();
        iterator.remove();
      }
    }
  }

  List<WalTail> listTails() {
    return tails.values().stream().map(replayed -> replayed.advanceTail(timeSeconds)).toList();
  }

  /** Takes time in proportion to the tails. */
  long computeMemoryBytes() {
    return tails.values().stream()
        .mapToLong(replayed -> TAIL_HEAP_BYTES + replayed.tail().state.getMemoryBytes())
        .sum();
  }

  private void replayDescriptors(
      PendingRecord<StateRecord.BatchDescriptors> record, ClusterView view) {
    scanPosition = record.value().scanPosition();
    lastDescriptorsPosition = record.position();
    timeSeconds = record.timeSeconds();
    Descriptors.visitEntries(
        record.value(),
        (key, buffer, index, digest) ->
            replayBatch(key, record.value().segmentNumber(), buffer, index, digest, view));
  }

  private @Nullable WalTail createFirstTail(TailKey key, long baseOffset, ClusterView view) {
    // Every firstOffset is such a multiple, also that of a topic which the view lacks.
    if (baseOffset % Wal.LOST_OFFSET_COUNT != 0) {
      return null;
    }
    Topic topic = view.findTopic(key.partitionId());
    if (topic == null) {
      skippedPositionsByKey.put(key, lastDescriptorsPosition);
    }
    if (topic == null
        || key.leaderEpoch() != topic.firstLeaderEpoch()
        || baseOffset != topic.firstOffset()) {
      return null;
    }
    var tail = WalTail.createOpen(key, PartitionState.createEmpty(topic));
    tail.state.startReplay();
    tails.put(key, new ReplayedTail(tail, lastDescriptorsPosition, -timeSeconds));
    return tail;
  }
}
