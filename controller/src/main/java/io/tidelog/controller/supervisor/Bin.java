package io.tidelog.controller.supervisor;

import java.util.ArrayList;
import java.util.List;

/** A WAL and its normalized load during the planning of moves. */
final class Bin {
  final long walEpoch;
  Load load;

  /** The sum of the normalized rates of its hot partitions. */
  double hotLoad;

  /** The bins to which the plan moves partitions of this WAL. */
  final List<Bin> receivers = new ArrayList<>();

  Bin(long walEpoch, Load load) {
    this.walEpoch = walEpoch;
    this.load = load;
  }

  /** Returns the bin where {@code load} adds least to the sum of squared loads. */
  static Bin chooseBestFit(List<Bin> bins, Load load) {
    Bin best = bins.getFirst();
    double bestProduct = Double.MAX_VALUE;
    for (Bin bin : bins) {
      double product = bin.load.computeProduct(load);
      if (product < bestProduct) {
        best = bin;
        bestProduct = product;
      }
    }
    return best;
  }
}
