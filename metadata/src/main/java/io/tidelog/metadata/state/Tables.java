package io.tidelog.metadata.state;

import io.tidelog.metadata.history.HistoryHost;
import io.tidelog.metadata.history.HistorySnapshot;
import io.tidelog.metadata.history.RetentionPolicy;
import io.tidelog.metadata.history.state.HistoryState;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.OpenTransaction;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.RestorableDeletion;
import io.tidelog.metadata.model.StoredTime;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.CommandResult;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One generation of the controller's state. Loading a snapshot replaces it. */
final class Tables implements HistoryHost {
  final ChangeTracker changes = new ChangeTracker();
  final ConflictTracker conflicts = new ConflictTracker();
  final UncancelledDrains drains = new UncancelledDrains();
  final AuditTable audit = new AuditTable();
  final FleetTable fleet = new FleetTable(changes);
  final DeletionTable deletions = new DeletionTable();
  final AclTable acls = new AclTable(changes);
  final TopicTable topics = new TopicTable(changes, acls);
  final PartitionTable partitions = new PartitionTable(changes, fleet);
  final StaticTopicDefaults staticDefaults = new StaticTopicDefaults(changes, fleet, topics);
  @Nullable StoredTime storedTime;
  UnverifiedEnds unverifiedEnds = UnverifiedEnds.NONE;
  HistoryState history = new HistoryState(this, HistorySnapshot.EMPTY);

  /** Returns an immutable copy of the history, which any thread may query. */
  HistoryState createHistoryImage() {
    return history.createImage(new TablesImage(this));
  }

  long getExpiryTimeMs() {
    return storedTime == null ? 0 : storedTime.expiryTimeMs();
  }

  CommandResult createResult(long value) {
    return new CommandResult(CommandResult.Status.OK, "", changes.getVersion(), value, List.of());
  }

  /** If the change affects how partitions are served, their owners get them in the same update. */
  void replaceTopic(Topic previous, Topic next) {
    topics.putTopic(next);
    new DeletionTransitions(this).compareRetention(previous, next);
    if (previous.isDeleting() != next.isDeleting()
        || previous.deleted() != next.deleted()
        || !Objects.equals(previous.link(), next.link())
        || previous.mayBeCompacted() != next.mayBeCompacted()) {
      getRows(next).forEach(row -> partitions.putPartition(row.partition()));
    }
  }

  List<PartitionTable.Row> getRows(Topic topic) {
    return IntStream.range(0, topic.partitionCount())
        .mapToObj(index -> partitions.getRow(PartitionIds.of(topic.topicNumber(), index)))
        .toList();
  }

  @Override
  public Collection<Broker> getBrokers() {
    return fleet.getBrokers();
  }

  @Override
  public Collection<Wal> getWals() {
    return fleet.getWals();
  }

  @Override
  public @Nullable Partition findPartition(long partitionId) {
    return partitions.findPartition(partitionId);
  }

  @Override
  public @Nullable Topic findTopic(int topicNumber) {
    return topics.findTopic(topicNumber);
  }

  @Override
  public RetentionPolicy getRetentionPolicy(int topicNumber) {
    return staticDefaults.getCandidates().resolvePolicy(findTopic(topicNumber));
  }

  @Override
  public long getLastEpoch() {
    return fleet.getLastEpoch();
  }

  @Override
  public void advanceTailStart(
      long partitionId, int leaderEpoch, long offset, List<OpenTransaction> open) {
    partitions.raiseTailStartOffset(partitionId, leaderEpoch, offset, open);
  }

  @Override
  public void advanceLogStartOffset(long partitionId, long offset) {
    partitions.raiseLogStartOffset(partitionId, offset);
  }

  @Override
  public void hideExpiredRecords(Map<Long, Long> offsetByPartitionId) {
    new DeletionTransitions(this).hideExpiredRecords(offsetByPartitionId);
  }

  @Override
  public List<RestorableDeletion> getDeletions(int topicNumber) {
    return deletions.getDeletions(topicNumber);
  }

  @Override
  public long getGraceMs(int topicNumber) {
    return DeletionTransitions.selectGraceMs(findTopic(topicNumber), deletions.getGraceMs());
  }

  /** Counts the partitions of the topics that are in their grace period. */
  int countDeletedPartitions() {
    return deletions.listTopicNumbers().stream()
        .map(topics::findTopic)
        .filter(Objects::nonNull)
        .filter(Topic::deleted)
        .mapToInt(Topic::partitionCount)
        .sum();
  }

  Map<Long, List<Long>> groupInternalIdsByWalEpoch() {
    return topics.listInternalTopics().stream()
        .flatMap(topic -> getRows(topic).stream())
        .map(PartitionTable.Row::partition)
        .collect(
            Collectors.groupingBy(
                Partition::walEpoch,
                TreeMap::new,
                Collectors.mapping(Partition::partitionId, Collectors.toList())));
  }
}
