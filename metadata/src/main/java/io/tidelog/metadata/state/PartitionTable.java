package io.tidelog.metadata.state;

import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.collections.SortedLongMap;
import io.tidelog.metadata.model.Attempt;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.CoordinatorState;
import io.tidelog.metadata.model.LostRange;
import io.tidelog.metadata.model.OpenTransaction;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Tail;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/**
 * The partitions, indexed by the WALs that they involve. Sets are live views in id order. Only
 * commands mutate.
 */
public final class PartitionTable {
  /** A partition and the highest leader epoch that any of its attempts has used. */
  record Row(Partition partition, int lastLeaderEpoch) {}

  /** The relation of a partition to a WAL. A partition has a tail in the WAL that owns it. */
  private enum Role {
    OWNER,
    TARGET,
    TAIL
  }

  private record IndexKey(long walEpoch, Role role) {}

  private final ChangeTracker changes;
  private final FleetTable fleet;
  private final MutableLong readCount = new MutableLong();
  private final SortedLongMap<Row> rows = new SortedLongMap<>(readCount);
  private final Map<IndexKey, SortedLongMap<Boolean>> index = new HashMap<>();
  private final Map<Long, Integer> pinnedBrokerIds = new TreeMap<>();

  private CoordinatorState coordinatorState = CoordinatorState.EMPTY;

  PartitionTable(ChangeTracker changes, FleetTable fleet) {
    this.changes = changes;
    this.fleet = fleet;
  }

  public int getPartitionCount() {
    return rows.getSize();
  }

  public @Nullable Partition findPartition(long partitionId) {
    Row row = rows.findValue(partitionId);
    return row == null ? null : row.partition();
  }

  public Partition getPartition(long partitionId) {
    return getRow(partitionId).partition();
  }

  /** Returns the partitions that the WAL owns. */
  public Set<Long> getOwnedIds(long walEpoch) {
    return getIds(walEpoch, Role.OWNER);
  }

  /** Returns the partitions whose attempt targets the WAL. */
  public Set<Long> getIncomingIds(long walEpoch) {
    return getIds(walEpoch, Role.TARGET);
  }

  /** Returns the partitions that have an open or a sealed tail in the WAL. */
  public Set<Long> getTailIds(long walEpoch) {
    return getIds(walEpoch, Role.TAIL);
  }

  /** Returns the broker of each manually reassigned partition. */
  public Map<Long, Integer> getPinnedBrokerIds() {
    return Collections.unmodifiableMap(pinnedBrokerIds);
  }

  public CoordinatorState getCoordinatorState() {
    return coordinatorState;
  }

  void setCoordinatorState(CoordinatorState state) {
    coordinatorState = state;
  }

  Row getRow(long partitionId) {
    return requireNonNull(rows.findValue(partitionId));
  }

  @Nullable Row findRow(long partitionId) {
    return rows.findValue(partitionId);
  }

  /** Returns how many entries have been read from the partitions and their indexes. */
  long getReadCount() {
    return readCount.get();
  }

  SortedLongMap<Row> getRowSnapshot() {
    return rows.getSnapshot();
  }

  void pinPartition(long partitionId, int brokerId) {
    if (brokerId == Broker.NO_BROKER) {
      pinnedBrokerIds.remove(partitionId);
    } else {
      pinnedBrokerIds.put(partitionId, brokerId);
    }
  }

  void unpinBroker(int brokerId) {
    pinnedBrokerIds.values().removeIf(pinnedId -> pinnedId == brokerId);
  }

  /** Adds a row from a snapshot. */
  void loadRow(Row row) {
    rows.putValue(row.partition().partitionId(), row);
    updateIndex(row.partition().partitionId(), List.of(), getIndexKeys(row.partition()));
  }

  void putPartition(Partition partition) {
    long partitionId = partition.partitionId();
    Row previous = rows.findValue(partitionId);
    Attempt attempt = partition.attempt();
    int lastLeaderEpoch =
        attempt != null
            ? attempt.leaderEpoch()
            : previous == null ? partition.leaderEpoch() : previous.lastLeaderEpoch();
    rows.putValue(partitionId, new Row(partition, lastLeaderEpoch));
    List<IndexKey> oldKeys = previous == null ? List.of() : getIndexKeys(previous.partition());
    List<IndexKey> newKeys = getIndexKeys(partition);
    if (!oldKeys.equals(newKeys)) {
      updateIndex(partitionId, oldKeys, newKeys);
    }
    if (previous == null || previous.partition().leaderEpoch() != partition.leaderEpoch()) {
      changes.recordRouteChange(partitionId);
    }
    notifyHolders(partitionId, oldKeys);
    if (attempt != null) {
      notifyHolders(partitionId, newKeys);
    }
  }

  void skipLeaderEpochs(int count) {
    for (Row row : rows.getValues()) {
      rows.putValue(
          row.partition().partitionId(), new Row(row.partition(), row.lastLeaderEpoch() + count));
    }
  }

  void removePartition(long partitionId) {
    updateIndex(
        partitionId,
        getIndexKeys(requireNonNull(rows.removeKey(partitionId)).partition()),
        List.of());
    pinnedBrokerIds.remove(partitionId);
  }

  /** Sends every partition with a tail in the WAL to a broker that gains or loses the WAL. */
  void resendPartitions(long walEpoch, int brokerId) {
    getTailIds(walEpoch).forEach(partitionId -> changes.recordDetailChange(brokerId, partitionId));
  }

  /**
   * Raises the startOffset of a tail if it exists, and removes a sealed tail that becomes empty.
   */
  void raiseTailStartOffset(
      long partitionId, int leaderEpoch, long offset, List<OpenTransaction> open) {
    Partition partition = findPartition(partitionId);
    if (partition != null) {
      raiseOffsets(
          partition,
          partition.getRetainedStartOffset(),
          tail -> tail.leaderEpoch() == leaderEpoch ? offset : 0,
          open);
    }
  }

  /** Deletes the records below {@code offset} for good, and raises the tails' startOffset. */
  void raiseLogStartOffset(long partitionId, long offset) {
    Partition partition = findPartition(partitionId);
    if (partition != null && offset > partition.getRetainedStartOffset()) {
      raiseOffsets(partition, offset, _ -> offset, List.of());
    }
  }

  /** Changes only which of the retained records clients see. */
  void setVisibleStartOffset(long partitionId, long offset) {
    Partition partition = getPartition(partitionId);
    long logStartOffset = Math.max(offset, partition.getRetainedStartOffset());
    if (logStartOffset != partition.logStartOffset()) {
      putPartition(
          new Partition(
              partitionId,
              partition.leaderEpoch(),
              partition.walEpoch(),
              partition.attempt(),
              logStartOffset,
              partition.tails(),
              partition.lostRanges(),
              logStartOffset - partition.getRetainedStartOffset()));
    }
  }

  /** Makes the partition's next attempt use at least {@code leaderEpoch}. */
  void raiseNextLeaderEpoch(long partitionId, int leaderEpoch) {
    Row row = getRow(partitionId);
    rows.putValue(
        partitionId, new Row(row.partition(), Math.max(row.lastLeaderEpoch(), leaderEpoch - 1)));
  }

  /** Records the offsets of every tail in the WAL as lost. */
  void recordLostTails(long walEpoch) {
    for (long partitionId : List.copyOf(getTailIds(walEpoch))) {
      Partition partition = getPartition(partitionId);
      Stream<LostRange> added =
          partition.tails().stream().filter(tail -> tail.walEpoch() == walEpoch).map(LostRange::of);
      replaceOffsets(
          partition,
          partition.getRetainedStartOffset(),
          partition.tails(),
          Stream.concat(partition.lostRanges().stream(), added));
    }
  }

  void addLostRange(long partitionId, LostRange range) {
    Partition partition = getPartition(partitionId);
    replaceOffsets(
        partition,
        partition.getRetainedStartOffset(),
        partition.tails(),
        Stream.concat(partition.lostRanges().stream(), Stream.of(range)).distinct());
  }

  /** Seals each open tail of a lost WAL without a holder, and adds another lost tail after it. */
  void appendLostTails(long walEpoch) {
    for (long partitionId : List.copyOf(getOwnedIds(walEpoch))) {
      Partition partition = getPartition(partitionId);
      int leaderEpoch = getRow(partitionId).lastLeaderEpoch() + 1;
      List<Tail> tails = new ArrayList<>(partition.tails());
      LostRange sealedRange = LostRange.of(tails.getLast());
      tails.add(tails.removeLast().withEnd(sealedRange.endOffset(), List.of()));
      tails.add(new Tail(leaderEpoch, walEpoch, sealedRange.endOffset(), Tail.OPEN_END));
      rows.putValue(partitionId, new Row(partition, leaderEpoch));
      putPartition(
          new Partition(
              partitionId,
              leaderEpoch,
              walEpoch,
              null,
              partition.logStartOffset(),
              List.copyOf(tails),
              Stream.concat(
                      partition.lostRanges().stream(),
                      Stream.of(sealedRange, LostRange.of(tails.getLast())))
                  .distinct()
                  .toList(),
              partition.hiddenOffsetCount()));
    }
  }

  /** Makes the transactions whose markers may be in the WAL count as committed once it is lost. */
  void commitTransactionsIfLost(long walEpoch) {
    for (long partitionId : List.copyOf(getTailIds(walEpoch))) {
      Partition partition = getPartition(partitionId);
      List<Tail> tails = new ArrayList<>(partition.tails());
      tails.replaceAll(
          tail ->
              tail.walEpoch() == walEpoch
                  ? tail.withStart(
                      tail.startOffset(),
                      tail.openAtStart().stream().map(OpenTransaction::withCommitIfLost).toList())
                  : tail);
      replaceOffsets(
          partition,
          partition.getRetainedStartOffset(),
          List.copyOf(tails),
          partition.lostRanges().stream());
    }
  }

  private void raiseOffsets(
      Partition partition,
      long retainedStartOffset,
      ToLongFunction<Tail> getMinStartOffset,
      List<OpenTransaction> open) {
    List<Tail> tails = new ArrayList<>(partition.tails().size());
    for (Tail tail : partition.tails()) {
      long startOffset = getMinStartOffset.applyAsLong(tail);
      if (startOffset < tail.endOffset() || tail.endOffset() == Tail.OPEN_END) {
        tails.add(startOffset > tail.startOffset() ? tail.withStart(startOffset, open) : tail);
      }
    }
    replaceOffsets(
        partition, retainedStartOffset, List.copyOf(tails), partition.lostRanges().stream());
  }

  private void replaceOffsets(
      Partition partition,
      long retainedStartOffset,
      List<Tail> tails,
      Stream<LostRange> lostRanges) {
    long logStartOffset = Math.max(partition.logStartOffset(), retainedStartOffset);
    putPartition(
        new Partition(
            partition.partitionId(),
            partition.leaderEpoch(),
            partition.walEpoch(),
            partition.attempt(),
            logStartOffset,
            tails,
            List.copyOf(
                lostRanges.filter(range -> range.endOffset() > retainedStartOffset).toList()),
            logStartOffset - retainedStartOffset));
  }

  private Set<Long> getIds(long walEpoch, Role role) {
    SortedLongMap<Boolean> ids = index.get(new IndexKey(walEpoch, role));
    return ids == null ? Set.of() : ids.getKeys();
  }

  private void notifyHolders(long partitionId, List<IndexKey> keys) {
    for (IndexKey key : keys) {
      if (key.role() != Role.OWNER) {
        changes.recordDetailChange(
            requireNonNull(fleet.findWal(key.walEpoch())).holderBrokerId(), partitionId);
      }
    }
  }

  private void updateIndex(long partitionId, List<IndexKey> oldKeys, List<IndexKey> newKeys) {
    for (IndexKey key : oldKeys) {
      SortedLongMap<Boolean> ids = index.get(key);
      if (ids != null
          && !newKeys.contains(key)
          && ids.removeKey(partitionId) != null
          && ids.isEmpty()) {
        index.remove(key);
      }
    }
    for (IndexKey key : newKeys) {
      if (!oldKeys.contains(key)) {
        index.computeIfAbsent(key, _ -> new SortedLongMap<>(readCount)).putValue(partitionId, true);
      }
    }
  }

  private static List<IndexKey> getIndexKeys(Partition partition) {
    List<IndexKey> keys = new ArrayList<>(partition.tails().size() + 2);
    keys.add(new IndexKey(partition.walEpoch(), Role.OWNER));
    if (partition.attempt() != null) {
      keys.add(new IndexKey(partition.attempt().targetWalEpoch(), Role.TARGET));
    }
    partition.tails().forEach(tail -> keys.add(new IndexKey(tail.walEpoch(), Role.TAIL)));
    return keys;
  }
}
