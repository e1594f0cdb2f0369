package io.tidelog.tools.scenario;

import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The sizes and times of one run. Every count follows from {@code peakBrokerCount} in the
 * proportions of a fleet of 120 brokers. A "second" counts from the start, before {@code timeScale}
 * is applied.
 *
 * @param usesAutoscaler whether the cluster's provisioner resizes the fleet, instead of the
 *     timetable
 */
record Plan(
    int peakBrokerCount,
    double peakMbPerSecond,
    int partitionCount,
    int generatorCount,
    long startTimeMs,
    double timeScale,
    boolean usesAutoscaler) {
  static final int FULL_BROKER_COUNT = 120;
  static final int FULL_PARTITION_COUNT = 40_000;
  static final int MIN_BROKER_COUNT = 5;

  /** The power loss follows the start of the drains, so that the two overlap. */
  static final int POWER_LOSS_SECOND = Phase.POWER_LOSS.getStartSecond() + 1;

  static final int ISOLATION_SECOND = Phase.BACKLOG.getStartSecond() + 30;
  static final int RESUME_SECOND = Phase.FREEZE.getStartSecond() + 20;
  static final int SHRINK_SECOND = Phase.SHRINKING.getStartSecond() + 15;

  Instant getTime(int second) {
    return Instant.ofEpochMilli(startTimeMs + Math.round(1000 * timeScale * second));
  }

  int scaleSeconds(int seconds) {
    return (int) Math.max(1, Math.round(timeScale * seconds));
  }

  /** The brokers with lower ids run throughout. */
  int getTroughBrokerCount() {
    return Math.max(2, peakBrokerCount / 4);
  }

  /** Returns the id of the broker that loses power. */
  int getFailingBrokerId() {
    return getTroughBrokerCount();
  }

  /** Returns 500 at full scale, which is 1.5 times a broker's share. */
  int getFailingPartitionCount() {
    return 3 * partitionCount / (2 * peakBrokerCount);
  }

  int getFrozenBrokerId() {
    return getTroughBrokerCount() + 1;
  }

  List<Integer> listAddedBrokerIds() {
    return IntStream.range(getTroughBrokerCount(), peakBrokerCount).boxed().toList();
  }

  /** Returns the brokers that drain while another loses power. */
  List<Integer> listDrainingBrokerIds() {
    return IntStream.range(peakBrokerCount - Math.max(1, peakBrokerCount / 6), peakBrokerCount)
        .boxed()
        .toList();
  }

  /**
   * Returns the offered rate as a share of the peak. It rises by a constant percentage each second,
   * so that a provisioner's delay overloads the fleet equally at every size.
   */
  double getLoadShare(int second) {
    double warmup = Math.clamp((second + 5) / 25.0, 0, 1);
    double rise = Math.clamp((second - Phase.GROWTH.getStartSecond() - 10) / 140.0, 0, 1);
    double fall = Math.clamp((second - Phase.SHRINKING.getStartSecond() + 5) / 15.0, 0, 1);
    // At a third of the peak, the autoscaler would keep more than a quarter of the brokers.
    double troughShare = usesAutoscaler ? 0.2 : 1 / 3.0;
    return warmup * Math.pow(troughShare, 1 - rise + fall);
  }
}
