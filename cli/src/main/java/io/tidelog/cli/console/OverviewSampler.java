package io.tidelog.cli.console;

import static java.util.Objects.requireNonNull;

import io.tidelog.cli.health.HealthSample;
import io.tidelog.cli.health.Problem;
import io.tidelog.cli.health.ProblemFinder;
import io.tidelog.cli.http.MetricSamples;
import io.tidelog.cli.status.StatusCollector;
import io.tidelog.cli.status.StatusReport;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.ClusterStatus.BrokerStatus;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Samples the brokers on request, and keeps the last five minutes. Nothing runs while no page is
 * open. Thread-safe: its only entry point holds the monitor.
 */
final class OverviewSampler {
  /** Slightly below the page's polling interval. More pages share samples and add no load. */
  private static final long MIN_INTERVAL_MS = 900;

  /** An average over a longer interval would not describe the present. */
  private static final long MAX_INTERVAL_MS = 10_000;

  private static final long HISTORY_MS = 300_000;
  private static final long COST_WINDOW_MS = 60_000;

  /**
   * {@code totals} is null, and the lists after it are empty, if no leader answered.
   *
   * @param hasCurrentSample whether every running broker has rates, which the last sample sums
   */
  record Overview(
      long timeMs,
      List<Problem> problems,
      List<HealthSample.ServiceStatus> services,
      List<HealthSample.LinkSummary> links,
      StatusReport.@Nullable Totals totals,
      List<BrokerRow> brokers,
      List<ClusterStatus.Event> events,
      List<TrafficSample> samples,
      boolean hasCurrentSample,
      @Nullable Double costUsdPerHour) {}

  record BrokerRow(
      int id,
      StatusReport.State state,
      String address,
      int partitionCount,
      @Nullable Long bytesInPerSecond,
      @Nullable Long bytesOutPerSecond,
      @Nullable Double produceP99Ms,
      @Nullable Double walUsedFraction,
      @Nullable Long unuploadedBytes) {}

  private final ConsoleBackend backend;
  private final InstantSource clock;
  private final Deque<TrafficSample> samples = new ArrayDeque<>();
  private Map<Integer, MetricSamples> previousMetrics = Map.of();
  private Map<Integer, Long> previousScrapeTimesNs = Map.of();
  private @Nullable Overview latest;

  OverviewSampler(ConsoleBackend backend, InstantSource clock) {
    this.backend = backend;
    this.clock = clock;
  }

  synchronized Overview getOverview() {
    if (latest != null && Math.abs(clock.millis() - latest.timeMs()) < MIN_INTERVAL_MS) {
      return latest;
    }
    HealthSample health = backend.sampleHealth();
    List<Problem> problems = ProblemFinder.findProblems(health, true);
    long nowMs = clock.millis();
    Map<Integer, MetricSamples> rates = sampleRates(health);
    ClusterStatus status = health.cluster();
    if (status == null) {
      latest =
          new Overview(
              nowMs,
              problems,
              health.services(),
              health.listLinks(),
              null,
              List.of(),
              List.of(),
              List.of(),
              false,
              null);
      return latest;
    }
    boolean hasCurrentSample =
        !rates.isEmpty()
            && status.brokers().stream()
                .map(BrokerStatus::broker)
                .allMatch(broker -> !broker.isRunning() || rates.containsKey(broker.brokerId()));
    if (hasCurrentSample) {
      samples.add(TrafficSample.of(nowMs, MetricSamples.sumAll(rates.values())));
    }
    samples.removeIf(sample -> sample.timeMs() < nowMs - HISTORY_MS || sample.timeMs() > nowMs);
    List<BrokerRow> rows =
        status.brokers().stream()
            .map(broker -> createRow(broker, rates.get(broker.broker().brokerId()), health))
            .toList();
    var cost =
        samples.stream()
            .filter(sample -> sample.timeMs() >= nowMs - COST_WINDOW_MS)
            .mapToDouble(TrafficSample::computeCostUsdPerHour)
            .average();
    latest =
        new Overview(
            nowMs,
            problems,
            health.services(),
            health.listLinks(),
            StatusReport.Totals.of(status),
            rows,
            status.events(),
            List.copyOf(samples),
            hasCurrentSample,
            hasCurrentSample ? cost.getAsDouble() : null);
    return latest;
  }

  private Map<Integer, MetricSamples> sampleRates(HealthSample health) {
    Map<Integer, MetricSamples> rates = new HashMap<>();
    for (var scrape : health.metricsByBrokerId().entrySet()) {
      int brokerId = scrape.getKey();
      long timeNs = requireNonNull(health.scrapeTimeNsByBrokerId().get(brokerId));
      double intervalMs = (timeNs - previousScrapeTimesNs.getOrDefault(brokerId, timeNs)) / 1e6;
      MetricSamples previous = previousMetrics.get(brokerId);
      if (previous != null && intervalMs > 0 && intervalMs <= MAX_INTERVAL_MS) {
        rates.put(brokerId, scrape.getValue().computeRates(previous, intervalMs / 1000));
      }
    }
    previousMetrics = health.metricsByBrokerId();
    previousScrapeTimesNs = health.scrapeTimeNsByBrokerId();
    return rates;
  }

  private static BrokerRow createRow(
      BrokerStatus status, @Nullable MetricSamples rates, HealthSample health) {
    MetricSamples metrics = health.metricsByBrokerId().get(status.broker().brokerId());
    TrafficSample traffic = rates == null ? null : TrafficSample.of(0, rates);
    // The data ring is smaller than the volume, whose size is all that the controller knows.
    double walCapacityBytes =
        metrics == null ? 0 : metrics.getSum("tidelog_log_wal_capacity_bytes");
    return new BrokerRow(
        status.broker().brokerId(),
        metrics == null && status.broker().isRunning()
            ? StatusReport.State.UNRESPONSIVE
            : StatusCollector.getState(status),
        status.broker().kafkaAddress().toString(),
        status.partitionCount(),
        traffic == null ? null : Math.round(traffic.bytesInPerSecond()),
        traffic == null ? null : Math.round(traffic.bytesOutPerSecond()),
        traffic == null ? null : traffic.produceP99Ms(),
        metrics == null || walCapacityBytes == 0
            ? null
            : metrics.getSum("tidelog_log_wal_used_bytes") / walCapacityBytes,
        metrics == null ? null : health.getUnuploadedBytes(status));
  }
}
