package io.tidelog.controller.supervisor;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One pass of a {@link BalancePlanner} that moves partitions from above a share of the count to
 * below one, if either is an outlier or the source drains. It fills one target at a time, so
 * adjacent partitions stay together and few pairs of brokers have a transfer. A partition moves
 * only if the target's rates allow it, or a {@link RatePass} can restore them with fewer moves.
 */
final class CountPass {
  /** Which WALs give partitions, besides the draining ones. */
  enum Sources {
    ABOVE_SHARE,
    /** Any that has more than an outlier, whose rates allow none of the surplus partitions. */
    ABOVE_OUTLIER
  }

  private final List<WalLoad> targets;
  private final Sources sources;
  private final Load meanLightRates;
  private final Set<WalLoad> outliers = new HashSet<>();
  private final boolean hasDeficientOutlier;
  private @Nullable WalLoad fillingTarget;

  /** {@code meanLightRates} is the mean of the items that are not {@link PlanItem#heavy}. */
  CountPass(List<WalLoad> targets, Sources sources, Load meanLightRates) {
    this.targets = targets;
    this.sources = sources;
    this.meanLightRates = meanLightRates;
    for (WalLoad wal : targets) {
      if (isOutlier(wal)) {
        outliers.add(wal);
      }
    }
    hasDeficientOutlier = outliers.stream().anyMatch(wal -> getSurplus(wal) < 0);
  }

  /** Returns the number of targets that it compared. */
  int visitItem(PlanItem item) {
    WalLoad source = item.owner;
    if (!source.draining && (!isSource(source) || !keepsRates(item))) {
      return 0;
    }
    int comparisonCount = 1;
    if (fillingTarget == null || !needsItem(fillingTarget, item)) {
      comparisonCount = targets.size();
      fillingTarget = null;
      for (WalLoad target : targets) {
        if ((fillingTarget == null || getSurplus(target) < getSurplus(fillingTarget))
            && needsItem(target, item)) {
          fillingTarget = target;
        }
      }
    }
    if (fillingTarget != null && allowsRates(fillingTarget, item)) {
      item.moveTo(fillingTarget);
    }
    return comparisonCount;
  }

  private boolean isSource(WalLoad wal) {
    return switch (sources) {
      case ABOVE_SHARE -> getSurplus(wal) > 0 && (hasDeficientOutlier || outliers.contains(wal));
      case ABOVE_OUTLIER -> hasDeficientOutlier && wal.receivesCount;
    };
  }

  private static boolean isOutlier(WalLoad wal) {
    return Math.abs(getSurplus(wal)) > RatePass.OUTLIER_DEVIATION * wal.share.partitions();
  }

  /** A source with a surplus gives any light item, and a {@link RatePass} restores its rates. */
  private static boolean keepsRates(PlanItem item) {
    return item.rate == 0
        || (!item.heavy && getSurplus(item.owner) > 0)
        || item.rates.subtractLoad(item.owner.getExcess()).computeMaxRate()
            <= RatePass.FINAL_DEVIATION;
  }

  /** A heavy item that does not fit is skipped, without a change of the target. */
  private boolean needsItem(WalLoad target, PlanItem item) {
    WalLoad source = item.owner;
    double deficit = -getSurplus(target);
    double itemCount = item.load.partitions();
    return (source.draining
            ? deficit > itemCount / 2
            : deficit > 0
                && deficit + getSurplus(source) > 1.001 * itemCount
                && (sources == Sources.ABOVE_OUTLIER
                    ? isOutlier(target)
                    : outliers.contains(source) || outliers.contains(target)))
        && target.receivesCount
        && item.mayMoveTo(target)
        && (item.heavy || allowsRates(target, item));
  }

  private boolean allowsRates(WalLoad target, PlanItem item) {
    double missingCount = -getSurplus(target) / item.load.partitions();
    Load excess = target.getExcess().addLoad(item.rates);
    if (item.heavy) {
      Load reserve = meanLightRates.multiplyByFactor(Math.max(0, missingCount - 1));
      return excess.addLoad(reserve).computeMaxRate() <= RatePass.FINAL_DEVIATION;
    }
    return item.rate * missingCount <= RatePass.FINAL_DEVIATION
        || excess.subtractLoad(target.exchangeableRates).computeMaxRate()
            <= (sources == Sources.ABOVE_OUTLIER ? RatePass.SLACK : RatePass.FINAL_DEVIATION);
  }

  private static double getSurplus(WalLoad wal) {
    return wal.load.partitions() - wal.share.partitions();
  }
}
