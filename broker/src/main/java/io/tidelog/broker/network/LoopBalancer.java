package io.tidelog.broker.network;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Decides how many network loops serve connections, and evens out their load. Each active loop
 * costs wake-ups and cache misses, whereas a busy one adds latency. From three loops on, the first
 * runs only the log, because each step of a commit would otherwise wait for its pass over the
 * sockets. Confined to one thread, except where a method says otherwise.
 */
final class LoopBalancer {
  /** A part of one loop's work that another is to take. */
  record Move(int sourceIndex, int targetIndex, double fraction) {}

  static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A loop asks for a sample whenever it has been busy for this long. */
  static final long BUSY_REPORT_NS = TimeUnit.MILLISECONDS.toNanos(40);

  /** A sample ends early if a loop has been saturated for this long. */
  private static final long SATURATION_TIME_NS = TimeUnit.MILLISECONDS.toNanos(75);

  private static final double SATURATED_UTILIZATION = 0.95;

  private static final double MAX_SINGLE_UTILIZATION = 0.7;
  private static final double MAX_MEAN_UTILIZATION = 0.6;

  /** A loop is removed only if the others could take this multiple of the load. */
  private static final double REDUCTION_HEADROOM = 1.08;

  private static final int MAX_SHARED_COUNT = 2;

  /** The log's part of all work, as long as it cannot be measured on a loop of its own. */
  private static final double LOG_FRACTION = 0.2;

  private static final double MIN_IMBALANCE = 0.15;
  private static final int SAMPLES_BEFORE_REDUCTION = 8;

  private final long[] lastBusyTimesNs;
  private long lastTimeNs;
  private boolean sampled;
  private int lowSampleCount;
  private volatile int activeCount = 1;

  LoopBalancer(int loopCount) {
    lastBusyTimesNs = new long[loopCount];
  }

  /** Returns how many loops, from the first, are in use. Thread-safe. */
  int getActiveCount() {
    return activeCount;
  }

  /** Returns the index of the loop for a new connection. Thread-safe. */
  int selectLoop() {
    int count = activeCount;
    return ThreadLocalRandom.current().nextInt(getFirstServingIndex(count), count);
  }

  /**
   * Takes each loop's total busy time at {@code nowNs}. Plans nothing before a sample has ended.
   */
  List<Move> planMoves(long[] busyTimesNs, long nowNs) {
    if (sampled && !isSampleComplete(busyTimesNs, nowNs - lastTimeNs)) {
      return List.of();
    }
    var utilizations = new double[busyTimesNs.length];
    for (int index = 0; index < busyTimesNs.length; index++) {
      utilizations[index] =
          sampled
              ? (double) (busyTimesNs[index] - lastBusyTimesNs[index])
                  / (double) (nowNs - lastTimeNs)
              : 0;
      lastBusyTimesNs[index] = busyTimesNs[index];
    }
    sampled = true;
    lastTimeNs = nowNs;
    int count = computeActiveCount(utilizations);
    activeCount = count;
    List<Integer> idlestFirst =
        IntStream.range(getFirstServingIndex(count), count)
            .boxed()
            .sorted(Comparator.comparingDouble(index -> utilizations[index]))
            .toList();
    List<Move> moves = new ArrayList<>();
    int servingCount = idlestFirst.size();
    for (int index = 0; index < utilizations.length; index++) {
      for (int rank = 0; rank < servingCount && !idlestFirst.contains(index); rank++) {
        moves.add(new Move(index, idlestFirst.get(rank), 1.0 / (servingCount - rank)));
      }
    }
    for (int rank = 0; rank < servingCount / 2; rank++) {
      int target = idlestFirst.get(rank);
      int source = idlestFirst.get(servingCount - 1 - rank);
      double imbalance = utilizations[source] - utilizations[target];
      if (imbalance > MIN_IMBALANCE) {
        moves.add(new Move(source, target, imbalance / 2 / utilizations[source]));
      }
    }
    return moves;
  }

  private boolean isSampleComplete(long[] busyTimesNs, long elapsedNs) {
    long maxBusyNs = 0;
    for (int index = 0; index < busyTimesNs.length; index++) {
      maxBusyNs = Math.max(maxBusyNs, busyTimesNs[index] - lastBusyTimesNs[index]);
    }
    return elapsedNs >= SAMPLE_INTERVAL_NS
        || (elapsedNs >= SATURATION_TIME_NS
            && (double) maxBusyNs >= SATURATED_UTILIZATION * (double) elapsedNs);
  }

  private static int getFirstServingIndex(int count) {
    return count > MAX_SHARED_COUNT ? 1 : 0;
  }

  /** Returns the loops that {@code factor} times the current load needs. */
  private long computeRequiredCount(double[] utilizations, double factor) {
    double total = factor * Arrays.stream(utilizations).sum();
    if (total <= MAX_SHARED_COUNT * MAX_MEAN_UTILIZATION) {
      return total <= MAX_SINGLE_UTILIZATION ? 1 : MAX_SHARED_COUNT;
    }
    double logUtilization =
        activeCount > MAX_SHARED_COUNT ? factor * utilizations[0] : LOG_FRACTION * total;
    return 1
        + Math.max(
            MAX_SHARED_COUNT, (long) Math.ceil((total - logUtilization) / MAX_MEAN_UTILIZATION));
  }

  private int computeActiveCount(double[] utilizations) {
    int count = activeCount;
    lowSampleCount =
        computeRequiredCount(utilizations, REDUCTION_HEADROOM) < count
            ? lowSampleCount + 1
            : Math.max(0, lowSampleCount - 2);
    if (lowSampleCount == SAMPLES_BEFORE_REDUCTION) {
      lowSampleCount = 0;
      return count - 1;
    }
    return Math.clamp(computeRequiredCount(utilizations, 1), count, lastBusyTimesNs.length);
  }
}
