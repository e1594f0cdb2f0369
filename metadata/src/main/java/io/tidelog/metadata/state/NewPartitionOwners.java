package io.tidelog.metadata.state;

import static io.tidelog.metadata.state.CommandRefusedException.requireCondition;
import static java.util.Objects.requireNonNull;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.GoldenRatio;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.CommandResult.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Chooses the WALs of new partitions. */
final class NewPartitionOwners {
  /** In a smaller fleet, a consumer has few brokers with any placement. */
  private static final int MIN_RANGE_BROKER_COUNT = 8;

  private static final class Candidate extends Placement.Target {
    int turnCount;

    Candidate(Tables tables, Wal wal) {
      super(
          wal.walEpoch(),
          tables.fleet.getHolder(wal).getWeight(),
          new Placement(tables).getFreeCount(wal));
    }
  }

  private NewPartitionOwners() {}

  /**
   * Returns a walEpoch for each of {@code count} partitions, or refuses the command. A partition
   * goes to its broker in {@code preferredBrokerIds} if that can take it. The others are assigned
   * in a weighted round robin that starts at the WAL with the fewest partitions. In a large fleet,
   * each broker's part is a range of indexes, in the order of the brokers' ids. The same range of
   * every topic, which a range assignor gives to one consumer, is then on few brokers.
   */
  static List<Long> chooseOwners(
      Tables tables, int count, List<Integer> preferredBrokerIds, boolean internal) {
    Map<Integer, Candidate> candidatesByBrokerId = new LinkedHashMap<>();
    int featureLevel = ActiveFeatureLevel.getLevel(tables.topics.getEntries());
    Map<Long, List<Long>> ignoredIds =
        featureLevel >= FeatureLevel.USER_PARTITION_COUNTS
            ? tables.groupInternalIdsByWalEpoch()
            : Map.of();
    List<Wal> wals = tables.fleet.getTargetWals();
    boolean formsRanges =
        featureLevel >= FeatureLevel.PARTITION_RANGES
            && wals.size() >= MIN_RANGE_BROKER_COUNT
            && preferredBrokerIds.isEmpty()
            && !internal;
    wals.stream()
        .sorted(
            Comparator.comparingInt(
                    (Wal wal) ->
                        tables.partitions.getOwnedIds(wal.walEpoch()).size()
                            - ignoredIds.getOrDefault(wal.walEpoch(), List.of()).size())
                // The brokers of a small topic then cover the whole range of ids.
                .thenComparingDouble(
                    wal -> formsRanges ? GoldenRatio.scatterNumber(wal.holderBrokerId()) : 0))
        .forEach(wal -> candidatesByBrokerId.put(wal.holderBrokerId(), new Candidate(tables, wal)));
    List<Candidate> candidates = List.copyOf(candidatesByBrokerId.values());
    requireCondition(!candidates.isEmpty(), Status.UNAVAILABLE, "No ACTIVE broker has an OPEN WAL");
    if (!internal) {
      requireCapacity(tables, count, candidates);
    }
    List<Long> owners = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      Candidate next =
          requireNonNull(
              Placement.chooseTarget(candidates, internal, candidate -> candidate.turnCount + 1));
      next.turnCount++;
      Candidate preferred =
          preferredBrokerIds.isEmpty()
              ? null
              : candidatesByBrokerId.get(preferredBrokerIds.get(index));
      Candidate owner =
          preferred != null && preferred.canTakePartition(internal) ? preferred : next;
      owner.freeCount--;
      owners.add(owner.walEpoch);
    }
    if (formsRanges) {
      owners.sort(
          Comparator.comparingInt(
              walEpoch -> requireNonNull(tables.fleet.findWal(walEpoch)).holderBrokerId()));
    }
    return owners;
  }

  private static void requireCapacity(Tables tables, int count, List<Candidate> candidates) {
    long creatableCount =
        new Placement(tables)
            .computeCreatableCount(
                tables.topics.listInternalTopics().stream().mapToInt(Topic::partitionCount).sum());
    int deletedCount = count <= creatableCount ? 0 : tables.countDeletedPartitions();
    requireCondition(
        count <= creatableCount,
        Status.INSUFFICIENT_CAPACITY,
        "Cannot create %d partitions: with a reserve for one failure, the memory of the %d active brokers holds %d more. Add brokers or memory.%s",
        count,
        tables.fleet.getActiveBrokers().size(),
        creatableCount,
        deletedCount == 0
            ? ""
            : " Deleted topics hold %d partitions until their grace period ends, or until 'tidelog undelete TOPIC --purge'."
                .formatted(deletedCount));
    requireCondition(
        count <= candidates.stream().mapToLong(candidate -> candidate.freeCount).sum(),
        Status.UNAVAILABLE,
        "partitionCount=%d needs brokers that have no OPEN WAL yet",
        count);
  }
}
