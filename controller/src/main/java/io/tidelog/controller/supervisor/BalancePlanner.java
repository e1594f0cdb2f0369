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
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /** The work of one step, in comparisons of a partition with a target. */
  private static final int STEP_WORK = 200_000;

  private static final int READ_WORK = 100;
  private static final int VISIT_WORK = 10;

  /** The most moves from a WAL that does not drain. The next plan uses new measurements. */
  private static final int MAX_SOURCE_MOVE_COUNT = 4_096;

  /**
   * Evening out a rate with sparse partitions takes a move of up to half of them. From this count
   * for each broker, that needs a fleet with {@link #MIN_EXCHANGE_UTILIZATION}.
   */
  private static final int MAX_FREE_EXCHANGE_COUNT = 1_000;

  private static final double MIN_EXCHANGE_UTILIZATION = 0.2;

  /** The normalized difference between source and target that must remain after a move. */
  private static final double MIN_MARGIN = 0.01;

  /** The normalized rate from which a partition is hot. */
  private static final double HOT_RATE = 0.1;

  /** The normalized rate from which a partition moves before the others. */
  private static final double HEAVY_RATE = 0.005;

  /** The most that a broker's hot partitions should carry, since its others also have traffic. */
  private static final double MAX_HOT_LOAD = 0.6;

  /** A partition is sparse if it is below both this batch rate and this normalized rate. */
  private static final double MAX_SPARSE_BATCHES_PER_SECOND = 1;

  private static final double MAX_SPARSE_RATE = 0.01;

  /** In a correction, a move needs a source or target that is this far from its share. */
  private static final double MIN_CORRECTED_DEVIATION = 0.02;

  /**
   * In a correction, the margin is the rate of the partition up to this, or noise would move a
   * large one back and forth.
   */
  private static final double MAX_CORRECTION_MARGIN = 0.06;

  /** Which partitions a plan moves, besides those of the draining WALs. */
  enum Scope {
    DRAIN_ONLY,
    /** Only as many as bring the outliers near their share. */
    CORRECTION,
    /**
     * Those that a full plan gives to the targets that are {@link WalLoad#unfilled}. A target with
     * a negative walEpoch reserves the share of a broker that has no WAL yet.
     */
    UNFILLED_TARGETS,
    FULL
  }

  private static final class Item {
    final long partitionId;
    final double rangePosition;
    final Load load;
    final boolean sparse;
    final WalLoad origin;
    WalLoad owner;

    Item(long partitionId, double rangePosition, Load load, boolean sparse, WalLoad origin) {
      this.rangePosition = rangePosition;
      this.sparse = sparse;
      this.partitionId = partitionId;
      this.load = load;
      this.origin = origin;
      owner = origin;
    }

    Move toMove() {
      return new Move(partitionId, origin.walEpoch, owner.walEpoch);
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
  private final List<Item> heavyItems = new ArrayList<>();
  private final List<Move> lightMoves = new ArrayList<>();

  /** The items by the index of their half share in their origin, counted from its end. */
  private final NavigableMap<Integer, List<Item>> itemsByChunkIndex = new TreeMap<>();

  private final Scope scope;
  private final boolean exchangesSparseItems;
  private int remainingWork;
  private boolean truncated;
  private Load mean = Load.ZERO;

  /** The lowest load per weight of any target in each component, at the start of this step. */
  private Load minTargetLoad = Load.ZERO;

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
    Load meanLoad = loads.getTotalLoad().multiplyByFactor(1.0 / targets.size());
    exchangesSparseItems =
        meanLoad.partitions() < MAX_FREE_EXCHANGE_COUNT
            || meanLoad.divideByUnit(loads.getBrokerCapacity()).computeMaxRate()
                >= MIN_EXCHANGE_UTILIZATION;

    fillingTarget = targets.getFirst();
    drainingWalEpochs.forEach(walEpoch -> unreadWals.add(new WalLoad(walEpoch, 1, 0)));
    unreadWals.addAll(targets);
  }

  /** Does a bounded amount of work, and returns whether the plan is complete. */
  boolean runStep() {
    remainingWork = STEP_WORK;
    while (remainingWork > 0 && !unreadWals.isEmpty()) {
      addItems(readWal(unreadWals.removeFirst()));
      if (unreadWals.isEmpty()) {
        itemsByChunkIndex.descendingMap().values().forEach(items::addAll);
      }
    }
    minTargetLoad =
        targets.stream()
            .map(target -> target.load.multiplyByFactor(1 / target.weight))
            .reduce(Load::lowerTo)
            .orElseThrow();
    for (; remainingWork > 0 && itemIndex < items.size(); remainingWork -= VISIT_WORK) {
      Item item = items.get(itemIndex++);
      if (passIndex == HOT_PASS_INDEX) {
        separateHotItem(item);
      } else if (passIndex == 0) {
        fillTargets(item);
      } else if (passIndex < PASS_COUNT) {
        improvePlacement(item);
      } else if (item.owner != item.origin && isInScope(item.owner)) {
        addMove(item);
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

  /** The heaviest come first, so that a plan that ends early has moved most of its traffic. */
  List<Move> getMoves() {
    heavyItems.sort(Comparator.comparingDouble(item -> -item.load.computeMaxRate()));
    return Stream.concat(heavyItems.stream().map(Item::toMove), lightMoves.stream()).toList();
  }

  /** Returns whether the plan omits moves because of its size. */
  boolean isTruncated() {
    return truncated;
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

  private void addMove(Item item) {
    if (item.load.computeMaxRate() >= HEAVY_RATE) {
      heavyItems.add(item);
    } else if (drainingWalEpochs.contains(item.origin.walEpoch)
        || item.origin.moveCount++ < MAX_SOURCE_MOVE_COUNT) {
      lightMoves.add(item.toMove());
    } else {
      truncated = true;
    }
  }

  /**
   * A fill takes half a share at a time from the fullest source. Otherwise the last brokers to join
   * would all wait for the few sources that still have a surplus.
   */
  private void addItems(List<Item> walItems) {
    int chunkSize =
        scope == Scope.UNFILLED_TARGETS
            ? Math.max(1, (int) unit.partitions() / 2)
            : Integer.MAX_VALUE;
    for (int index = 0; index < walItems.size(); index++) {
      itemsByChunkIndex
          .computeIfAbsent((walItems.size() - 1 - index) / chunkSize, _ -> new ArrayList<>())
          .add(walItems.get(index));
    }
  }

  private boolean isInScope(WalLoad target) {
    return scope != Scope.UNFILLED_TARGETS || target.unfilled;
  }

  /**
   * Returns the WAL's movable partitions, with those first that should leave first. A move in
   * progress counts for its target.
   */
  private List<Item> readWal(WalLoad wal) {
    PartitionTable partitions = context.getPartitions();
    boolean draining = drainingWalEpochs.contains(wal.walEpoch);
    List<Item> walItems = new ArrayList<>();
    Load meanSparseLoad = computeMeanSparseLoad(wal);
    for (Long partitionId : partitions.getOwnedIds(wal.walEpoch)) {
      remainingWork -= READ_WORK;
      if (partitions.getPartition(partitionId).attempt() != null) {
        continue;
      }
      Load estimate = loads.getPartitionLoad(partitionId);
      if (context.isInternalPartition(partitionId)) {
        wal.load = wal.load.addLoad(estimate.withPartitions(0).divideByUnit(unit));
        continue;
      }
      boolean sparse = isSparse(estimate);
      Load load = (sparse ? meanSparseLoad : estimate).divideByUnit(unit);
      wal.load = wal.load.addLoad(load);
      wal.hotLoad += getHotRate(load);
      if (draining
          || (scope != Scope.DRAIN_ONLY
              && !partitions.getPinnedBrokerIds().containsKey(partitionId))) {
        double rangePosition = context.computeRangePosition(partitionId);
        walItems.add(new Item(partitionId, rangePosition, load, sparse, wal));
      }
    }
    for (long partitionId : partitions.getIncomingIds(wal.walEpoch)) {
      remainingWork -= READ_WORK;
      Load load = loads.getPartitionLoad(partitionId).divideByUnit(unit);
      wal.load =
          wal.load.addLoad(
              context.isInternalPartition(partitionId) ? load.withPartitions(0) : load);
      wal.hotLoad += getHotRate(load);
    }
    initialLoadsByWalEpoch.put(wal.walEpoch, wal.load);
    mean = mean.addLoad(wal.load.multiplyByFactor(1.0 / targets.size()));
    orderForConsumers(walItems, (int) (unit.partitions() * wal.weight));
    return walItems;
  }

  /**
   * Sorts by range position, and rotates the narrowest interval of {@code keptCount} items to the
   * end. The partitions of one consumer then stay or move together, and those that a takeover has
   * scattered leave first.
   */
  private static void orderForConsumers(List<Item> walItems, int keptCount) {
    walItems.sort(Comparator.comparingDouble(item -> item.rangePosition));
    int bestEndIndex = walItems.size();
    double minWidth = Double.POSITIVE_INFINITY;
    for (int endIndex = Math.max(1, keptCount); endIndex <= walItems.size(); endIndex++) {
      double width =
          walItems.get(endIndex - 1).rangePosition
              - walItems.get(endIndex - Math.max(1, keptCount)).rangePosition;
      if (width < minWidth) {
        minWidth = width;
        bestEndIndex = endIndex;
      }
    }
    Collections.rotate(walItems, -bestEndIndex);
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
      remainingWork -= targets.size();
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
    if (draining
        || (isMovable(item) && getExcess(item.owner).computeProduct(item.load) > halfSquare)) {
      if (-getExcess(fillingTarget).computeProduct(item.load) <= halfSquare
          || !fillingTarget.canTakePartition(false)) {
        WalLoad target = chooseBestFit(targets, item);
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
    if (!isMovable(item) || !mayHaveGain(item)) {
      return;
    }
    for (List<WalLoad> candidates : List.of(item.origin.receivers, targets)) {
      WalLoad target = chooseBestFit(candidates, item);
      if (target != null && hasClearGain(item, target)) {
        moveItem(item, target);
        return;
      }
    }
  }

  private @Nullable WalLoad chooseBestFit(List<WalLoad> candidates, Item item) {
    remainingWork -= candidates.size();
    return WalLoad.chooseBestFit(candidates, item.load);
  }

  private boolean isMovable(Item item) {
    return exchangesSparseItems || !item.sparse || getExcess(item.owner).partitions() > 0;
  }

  /** Avoids the comparison with every target for most partitions of a balanced fleet. */
  private boolean mayHaveGain(Item item) {
    return item.owner.load.computeProduct(item.load) / item.owner.weight
            - minTargetLoad.computeProduct(item.load)
        > MIN_MARGIN * Math.sqrt(item.load.computeProduct(item.load));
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
    if (!exchangesSparseItems && item.sparse && getExcess(target).partitions() >= 0) {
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
            ? Math.clamp(item.load.computeMaxRate(), MIN_MARGIN, MAX_CORRECTION_MARGIN)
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
