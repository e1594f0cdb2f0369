package io.tidelog.broker.partition;

import static java.util.Objects.requireNonNull;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Labels;
import io.tidelog.broker.network.ClientState;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.auth.KafkaPrincipal;

/** Counts Produce and Fetch traffic. Thread-safe, except where a method says otherwise. */
public final class TrafficMetrics {
  private static final String OTHER_PRINCIPALS = "other";
  private static final double[] LATENCY_BOUNDS_MS = {
    0.5, 1, 1.5, 2, 3, 4, 5, 6, 8, 10, 12, 15, 20, 30, 50, 100, 250, 500, 1000, 2500, 5000, 30_000
  };
  private static final double[] STAGE_BOUNDS_MS = {
    0.003, 0.01, 0.02, 0.05, 0.1, 0.2, 0.35, 0.5, 0.75, 1, 1.5, 2, 2.5, 3, 4, 5, 7, 10, 20, 50, 250,
    1000
  };

  private final Map<String, TrafficCounters> countersByPrincipal = new ConcurrentHashMap<>();
  private final Counter errors;
  private final Counter produceRequestCount;
  private final Counter batchCount;
  private final Counter bytesIn;
  private final Counter fetchResponseCount;
  private final Counter bytesOut;
  private final Counter coldBytesOut;
  private final LatencyHistogram produceLatency;
  private final Map<ProduceStage, LatencyHistogram> histogramByStage =
      new EnumMap<>(ProduceStage.class);
  private final LongConsumer produceLatencyListener;

  public TrafficMetrics(
      PrometheusRegistry registry,
      PartitionDirectory directory,
      LongConsumer produceLatencyListener) {
    this.produceLatencyListener = produceLatencyListener;
    errors =
        createBuilder(
                "tidelog_partition_errors_total",
                "Partitions that got an error in a Produce or Fetch response")
            .labelNames("error")
            .register(registry);
    produceRequestCount =
        createBuilder("tidelog_produce_requests_total", "Produce requests that appended a batch")
            .register(registry);
    batchCount =
        createBuilder("tidelog_produce_batches_total", "Batches accepted from producers")
            .register(registry);
    bytesIn =
        createBuilder("tidelog_produce_bytes_total", "Bytes of the batches accepted from producers")
            .register(registry);
    fetchResponseCount =
        createBuilder("tidelog_fetch_responses_total", "Fetch responses").register(registry);
    bytesOut =
        createBuilder("tidelog_fetch_bytes_total", "Bytes of the batches sent to consumers")
            .register(registry);
    coldBytesOut =
        createBuilder(
                "tidelog_fetch_cold_bytes_total",
                "The part of the bytes sent to consumers that missed the hot cache")
            .register(registry);
    produceLatency = new LatencyHistogram(Labels.EMPTY, LATENCY_BOUNDS_MS);
    registry.register(
        new LatencyHistogram.Family(
            "tidelog_produce_latency_seconds",
            "Time from parsing a Produce request to the outcome of its WAL write",
            List.of(produceLatency)));
    for (ProduceStage stage : ProduceStage.values()) {
      histogramByStage.put(
          stage, new LatencyHistogram(Labels.of("stage", stage.getLabel()), STAGE_BOUNDS_MS));
    }
    registry.register(
        new LatencyHistogram.Family(
            ProduceStage.METRIC_NAME,
            "Time in each stage, for a sample of the Produce requests",
            histogramByStage.values()));
    registry.register(
        new TrafficBreakdown("topic", () -> directory.getTopics().getCountersByName()));
    registry.register(new TrafficBreakdown("principal", () -> countersByPrincipal));
  }

  /** Returns the counters of an authenticated client. Principals beyond the limit share one set. */
  public TrafficCounters getPrincipalCounters(ClientState client) {
    String name =
        (client.getTenant() instanceof KafkaPrincipal principal
                ? principal
                : KafkaPrincipal.ANONYMOUS)
            .toString();
    boolean listed =
        countersByPrincipal.size() < TrafficBreakdown.MAX_SERIES_COUNT - 1
            || countersByPrincipal.containsKey(name);
    return countersByPrincipal.computeIfAbsent(
        listed ? name : OTHER_PRINCIPALS, _ -> new TrafficCounters());
  }

  public void recordAppends(int requestCount, int appendedBatchCount, long sizeBytes) {
    produceRequestCount.inc(requestCount);
    batchCount.inc(appendedBatchCount);
    bytesIn.inc(sizeBytes);
  }

  public void recordFetch(int sizeBytes, TrafficCounters principalCounters) {
    principalCounters.recordFetch(sizeBytes);
    fetchResponseCount.inc();
    bytesOut.inc(sizeBytes);
  }

  public long getFetchedBytes() {
    return bytesOut.getLongValue();
  }

  public void recordColdBytes(int sizeBytes) {
    coldBytesOut.inc(sizeBytes);
  }

  /** Call it on the log's thread. */
  public void recordProduceLatency(long latencyNs) {
    produceLatency.recordLatency(latencyNs);
    produceLatencyListener.accept(latencyNs);
  }

  public void recordProduceStage(ProduceStage stage, long durationNs) {
    requireNonNull(histogramByStage.get(stage)).recordLatencyAtomically(durationNs);
  }

  public void recordError(Errors error, WireTopic topic, TrafficCounters principalCounters) {
    topic.getCounters().errorCount.increment();
    principalCounters.errorCount.increment();
    errors.labelValues(error.name()).inc();
  }

  private static Counter.Builder createBuilder(String name, String help) {
    return Counter.builder().name(name).help(help).withoutExemplars();
  }
}
