package io.tidelog.metadata.state;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds one update: the changes after a broker's known version that concern it, or all state. */
final class UpdateBuilder {
  /** The changed and the removed rows of one table. */
  private record Difference<K, V>(List<V> changedValues, List<K> removedKeys) {
    @Nullable List<V> getValuesIfChanged() {
      return changedValues.isEmpty() && removedKeys.isEmpty() ? null : changedValues;
    }
  }

  private final Tables tables;
  private final ChangeTracker changes;
  private final int brokerId;
  private final long knownVersion;
  private final boolean full;

  UpdateBuilder(Tables tables, int brokerId, long knownVersion) {
    this.tables = tables;
    this.brokerId = brokerId;
    this.knownVersion = knownVersion;
    changes = tables.changes;
    full = !changes.isCompleteAfter(brokerId, knownVersion);
  }

  ClusterUpdate buildUpdate(boolean omitsAcls) {
    FleetTable fleet = tables.fleet;
    Difference<Integer, Broker> brokers =
        computeDifference(fleet.getBrokers(), changes::getBrokerIdsAfter, fleet::findBroker);
    Difference<Long, Wal> wals =
        computeDifference(fleet.getWals(), changes::getWalEpochsAfter, fleet::findWal);
    Difference<Integer, Topic> topics =
        computeDifference(
            tables.topics.getTopics(), changes::getTopicNumbersAfter, tables::findTopic);
    return new ClusterUpdate(
        changes.getVersion(),
        full,
        fleet.getClusterId(),
        full ? brokers.changedValues() : brokers.getValuesIfChanged(),
        full ? wals.changedValues() : wals.getValuesIfChanged(),
        TopicSizes.fitIntoUpdate(topics.changedValues()),
        topics.removedKeys(),
        listPartitions(),
        full || changes.hasEntriesChangeAfter(knownVersion) ? tables.topics.getEntries() : null,
        brokers.removedKeys(),
        wals.removedKeys(),
        omitsAcls || !tables.topics.hasAclTable()
            ? null
            : tables.acls.findChanges(knownVersion, full));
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

  private List<Partition> listPartitions() {
    Stream<Partition> partitions =
        full
            ? tables.topics.getTopics().stream()
                .flatMap(topic -> tables.getRows(topic).stream())
                .map(PartitionTable.Row::partition)
            : changes.getPartitionIdsAfter(brokerId, knownVersion).stream()
                .map(tables::findPartition)
                .filter(Objects::nonNull);
    Set<Long> heldWalEpochs =
        brokerId == Broker.NO_BROKER
            ? Set.of()
            : tables.fleet.getHeldWals(brokerId).stream()
                .map(Wal::walEpoch)
                .collect(Collectors.toSet());
    // Omit the tails outside heldWalEpochs: they get no updates, so a recoverer would read stale
    // ones.
    return partitions
        .map(partition -> partition.involvesAny(heldWalEpochs) ? partition : partition.toRoute())
        .toList();
  }
}
