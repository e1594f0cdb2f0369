package io.tidelog.metadata.state;

import io.tidelog.metadata.collections.SortedLongMap;
import io.tidelog.metadata.model.AclChanges;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionKey;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The contents of one update: the changes after a broker's known version that concern it, or all
 * state. Immutable, so any thread may build the update. Preparing it reads only a few partitions.
 */
public final class PreparedUpdate {
  /** The changed and the removed rows of one table. */
  private record Difference<K, V>(List<V> changedValues, List<K> removedKeys) {
    @Nullable List<V> getValuesIfChanged() {
      return changedValues.isEmpty() && removedKeys.isEmpty() ? null : changedValues;
    }
  }

  /** Reading more rows at once costs more than a snapshot, after which changed pages are copied. */
  private static final int MAX_COPIED_ROW_COUNT = 64;

  private final long knownVersion;
  private final long version;
  private final boolean full;
  private final String clusterId;
  private final Difference<Integer, Broker> brokers;
  private final Difference<Long, Wal> wals;
  private final Difference<Integer, Topic> topics;
  private final int maxRowCount;
  private final Supplier<Collection<PartitionTable.Row>> rows;
  private final Set<Long> heldWalEpochs = new HashSet<>();
  private final @Nullable Map<String, byte[]> entries;
  private final @Nullable AclChanges acls;

  PreparedUpdate(Tables tables, int brokerId, long knownVersion, boolean omitsAcls) {
    this.knownVersion = knownVersion;
    ChangeTracker changes = tables.changes;
    FleetTable fleet = tables.fleet;
    version = changes.getVersion();
    full = !changes.isCompleteAfter(brokerId, knownVersion);
    clusterId = fleet.getClusterId();
    brokers = computeDifference(fleet.getBrokers(), changes::getBrokerIdsAfter, fleet::findBroker);
    wals = computeDifference(fleet.getWals(), changes::getWalEpochsAfter, fleet::findWal);
    topics =
        computeDifference(
            tables.topics.getTopics(), changes::getTopicNumbersAfter, tables::findTopic);
    if (full) {
      Collection<PartitionTable.Row> allRows = tables.partitions.getRowSnapshot().getValues();
      maxRowCount = allRows.size();
      rows = () -> allRows;
    } else {
      RouteLog.Range routes = changes.getRouteChangesAfter(knownVersion);
      List<PartitionKey> details = changes.getDetailChangesAfter(brokerId, knownVersion);
      maxRowCount = routes.getCount() + details.size();
      if (maxRowCount <= MAX_COPIED_ROW_COUNT) {
        List<PartitionTable.Row> copies = listRows(routes, details, tables.partitions::findRow);
        rows = () -> copies;
      } else {
        SortedLongMap<PartitionTable.Row> snapshot = tables.partitions.getRowSnapshot();
        rows = () -> listRows(routes, details, snapshot::findValue);
      }
    }
    if (brokerId != Broker.NO_BROKER && maxRowCount > 0) {
      fleet.getHeldWals(brokerId).forEach(wal -> heldWalEpochs.add(wal.walEpoch()));
    }
    entries =
        full || changes.hasEntriesChangeAfter(knownVersion) ? tables.topics.getEntries() : null;
    acls =
        omitsAcls || !tables.topics.hasAclTable()
            ? null
            : tables.acls.findChanges(knownVersion, full);
  }

  public boolean isFull() {
    return full;
  }

  /** Returns the number of rows and entries, to which the time of an encoding is proportional. */
  public int countItems() {
    return brokers.changedValues().size()
        + wals.changedValues().size()
        + topics.changedValues().size()
        + maxRowCount
        + (entries == null ? 0 : entries.size())
        + (acls == null ? 0 : acls.added().size() + acls.removed().size());
  }

  public ClusterUpdate buildUpdate() {
    List<Partition> partitions = new ArrayList<>(maxRowCount);
    for (PartitionTable.Row row : rows.get()) {
      // Omit the tails outside heldWalEpochs: they get no updates, so a recoverer would read stale
      // ones.
      Partition partition = row.partition();
      partitions.add(partition.involvesAny(heldWalEpochs) ? partition : partition.toRoute());
    }
    return new ClusterUpdate(
        version,
        full,
        clusterId,
        full ? brokers.changedValues() : brokers.getValuesIfChanged(),
        full ? wals.changedValues() : wals.getValuesIfChanged(),
        TopicSizes.fitIntoUpdate(topics.changedValues()),
        topics.removedKeys(),
        Collections.unmodifiableList(partitions),
        entries,
        brokers.removedKeys(),
        wals.removedKeys(),
        acls);
  }

  /** Returns each changed partition that still exists once, in id order. */
  private static List<PartitionTable.Row> listRows(
      RouteLog.Range routes,
      List<PartitionKey> details,
      LongFunction<PartitionTable.@Nullable Row> findRow) {
    long[] partitionIds = new long[routes.getCount() + details.size()];
    System.arraycopy(
        routes.partitionIds(), routes.startIndex(), partitionIds, 0, routes.getCount());
    for (int index = 0; index < details.size(); index++) {
      partitionIds[routes.getCount() + index] = details.get(index).partitionId();
    }
    Arrays.sort(partitionIds);
    List<PartitionTable.Row> found = new ArrayList<>(partitionIds.length);
    for (int index = 0; index < partitionIds.length; index++) {
      if (index == 0 || partitionIds[index] != partitionIds[index - 1]) {
        PartitionTable.Row row = findRow.apply(partitionIds[index]);
        if (row != null) {
          found.add(row);
        }
      }
    }
    return found;
  }

  private <K, V> Difference<K, V> computeDifference(
      Collection<V> allValues,
      LongFunction<List<K>> getKeysAfter,
      Function<K, @Nullable V> findValue) {
    if (full) {
      return new Difference<>(List.copyOf(allValues), List.of());
    }
    var difference = new Difference<K, V>(new ArrayList<>(), new ArrayList<>());
    for (K key : getKeysAfter.apply(knownVersion)) {
      V value = findValue.apply(key);
      if (value == null) {
        difference.removedKeys().add(key);
      } else {
        difference.changedValues().add(value);
      }
    }
    return difference;
  }
}
