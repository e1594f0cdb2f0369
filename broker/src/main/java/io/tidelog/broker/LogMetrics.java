package io.tidelog.broker;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.log.BrokerLog;
import io.tidelog.log.LogEvent;
import io.tidelog.log.LogStatistics;
import java.util.Locale;
import java.util.function.ToLongFunction;

/** Exposes the statistics and the event counts of a log. */
final class LogMetrics {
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
    metrics.addEventCounter();
  }

  private void addGauge(String name, String help, ToLongFunction<LogStatistics> getValue) {
    GaugeWithCallback.builder()
        .name("tidelog_log_" + name)
        .help(help)
        .callback(
            callback -> callback.call((double) getValue.applyAsLong(log.getRecentStatistics())))
        .register(registry);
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
