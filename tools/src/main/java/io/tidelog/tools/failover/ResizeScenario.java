package io.tidelog.tools.failover;

import io.tidelog.cli.admin.Polling;
import io.tidelog.metadata.model.ClusterStatus.BrokerStatus;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.tools.harness.ClusterHarness;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Grows the fleet with new processes, and shrinks it back. */
record ResizeScenario(ScenarioOptions options) implements Scenario {
  private static final double TOLERANCE = 0.1;

  /** A rate of one second has more noise than the tolerance. */
  private static final int WINDOW_SECONDS = 10;

  private static final Duration BALANCE_TIMEOUT = Duration.ofSeconds(90);

  private record Sample(long timeNs, List<BrokerStatus> brokers) {}

  @Override
  public Map<String, String> getSettings() {
    return Map.of("wal.capacity.bytes", "268435456", "cache.hot.bytes", "33554432");
  }

  /**
   * Few requests, because one volume service on this machine takes the writes of every broker. No
   * periodic commits, because at this low rate their one partition would exceed a broker's share.
   */
  @Override
  public String getLoadArguments() {
    return "--warmup 15 --duration 120 --client light --groups 1 --idle-producers 0 --producers 2 --commit-interval-ms 3600000 --linger-ms 100 --light-fetch-interval-ms 100";
  }

  @Override
  public void runEvent(ClusterHarness harness, Figures figures) {
    resizeFleet(harness, options.peakBrokerCount, "grow", figures);
    resizeFleet(harness, options.brokerCount, "shrink", figures);
  }

  private static void resizeFleet(
      ClusterHarness harness, int brokerCount, String name, Figures figures) {
    Map<Integer, Long> internalCounts = countInternalPartitions(harness.getAdmin().fetchView());
    long startTimeNs = System.nanoTime();
    harness.getCluster().scaleBrokers(brokerCount);
    figures.addFigure(name + ": `scale` returns, s", (System.nanoTime() - startTimeNs) / 1e9);
    Deque<Sample> window = new ArrayDeque<>();
    double partitionDeviation;
    double byteDeviation;
    do {
      window.addLast(sampleBrokers(harness));
      if (window.size() > WINDOW_SECONDS) {
        window.removeFirst();
      }
      partitionDeviation =
          computeDeviation(
              List.of(window.getFirst()),
              status ->
                  status.partitionCount()
                      - internalCounts.getOrDefault(status.broker().brokerId(), 0L));
      byteDeviation = computeDeviation(window, BrokerStatus::bytesInPerSecond);
      Polling.sleepFor(Duration.ofSeconds(1));
    } while (window.size() < WINDOW_SECONDS
        || (Math.max(partitionDeviation, byteDeviation) > TOLERANCE
            && window.getFirst().timeNs() - startTimeNs < BALANCE_TIMEOUT.toNanos()));
    figures.addFigure(name + ": balanced, s", (window.getFirst().timeNs() - startTimeNs) / 1e9);
    figures.addFigure(name + ": deviation of partitions, %", 100 * partitionDeviation);
    figures.addFigure(name + ": deviation of bytes in, %", 100 * byteDeviation);
    figures.addFigure(
        name + ": deviation of batches, %",
        100 * computeDeviation(window, BrokerStatus::batchesPerSecond));
  }

  /** Returns the counts by broker id. A resize does not move these partitions. */
  private static Map<Integer, Long> countInternalPartitions(ClusterView view) {
    return view.streamVisibleTopics()
        .filter(topic -> topic.topic().isInternal())
        .flatMap(topic -> topic.partitions().stream())
        .collect(Collectors.groupingBy(view::getLeaderId, Collectors.counting()));
  }

  private static Sample sampleBrokers(ClusterHarness harness) {
    return new Sample(
        System.nanoTime(),
        harness.getAdmin().describeCluster().brokers().stream()
            .filter(status -> status.broker().isRunning())
            .toList());
  }

  /** Returns the largest difference between a broker's sum and the mean, relative to the mean. */
  private static double computeDeviation(
      Collection<Sample> samples, ToLongFunction<BrokerStatus> getValue) {
    LongSummaryStatistics sums =
        samples.stream()
            .flatMap(sample -> sample.brokers().stream())
            .collect(
                Collectors.groupingBy(
                    status -> status.broker().brokerId(), Collectors.summingLong(getValue)))
            .values()
            .stream()
            .collect(Collectors.summarizingLong(Long::longValue));
    return Math.max(sums.getMax() / sums.getAverage() - 1, 1 - sums.getMin() / sums.getAverage());
  }
}
