package io.tidelog.controller.supervisor;

import io.tidelog.metadata.protocol.SupervisorCommand.Move;

/** A movable partition during the planning of moves. Its loads are normalized. */
final class PlanItem {
  /** The normalized rate from which a partition is hot. */
  static final double HOT_RATE = 0.1;

  final long partitionId;
  final long sourceWalEpoch;
  final double rangePosition;
  final Load load;

  /** {@link #load} without the partition count, or zero if it must not move for its rates. */
  final Load rates;

  /** The largest component of {@link #rates}. */
  final double rate;

  final WalLoad origin;
  WalLoad owner;

  /** Whether its rate exceeds both the fleet's and its origin's mean for a partition. */
  boolean heavy;

  PlanItem(
      long partitionId,
      long sourceWalEpoch,
      double rangePosition,
      Load load,
      Load rates,
      WalLoad origin) {
    this.partitionId = partitionId;
    this.sourceWalEpoch = sourceWalEpoch;
    this.rangePosition = rangePosition;
    this.load = load;
    this.rates = rates;
    this.origin = origin;
    rate = rates.computeMaxRate();
    owner = origin;
  }

  static double getHotRate(Load load) {
    double rate = load.computeMaxRate();
    return rate >= HOT_RATE ? rate : 0;
  }

  boolean mayMoveTo(WalLoad target) {
    return target != owner
        && target.canTakePartition(false)
        && (origin.draining || !target.symptomatic)
        && !origin.avoidedWalEpochs.contains(target.walEpoch);
  }

  void moveTo(WalLoad target) {
    owner.removePartition(load);
    target.addPartition(load);
    owner.hotLoad -= getHotRate(load);
    target.hotLoad += getHotRate(load);
    owner = target;
    if (!origin.receivers.contains(target)) {
      origin.receivers.add(target);
    }
  }

  Move toMove() {
    return new Move(partitionId, sourceWalEpoch, owner.walEpoch);
  }
}
