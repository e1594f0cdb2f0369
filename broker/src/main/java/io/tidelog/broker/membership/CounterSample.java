package io.tidelog.broker.membership;

import com.sun.management.OperatingSystemMXBean;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.DataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tidelog.metadata.model.BrokerHealth;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The broker's cumulative counters at {@code timeNs}. They come from its published metrics, so the
 * data path counts nothing twice.
 */
record CounterSample(long timeNs, long cpuTimeNs, MetricSnapshots metrics) {
  private static final OperatingSystemMXBean OPERATING_SYSTEM =
      (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
  private static final String PRODUCE_LATENCY = "tidelog_produce_latency_seconds";
  private static final String FETCH_RESPONSES = "tidelog_fetch_responses";
  private static final String LOG_EVENTS = "tidelog_log_events";
  private static final String PUT_FAILURES = "tidelog_history_consecutive_put_failures";

  static CounterSample takeSample(PrometheusRegistry registry) {
    return new CounterSample(
        System.nanoTime(),
        OPERATING_SYSTEM.getProcessCpuTime(),
        registry.scrape(
            name ->
                Stream.of(PRODUCE_LATENCY, FETCH_RESPONSES, LOG_EVENTS, PUT_FAILURES)
                    .anyMatch(name::startsWith)));
  }

  static long readCpuTimePerCoreNs() {
    return OPERATING_SYSTEM.getProcessCpuTime() / Runtime.getRuntime().availableProcessors();
  }

  /** Returns the rates and latencies since {@code previous}, with the other given measurements. */
  BrokerHealth computeHealth(
      CounterSample previous,
      int taskDelayMs,
      int stealPercent,
      Map<Integer, Integer> roundTripMsByPeerId,
      Set<Integer> unreachablePeerIds,
      ClientPathSampler.ClientPaths clientPaths) {
    double elapsedSeconds = (timeNs - previous.timeNs) / 1e9;
    HistogramDataPointSnapshot latency = getProduceLatency();
    HistogramDataPointSnapshot previousLatency = previous.getProduceLatency();
    long produceCount = latency.getCount() - previousLatency.getCount();
    long fetchCount =
        sumCounter(FETCH_RESPONSES, _ -> true) - previous.sumCounter(FETCH_RESPONSES, _ -> true);
    return new BrokerHealth(
        (int) ((produceCount + fetchCount) / elapsedSeconds),
        (int) (produceCount / elapsedSeconds),
        Math.clamp(
            100
                * (cpuTimeNs - previous.cpuTimeNs)
                / (timeNs - previous.timeNs)
                / Runtime.getRuntime().availableProcessors(),
            0,
            100),
        computeMinLatencyMs(latency.getClassicBuckets(), previousLatency.getClassicBuckets()),
        (int) (1000 * (latency.getSum() - previousLatency.getSum()) / Math.max(1, produceCount)),
        taskDelayMs,
        false,
        sumCounter(LOG_EVENTS, point -> "flush_failed".equals(point.getLabels().get("event"))),
        roundTripMsByPeerId,
        clientPaths.roundTripMsByHash(),
        clientPaths.contactAgeMsByHash(),
        unreachablePeerIds,
        latency.getCount() + sumCounter(FETCH_RESPONSES, _ -> true),
        hasLatestPutFailed() && previous.hasLatestPutFailed(),
        stealPercent);
  }

  private boolean hasLatestPutFailed() {
    return ((GaugeDataPointSnapshot) getDataPoints(PUT_FAILURES).getFirst()).getValue() > 0;
  }

  /** Returns the lower bound of the first bucket whose count has increased, or 0. */
  private static int computeMinLatencyMs(
      ClassicHistogramBuckets buckets, ClassicHistogramBuckets previousBuckets) {
    for (int index = 0; index < buckets.size(); index++) {
      if (buckets.getCount(index) > previousBuckets.getCount(index)) {
        return index == 0 ? 0 : (int) (1000 * buckets.getUpperBound(index - 1));
      }
    }
    return 0;
  }

  private HistogramDataPointSnapshot getProduceLatency() {
    return (HistogramDataPointSnapshot) getDataPoints(PRODUCE_LATENCY).getFirst();
  }

  private long sumCounter(String name, Predicate<DataPointSnapshot> filter) {
    return getDataPoints(name).stream()
        .filter(filter)
        .mapToLong(point -> (long) ((CounterDataPointSnapshot) point).getValue())
        .sum();
  }

  private List<? extends DataPointSnapshot> getDataPoints(String name) {
    return metrics.stream()
        .filter(metric -> metric.getMetadata().getName().equals(name))
        .findAny()
        .orElseThrow(() -> new IllegalStateException("The broker has no metric with name=" + name))
        .getDataPoints();
  }
}
