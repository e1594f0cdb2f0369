package io.tidelog.simulation;

import static io.tidelog.simulation.Violation.checkInvariant;

import io.tidelog.log.api.LeaderPartition;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.state.ClusterState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * The one history that a partition may have. An appended batch becomes final as soon as any high
 * watermark, upload or handoff covers it, and every later observation must agree with it. Only a
 * dual write may be acknowledged before that, and the next owner that serves must then have it.
 */
final class ReferenceLog {
  private final Topic topic;
  private final long partitionId;
  private final NavigableMap<Long, RecordBatch> batchesByBaseOffset = new TreeMap<>();
  private final ArrayDeque<RecordBatch> pendingBatches = new ArrayDeque<>();
  private final Map<Integer, Long> endOffsetsByLeaderEpoch = new HashMap<>();
  private final ReferenceState state;

  /** The copies of dual writes for the targets of handoffs, whatever their outcome. */
  private final List<RecordBatch> dualWrites = new ArrayList<>();

  private long acknowledgedOffset;
  private int leaderEpoch;
  private int checkedLeaderEpoch = -1;
  private long endOffset;
  private long logStartOffset;
  private long retainedStartOffset;
  private boolean deleted;
  private boolean hidden;

  ReferenceLog(Topic topic, long partitionId) {
    this.topic = topic;
    leaderEpoch = topic.firstLeaderEpoch();
    this.partitionId = partitionId;
    state = new ReferenceState(topic.isInternal());
  }

  Topic getTopic() {
    return topic;
  }

  long getPartitionId() {
    return partitionId;
  }

  int getLeaderEpoch() {
    return leaderEpoch;
  }

  long getEndOffset() {
    return endOffset;
  }

  long getLogStartOffset() {
    return logStartOffset;
  }

  long getRetainedStartOffset() {
    return retainedStartOffset;
  }

  boolean isDeleted() {
    return deleted;
  }

  /** Returns whether the topic is deleted, but can be restored. */
  boolean isHidden() {
    return hidden;
  }

  ReferenceState getState() {
    return state;
  }

  /** Returns the final batches from the one that contains {@code offset}. */
  NavigableMap<Long, RecordBatch> getBatchesFrom(long offset) {
    return offset >= endOffset
        ? Collections.emptyNavigableMap()
        : batchesByBaseOffset.tailMap(batchesByBaseOffset.floorKey(offset), true);
  }

  /** Returns the final records in [startOffset, rangeEndOffset). */
  List<Record> getRecords(long startOffset, long rangeEndOffset) {
    List<Record> records = new ArrayList<>();
    for (RecordBatch batch : getBatchesFrom(startOffset).headMap(rangeEndOffset).values()) {
      batch.forEach(records::add);
    }
    records.removeIf(record -> record.offset() < startOffset || record.offset() >= rangeEndOffset);
    return records;
  }

  /** Records an append. One under a replaced leader epoch can never become final. */
  void recordAppend(RecordBatch batch) {
    checkInvariant(
        batch.partitionLeaderEpoch() <= leaderEpoch,
        "single owner",
        "%s took an append under the uncommitted leaderEpoch=%d",
        this,
        batch.partitionLeaderEpoch());
    if (batch.partitionLeaderEpoch() == leaderEpoch) {
      long expectedOffset =
          pendingBatches.isEmpty() ? endOffset : pendingBatches.getLast().nextOffset();
      checkInvariant(
          batch.baseOffset() == expectedOffset,
          "dense offsets",
          "%s assigned baseOffset=%d, expected %d",
          this,
          batch.baseOffset(),
          expectedOffset);
      pendingBatches.add(batch);
    }
  }

  /** Records the target's copy of an append during a handoff within one broker. */
  void recordDualWrite(RecordBatch batch) {
    dualWrites.add(batch);
    if (batch.partitionLeaderEpoch() == leaderEpoch) {
      recordAppend(batch);
    }
  }

  /** Returns the batch that an acknowledgement of {@code baseOffset} promises, or null. */
  RecordBatch acknowledgeBatch(long baseOffset) {
    if (baseOffset < endOffset) {
      return batchesByBaseOffset.get(baseOffset);
    }
    return pendingBatches.stream()
        .filter(batch -> batch.baseOffset() == baseOffset && acknowledgeDualWrite(batch))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether a dual write of {@code batch} is pending, which must then become final. */
  boolean acknowledgeDualWrite(RecordBatch batch) {
    for (RecordBatch pending : pendingBatches) {
      if (pending.checksum() == batch.checksum()
          && dualWrites.stream()
              .anyMatch(
                  copy ->
                      copy.baseOffset() == pending.baseOffset()
                          && copy.checksum() == pending.checksum())) {
        acknowledgedOffset = Math.max(acknowledgedOffset, pending.nextOffset());
        return true;
      }
    }
    return false;
  }

  /** Runs after every event of a broker that has the partition. */
  void checkOwner(LeaderPartition owner) {
    if (deleted || owner.getLeaderEpoch() > leaderEpoch) {
      return;
    }
    long highWatermark = owner.getHighWatermark();
    if (owner.getLeaderEpoch() < leaderEpoch) {
      Long sealedOffset = endOffsetsByLeaderEpoch.get(owner.getLeaderEpoch());
      if (sealedOffset != null && highWatermark > sealedOffset) {
        throw new Violation(
            "fencing",
            "%s has highWatermark=%d in leaderEpoch=%d, which ended at %d",
            this,
            highWatermark,
            owner.getLeaderEpoch(),
            sealedOffset);
      }
      return;
    }
    finalizeBatches(highWatermark);
    checkInvariant(
        owner.getStatus() != LeaderPartition.Status.ACTIVE || highWatermark >= acknowledgedOffset,
        "no lost write",
        "%s is served with highWatermark=%d below acknowledgedOffset=%d",
        this,
        highWatermark,
        acknowledgedOffset);
    if (highWatermark == endOffset) {
      long expected = Math.max(owner.getLogStartOffset(), state.getLastStableOffset(endOffset));
      if (owner.getLastStableOffset() != expected) {
        throw new Violation(
            "last stable offset",
            "%s has lastStableOffset=%d, expected %d",
            this,
            owner.getLastStableOffset(),
            expected);
      }
      if (checkedLeaderEpoch < leaderEpoch && pendingBatches.isEmpty()) {
        checkedLeaderEpoch = leaderEpoch;
        state.checkTransferredState(owner);
      }
    }
  }

  /** Runs after every command. */
  void checkControllerState(ClusterState cluster, Command command) {
    Partition partition = cluster.getPartitions().findPartition(partitionId);
    deleted = partition == null;
    if (deleted) {
      return;
    }
    boolean mayReveal =
        command instanceof OperatorCommand.UndoDeletion undo
            && undo.topicNumber() == topic.topicNumber();
    boolean wasHidden = hidden;
    hidden = cluster.findTopic(topic.topicNumber()).deleted();
    checkInvariant(
        mayReveal || (partition.logStartOffset() >= logStartOffset && (hidden || !wasHidden)),
        "stays deleted",
        "%s has %s and deleted=%b after logStartOffset=%d and %s",
        this,
        partition,
        hidden,
        logStartOffset,
        command);
    long startOffset = partition.tails().getLast().startOffset();
    if (partition.leaderEpoch() != leaderEpoch) {
      checkInvariant(
          partition.leaderEpoch() > leaderEpoch && startOffset >= endOffset,
          "no lost write",
          "%s was handed off as %s",
          this,
          partition);
      finalizeBatches(startOffset);
      endOffsetsByLeaderEpoch.put(leaderEpoch, startOffset);
      leaderEpoch = partition.leaderEpoch();
      pendingBatches.clear();
      dualWrites.stream()
          .filter(batch -> batch.partitionLeaderEpoch() == leaderEpoch)
          .forEach(this::recordAppend);
      checkInvariant(
          acknowledgedOffset
              <= (pendingBatches.isEmpty() ? endOffset : pendingBatches.getLast().nextOffset()),
          "no lost write",
          "%s was handed off as %s after acknowledgedOffset=%d",
          this,
          partition,
          acknowledgedOffset);
    } else if (startOffset > endOffset) {
      finalizeBatches(startOffset);
    }
    checkInvariant(
        partition.getRetainedStartOffset() >= retainedStartOffset
            && partition.hiddenOffsetCount() >= 0
            && partition.logStartOffset() <= endOffset,
        "chain",
        "%s has %s after retainedStartOffset=%d",
        this,
        partition,
        retainedStartOffset);
    logStartOffset = partition.logStartOffset();
    retainedStartOffset = partition.getRetainedStartOffset();
    long previousEndOffset = retainedStartOffset;
    for (Tail tail : partition.tails()) {
      checkInvariant(
          previousEndOffset <= tail.startOffset()
              && tail.startOffset() < tail.endOffset()
              && cluster.getFleet().findWal(tail.walEpoch()) != null,
          "chain",
          "%s overlaps, is empty or has no WAL in %s",
          tail,
          partition);
      previousEndOffset = tail.endOffset();
    }
  }

  private void finalizeBatches(long offset) {
    while (endOffset < offset) {
      RecordBatch batch = pendingBatches.pollFirst();
      checkInvariant(
          batch != null && batch.nextOffset() <= offset,
          "dense offsets",
          "%s reached offset=%d, at which no appended batch ends",
          this,
          offset);
      state.applyBatch(batch);
      batchesByBaseOffset.put(batch.baseOffset(), batch);
      endOffset = batch.nextOffset();
    }
  }

  @Override
  public String toString() {
    return "partitionId=%d (leaderEpoch=%d, endOffset=%d)"
        .formatted(partitionId, leaderEpoch, endOffset);
  }
}
