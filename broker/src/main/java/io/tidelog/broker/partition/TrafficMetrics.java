package io.tidelog.broker.partition;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.broker.network.ClientState;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.auth.KafkaPrincipal;

/** Counts Produce and Fetch traffic. Thread-safe, except where a method says otherwise. */
public final class TrafficMetrics {
  private static final String OTHER_PRINCIPALS = "other";

  private final Map<String, TrafficCounters> countersByPrincipal = new ConcurrentHashMap<>();
  private final Counter errors;
  private final Counter produceRequestCount;
  private final Counter batchCount;
  private final Counter bytesIn;
  private final Counter fetchResponseCount;
  private final Counter bytesOut;
  private final Counter coldBytesOut;
  private final LatencyHistogram produceLatency;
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
    produceLatency =
        new LatencyHistogram(
            "tidelog_produce_latency_seconds",
            "Time from parsing a Produce request to the outcome of its WAL write");
    registry.register(produceLatency);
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

  public void recordColdBytes(int sizeBytes) {
    coldBytesOut.inc(sizeBytes);
  }

  /** Call it on the log's thread. */
  public void recordProduceLatency(long latencyNs) {
    produceLatency.recordLatency(latencyNs);
    produceLatencyListener.accept(latencyNs);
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
