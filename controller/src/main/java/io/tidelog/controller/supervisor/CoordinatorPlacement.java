package io.tidelog.controller.supervisor;

import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.protocol.SupervisorCommand.Move;
import io.tidelog.metadata.state.CoordinatorCapacity;
import io.tidelog.metadata.state.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the owners of the internal topics' partitions in one plan. It spreads each topic evenly
 * over the brokers that scaling does not remove, so that a resize changes no coordinator. Confined
 * to the supervisor's scheduler.
 */
final class CoordinatorPlacement {
  /**
   * The multiple of an even share that a broker keeps. Each move pauses the partition's groups, so
   * only the surplus moves for balance.
   */
  private static final double MAX_SHARE_FACTOR = 1.5;

  private record TopicOnWal(int topicNumber, long walEpoch) {}

  private final LeaderContext context;
  private final HomePlanner homes;
  private final List<WalLoad> targets;
  private final List<WalLoad> coordinatorTargets;
  private final Map<TopicOnWal, Integer> ownedCounts = new HashMap<>();
  private final Map<Integer, Integer> countsByTopicNumber = new HashMap<>();

  /** If no coordinators' broker is among {@code targets}, their lowest ids are used instead. */
  CoordinatorPlacement(LeaderContext context, HomePlanner homes, List<WalLoad> targets) {
    this.context = context;
    this.homes = homes;
    this.targets = targets;
    Set<Integer> brokerIds = Set.copyOf(homes.listCoordinatorBrokerIds());
    List<WalLoad> preferred =
        targets.stream().filter(target -> brokerIds.contains(getHolderId(target))).toList();
    coordinatorTargets =
        preferred.isEmpty()
            ? targets.stream()
                .sorted(Comparator.comparingInt(this::getHolderId))
                .limit(homes.getCoordinatorBrokerCount())
                .toList()
            : preferred;
    context
        .getInternalIdsByWalEpoch()
        .forEach(
            (walEpoch, partitionIds) -> {
              for (long partitionId : partitionIds) {
                addOwnedCount(partitionId, walEpoch, 1);
                countsByTopicNumber.merge(
                    PartitionIds.getTopicNumber(partitionId), 1, Integer::sum);
              }
            });
  }

  /** Returns the target of a partition that must leave its WAL. */
  WalLoad assignTarget(long partitionId) {
    WalLoad target = requireNonNull(chooseTarget(partitionId, coordinatorTargets));
    addOwnedCount(partitionId, target.walEpoch, 1);
    return target;
  }

  /**
   * Returns the moves off the targets that scaling may remove, that have a surplus, or whose state
   * nears its limit.
   */
  List<Move> planCorrections() {
    var capacity = new CoordinatorCapacity(context.getFleet(), context.getPartitions());
    List<Move> moves = new ArrayList<>();
    for (WalLoad source : targets) {
      for (long partitionId :
          context.getInternalIdsByWalEpoch().getOrDefault(source.walEpoch, List.of())) {
        WalLoad target =
            context.getPartitions().getPinnedBrokerIds().containsKey(partitionId)
                ? null
                : findBetterTarget(partitionId, source, capacity);
        if (target != null) {
          var move = new Move(partitionId, source.walEpoch, target.walEpoch);
          moves.add(move);
          capacity.recordMove(move);
          addOwnedCount(partitionId, source.walEpoch, -1);
          addOwnedCount(partitionId, target.walEpoch, 1);
        }
      }
    }
    return moves;
  }

  private @Nullable WalLoad findBetterTarget(
      long partitionId, WalLoad source, CoordinatorCapacity capacity) {
    boolean misplaced = !coordinatorTargets.contains(source);
    boolean surplus = getOwnedCount(partitionId, source) > computeMaxCount(partitionId, source);
    List<WalLoad> candidates = new ArrayList<>();
    for (WalLoad target : coordinatorTargets) {
      var move = new Move(partitionId, source.walEpoch, target.walEpoch);
      boolean improvesCounts =
          misplaced
              || (surplus
                  && getOwnedCount(partitionId, target) < computeMaxCount(partitionId, target));
      // Several clients list the groups of only the brokers in their cached metadata.
      boolean known = homes.isKnownToClients(getHolderId(target));
      if ((improvesCounts && known && capacity.leavesHeadroom(move))
          || capacity.relievesSource(move)) {
        candidates.add(target);
      }
    }
    return chooseTarget(partitionId, candidates);
  }

  private @Nullable WalLoad chooseTarget(long partitionId, List<WalLoad> candidates) {
    return Placement.chooseTarget(
        candidates, true, target -> getOwnedCount(partitionId, target) + 1);
  }

  private int computeMaxCount(long partitionId, WalLoad target) {
    int partitionCount =
        requireNonNull(countsByTopicNumber.get(PartitionIds.getTopicNumber(partitionId)));
    double totalWeight = coordinatorTargets.stream().mapToDouble(wal -> wal.weight).sum();
    return (int) Math.ceil(MAX_SHARE_FACTOR * partitionCount * target.weight / totalWeight);
  }

  private int getOwnedCount(long partitionId, WalLoad target) {
    return ownedCounts.getOrDefault(
        new TopicOnWal(PartitionIds.getTopicNumber(partitionId), target.walEpoch), 0);
  }

  private void addOwnedCount(long partitionId, long walEpoch, int delta) {
    ownedCounts.merge(
        new TopicOnWal(PartitionIds.getTopicNumber(partitionId), walEpoch), delta, Integer::sum);
  }

  private int getHolderId(WalLoad target) {
    return requireNonNull(context.getFleet().findWal(target.walEpoch)).holderBrokerId();
  }
}
