package io.tidelog.broker;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tidelog.log.BrokerLog;
import io.tidelog.log.LogEvent;
import io.tidelog.log.LogStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/** Exposes the statistics and the event counts of a log. */
final class LogMetrics implements MultiCollector {
  private record Gauge(String name, String help, ToLongFunction<LogStatistics> getValue) {}

  /**
   * After this time a scrape reports the statistics of the last second, instead of current ones.
   */
  private static final long TIMEOUT_MS = 200;

  private final List<Gauge> gauges = new ArrayList<>();
  private final BrokerLog log;
  private final PrometheusRegistry registry;

  private LogMetrics(BrokerLog log, PrometheusRegistry registry) {
    this.log = log;
    this.registry = registry;
  }

  static void registerMetrics(BrokerLog log, PrometheusRegistry registry) {
    var metrics = new LogMetrics(log, registry);
    metrics.addGauge(
        "partitions", "Partitions that the broker owns", LogStatistics::partitionCount);
    metrics.addGauge(
        "held_wals", "WALs that the broker writes or recovers", LogStatistics::heldWalCount);
    metrics.addGauge(
        "unuploaded_bytes",
        "Record bytes in the held WALs that are not yet in objects",
        LogStatistics::unuploadedBytes);
    metrics.addGauge(
        "wal_used_bytes",
        "Bytes of the broker's own WAL that cannot be overwritten",
        LogStatistics::walUsedBytes);
    metrics.addGauge(
        "wal_capacity_bytes",
        "Bytes of the broker's own WAL that can hold records",
        LogStatistics::walCapacityBytes);
    metrics.addGauge(
        "state_bytes",
        "Size of the partition states, mostly producer entries",
        LogStatistics::stateBytes);
    metrics.addGauge(
        "charged_bytes",
        "Memory held by readers, flushes and recoveries of WALs",
        LogStatistics::chargedBytes);
    metrics.addGauge(
        "corrupt_wals",
        "WALs that the broker cannot recover or upload because of damage",
        _ -> log.countCorruptWals());
    metrics.addGauge(
        "state_full",
        "1 if a limit on state has refused a producer, a transactional id, a transaction, a group member or an offset in the last minute",
        _ -> log.hasRecentStateRefusal() ? 1 : 0);
    registry.register(metrics);
    metrics.addEventCounter();
  }

  @Override
  public List<String> getPrometheusNames() {
    return gauges.stream().map(Gauge::name).toList();
  }

  @Override
  public MetricSnapshots collect() {
    LogStatistics statistics =
        CompletableFuture.supplyAsync(log::getStatistics, log.getScheduler())
            .completeOnTimeout(log.getRecentStatistics(), TIMEOUT_MS, TimeUnit.MILLISECONDS)
            .join();
    return new MetricSnapshots(
        gauges.stream()
            .<MetricSnapshot>map(
                gauge ->
                    GaugeSnapshot.builder()
                        .name(gauge.name())
                        .help(gauge.help())
                        .dataPoint(
                            GaugeSnapshot.GaugeDataPointSnapshot.builder()
                                .value((double) gauge.getValue().applyAsLong(statistics))
                                .build())
                        .build())
            .toList());
  }

  private void addGauge(String name, String help, ToLongFunction<LogStatistics> getValue) {
    gauges.add(new Gauge("tidelog_log_" + name, help, getValue));
  }

  private void addEventCounter() {
    CounterWithCallback.builder()
        .name("tidelog_log_events")
        .help("Group commits, uploads, handoffs and WAL failures")
        .labelNames("event")
        .callback(
            callback -> {
              for (LogEvent event : LogEvent.values()) {
                callback.call(
                    (double) log.getEventCount(event), event.name().toLowerCase(Locale.ROOT));
              }
            })
        .register(registry);
  }
}
