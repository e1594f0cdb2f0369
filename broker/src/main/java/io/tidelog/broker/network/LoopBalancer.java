package io.tidelog.broker.network;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides how many network loops serve connections, and evens out their load. Each active loop
 * costs wake-ups and cache misses, whereas a busy one adds latency. Confined to one thread, except
 * for {@link #getActiveCount}.
 */
final class LoopBalancer {
  /** A part of one loop's work that another is to take. */
  record Move(int sourceIndex, int targetIndex, double fraction) {}

  // The mean utilization above which loops are added, and below which one fewer would stay.
  private static final double MAX_UTILIZATION = 0.7;
  private static final double REDUCED_UTILIZATION = 0.65;

  private static final double MIN_IMBALANCE = 0.15;
  private static final int SAMPLES_BEFORE_REDUCTION = 8;

  private final long[] lastCpuTimesNs;
  private long lastTimeNs;
  private boolean sampled;
  private int lowSampleCount;
  private volatile int activeCount = 1;

  LoopBalancer(int loopCount) {
    lastCpuTimesNs = new long[loopCount];
  }

  /** Returns how many loops, from the first, take new connections. */
  int getActiveCount() {
    return activeCount;
  }

  /** Takes each loop's total CPU time at {@code nowNs}. */
  List<Move> planMoves(long[] cpuTimesNs, long nowNs) {
    var utilizations = new double[cpuTimesNs.length];
    for (int index = 0; index < cpuTimesNs.length; index++) {
      utilizations[index] =
          sampled
              ? (double) (cpuTimesNs[index] - lastCpuTimesNs[index]) / (double) (nowNs - lastTimeNs)
              : 0;
      lastCpuTimesNs[index] = cpuTimesNs[index];
    }
    sampled = true;
    lastTimeNs = nowNs;
    int count = computeActiveCount(Arrays.stream(utilizations).sum());
    activeCount = count;
    List<Integer> idlestFirst =
        IntStream.range(0, count)
            .boxed()
            .sorted(Comparator.comparingDouble(index -> utilizations[index]))
            .toList();
    List<Move> moves = new ArrayList<>();
    for (int index = count; index < utilizations.length; index++) {
      for (int rank = 0; rank < count; rank++) {
        moves.add(new Move(index, idlestFirst.get(rank), 1.0 / (count - rank)));
      }
    }
    for (int rank = 0; rank < count / 2; rank++) {
      int target = idlestFirst.get(rank);
      int source = idlestFirst.get(count - 1 - rank);
      double imbalance = utilizations[source] - utilizations[target];
      if (imbalance > MIN_IMBALANCE) {
        moves.add(new Move(source, target, imbalance / 2 / utilizations[source]));
      }
    }
    return moves;
  }

  private int computeActiveCount(double totalUtilization) {
    int count = activeCount;
    lowSampleCount =
        totalUtilization < (count - 1) * REDUCED_UTILIZATION
            ? lowSampleCount + 1
            : Math.max(0, lowSampleCount - 2);
    if (lowSampleCount == SAMPLES_BEFORE_REDUCTION) {
      lowSampleCount = 0;
      return count - 1;
    }
    return Math.clamp(
        (long) Math.ceil(totalUtilization / MAX_UTILIZATION), count, lastCpuTimesNs.length);
  }
}
