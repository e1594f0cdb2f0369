package io.tidelog.controller.supervisor;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.tidelog.metadata.model.Wal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the target that is farthest from its share, and whether that deviation is sustained. A
 * burst stays in the smoothed load long after its end, so the latest reports must confirm a
 * deviation. Confined to the supervisor's scheduler.
 */
final class ImbalanceDetector {
  /** The deviation, as a fraction of the mean of any component, that counts as an imbalance. */
  private static final double TOLERANCE = 0.08;

  /** By how much the time with confirming reports must exceed the time without. */
  private static final long SUSTAINED_MS = 25_000;

  /** The time constant of the latest reports' mean. One report of a hot partition is too noisy. */
  private static final double RECENT_MS = 3_000;

  /**
   * @param deviation the normalized difference between the WAL's load and its share
   * @param urgent whether a degraded broker exceeds its share, as after aborted moves
   */
  record Imbalance(long walEpoch, Load deviation, boolean sustained, boolean urgent) {
    /** A partition count is exact, so its deviation needs no confirmation. */
    boolean isDominatedByCount() {
      return Math.abs(deviation.partitions()) >= deviation.computeMaxMagnitude();
    }
  }

  /** How well the latest reports of one WAL agree with its smoothed deviation. */
  private static final class Evidence {
    Load recentDeviation = Load.ZERO;
    long confirmedMs;

    void addObservation(Load deviation, Load reportedDeviation, long elapsedMs) {
      recentDeviation =
          recentDeviation.addLoad(
              reportedDeviation
                  .subtractLoad(recentDeviation)
                  .multiplyByFactor(-Math.expm1(-elapsedMs / RECENT_MS)));
      double ratio =
          recentDeviation.computeProduct(deviation) / deviation.computeProduct(deviation);
      long changeMs = ratio > 0.5 && ratio < 2 ? elapsedMs : -elapsedMs;
      confirmedMs =
          deviation.computeMaxMagnitude() > TOLERANCE
              ? Math.clamp(confirmedMs + changeMs, 0, SUSTAINED_MS)
              : 0;
    }
  }

  private final LeaderContext context;
  private final LoadTracker loads;
  private Map<Long, Evidence> evidenceByWalEpoch = Map.of();
  private long lastTimeMs;

  ImbalanceDetector(LeaderContext context, LoadTracker loads) {
    this.context = context;
    this.loads = loads;
    lastTimeMs = context.getTimeMs();
  }

  /**
   * Returns the largest imbalance, preferring those that need no further confirmation, or null.
   * Must be called on every tick.
   */
  @Nullable Imbalance updateImbalance(List<WalLoad> targets, Shares shares) {
    long elapsedMs = context.getTimeMs() - lastTimeMs;
    lastTimeMs += elapsedMs;
    int targetCount = Math.max(1, targets.size());
    Load unit = loads.computeUnit(targetCount);
    targets.forEach(target -> target.load = getSmoothedLoad(target).divideByUnit(unit));
    shares.assignShares(
        targets, targets.stream().map(target -> target.load).reduce(Load.ZERO, Load::addLoad));
    Load reportedTotal =
        targets.stream().map(this::getReportedLoad).reduce(Load.ZERO, Load::addLoad);
    Map<Long, Evidence> previousEvidence = evidenceByWalEpoch;
    evidenceByWalEpoch = new HashMap<>();
    List<Imbalance> imbalances = new ArrayList<>();
    for (WalLoad target : targets) {
      Load deviation = target.getExcess();
      Evidence evidence =
          requireNonNullElseGet(previousEvidence.get(target.walEpoch), Evidence::new);
      evidenceByWalEpoch.put(target.walEpoch, evidence);
      evidence.addObservation(
          deviation,
          getReportedLoad(target)
              .subtractLoad(reportedTotal.multiplyByFactor(target.weight / targetCount))
              .divideByUnit(unit)
              .withPartitions(deviation.partitions()),
          elapsedMs);
      if (deviation.computeMaxMagnitude() > TOLERANCE) {
        imbalances.add(
            new Imbalance(
                target.walEpoch,
                deviation,
                evidence.confirmedMs == SUSTAINED_MS,
                target.degraded && deviation.computeMaxRate() > TOLERANCE));
      }
    }
    return imbalances.stream()
        .max(
            Comparator.comparing(Imbalance::urgent)
                .thenComparing(found -> found.sustained() || found.isDominatedByCount())
                .thenComparingDouble(found -> found.deviation().computeMaxMagnitude()))
        .orElse(null);
  }

  private Load getSmoothedLoad(WalLoad target) {
    return target.sourceWalEpochs.stream().map(loads::getWalLoad).reduce(Load.ZERO, Load::addLoad);
  }

  private Load getReportedLoad(WalLoad target) {
    Wal wal = requireNonNull(context.getFleet().findWal(target.walEpoch));
    LoadTracker.Report report = loads.findReport(context.getFleet().getHolder(wal));
    return report == null ? Load.ZERO : report.load();
  }
}
