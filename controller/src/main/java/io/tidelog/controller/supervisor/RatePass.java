package io.tidelog.controller.supervisor;

import io.tidelog.metadata.state.Placement;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The passes of a {@link BalancePlanner} that bring outliers to their share of the rates. They
 * visit the heaviest partitions first, so they need few moves, and a target that a large partition
 * makes an outlier passes smaller ones on. Every move lowers the sum of the squared rates, each
 * divided by its target's weight.
 */
final class RatePass {
  /** A target is an outlier from this deviation, as a fraction of the mean. */
  static final double OUTLIER_DEVIATION = 0.05;

  /** The deviation at which the correction of an outlier ends. */
  static final double FINAL_DEVIATION = 0.015;

  /** The most that a broker's hot partitions should carry, since its others also have traffic. */
  private static final double MAX_HOT_LOAD = 0.6;

  /** The deviation that a move may cause without making an outlier. */
  static final double SLACK = 0.035;

  /**
   * The difference between source and target that must remain after a move is the rate of the
   * partition within these bounds, or noise would move a large one back and forth.
   */
  private static final double MIN_MARGIN = 0.01;

  private static final double MAX_MARGIN = 0.06;

  /** The part of its share that a degraded broker leaves unused, because estimates have noise. */
  private static final double DEGRADED_HEADROOM = 0.05;

  private final List<WalLoad> targets;

  /** Whether a healthy target keeps its excess, because that is reserved for absent brokers. */
  private final boolean keepsExcess;

  private final Set<WalLoad> sheddingTargets = new HashSet<>();
  private final Set<WalLoad> fillingTargets = new LinkedHashSet<>();

  RatePass(List<WalLoad> targets, boolean keepsExcess) {
    this.targets = targets;
    this.keepsExcess = keepsExcess;
  }

  /** Must be called before each pass. */
  void findOutliers() {
    targets.forEach(this::classifyTarget);
  }

  /**
   * Ignores the other partitions, which later passes move out of the way. Counting them, no single
   * move of a hot partition would gain, and two of them could stay together.
   */
  int separateHotItem(PlanItem item) {
    double rate = PlanItem.getHotRate(item.load);
    WalLoad source = item.owner;
    if (rate == 0 || (!source.draining && source.hotLoad <= MAX_HOT_LOAD * source.weight)) {
      return 0;
    }
    WalLoad target =
        Placement.chooseTarget(
            targets.stream().filter(item::mayMoveTo).toList(),
            false,
            wal -> wal.hotLoad + rate + (source.draining ? wal.load.computeMaxRate() : 0));
    if (target != null
        && (source.draining
            || source.hotLoad / source.weight - (target.hotLoad + rate) / target.weight
                > PlanItem.HOT_RATE)) {
      item.moveTo(target);
    }
    return targets.size();
  }

  /** Places a partition that is still on a draining WAL. */
  int placeDrainedItem(PlanItem item) {
    if (!item.owner.draining) {
      return 0;
    }
    WalLoad target = item.heavy ? findReceiver(item, 0) : null;
    if (target == null) {
      target = chooseBestFit(item, item.load, item::mayMoveTo);
    }
    if (target == null) {
      target = chooseBestFit(item, item.load, wal -> wal.canTakePartition(false));
    }
    if (target != null) {
      item.moveTo(target);
    }
    return targets.size();
  }

  /**
   * Returns the number of targets that it compared. Only with {@code mayOvershoot} does a move
   * leave its source far below its share.
   */
  int visitItem(PlanItem item, boolean mayOvershoot) {
    WalLoad source = item.owner;
    boolean shedding = sheddingTargets.contains(source);
    if (item.rate == 0 || source.draining || (!shedding && fillingTargets.isEmpty())) {
      return 0;
    }
    double excess = projectExcess(source, item) + (shedding ? getHeadroom(source) : 0);
    shedding &= excess > FINAL_DEVIATION * getScale(source);
    if (excess <= 0
        || (!shedding && fillingTargets.isEmpty())
        || (item.rate > excess + SLACK * getScale(source) && !(shedding && mayOvershoot))) {
      return 0;
    }
    WalLoad target = findReceiver(item, shedding ? SLACK : FINAL_DEVIATION);
    if (target == null
        || !(shedding || fillingTargets.contains(target))
        || !hasClearGain(item, target)) {
      target =
          chooseBestFit(
              item,
              item.heavy ? item.rates : item.load,
              shedding
                  ? wal -> item.mayMoveTo(wal) && (!wal.degraded || fitsItem(wal, item, 0))
                  : wal ->
                      fillingTargets.contains(wal)
                          && item.mayMoveTo(wal)
                          && fitsItem(wal, item, FINAL_DEVIATION));
    }
    if (target != null && hasClearGain(item, target)) {
      item.moveTo(target);
      classifyTarget(source);
      classifyTarget(target);
    }
    return targets.size();
  }

  private void classifyTarget(WalLoad wal) {
    Load excess = wal.getExcess();
    double surplus = (excess.computeMaxRate() + getHeadroom(wal) / 2) / getScale(wal);
    double deficit = excess.multiplyByFactor(-1).computeMaxRate() - getHeadroom(wal);
    if (surplus > OUTLIER_DEVIATION && (!keepsExcess || wal.degraded)) {
      sheddingTargets.add(wal);
    }
    if (deficit > OUTLIER_DEVIATION) {
      fillingTargets.add(wal);
    } else if (deficit <= FINAL_DEVIATION) {
      fillingTargets.remove(wal);
    }
  }

  /** Prefers a target that the source has already, because each pair needs its own transfer. */
  private @Nullable WalLoad findReceiver(PlanItem item, double slack) {
    for (WalLoad wal : item.origin.receivers.reversed()) {
      if (item.mayMoveTo(wal)
          && fitsItem(wal, item, slack)
          && (item.heavy || fitsCount(wal, item))) {
        return wal;
      }
    }
    return null;
  }

  private @Nullable WalLoad chooseBestFit(PlanItem item, Load load, Predicate<WalLoad> isAllowed) {
    double halfSquare = load.computeProduct(load) / 2;
    WalLoad best = null;
    double minCost = Double.POSITIVE_INFINITY;
    for (WalLoad wal : targets) {
      double cost =
          (wal.load.computeProduct(load) - wal.share.computeProduct(load) + halfSquare)
              / wal.weight;
      if (cost < minCost && isAllowed.test(wal) && !joinsHotItems(item, wal)) {
        best = wal;
        minCost = cost;
      }
    }
    return best;
  }

  private static boolean joinsHotItems(PlanItem item, WalLoad target) {
    WalLoad source = item.owner;
    return item.rate >= PlanItem.HOT_RATE
        && !source.draining
        && (target.hotLoad + item.rate) / target.weight
            > Math.max(MAX_HOT_LOAD, source.hotLoad / source.weight);
  }

  private static boolean fitsItem(WalLoad wal, PlanItem item, double slack) {
    return projectExcess(wal, item) + item.rate <= (wal.degraded ? -getHeadroom(wal) : slack);
  }

  /** Light items that exceed the share of the count would move again. */
  private static boolean fitsCount(WalLoad wal, PlanItem item) {
    return wal.load.partitions() + item.load.partitions() <= (1 + SLACK) * wal.share.partitions();
  }

  private static boolean hasClearGain(PlanItem item, WalLoad target) {
    WalLoad source = item.owner;
    double savedCost =
        (projectExcess(source, item) + getHeadroom(source) - item.rate / 2) / source.weight;
    double addedCost = (projectExcess(target, item) + item.rate / 2) / target.weight;
    return !joinsHotItems(item, target)
        && savedCost - addedCost > Math.clamp(item.rate, MIN_MARGIN, MAX_MARGIN);
  }

  /** Returns the WAL's excess in the direction of the item's rates, in the unit of its rate. */
  private static double projectExcess(WalLoad wal, PlanItem item) {
    return (wal.load.computeProduct(item.rates) - wal.share.computeProduct(item.rates))
        * item.rate
        / item.rates.computeProduct(item.rates);
  }

  private static double getHeadroom(WalLoad wal) {
    return wal.degraded ? DEGRADED_HEADROOM * wal.weight : 0;
  }

  /** The tolerances of a degraded broker shrink with its share, down to a half. */
  private static double getScale(WalLoad wal) {
    return Math.clamp(wal.weight, 0.5, 1);
  }
}
