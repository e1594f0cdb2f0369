package io.tidelog.controller.supervisor;

import io.tidelog.metadata.state.Placement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A WAL and its normalized load during the planning of moves. */
final class WalLoad extends Placement.Target {
  Load load = Load.ZERO;

  /** The sum of the normalized rates of its hot partitions. */
  double hotLoad;

  /** Whether it has joined and has yet to receive its share. */
  boolean unfilled;

  /** The number of the plan's moves from this WAL. */
  int moveCount;

  /** The WALs to which the plan moves partitions of this WAL. */
  final List<WalLoad> receivers = new ArrayList<>();

  WalLoad(long walEpoch, double weight, long freeCount) {
    super(walEpoch, weight, freeCount);
  }

  /** Returns the target where a user partition adds least to the sum of load² / weight, or null. */
  static @Nullable WalLoad chooseBestFit(List<WalLoad> targets, Load partitionLoad) {
    double halfSquare = partitionLoad.computeProduct(partitionLoad) / 2;
    return Placement.chooseTarget(
        targets, false, target -> target.load.computeProduct(partitionLoad) + halfSquare);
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
