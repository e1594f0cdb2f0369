package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterSettings;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.SupervisorCommand.Move;
import io.tidelog.metadata.state.FleetTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the busiest partitions of a congested broker in one round. Each round waits for that
 * broker's queue, so the balancer's small rounds would take as many times longer. Confined to the
 * supervisor's scheduler.
 */
final class LoadShedder {
  private static final Logger LOG = LoggerFactory.getLogger(LoadShedder.class);

  /** The number of transfers that a source runs at once. */
  private static final int MAX_TARGET_COUNT = 8;

  /**
   * A target with this multiple of the mean load takes no further partition, unless all brokers
   * need more. The balancer moves the rest.
   */
  private static final double MAX_TARGET_RATE = 1.22;

  /** With uneven traffic, the first moves have most of it, so they may exceed that limit. */
  private static final int UNLIMITED_MOVES_PER_TARGET = 3;

  /** A smaller excess is within the noise of the estimates. */
  private static final double MAX_KEPT_FRACTION = 0.8;

  /** Less traffic saturates no machine. */
  private static final Load MIN_LOAD = new Load(1_000_000, 3_000_000, 1_000, 1);

  private record Candidate(long partitionId, Load load) {}

  private final LeaderContext context;
  private final FailureDetector failures;
  private final DegradationDetector symptoms;
  private final CongestionDetector congestion;
  private final LoadTracker loads;
  private final CapacityEstimator capacities;

  /** Brokers that shed at the same time would otherwise choose the same targets. */
  private final List<SupervisorCommand.BeginHandoffs> pendingCommands = new ArrayList<>();

  LoadShedder(
      LeaderContext context,
      FailureDetector failures,
      DegradationDetector symptoms,
      CongestionDetector congestion,
      LoadTracker loads,
      CapacityEstimator capacities) {
    this.context = context;
    this.failures = failures;
    this.symptoms = symptoms;
    this.congestion = congestion;
    this.loads = loads;
    this.capacities = capacities;
  }

  /** Returns whether the WAL's load at its broker's full weight could saturate a slow machine. */
  boolean hasSignificantLoad(Wal wal) {
    return loads.getWalLoad(wal.walEpoch()).divideByUnit(MIN_LOAD).computeMaxRate()
        >= context.getFleet().getHolder(wal).getWeight();
  }

  /** Returns whether a partition exceeds a broker's mean load, and would saturate any owner. */
  boolean hasOversizedPartition(Wal wal) {
    return listCandidates(wal, computeUnit()).stream().anyMatch(LoadShedder::isOversized);
  }

  /**
   * Begins to move the WAL's traffic beyond the share of its new {@code weight} to brokers that are
   * not slow. A WAL below its share sheds in proportion to the change of the weight.
   */
  void shedLoad(Wal source, double weight) {
    Load unit = computeUnit();
    List<Candidate> candidates = listCandidates(source, unit);
    double previousWeight = context.getFleet().getHolder(source).getWeight();
    double shareRate =
        context.getFleet().getTargetWals().size()
            / (computeTotalWeight() - previousWeight + weight);
    double rate = candidates.stream().mapToDouble(each -> each.load().computeMaxRate()).sum();
    double keptRate = weight * Math.min(rate / previousWeight, shareRate);
    if (keptRate > MAX_KEPT_FRACTION * rate) {
      return;
    }
    List<WalLoad> targets = selectTargets(source, unit);
    double maxTargetRate = Math.max(MAX_TARGET_RATE, shareRate);
    targets.removeIf(target -> target.load.computeMaxRate() >= maxTargetRate * target.weight);
    int unlimitedMoveCount = UNLIMITED_MOVES_PER_TARGET * targets.size();
    int maxMoveCount = context.dynamicSettings.getValue(ClusterSettings.MOVES_PER_BROKER);
    List<Move> moves = new ArrayList<>();
    for (Candidate candidate : candidates) {
      if (rate <= keptRate || moves.size() == maxMoveCount) {
        break;
      }
      if (moves.size() >= unlimitedMoveCount) {
        targets.removeIf(target -> target.load.computeMaxRate() >= maxTargetRate * target.weight);
      }
      long partitionId = candidate.partitionId();
      WalLoad target = WalLoad.chooseBestFit(targets, candidate.load());
      if (context.getPartitions().getPartition(partitionId).attempt() != null) {
        rate -= candidate.load().computeMaxRate();
      } else if (!isOversized(candidate)
          && !context.getPartitions().getPinnedBrokerIds().containsKey(partitionId)
          && target != null) {
        target.addPartition(candidate.load());
        rate -= candidate.load().computeMaxRate();
        moves.add(new Move(partitionId, source.walEpoch(), target.walEpoch));
      }
    }
    if (!moves.isEmpty()) {
      LOG.info("Shedding moveCount={} from brokerId={}", moves.size(), source.holderBrokerId());
      var command = new SupervisorCommand.BeginHandoffs(moves);
      pendingCommands.add(command);
      context.submitCommand(command);
    }
  }

  private Load computeUnit() {
    return loads.computeUnit(Math.max(1, context.getFleet().getTargetWals().size()));
  }

  private static boolean isOversized(Candidate candidate) {
    return candidate.load().computeMaxRate() > 1;
  }

  /** Returns the WAL's user partitions with traffic, the busiest first. */
  private List<Candidate> listCandidates(Wal source, Load unit) {
    return loads.getEstimates().getEstimates(source.walEpoch()).stream()
        .filter(estimate -> !estimate.internal)
        .map(estimate -> estimate.partitionId)
        .filter(context.getPartitions().getOwnedIds(source.walEpoch())::contains)
        .map(
            id ->
                new Candidate(id, loads.getPartitionLoad(id).withPartitions(0).divideByUnit(unit)))
        .sorted(Comparator.comparingDouble(candidate -> -candidate.load().computeMaxRate()))
        .toList();
  }

  /**
   * Returns the least loaded targets. One below its share counts as full, since a plan fills it.
   */
  private List<WalLoad> selectTargets(Wal source, Load unit) {
    FleetTable fleet = context.getFleet();
    Load share = loads.getTotalLoad().multiplyByFactor(1 / computeTotalWeight());
    List<WalLoad> targets =
        capacities.createTargets(
            fleet.getTargetWals().stream()
                .filter(wal -> wal.holderBrokerId() != source.holderBrokerId())
                .filter(wal -> acceptsLoad(fleet.getHolder(wal)))
                .toList());
    pendingCommands.removeIf(command -> !context.isPending(command));
    for (WalLoad target : targets) {
      // The estimates follow the partitions that have just moved, unlike the WAL's last report.
      Stream<Long> ownedIds =
          loads.getEstimates().getEstimates(target.walEpoch).stream()
              .map(estimate -> estimate.partitionId);
      target.load =
          sumLoads(ownedIds)
              .raiseTo(share.multiplyByFactor(target.weight))
              .addLoad(sumLoads(listIncomingIds(target.walEpoch)))
              .withPartitions(0)
              .divideByUnit(unit);
    }
    return targets.stream()
        .filter(target -> target.freeCount > 0)
        .sorted(Comparator.comparingDouble(target -> target.load.computeMaxRate() / target.weight))
        .limit(MAX_TARGET_COUNT)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private double computeTotalWeight() {
    FleetTable fleet = context.getFleet();
    return fleet.getTargetWals().stream()
        .mapToDouble(wal -> fleet.getHolder(wal).getWeight())
        .sum();
  }

  private Stream<Long> listIncomingIds(long walEpoch) {
    return Stream.concat(
            context.getPartitions().getIncomingIds(walEpoch).stream(),
            pendingCommands.stream()
                .flatMap(command -> command.moves().stream())
                .filter(move -> move.targetWalEpoch() == walEpoch)
                .map(Move::partitionId))
        .distinct();
  }

  private Load sumLoads(Stream<Long> partitionIds) {
    return partitionIds.map(loads::getPartitionLoad).reduce(Load.ZERO, Load::addLoad);
  }

  private boolean acceptsLoad(Broker broker) {
    return failures.isResponsive(broker)
        && broker.degradation() == null
        && !congestion.isSlow(broker)
        && symptoms.findSymptom(broker.brokerId()) == null;
  }
}
