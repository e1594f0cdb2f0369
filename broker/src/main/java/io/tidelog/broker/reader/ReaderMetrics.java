package io.tidelog.broker.reader;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.log.remote.RemoteLog;
import java.util.function.DoubleSupplier;

/** The metrics that only a reader has. */
final class ReaderMetrics {
  private ReaderMetrics() {}

  static void registerMetrics(
      PrometheusRegistry registry, RemoteLog log, ReaderSession session, ReaderLoad load) {
    addGauge(registry, "desired_count", "Readers that the load needs", session::getDesiredCount);
    addGauge(
        registry,
        "load_ratio",
        "The higher of this reader's uses of CPU and of reader.capacity.bytes.per.second",
        () -> load.getLoadPercent() / 100.0);
    addGauge(
        registry, "partitions", "Partitions fetched in the last minute", log::getPartitionCount);
    addGauge(registry, "tail_cache_bytes", "Memory of the tail cache", log::getCachedTailBytes);
    addCounter(
        registry, "tail_bytes_total", "Batches received from brokers", log::getReceivedTailBytes);
    addCounter(registry, "polls_total", "Polls of the partitions' owners", log::getPollCount);
  }

  private static void addGauge(
      PrometheusRegistry registry, String name, String help, DoubleSupplier getValue) {
    GaugeWithCallback.builder()
        .name("tidelog_reader_" + name)
        .help(help)
        .callback(callback -> callback.call(getValue.getAsDouble()))
        .register(registry);
  }

  private static void addCounter(
      PrometheusRegistry registry, String name, String help, DoubleSupplier getValue) {
    CounterWithCallback.builder()
        .name("tidelog_reader_" + name)
        .help(help)
        .callback(callback -> callback.call(getValue.getAsDouble()))
        .register(registry);
  }
}
