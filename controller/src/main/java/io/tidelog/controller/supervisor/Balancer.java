package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.state.FleetTable;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when to plan moves: at once for a drain, soon after the set of targets changes, and
 * otherwise only for an imbalance that persists and that a plan clearly reduces. Confined to the
 * supervisor's scheduler.
 */
final class Balancer {
  private static final Logger LOG = LoggerFactory.getLogger(Balancer.class);

  /** The deviation from the mean, in any component, that counts as an imbalance. */
  private static final double TOLERANCE = 0.08;

  /** A plan that changes no broker's load by this fraction of the mean only follows noise. */
  private static final double MIN_LOAD_CHANGE = 0.06;

  private static final long PERSISTENCE_MS = 5_000;
  private static final long REJECTED_PLAN_DELAY_MS = 15_000;

  /** The longest that a plan waits for joining brokers, so that partitions move only once. */
  private static final long MAX_JOIN_DELAY_MS = 30_000;

  /** The wait ends earlier if the targets have not changed for this time. */
  private static final long JOIN_TIMEOUT_MS = 5_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final LeaderContext context;
  private final FailureDetector detector;
  private final LoadTracker loads;
  private final AttemptMonitor attempts;
  private final MoveQueue queue;
  private final boolean enabled;
  private List<Long> knownTargets = List.of();
  private boolean planning;

  /** When the targets first differed from those of the last plan. */
  private long targetChangeTimeMs = NEVER;

  private long lastTargetChangeTimeMs;
  private long imbalanceDeadlineMs = NEVER;

  Balancer(
      LeaderContext context,
      FailureDetector detector,
      LoadTracker loads,
      AttemptMonitor attempts,
      MoveQueue queue) {
    this.context = context;
    this.detector = detector;
    this.loads = loads;
    this.attempts = attempts;
    this.queue = queue;
    enabled = context.settings.getValue(SupervisorSettings.BALANCER_ENABLED);
  }

  void reconcileLoad() {
    if (planning) {
      return;
    }
    FleetTable fleet = context.getFleet();
    long nowMs = context.getTimeMs();
    List<Long> targets = chooseTargets();
    if (!targets.equals(knownTargets)) {
      knownTargets = targets;
      lastTargetChangeTimeMs = nowMs;
      targetChangeTimeMs = Math.min(targetChangeTimeMs, nowMs);
    }
    if (targets.isEmpty() || !queue.isIdle()) {
      return;
    }
    List<Long> draining =
        fleet.getWals().stream()
            .filter(
                wal ->
                    wal.phase() == Wal.Phase.OPEN
                        && fleet.isHolderInPhase(wal, Broker.Phase.DRAINING)
                        && detector.isHolderResponsive(wal)
                        && !context.getPartitions().getOwnedIds(wal.walEpoch()).isEmpty())
            .map(Wal::walEpoch)
            .toList();
    // A silent broker soon sends a heartbeat or is fenced, and either would invalidate the plan.
    if (!fleet.getTargetWals().stream().allMatch(detector::isHolderResponsive)) {
      return;
    }
    if (draining.isEmpty() && !isPlanDue(targets, nowMs)) {
      return;
    }
    targetChangeTimeMs = NEVER;
    imbalanceDeadlineMs = NEVER;
    planning = true;
    List<Long> plannedTargets = draining.isEmpty() ? targets : excludeFailingTargets(targets);
    runPlanner(
        new BalancePlanner(context, loads, plannedTargets, draining, enabled), !draining.isEmpty());
  }

  /**
   * A target that refuses handoffs stays the emptiest, so every plan of a drain would choose it.
   */
  private List<Long> excludeFailingTargets(List<Long> targets) {
    List<Long> workingTargets =
        targets.stream().filter(walEpoch -> !attempts.hasTargetFailedRecently(walEpoch)).toList();
    return workingTargets.isEmpty() ? targets : workingTargets;
  }

  /** Leaves out the WALs that have no standby yet, unless no WAL has one. */
  private List<Long> chooseTargets() {
    FleetTable fleet = context.getFleet();
    List<Wal> candidates = fleet.getTargetWals();
    List<Wal> protectedWals =
        candidates.stream()
            .filter(
                wal ->
                    !context.getPartitions().getOwnedIds(wal.walEpoch()).isEmpty()
                        || !fleet.getStandbys(wal).isEmpty())
            .toList();
    return (protectedWals.isEmpty() ? candidates : protectedWals)
        .stream().map(Wal::walEpoch).toList();
  }

  private boolean isPlanDue(List<Long> targets, long nowMs) {
    if (!enabled || !isImbalanced(targets)) {
      targetChangeTimeMs = NEVER;
      imbalanceDeadlineMs = NEVER;
      return false;
    }
    if (targetChangeTimeMs != NEVER) {
      return targets.size() == context.getFleet().getActiveBrokers().size()
          || nowMs - lastTargetChangeTimeMs >= JOIN_TIMEOUT_MS
          || nowMs - targetChangeTimeMs >= MAX_JOIN_DELAY_MS;
    }
    imbalanceDeadlineMs =
        imbalanceDeadlineMs == NEVER ? nowMs + PERSISTENCE_MS : imbalanceDeadlineMs;
    return nowMs >= imbalanceDeadlineMs;
  }

  private boolean isImbalanced(List<Long> targets) {
    Load unit = loads.computeUnit(targets.size());
    Load mean = loads.getTotalLoad().multiplyByFactor(1.0 / targets.size());
    return targets.stream()
        .anyMatch(
            walEpoch ->
                loads
                        .getWalLoad(walEpoch)
                        .subtractLoad(mean)
                        .divideByUnit(unit)
                        .computeMaxMagnitude()
                    > TOLERANCE);
  }

  private void runPlanner(BalancePlanner planner, boolean draining) {
    if (!planner.runStep()) {
      // The delay lets the event loop poll its sockets between steps.
      context.scheduleMs(1, () -> runPlanner(planner, draining));
      return;
    }
    planning = false;
    if (draining || planner.computeMaxLoadChange() >= MIN_LOAD_CHANGE) {
      LOG.info(
          "Planned moveCount={} over targetCount={}",
          planner.getMoves().size(),
          knownTargets.size());
      queue.replacePlannedMoves(planner.getMoves());
    } else {
      imbalanceDeadlineMs = context.getTimeMs() + REJECTED_PLAN_DELAY_MS;
    }
  }
}
