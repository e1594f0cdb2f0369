package io.tidelog.controller.supervisor;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Degradation;
import io.tidelog.metadata.model.Degradation.Cause;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.state.FleetTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides whether a slow WAL is retired, gets a successor, or stays. A retirement moves all of a
 * broker's load to the others, which makes the next WAL slow in a fleet near its limits. It
 * therefore needs a healthy fleet or a WAL without progress. See
 * journal/decisions/bounded-shedding.md. Confined to the supervisor's scheduler.
 */
final class SlowWalPolicy {
  /** The fleet is healthy while at most one in this many WALs is slow or has shed load. */
  private static final int WALS_PER_TOLERATED_SLOW_WAL = 20;

  /** A service is blamed only while at most one in this many other WALs is slow. */
  private static final int WALS_PER_COINCIDENT_SLOW_WAL = 5;

  /** The time without a completed request after which a WAL is retired in an unhealthy fleet. */
  private static final long PROGRESS_TIMEOUT_MS = 2_000;

  /** The time for which the reduction of a broker's load waits for a requested successor. */
  private static final long SUCCESSOR_WAIT_MS = 10_000;

  private static final long SUCCESSOR_TIMEOUT_MS = 30_000;

  /** The minimum time between two replacements for one broker. */
  private static final long REPLACEMENT_INTERVAL_MS = 300_000;

  private static final int MIN_REPLACEMENT_LIMIT = 3;

  /** A WAL that is still slow at this weight is not saturated. */
  private static final double UNSATURATED_WEIGHT = 0.25;

  private record RetirementKey(long walEpoch) {}

  private record Replacement(long walEpoch, long timeMs) {}

  private final LeaderContext context;
  private final FleetSlowdown slowdown;
  private final DegradationDetector symptoms;
  private final SlowVolumeServices services;
  private final Map<Integer, Replacement> replacementsByBrokerId = new HashMap<>();

  SlowWalPolicy(
      LeaderContext context,
      FleetSlowdown slowdown,
      DegradationDetector symptoms,
      SlowVolumeServices services) {
    this.context = context;
    this.slowdown = slowdown;
    this.symptoms = symptoms;
    this.services = services;
  }

  /** Returns false if the WAL stays, so that only a lower load can help. */
  boolean retireStalledWal(Wal wal) {
    if (retireWithService(wal)) {
      return true;
    }
    boolean useful =
        slowdown.isStuck(wal)
            || (!slowdown.isFleetSlow()
                && (isFleetHealthy(wal) || !slowdown.hasProgressWithin(wal, PROGRESS_TIMEOUT_MS)));
    if (useful) {
      retireWal(wal);
    }
    return useful;
  }

  /** Returns false if the WAL stays. A retired WAL hands off without waiting for its writes. */
  boolean retireCongestedWal(Wal wal) {
    boolean useful = !wasReplacedRecently(wal.holderBrokerId()) && hasReplacementCapacity();
    if (useful && !retireWithService(wal)) {
      retireWal(wal);
    }
    return useful;
  }

  /** Returns whether a successor is the better response to the WAL's latency than a lower load. */
  boolean mayBenefitFromSuccessor(Wal wal) {
    return !wasReplacedRecently(wal.holderBrokerId()) && isVolumeSuspect(wal);
  }

  private boolean wasReplacedRecently(int brokerId) {
    replacementsByBrokerId.values().removeIf(last -> getAgeMs(last) > REPLACEMENT_INTERVAL_MS);
    return replacementsByBrokerId.containsKey(brokerId);
  }

  /** Returns false if other volumes are unlikely to help, or have been tried. */
  boolean replaceSlowWal(Wal wal) {
    if (retireWithService(wal)) {
      return true;
    }
    if (slowdown.isFleetSlow() || !mayBenefitFromSuccessor(wal) || !hasReplacementCapacity()) {
      return false;
    }
    if (context.getFeatureLevel() >= FeatureLevel.REPLICATED_WAL) {
      recordReplacement(wal);
      context.requestReconciliation();
    } else {
      retireWal(wal);
    }
    return true;
  }

  /** Must be called when a WAL is retired for being slow. */
  void recordReplacement(Wal wal) {
    replacementsByBrokerId.put(
        wal.holderBrokerId(), new Replacement(wal.walEpoch(), context.getTimeMs()));
    if (!isServiceFast(wal)
        && (isServiceSlow(wal)
            ? isSaturationRare(wal, WALS_PER_COINCIDENT_SLOW_WAL)
            : isFleetHealthy(wal))) {
      services.recordSlowWal(wal);
    }
  }

  /** Rounds of moves would each wait for such a WAL's writes, so it hands off all at once. */
  boolean isReplacedForSlowness(Wal wal) {
    return isRequestedWithin(wal, REPLACEMENT_INTERVAL_MS);
  }

  boolean needsSuccessor(Wal wal) {
    return isRequestedWithin(wal, SUCCESSOR_TIMEOUT_MS);
  }

  /** Returns whether the broker's latency may still be that of a WAL that is being replaced. */
  boolean isReplacingWal(Broker broker) {
    List<Wal> wals = context.getFleet().getWritableWals(broker.brokerId());
    return wals.size() > 1
        || wals.stream().anyMatch(wal -> isRequestedWithin(wal, SUCCESSOR_WAIT_MS));
  }

  /**
   * Returns whether hardly any WAL shows saturation, apart from {@code wal} and its slow service.
   */
  boolean isFleetHealthy(Wal wal) {
    return isSaturationRare(wal, WALS_PER_TOLERATED_SLOW_WAL);
  }

  /** Among many saturated brokers, some services have only slow WALs by chance. */
  private boolean isVolumeSuspect(Wal wal) {
    return !slowdown.exceedsShare(wal)
        && (isFleetHealthy(wal)
            || (isServiceSlow(wal) && isSaturationRare(wal, WALS_PER_COINCIDENT_SLOW_WAL))
            || context.getFleet().getHolder(wal).getWeight() <= UNSATURATED_WEIGHT);
  }

  /** Returns whether at most one in {@code divisor} other WALs shows saturation. */
  private boolean isSaturationRare(Wal wal, int divisor) {
    boolean serviceSlow = isServiceSlow(wal);
    List<Wal> others =
        context.getFleet().getTargetWals().stream()
            .filter(other -> other.walEpoch() != wal.walEpoch())
            .filter(other -> !(serviceSlow && services.hasSameService(wal, other)))
            .toList();
    return others.stream().filter(this::showsSaturation).count() <= others.size() / divisor;
  }

  /**
   * A WAL without progress is a fault of its own, and one that was just replaced may share ours.
   */
  private boolean showsSaturation(Wal wal) {
    if (isSlow(wal)) {
      return !slowdown.isLastReportEmpty(wal);
    }
    Degradation degradation = context.getFleet().getHolder(wal).degradation();
    Replacement last = replacementsByBrokerId.get(wal.holderBrokerId());
    return degradation != null
        && degradation.isForLatency()
        && (last == null || getAgeMs(last) >= SUCCESSOR_WAIT_MS);
  }

  private boolean isRequestedWithin(Wal wal, long durationMs) {
    Replacement last = replacementsByBrokerId.get(wal.holderBrokerId());
    return last != null && last.walEpoch() == wal.walEpoch() && getAgeMs(last) < durationMs;
  }

  private long getAgeMs(Replacement replacement) {
    return context.getTimeMs() - replacement.timeMs();
  }

  private boolean hasReplacementCapacity() {
    List<Broker> brokers = context.getFleet().getActiveBrokers();
    return brokers.stream().filter(this::isReplacingWal).count()
        < Math.max(MIN_REPLACEMENT_LIMIT, brokers.size() / 10);
  }

  /** The state machine accepts only a few RetireSlowWal at a time. */
  private void retireWal(Wal wal) {
    context.submitCommand(
        new RetirementKey(wal.walEpoch()), new BrokerCommand.RetireSlowWal(wal.walEpoch()));
  }

  /** Retires the WALs of a failing service together, as long as a third of the fleet remains. */
  boolean retireWithService(Wal wal) {
    boolean useful = isServiceFailing(wal) && canOthersServe(wal);
    if (useful) {
      context.submitCommand(
          new RetirementKey(wal.walEpoch()), new BrokerCommand.RetireWal(wal.walEpoch(), false));
    }
    return useful;
  }

  /** Returns whether the service is slow in a healthy fleet with over two thirds of fast WALs. */
  private boolean isServiceFailing(Wal wal) {
    List<Wal> remoteWals =
        context.getFleet().getTargetWals().stream()
            .filter(other -> !services.hasSameService(wal, other))
            .toList();
    return isServiceSlow(wal)
        && isFleetHealthy(wal)
        && 3 * remoteWals.stream().filter(slowdown::isFast).count() > 2L * remoteWals.size();
  }

  private boolean isServiceSlow(Wal wal) {
    return (services.isAvoided(wal.volumeId()) || listSiblings(wal).stream().anyMatch(this::isSlow))
        && !isServiceFast(wal);
  }

  /** Returns whether a quarter of the service's busy WALs are fast, which clears the service. */
  private boolean isServiceFast(Wal slowWal) {
    List<Wal> siblings = listSiblings(slowWal);
    long slowCount = 1 + siblings.stream().filter(this::isSlow).count();
    return 3 * siblings.stream().filter(wal -> slowdown.hasProgress(wal) && !isSlow(wal)).count()
        >= slowCount;
  }

  /** Returns the other WALs that share a service with {@code wal}. */
  private List<Wal> listSiblings(Wal wal) {
    return context.getFleet().getTargetWals().stream()
        .filter(other -> other.walEpoch() != wal.walEpoch() && services.hasSameService(wal, other))
        .toList();
  }

  private boolean isSlow(Wal wal) {
    DegradationDetector.Symptom symptom = symptoms.findSymptom(wal.holderBrokerId());
    return slowdown.isSlow(wal) || (symptom != null && symptom.cause() == Cause.SLOW_VOLUME);
  }

  private boolean canOthersServe(Wal wal) {
    FleetTable fleet = context.getFleet();
    List<Wal> remainingWals =
        fleet.getTargetWals().stream()
            .filter(
                other ->
                    !other.equals(wal) && !context.isPending(new RetirementKey(other.walEpoch())))
            .toList();
    return remainingWals.size() >= fleet.getActiveBrokers().size() / 3
        && context
            .getPlacement()
            .canHoldAllPartitions(remainingWals.stream().map(fleet::getHolder).toList());
  }
}
