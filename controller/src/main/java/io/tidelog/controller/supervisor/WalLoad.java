package io.tidelog.controller.supervisor;

import io.tidelog.metadata.state.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A WAL and its normalized load during the planning of moves. */
final class WalLoad extends Placement.Target {
  /** The WALs whose partitions count for it: itself, and a predecessor that hands off to it. */
  List<Long> sourceWalEpochs;

  Load load = Load.ZERO;

  /** The sum of the normalized rates of its hot partitions. */
  double hotLoad;

  /** The load that it should have. */
  Load share = Load.ZERO;

  /** The load that no move would take from it. */
  Load fixedLoad = Load.ZERO;

  /** The rates of the partitions that it could give up for several lighter ones each. */
  Load exchangeableRates = Load.ZERO;

  boolean draining;

  /** Whether its broker has lost weight, so that it must not exceed its share. */
  boolean degraded;

  /** Whether its broker has a symptom, so that only a drain moves partitions to it. */
  boolean symptomatic;

  /** Whether it gets partitions to even out the counts, and not only the rates. */
  boolean receivesCount = true;

  /** The targets to which a recent move from this WAL has failed. */
  Set<Long> avoidedWalEpochs = Set.of();

  /** The number of the plan's moves from this WAL. */
  int moveCount;

  /** The WALs to which the plan moves partitions of this WAL. */
  final List<WalLoad> receivers = new ArrayList<>();

  WalLoad(long walEpoch, double weight, long freeCount) {
    super(walEpoch, weight, freeCount);
    sourceWalEpochs = List.of(walEpoch);
  }

  /** Returns the target where a user partition adds least to the sum of load² / weight, or null. */
  static @Nullable WalLoad chooseBestFit(List<WalLoad> targets, Load partitionLoad) {
    double halfSquare = partitionLoad.computeProduct(partitionLoad) / 2;
    return Placement.chooseTarget(
        targets, false, target -> target.load.computeProduct(partitionLoad) + halfSquare);
  }

  Load getExcess() {
    return load.subtractLoad(share);
  }

  void addPartition(Load partitionLoad) {
    load = load.addLoad(partitionLoad);
    freeCount--;
  }

  void removePartition(Load partitionLoad) {
    load = load.subtractLoad(partitionLoad);
    freeCount++;
  }
}
