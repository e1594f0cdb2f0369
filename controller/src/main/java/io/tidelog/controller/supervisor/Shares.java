package io.tidelog.controller.supervisor;

import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Divides the load among the targets by their weights.
 *
 * @param reservedShareCount the joining brokers for which the targets leave load
 */
record Shares(int reservedShareCount) {
  private static final int ITERATION_COUNT = 20;

  /** Sets {@link WalLoad#share}. {@code total} includes the load of the draining WALs. */
  void assignShares(List<WalLoad> targets, Load total) {
    Load rateLevel = computeLevel(targets, total, wal -> wal.weight);
    double evenCount = total.partitions() / (targets.size() + reservedShareCount);
    for (WalLoad wal : targets) {
      if (!wal.receivesCount) {
        double keptCount = Math.min(wal.load.partitions(), evenCount);
        wal.fixedLoad = wal.fixedLoad.raiseTo(Load.ZERO.withPartitions(keptCount));
      }
    }
    double countLevel = computeLevel(targets, total, Shares::getCountWeight).partitions();
    for (WalLoad wal : targets) {
      wal.share =
          rateLevel
              .multiplyByFactor(wal.weight)
              .withPartitions(countLevel * getCountWeight(wal))
              .raiseTo(wal.fixedLoad);
    }
  }

  private static double getCountWeight(WalLoad wal) {
    return wal.receivesCount ? wal.weight : 0;
  }

  /** Returns the load per weight at which the shares, each at least its fixedLoad, sum to total. */
  private Load computeLevel(
      List<WalLoad> targets, Load total, ToDoubleFunction<WalLoad> getWeight) {
    double totalWeight = reservedShareCount + targets.stream().mapToDouble(getWeight).sum();
    if (totalWeight == 0) {
      return Load.ZERO;
    }
    Load level = total.multiplyByFactor(1 / totalWeight);
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      Load sum = level.multiplyByFactor(reservedShareCount);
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
