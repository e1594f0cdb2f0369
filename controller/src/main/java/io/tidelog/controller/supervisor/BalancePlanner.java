package io.tidelog.controller.supervisor;

import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.SupervisorCommand.Move;
import io.tidelog.metadata.state.PartitionTable;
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
 * normalized loads, by local search. That objective moves traffic away from a hot partition.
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

  /**
   * The multiple of an even share of an internal topic's partitions that a broker keeps. A move of
   * one fails asynchronous offset commits and costs each member a heartbeat, so only the surplus is
   * moved for balance.
   */
  private static final double COORDINATOR_SHARE_FACTOR = 1.5;

  /** The normalized rate from which a partition is hot. */
  private static final double HOT_RATE = 0.1;

  /** The most that a broker's hot partitions should carry, since its others also have traffic. */
  private static final double MAX_HOT_LOAD = 0.6;

  /** A partition is sparse if it is below both this batch rate and this normalized rate. */
  private static final double MAX_SPARSE_BATCHES_PER_SECOND = 1;

  private static final double MAX_SPARSE_RATE = 0.01;

  private static final class Item {
    final long partitionId;
    final Load load;
    final Bin origin;
    Bin bin;

    Item(long partitionId, Load load, Bin origin) {
      this.partitionId = partitionId;
      this.load = load;
      this.origin = origin;
      bin = origin;
    }
  }

  private final LeaderContext context;
  private final LoadTracker loads;
  private final Load unit;
  private final List<Bin> targets;
  private final Set<Long> drainingWalEpochs;
  private final Deque<Bin> unreadBins = new ArrayDeque<>();
  private final Map<Long, Load> initialLoadsByWalEpoch = new HashMap<>();
  private final List<Item> items = new ArrayList<>();
  private final List<Move> moves = new ArrayList<>();
  private final Map<Integer, Integer> keptCountByTopicNumber = new HashMap<>();
  private final boolean balancing;
  private Load mean = Load.ZERO;
  private Bin fillingTarget;
  private int passIndex = HOT_PASS_INDEX;
  private int itemIndex;
  private boolean passChanged;

  /** If not {@code balancing}, only the partitions of the draining WALs move. */
  BalancePlanner(
      LeaderContext context,
      LoadTracker loads,
      List<Long> targetWalEpochs,
      List<Long> drainingWalEpochs,
      boolean balancing) {
    this.context = context;
    this.loads = loads;
    this.balancing = balancing;
    this.drainingWalEpochs = new HashSet<>(drainingWalEpochs);
    unit = loads.computeUnit(targetWalEpochs.size());
    targets = targetWalEpochs.stream().map(walEpoch -> new Bin(walEpoch, Load.ZERO)).toList();
    fillingTarget = targets.getFirst();
    drainingWalEpochs.forEach(walEpoch -> unreadBins.add(new Bin(walEpoch, Load.ZERO)));
    unreadBins.addAll(targets);
    for (Topic topic : context.listInternalTopics()) {
      keptCountByTopicNumber.put(
          topic.topicNumber(),
          (int) Math.ceil(COORDINATOR_SHARE_FACTOR * topic.partitionCount() / targets.size()));
    }
  }

  /** Does a bounded amount of work, and returns whether the plan is complete. */
  boolean runStep() {
    int remainingCount = STEP_PARTITION_COUNT;
    while (remainingCount > 0 && !unreadBins.isEmpty()) {
      remainingCount -= readBin(unreadBins.removeFirst());
    }
    for (; remainingCount > 0 && itemIndex < items.size(); remainingCount--) {
      Item item = items.get(itemIndex++);
      if (passIndex == HOT_PASS_INDEX) {
        separateHotItem(item);
      } else if (passIndex == 0) {
        fillTargets(item);
      } else if (passIndex < PASS_COUNT) {
        improvePlacement(item);
      } else if (item.bin != item.origin) {
        moves.add(new Move(item.partitionId, item.origin.walEpoch, item.bin.walEpoch));
      }
    }
    if (unreadBins.isEmpty() && itemIndex == items.size()) {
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
        .mapToDouble(
            bin ->
                bin.load
                    .subtractLoad(requireNonNull(initialLoadsByWalEpoch.get(bin.walEpoch)))
                    .computeMaxMagnitude())
        .max()
        .orElse(0);
  }

  /** Adds the bin's movable partitions in a pseudo-random order, and returns their count. */
  private int readBin(Bin bin) {
    PartitionTable partitions = context.getPartitions();
    boolean draining = drainingWalEpochs.contains(bin.walEpoch);
    int firstIndex = items.size();
    Map<Integer, Integer> remainingKeptCounts = new HashMap<>(keptCountByTopicNumber);
    Load meanSparseLoad = computeMeanSparseLoad(bin);
    for (Long partitionId : partitions.getOwnedIds(bin.walEpoch)) {
      Load estimate = loads.getPartitionLoad(partitionId);
      Load load = (isSparse(estimate) ? meanSparseLoad : estimate).divideByUnit(unit);
      bin.load = bin.load.addLoad(load);
      bin.hotLoad += getHotRate(load);
      Integer remainingKeptCount =
          remainingKeptCounts.computeIfPresent(
              PartitionIds.getTopicNumber(partitionId), (_, count) -> count - 1);
      boolean kept = remainingKeptCount != null && remainingKeptCount >= 0;
      if (draining
          || (balancing && !kept && !partitions.getPinnedBrokerIds().containsKey(partitionId))) {
        items.add(new Item(partitionId, load, bin));
      }
    }
    // A sample in id order would move whole topics, and with them a skewed share of the traffic.
    Collections.shuffle(
        items.subList(firstIndex, items.size()), new SplittableRandom(bin.walEpoch));
    initialLoadsByWalEpoch.put(bin.walEpoch, bin.load);
    mean = mean.addLoad(bin.load.multiplyByFactor(1.0 / targets.size()));
    return items.size() - firstIndex;
  }

  /**
   * The estimate of a partition with few batches is mostly noise, so the plan uses the mean of such
   * partitions. Otherwise it would put those whose estimates are too low beside a hot partition.
   */
  private Load computeMeanSparseLoad(Bin bin) {
    Load total =
        context.getPartitions().getOwnedIds(bin.walEpoch).stream()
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
    if (rate > 0 && item.bin.hotLoad > MAX_HOT_LOAD) {
      Bin target = Collections.min(targets, Comparator.comparingDouble(bin -> bin.hotLoad));
      if (item.bin.hotLoad - target.hotLoad - rate > HOT_RATE) {
        moveItem(item, target);
      }
    }
  }

  private static double getHotRate(Load load) {
    double rate = load.computeMaxRate();
    return rate >= HOT_RATE ? rate : 0;
  }

  private void fillTargets(Item item) {
    boolean draining = drainingWalEpochs.contains(item.bin.walEpoch);
    double halfSquare = item.load.computeProduct(item.load) / 2;
    if (!draining && item.bin != item.origin) {
      return; // A separated hot partition stays, and other partitions leave its target.
    }
    if (draining || item.bin.load.subtractLoad(mean).computeProduct(item.load) > halfSquare) {
      if (mean.subtractLoad(fillingTarget.load).computeProduct(item.load) <= halfSquare) {
        fillingTarget = Bin.chooseBestFit(targets, item.load);
      }
      if (draining || hasClearGain(item, fillingTarget)) {
        moveItem(item, fillingTarget);
      }
    }
  }

  /** Prefers a target that the source has already, because each pair needs its own transfer. */
  private void improvePlacement(Item item) {
    for (List<Bin> candidates : List.of(item.origin.receivers, targets)) {
      if (!candidates.isEmpty()) {
        Bin target = Bin.chooseBestFit(candidates, item.load);
        if (hasClearGain(item, target)) {
          moveItem(item, target);
          return;
        }
      }
    }
  }

  private static boolean hasClearGain(Item item, Bin target) {
    double hotRate = getHotRate(item.load);
    if (hotRate > 0 && target.hotLoad + hotRate > Math.max(MAX_HOT_LOAD, item.bin.hotLoad)) {
      return false;
    }
    double square = item.load.computeProduct(item.load);
    return item.bin.load.subtractLoad(target.load).computeProduct(item.load) - square
        > MIN_MARGIN * Math.sqrt(square);
  }

  private void moveItem(Item item, Bin target) {
    item.bin.load = item.bin.load.subtractLoad(item.load);
    target.load = target.load.addLoad(item.load);
    item.bin.hotLoad -= getHotRate(item.load);
    target.hotLoad += getHotRate(item.load);
    item.bin = target;
    if (!item.origin.receivers.contains(target)) {
      item.origin.receivers.add(target);
    }
    passChanged = true;
  }
}
