package io.tidelog.controller.supervisor;

import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.protocol.SupervisorCommand.Move;
import io.tidelog.metadata.state.PartitionTable;
import io.tidelog.metadata.state.Placement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Plans the moves that empty the draining WALs and minimize the sum of the targets' squared
 * normalized loads, each divided by its weight, by local search. That objective moves traffic away
 * from a hot partition. {@link CoordinatorPlacement} moves the partitions of the internal topics.
 *
 * <p>Hot partitions are separated first. The next pass moves only from above the mean to below it
 * and fills one target at a time, so it needs few moves and few pairs of brokers. Later passes
 * accept any move with a clear gain. The work is split into short steps, so that a large plan does
 * not delay a takeover. Ownership may change between steps; a move that has become stale is dropped
 * when it is dispatched. Confined to the supervisor's scheduler.
 */
final class BalancePlanner {
  private static final int HOT_PASS_INDEX = -1;
  private static final int PASS_COUNT = 5;
  private static final int STEP_PARTITION_COUNT = 2_000;

  /** The normalized difference between source and target that must remain after a move. */
  private static final double MIN_MARGIN = 0.01;

  /** The normalized rate from which a partition is hot. */
  private static final double HOT_RATE = 0.1;

  /** The most that a broker's hot partitions should carry, since its others also have traffic. */
  private static final double MAX_HOT_LOAD = 0.6;

  /** A partition is sparse if it is below both this batch rate and this normalized rate. */
  private static final double MAX_SPARSE_BATCHES_PER_SECOND = 1;

  private static final double MAX_SPARSE_RATE = 0.01;

  /** In a correction, a move needs a source or target that is this far from its share. */
  private static final double MIN_CORRECTED_DEVIATION = 0.02;

  /**
   * In a correction, the margin is the size of the partition up to this, or noise would move a
   * large one back and forth.
   */
  private static final double MAX_CORRECTION_MARGIN = 0.06;

  /** Which partitions a plan moves, besides those of the draining WALs. */
  enum Scope {
    DRAIN_ONLY,
    /** Only as many as bring the outliers near their share. */
    CORRECTION,
    /**
     * Those that a full plan gives to the WALs without partitions. A target with a negative
     * walEpoch reserves the share of a broker that has no WAL yet.
     */
    EMPTY_TARGETS,
    FULL
  }

  private static final class Item {
    final long partitionId;
    final Load load;

    final WalLoad origin;
    WalLoad owner;
    int indexInOrigin;

    Item(long partitionId, Load load, WalLoad origin) {
      this.partitionId = partitionId;
      this.load = load;
      this.origin = origin;
      owner = origin;
    }
  }

  private final LeaderContext context;
  private final LoadTracker loads;
  private final Load unit;
  private final List<WalLoad> targets;
  private final Set<Long> drainingWalEpochs;
  private final Deque<WalLoad> unreadWals = new ArrayDeque<>();
  private final Map<Long, Load> initialLoadsByWalEpoch = new HashMap<>();
  private final List<Item> items = new ArrayList<>();
  private final List<Move> moves = new ArrayList<>();

  private final Scope scope;
  private Load mean = Load.ZERO;
  private WalLoad fillingTarget;
  private int passIndex = HOT_PASS_INDEX;
  private int itemIndex;
  private boolean passChanged;

  BalancePlanner(
      LeaderContext context,
      LoadTracker loads,
      List<WalLoad> targets,
      List<Long> drainingWalEpochs,
      Scope scope) {
    this.context = context;
    this.loads = loads;
    this.scope = scope;
    this.targets = targets;
    this.drainingWalEpochs = new HashSet<>(drainingWalEpochs);
    unit = loads.computeUnit(targets.size());

    fillingTarget = targets.getFirst();
    drainingWalEpochs.forEach(walEpoch -> unreadWals.add(new WalLoad(walEpoch, 1, 0)));
    unreadWals.addAll(targets);
  }

  /** Does a bounded amount of work, and returns whether the plan is complete. */
  boolean runStep() {
    int remainingCount = STEP_PARTITION_COUNT;
    while (remainingCount > 0 && !unreadWals.isEmpty()) {
      remainingCount -= readWal(unreadWals.removeFirst());
      if (unreadWals.isEmpty() && scope == Scope.EMPTY_TARGETS) {
        interleaveSources();
      }
    }
    for (; remainingCount > 0 && itemIndex < items.size(); remainingCount--) {
      Item item = items.get(itemIndex++);
      if (passIndex == HOT_PASS_INDEX) {
        separateHotItem(item);
      } else if (passIndex == 0) {
        fillTargets(item);
      } else if (passIndex < PASS_COUNT) {
        improvePlacement(item);
      } else if (item.owner != item.origin && isInScope(item.owner)) {
        moves.add(new Move(item.partitionId, item.origin.walEpoch, item.owner.walEpoch));
      }
    }
    if (unreadWals.isEmpty() && itemIndex == items.size()) {
      if (passIndex == PASS_COUNT) {
        return true;
      }
      passIndex = passIndex <= 0 || passChanged ? passIndex + 1 : PASS_COUNT;
      passChanged = false;
      itemIndex = 0;
    }
    return false;
  }

  List<Move> getMoves() {
    return moves;
  }

  /** Returns the largest change that the plan makes to any target, as a fraction of the mean. */
  double computeMaxLoadChange() {
    return targets.stream()
        .filter(this::isInScope)
        .mapToDouble(
            wal ->
                wal.load
                    .subtractLoad(requireNonNull(initialLoadsByWalEpoch.get(wal.walEpoch)))
                    .computeMaxMagnitude())
        .max()
        .orElse(0);
  }

  /**
   * Takes half a share at a time from the fullest source. Otherwise the last brokers to join would
   * all wait for the few sources that still have a surplus.
   */
  private void interleaveSources() {
    int chunkSize = Math.max(1, items.size() / targets.size() / 2);
    items.sort(Comparator.comparingInt(item -> -(item.indexInOrigin / chunkSize)));
  }

  private boolean isInScope(WalLoad target) {
    return scope != Scope.EMPTY_TARGETS
        || (target.walEpoch > 0
            && requireNonNull(initialLoadsByWalEpoch.get(target.walEpoch)).partitions() == 0);
  }

  /** Adds the WAL's movable partitions in a pseudo-random order, and returns their count. */
  private int readWal(WalLoad wal) {
    PartitionTable partitions = context.getPartitions();
    boolean draining = drainingWalEpochs.contains(wal.walEpoch);
    int firstIndex = items.size();

    Load meanSparseLoad = computeMeanSparseLoad(wal);
    for (Long partitionId : partitions.getOwnedIds(wal.walEpoch)) {
      Load estimate = loads.getPartitionLoad(partitionId);
      if (context.isInternalPartition(partitionId)) {
        wal.load = wal.load.addLoad(estimate.withPartitions(0).divideByUnit(unit));
        continue;
      }
      Load load = (isSparse(estimate) ? meanSparseLoad : estimate).divideByUnit(unit);
      wal.load = wal.load.addLoad(load);
      wal.hotLoad += getHotRate(load);

      if (draining
          || (scope != Scope.DRAIN_ONLY
              && !partitions.getPinnedBrokerIds().containsKey(partitionId))) {
        items.add(new Item(partitionId, load, wal));
      }
    }
    // A sample in id order would move whole topics, and with them a skewed share of the traffic.
    Collections.shuffle(
        items.subList(firstIndex, items.size()), new SplittableRandom(wal.walEpoch));
    for (int index = firstIndex; index < items.size(); index++) {
      items.get(index).indexInOrigin = index - firstIndex;
    }
    initialLoadsByWalEpoch.put(wal.walEpoch, wal.load);
    mean = mean.addLoad(wal.load.multiplyByFactor(1.0 / targets.size()));
    return items.size() - firstIndex;
  }

  /**
   * The estimate of a partition with few batches is mostly noise, so the plan uses the mean of such
   * partitions. Otherwise it would put those whose estimates are too low beside a hot partition.
   */
  private Load computeMeanSparseLoad(WalLoad wal) {
    Load total =
        context.getPartitions().getOwnedIds(wal.walEpoch).stream()
            .filter(partitionId -> !context.isInternalPartition(partitionId))
            .map(loads::getPartitionLoad)
            .filter(this::isSparse)
            .reduce(Load.ZERO, Load::addLoad);
    return total.multiplyByFactor(1 / Math.max(1, total.partitions()));
  }

  private boolean isSparse(Load estimate) {
    return estimate.batches() < MAX_SPARSE_BATCHES_PER_SECOND
        && estimate.divideByUnit(unit).computeMaxRate() < MAX_SPARSE_RATE;
  }

  /**
   * Ignores the other partitions, which later passes move out of the way. Counting them, no single
   * move of a hot partition would gain, and two of them could stay together.
   */
  private void separateHotItem(Item item) {
    double rate = getHotRate(item.load);
    if (rate > 0 && item.owner.hotLoad > MAX_HOT_LOAD * item.owner.weight) {
      WalLoad target = Placement.chooseTarget(targets, false, wal -> wal.hotLoad + rate);
      if (target != null
          && item.owner.hotLoad / item.owner.weight - (target.hotLoad + rate) / target.weight
              > HOT_RATE) {
        moveItem(item, target);
      }
    }
  }

  private static double getHotRate(Load load) {
    double rate = load.computeMaxRate();
    return rate >= HOT_RATE ? rate : 0;
  }

  private void fillTargets(Item item) {
    boolean draining = drainingWalEpochs.contains(item.owner.walEpoch);
    double halfSquare = item.load.computeProduct(item.load) / 2;
    if (!draining && item.owner != item.origin) {
      return; // A separated hot partition stays, and other partitions leave its target.
    }
    if (draining || getExcess(item.owner).computeProduct(item.load) > halfSquare) {
      if (-getExcess(fillingTarget).computeProduct(item.load) <= halfSquare
          || !fillingTarget.canTakePartition(false)) {
        WalLoad target = WalLoad.chooseBestFit(targets, item.load);
        if (target == null) {
          return;
        }
        fillingTarget = target;
      }
      if (draining || hasClearGain(item, fillingTarget)) {
        moveItem(item, fillingTarget);
      }
    }
  }

  /** Prefers a target that the source has already, because each pair needs its own transfer. */
  private void improvePlacement(Item item) {
    for (List<WalLoad> candidates : List.of(item.origin.receivers, targets)) {
      WalLoad target = WalLoad.chooseBestFit(candidates, item.load);
      if (target != null && hasClearGain(item, target)) {
        moveItem(item, target);
        return;
      }
    }
  }

  private Load getExcess(WalLoad wal) {
    return wal.load.subtractLoad(mean.multiplyByFactor(wal.weight));
  }

  private boolean hasClearGain(Item item, WalLoad target) {
    WalLoad source = item.owner;
    double hotRate = getHotRate(item.load);
    if (hotRate > 0
        && (target.hotLoad + hotRate) / target.weight
            > Math.max(MAX_HOT_LOAD, source.hotLoad / source.weight)) {
      return false;
    }
    if (scope == Scope.CORRECTION
        && getExcess(source).computeMaxMagnitude() < MIN_CORRECTED_DEVIATION
        && getExcess(target).computeMaxMagnitude() < MIN_CORRECTED_DEVIATION) {
      return false;
    }
    double square = item.load.computeProduct(item.load);
    double savedCost = (source.load.computeProduct(item.load) - square / 2) / source.weight;
    double addedCost = (target.load.computeProduct(item.load) + square / 2) / target.weight;
    double size = Math.sqrt(square);
    double margin =
        scope == Scope.CORRECTION
            ? Math.clamp(size, MIN_MARGIN, MAX_CORRECTION_MARGIN)
            : MIN_MARGIN;
    return savedCost - addedCost > margin * size;
  }

  private void moveItem(Item item, WalLoad target) {
    item.owner.removePartition(item.load);
    target.addPartition(item.load);
    item.owner.hotLoad -= getHotRate(item.load);
    target.hotLoad += getHotRate(item.load);
    item.owner = target;
    if (!item.origin.receivers.contains(target)) {
      item.origin.receivers.add(target);
    }
    passChanged = true;
  }
}
