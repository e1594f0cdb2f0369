package io.tidelog.metadata.state;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.state.ChangeTracker.Section;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds one update: the changes after a broker's known version that concern it, or all state. */
final class UpdateBuilder {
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

  ClusterUpdate buildUpdate() {
    List<Topic> topics = new ArrayList<>();
    List<Integer> deletedTopicNumbers = new ArrayList<>();
    if (full) {
      topics.addAll(tables.topics.getTopics());
    } else {
      for (int topicNumber : changes.getTopicNumbersAfter(knownVersion)) {
        Topic topic = tables.findTopic(topicNumber);
        if (topic == null) {
          deletedTopicNumbers.add(topicNumber);
        } else {
          topics.add(topic);
        }
      }
    }
    return new ClusterUpdate(
        changes.getVersion(),
        full,
        tables.fleet.getClusterId(),
        includesSection(Section.BROKERS) ? List.copyOf(tables.fleet.getBrokers()) : null,
        includesSection(Section.WALS) ? List.copyOf(tables.getWals()) : null,
        topics,
        deletedTopicNumbers,
        listPartitions(),
        includesSection(Section.ENTRIES) ? tables.topics.getEntries() : null);
  }

  private boolean includesSection(Section section) {
    return full || changes.hasSectionChangeAfter(section, knownVersion);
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
    // Tails that are not kept current would mislead a broker that later recovers their WAL.
    return partitions
        .map(partition -> partition.involvesAny(heldWalEpochs) ? partition : partition.toRoute())
        .toList();
  }
}
