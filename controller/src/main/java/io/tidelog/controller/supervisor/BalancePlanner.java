package io.tidelog.controller.supervisor;

import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.protocol.SupervisorCommand.Move;
import io.tidelog.metadata.state.PartitionTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Plans the moves that empty the draining WALs, and bring the targets that are far from their
 * {@link Shares} close to them. The other targets only give or take what those need. {@link
 * CoordinatorPlacement} moves the partitions of the internal topics.
 *
 * <p>Hot partitions are separated first. A {@link CountPass} then moves ranges of partitions, and a
 * {@link RatePass} the heaviest ones. The work is split into short steps, so that a large plan does
 * not delay a takeover. Ownership may change between steps; a move that has become stale is dropped
 * when it is dispatched. Confined to the supervisor's scheduler.
 */
final class BalancePlanner {
  /** The work of one step, in comparisons of a partition with a target. */
  private static final int STEP_WORK = 200_000;

  private static final int READ_WORK = 100;
  private static final int VISIT_WORK = 10;

  /** The most moves from a WAL that does not drain. The next plan uses new measurements. */
  private static final int MAX_SOURCE_MOVE_COUNT = 4_096;

  /** The normalized rate from which a partition moves before the others. */
  private static final double HEAVY_RATE = 0.005;

  /** A partition is sparse if it is below both this batch rate and this normalized rate. */
  private static final double MAX_SPARSE_BATCHES_PER_SECOND = 1;

  private static final double MAX_SPARSE_RATE = 0.01;

  /** The multiple of the mean rate of a partition from which one makes room for lighter ones. */
  private static final double EXCHANGEABLE_RATE_FACTOR = 2;

  /**
   * Visits the groups from the last to the first. {@code createVisitor} runs when the pass begins.
   * A visit returns its comparisons.
   */
  private record Pass(
      NavigableMap<Integer, List<PlanItem>> itemGroups,
      Supplier<ToIntFunction<PlanItem>> createVisitor) {}

  private final LeaderContext context;
  private final LoadTracker loads;
  private final Load unit;
  private final List<WalLoad> targets;
  private final Shares shares;
  private final boolean balancing;
  private final boolean exchangesSparseItems;
  private final double meanItemRate;
  private final Deque<WalLoad> unreadWals = new ArrayDeque<>();
  private final Deque<Pass> passes = new ArrayDeque<>();
  private final Map<Long, Load> initialLoadsByWalEpoch = new HashMap<>();
  private final List<PlanItem> heavyItems = new ArrayList<>();
  private final List<Move> lightMoves = new ArrayList<>();

  /** The items by the index of their half share in their origin, counted from its end. */
  private final NavigableMap<Integer, List<PlanItem>> itemsByChunkIndex = new TreeMap<>();

  /** The items by the binary exponent of their rate. Each group is in the order of the ranges. */
  private final NavigableMap<Integer, List<PlanItem>> itemsByRateExponent = new TreeMap<>();

  private Iterator<PlanItem> unvisitedItems = Collections.emptyIterator();
  private ToIntFunction<PlanItem> visitor = _ -> 0;
  private int remainingWork;
  private boolean truncated;
  private Load totalLoad = Load.ZERO;

  /** The rates and the count of the items that are not heavy. */
  private Load lightTotal = Load.ZERO;

  /** Unless {@code balancing} is set, only the partitions of {@code drainingWals} move. */
  BalancePlanner(
      LeaderContext context,
      LoadTracker loads,
      List<WalLoad> targets,
      List<WalLoad> drainingWals,
      Shares shares,
      boolean balancing) {
    this.context = context;
    this.loads = loads;
    this.targets = targets;
    this.shares = shares;
    this.balancing = balancing;
    int shareCount = targets.size() + shares.reservedShareCount();
    unit = loads.computeUnit(shareCount);
    Load meanLoad = loads.getTotalLoad().multiplyByFactor(1.0 / shareCount);
    exchangesSparseItems = loads.mayExchangeSparsePartitions(shareCount);
    meanItemRate = meanLoad.divideByUnit(unit).computeMaxRate() / unit.partitions();
    unreadWals.addAll(drainingWals);
    unreadWals.addAll(targets);
    addPasses();
  }

  private void addPasses() {
    boolean keepsExcess = shares.reservedShareCount() > 0;
    var rates = new RatePass(targets, keepsExcess);
    passes.add(new Pass(itemsByRateExponent, () -> rates::separateHotItem));
    passes.add(
        new Pass(
            itemsByChunkIndex,
            () -> {
              assignShares();
              return createCountPass(CountPass.Sources.ABOVE_SHARE)::visitItem;
            }));
    passes.add(new Pass(itemsByRateExponent, () -> rates::placeDrainedItem));
    // Another target for a partition that moves anyway costs no move.
    addRatePass(
        rates, item -> item.heavy && item.owner != item.origin ? rates.visitItem(item, false) : 0);
    addRatePass(rates, item -> rates.visitItem(item, false));
    addRatePass(rates, item -> rates.visitItem(item, true));
    passes.add(
        new Pass(
            itemsByChunkIndex, () -> createCountPass(CountPass.Sources.ABOVE_SHARE)::visitItem));
    passes.add(
        new Pass(
            itemsByRateExponent.descendingMap(),
            () -> createCountPass(CountPass.Sources.ABOVE_OUTLIER)::visitItem));
    var finalRates = new RatePass(targets, keepsExcess);
    addRatePass(finalRates, item -> finalRates.visitItem(item, false));
    passes.add(new Pass(itemsByChunkIndex, () -> this::addMove));
  }

  private void addRatePass(RatePass rates, ToIntFunction<PlanItem> visitItem) {
    passes.add(
        new Pass(
            itemsByRateExponent,
            () -> {
              rates.findOutliers();
              return visitItem;
            }));
  }

  private CountPass createCountPass(CountPass.Sources sources) {
    return new CountPass(
        targets, sources, lightTotal.multiplyByFactor(1 / Math.max(1, lightTotal.partitions())));
  }

  /** A partition above the mean of the targets would exceed the share of any other owner too. */
  private void assignShares() {
    double meanRate = totalLoad.computeMaxRate() / targets.size();
    itemsByRateExponent
        .tailMap(Math.getExponent(Math.max(meanRate, PlanItem.HOT_RATE)))
        .values()
        .stream()
        .flatMap(List::stream)
        .filter(item -> item.rate > meanRate)
        .forEach(item -> item.owner.fixedLoad = item.owner.fixedLoad.addLoad(item.rates));
    shares.assignShares(targets, totalLoad);
  }

  /** Does a bounded amount of work, and returns whether the plan is complete. */
  boolean runStep() {
    remainingWork = STEP_WORK;
    while (remainingWork > 0) {
      if (!unreadWals.isEmpty()) {
        addItems(readWal(unreadWals.removeFirst()));
      } else if (unvisitedItems.hasNext()) {
        remainingWork -= VISIT_WORK + visitor.applyAsInt(unvisitedItems.next());
      } else if (passes.isEmpty()) {
        return true;
      } else {
        Pass pass = passes.removeFirst();
        visitor = pass.createVisitor().get();
        List<PlanItem> items = new ArrayList<>();
        pass.itemGroups().descendingMap().values().forEach(items::addAll);
        unvisitedItems = items.iterator();
      }
    }
    return false;
  }

  /** The heaviest come first, so that a plan that ends early has moved most of its traffic. */
  List<Move> getMoves() {
    heavyItems.sort(Comparator.comparingDouble(item -> -item.load.computeMaxRate()));
    return Stream.concat(heavyItems.stream().map(PlanItem::toMove), lightMoves.stream()).toList();
  }

  /** Returns whether the plan omits moves because of its size. */
  boolean isTruncated() {
    return truncated;
  }

  /** Returns the largest change that the plan makes to any target, as a fraction of the mean. */
  double computeMaxLoadChange() {
    return targets.stream()
        .mapToDouble(
            wal ->
                wal.load
                    .subtractLoad(requireNonNull(initialLoadsByWalEpoch.get(wal.walEpoch)))
                    .computeMaxMagnitude())
        .max()
        .orElse(0);
  }

  private int addMove(PlanItem item) {
    if (item.owner == item.origin) {
      return 0;
    }
    if (item.load.computeMaxRate() >= HEAVY_RATE) {
      heavyItems.add(item);
    } else if (item.origin.draining || item.origin.moveCount++ < MAX_SOURCE_MOVE_COUNT) {
      lightMoves.add(item.toMove());
    } else {
      truncated = true;
    }
    return 0;
  }

  /**
   * While brokers are absent, the others take half a share at a time from the fullest source.
   * Otherwise the last brokers to join would all wait for the few sources that have a surplus.
   */
  private void addItems(List<PlanItem> walItems) {
    int chunkSize =
        shares.reservedShareCount() > 0
            ? Math.max(1, (int) unit.partitions() / 2)
            : Integer.MAX_VALUE;
    double maxLightRate =
        Math.max(
            meanItemRate, walItems.stream().mapToDouble(item -> item.rate).average().orElse(0));
    for (int index = 0; index < walItems.size(); index++) {
      PlanItem item = walItems.get(index);
      WalLoad origin = item.origin;
      item.heavy = item.rate > maxLightRate;
      if (!item.heavy) {
        lightTotal = lightTotal.addLoad(item.rates.withPartitions(1));
      }
      if (item.rate > EXCHANGEABLE_RATE_FACTOR * meanItemRate && item.rate < PlanItem.HOT_RATE) {
        origin.exchangeableRates = origin.exchangeableRates.addLoad(item.rates);
      }
      int chunkIndex =
          origin.draining ? Integer.MAX_VALUE : (walItems.size() - 1 - index) / chunkSize;
      itemsByChunkIndex.computeIfAbsent(chunkIndex, _ -> new ArrayList<>()).add(item);
      itemsByRateExponent
          .computeIfAbsent(Math.getExponent(item.rate), _ -> new ArrayList<>())
          .add(item);
    }
  }

  /**
   * Returns the WAL's movable partitions, with those first that should leave first. A move in
   * progress counts for its target.
   */
  private List<PlanItem> readWal(WalLoad wal) {
    PartitionTable partitions = context.getPartitions();
    List<PlanItem> walItems = new ArrayList<>();
    List<Long> ownedIds =
        wal.sourceWalEpochs.stream()
            .map(partitions::getOwnedIds)
            .flatMap(Collection::stream)
            .toList();
    Load meanSparseLoad = computeMeanSparseLoad(ownedIds);
    for (Long partitionId : ownedIds) {
      remainingWork -= READ_WORK;
      Partition partition = partitions.getPartition(partitionId);
      if (partition.attempt() != null) {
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
      wal.hotLoad += PlanItem.getHotRate(load);
      if (wal.draining
          || (balancing && !partitions.getPinnedBrokerIds().containsKey(partitionId))) {
        Load rates = sparse && !exchangesSparseItems ? Load.ZERO : load.withPartitions(0);
        walItems.add(
            new PlanItem(
                partitionId,
                partition.walEpoch(),
                context.computeRangePosition(partitionId),
                load,
                rates,
                wal));
      } else {
        wal.fixedLoad = wal.fixedLoad.addLoad(load);
      }
    }
    for (long partitionId : partitions.getIncomingIds(wal.walEpoch)) {
      remainingWork -= READ_WORK;
      Load load = loads.getPartitionLoad(partitionId).divideByUnit(unit);
      wal.load =
          wal.load.addLoad(
              context.isInternalPartition(partitionId) ? load.withPartitions(0) : load);
      wal.hotLoad += PlanItem.getHotRate(load);
    }
    initialLoadsByWalEpoch.put(wal.walEpoch, wal.load);
    totalLoad = totalLoad.addLoad(wal.load);
    orderForConsumers(walItems, (int) (unit.partitions() * wal.weight));
    return walItems;
  }

  /**
   * Sorts by range position, and rotates the narrowest interval of {@code keptCount} items to the
   * end. The partitions of one consumer then stay or move together, and those that a takeover has
   * scattered leave first.
   */
  private static void orderForConsumers(List<PlanItem> walItems, int keptCount) {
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
  private Load computeMeanSparseLoad(List<Long> ownedIds) {
    Load total =
        ownedIds.stream()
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
}
