package io.tidelog.controller.supervisor;

import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Divides the load among the targets. The rates follow the weights of the present targets. The
 * partition counts are those of the expected fleet, so that a light partition moves once in a
 * resize of many steps.
 *
 * @param reservedRateShareCount the absent brokers for which the targets leave rates
 * @param reservedCountShareCount the absent brokers for which the targets leave partitions
 * @param shrinking whether further drains are expected, so that only drains change the counts
 */
record Shares(int reservedRateShareCount, int reservedCountShareCount, boolean shrinking) {
  private static final int ITERATION_COUNT = 20;

  /** Sets {@link WalLoad#share}. {@code total} includes the load of the draining WALs. */
  void assignShares(List<WalLoad> targets, Load total) {
    Load rateLevel = computeLevel(targets, total, reservedRateShareCount, wal -> wal.weight);
    double evenCount = total.partitions() / (targets.size() + reservedCountShareCount);
    double maxKeptCount = shrinking ? Double.POSITIVE_INFINITY : evenCount;
    for (WalLoad wal : targets) {
      if (!wal.receivesCount) {
        double keptCount = Math.min(wal.load.partitions(), maxKeptCount);
        wal.fixedLoad = wal.fixedLoad.raiseTo(Load.ZERO.withPartitions(keptCount));
      }
    }
    double countLevel =
        computeLevel(targets, total, reservedCountShareCount, Shares::getCountWeight).partitions();
    for (WalLoad wal : targets) {
      wal.share =
          rateLevel
              .multiplyByFactor(wal.weight)
              .withPartitions(countLevel * getCountWeight(wal))
              .raiseTo(wal.fixedLoad);
    }
  }

  /** Returns the part of a deviation from a share of the partitions that a plan would correct. */
  double getCorrectableCount(double deviation) {
    if (shrinking) {
      return 0;
    }
    return reservedCountShareCount > 0 ? Math.min(0, deviation) : deviation;
  }

  private static double getCountWeight(WalLoad wal) {
    return wal.receivesCount ? wal.weight : 0;
  }

  /** Returns the load per weight at which the shares, each at least its fixedLoad, sum to total. */
  private static Load computeLevel(
      List<WalLoad> targets, Load total, int reservedCount, ToDoubleFunction<WalLoad> getWeight) {
    double totalWeight = reservedCount + targets.stream().mapToDouble(getWeight).sum();
    if (totalWeight == 0) {
      return Load.ZERO;
    }
    Load level = total.multiplyByFactor(1 / totalWeight);
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      Load sum = level.multiplyByFactor(reservedCount);
      for (WalLoad wal : targets) {
        sum =
            sum.addLoad(
                level.multiplyByFactor(getWeight.applyAsDouble(wal)).raiseTo(wal.fixedLoad));
      }
      Load error = sum.subtractLoad(total);
      if (error.computeMaxMagnitude() < 1e-9) {
        break;
      }
      level = level.subtractLoad(error.multiplyByFactor(1 / totalWeight));
    }
    return level;
  }
}
