package io.tidelog.broker.partition;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.apache.kafka.common.protocol.Errors;

/** Counts Produce and Fetch traffic. The counters are guarded by the log's lock. */
public final class TrafficMetrics {
  private final Object lock;
  private final PrometheusRegistry registry;
  private final Counter errors;
  private final LatencyHistogram produceLatency;
  private final LongConsumer produceLatencyListener;
  private long produceRequestCount;
  private long batchCount;
  private long bytesIn;
  private long fetchResponseCount;
  private long bytesOut;
  private long coldBytesOut;

  public TrafficMetrics(
      Object lock, PrometheusRegistry registry, LongConsumer produceLatencyListener) {
    this.produceLatencyListener = produceLatencyListener;
    this.lock = lock;
    this.registry = registry;
    errors =
        Counter.builder()
            .name("tidelog_partition_errors_total")
            .help("Partitions that got an error in a Produce or Fetch response")
            .labelNames("error")
            .withoutExemplars()
            .register(registry);
    registerCounter(
        "tidelog_produce_requests_total",
        "Produce requests that appended a batch",
        () -> produceRequestCount);
    registerCounter(
        "tidelog_produce_batches_total", "Batches accepted from producers", () -> batchCount);
    registerCounter(
        "tidelog_produce_bytes_total",
        "Bytes of the batches accepted from producers",
        () -> bytesIn);
    registerCounter("tidelog_fetch_responses_total", "Fetch responses", () -> fetchResponseCount);
    registerCounter(
        "tidelog_fetch_bytes_total", "Bytes of the batches sent to consumers", () -> bytesOut);
    registerCounter(
        "tidelog_fetch_cold_bytes_total",
        "The part of the bytes sent to consumers that missed the hot cache",
        () -> coldBytesOut);
    produceLatency =
        new LatencyHistogram(
            lock,
            "tidelog_produce_latency_seconds",
            "Time from parsing a Produce request to the outcome of its WAL write");
    registry.register(produceLatency);
  }

  public void recordAppends(int appendedBatchCount, int sizeBytes) {
    produceRequestCount += Integer.signum(appendedBatchCount);
    batchCount += appendedBatchCount;
    bytesIn += sizeBytes;
  }

  public void recordFetch(int sizeBytes) {
    fetchResponseCount++;
    bytesOut += sizeBytes;
  }

  public void recordColdBytes(int sizeBytes) {
    coldBytesOut += sizeBytes;
  }

  public void recordProduceLatency(long latencyNs) {
    produceLatency.recordLatency(latencyNs);
    produceLatencyListener.accept(latencyNs);
  }

  /** Needs no lock. */
  public void recordError(Errors error) {
    errors.labelValues(error.name()).inc();
  }

  private void registerCounter(String name, String help, LongSupplier value) {
    CounterWithCallback.builder()
        .name(name)
        .help(help)
        .callback(
            callback -> {
              synchronized (lock) {
                callback.call((double) value.getAsLong());
              }
            })
        .register(registry);
  }
}
