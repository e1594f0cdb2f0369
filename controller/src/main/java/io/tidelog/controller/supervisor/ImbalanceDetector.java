package io.tidelog.controller.supervisor;

import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.model.Wal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the target that is farthest from its share, and whether that deviation is sustained. A
 * burst stays in the smoothed load long after its end, so the unsmoothed reports must confirm a
 * deviation. Confined to the supervisor's scheduler.
 */
final class ImbalanceDetector {
  /** The deviation, as a fraction of the mean of any component, that counts as an imbalance. */
  private static final double TOLERANCE = 0.08;

  /** By how much the time with confirming reports must exceed the time without. */
  private static final long SUSTAINED_MS = 25_000;

  /** {@code deviation} is the normalized difference between the WAL's load and its share. */
  record Imbalance(long walEpoch, Load deviation, boolean sustained) {
    /** A partition count is exact, so its deviation needs no confirmation. */
    boolean isDominatedByCount() {
      return Math.abs(deviation.partitions()) >= deviation.computeMaxMagnitude();
    }
  }

  private final LeaderContext context;
  private final LoadTracker loads;
  private Map<Long, Long> confirmedMsByWalEpoch = Map.of();
  private long lastTimeMs;

  ImbalanceDetector(LeaderContext context, LoadTracker loads) {
    this.context = context;
    this.loads = loads;
    lastTimeMs = context.getTimeMs();
  }

  /** Returns the largest imbalance, or null. Must be called on every tick. */
  @Nullable Imbalance updateImbalance(List<WalLoad> targets) {
    long elapsedMs = context.getTimeMs() - lastTimeMs;
    lastTimeMs += elapsedMs;
    int targetCount = Math.max(1, targets.size());
    Load unit = loads.computeUnit(targetCount);
    Load total =
        targets.stream()
            .map(target -> loads.getWalLoad(target.walEpoch))
            .reduce(Load.ZERO, Load::addLoad);
    Load reportedTotal =
        targets.stream().map(this::getReportedLoad).reduce(Load.ZERO, Load::addLoad);
    Map<Long, Long> previousConfirmedMs = confirmedMsByWalEpoch;
    confirmedMsByWalEpoch = new HashMap<>();
    Imbalance largest = null;
    for (WalLoad target : targets) {
      double share = target.weight / targetCount;
      Load deviation =
          loads
              .getWalLoad(target.walEpoch)
              .subtractLoad(total.multiplyByFactor(share))
              .divideByUnit(unit);
      double magnitude = deviation.computeMaxMagnitude();
      if (magnitude <= TOLERANCE) {
        continue;
      }
      Load reportedDeviation =
          getReportedLoad(target)
              .subtractLoad(reportedTotal.multiplyByFactor(share))
              .divideByUnit(unit);
      double ratio =
          reportedDeviation.computeProduct(deviation) / deviation.computeProduct(deviation);
      long confirmedMs =
          Math.clamp(
              previousConfirmedMs.getOrDefault(target.walEpoch, 0L)
                  + (ratio > 0.5 && ratio < 2 ? elapsedMs : -elapsedMs),
              0,
              SUSTAINED_MS);
      confirmedMsByWalEpoch.put(target.walEpoch, confirmedMs);
      if (largest == null || magnitude > largest.deviation().computeMaxMagnitude()) {

        largest = new Imbalance(target.walEpoch, deviation, confirmedMs == SUSTAINED_MS);
      }
    }
    return largest;
  }

  private Load getReportedLoad(WalLoad target) {
    Wal wal = requireNonNull(context.getFleet().findWal(target.walEpoch));
    LoadTracker.Report report = loads.findReport(context.getFleet().getHolder(wal));
    return (report == null ? Load.ZERO : report.load())
        .withPartitions(context.getUserPartitionCount(target.walEpoch));
  }
}
