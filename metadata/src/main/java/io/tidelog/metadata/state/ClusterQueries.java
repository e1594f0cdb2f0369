package io.tidelog.metadata.state;

import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.ClusterQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Answers {@link ClusterQuery}s. */
final class ClusterQueries {
  private final Tables tables;

  ClusterQueries(Tables tables) {
    this.tables = tables;
  }

  Object answerQuery(ClusterQuery<?> query) {
    return switch (query) {
      case ClusterQuery.ListReassignments _ -> listReassignments();
      case ClusterQuery.DescribeCluster _ -> describeCluster();
      case ClusterQuery.ListDeletions _ -> new DeletionTransitions(tables).listDeletions();
      case ClusterQuery.ListStaleViews _ ->
          throw new IllegalArgumentException("Only the leader knows the versions of the views");
      case ClusterQuery.ListAuditEvents list -> tables.audit.prepareQuery(list).get();
      case ClusterQuery.ListWalPartitions(long walEpoch) ->
          new ClusterQuery.Partitions(
              tables.partitions.getTailIds(walEpoch).stream()
                  .map(tables.partitions::getPartition)
                  .toList());
      case ClusterQuery.GetUpdate(long knownVersion, boolean omitsAcls) ->
          new PreparedUpdate(tables, Broker.NO_BROKER, knownVersion, omitsAcls).buildUpdate();
    };
  }

  private ClusterQuery.Reassignments listReassignments() {
    Map<Long, Integer> pending = new TreeMap<>();
    tables
        .partitions
        .getPinnedBrokerIds()
        .forEach(
            (partitionId, brokerId) -> {
              Wal owner =
                  requireNonNull(
                      tables.fleet.findWal(tables.partitions.getPartition(partitionId).walEpoch()));
              if (owner.holderBrokerId() != brokerId || owner.phase() == Wal.Phase.REVOKED) {
                pending.put(partitionId, brokerId);
              }
            });
    return new ClusterQuery.Reassignments(pending);
  }

  private ClusterStatus describeCluster() {
    List<ClusterStatus.WalStatus> wals = new ArrayList<>();
    int unavailableCount = 0;
    int movingCount = 0;
    for (Wal wal : tables.getWals()) {
      int ownedCount = getOwnedCount(wal);
      unavailableCount += wal.phase() == Wal.Phase.OPEN ? 0 : ownedCount;
      movingCount += tables.partitions.getIncomingIds(wal.walEpoch()).size();
      wals.add(
          new ClusterStatus.WalStatus(
              wal,
              ownedCount,
              tables.partitions.getTailIds(wal.walEpoch()).size() - ownedCount,
              tables.fleet.getStandbys(wal).stream().map(Broker::brokerId).toList()));
    }
    return new ClusterStatus(
        tables.fleet.getClusterId(),
        tables.changes.getVersion(),
        tables.topics.getVisibleCount(),
        tables.partitions.getPartitionCount() - tables.countDeletedPartitions(),
        unavailableCount,
        movingCount,
        tables.fleet.getActiveBrokers().size(),
        tables.fleet.getBrokers().stream().map(this::describeBroker).toList(),
        wals,
        List.copyOf(tables.fleet.getVolumes()),
        List.of(),
        Stream.concat(
                tables.staticDefaults.listWarnings().stream(),
                TopicSizes.listWarnings(tables.topics).stream())
            .toList(),
        tables.unverifiedEnds.listNotices(tables.getExpiryTimeMs()),
        null);
  }

  private ClusterStatus.BrokerStatus describeBroker(Broker broker) {
    List<Wal> heldWals = tables.fleet.getHeldWals(broker.brokerId());
    return new ClusterStatus.BrokerStatus(
        broker,
        heldWals.stream().anyMatch(wal -> wal.phase() == Wal.Phase.OPEN),
        heldWals.stream().mapToInt(this::getOwnedCount).sum(),
        0,
        0,
        0,
        0,
        0);
  }

  private int getOwnedCount(Wal wal) {
    return tables.partitions.getOwnedIds(wal.walEpoch()).size();
  }
}
