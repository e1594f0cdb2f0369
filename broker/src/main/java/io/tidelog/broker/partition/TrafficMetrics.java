package io.tidelog.broker.partition;

import static java.util.Objects.requireNonNull;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Labels;
import io.tidelog.broker.diagnostics.ClientCounters;
import io.tidelog.broker.diagnostics.ClientTraffic;
import io.tidelog.broker.diagnostics.Diagnostics;
import io.tidelog.broker.diagnostics.LatencyHistogram;
import io.tidelog.broker.network.ClientState;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;

/** Counts Produce and Fetch traffic. Thread-safe, except where a method says otherwise. */
public final class TrafficMetrics {
  private static final String OTHER_PRINCIPALS = "other";
  private static final int FETCH_SAMPLING_PERIOD = 16;
  private static final double[] LATENCY_BOUNDS_MS = {
    0.5, 1, 1.5, 2, 3, 4, 5, 6, 8, 10, 12, 15, 20, 30, 50, 100, 250, 500, 1000, 2500, 5000, 30_000
  };
  private static final double[] STAGE_BOUNDS_MS = {
    0.003, 0.01, 0.02, 0.05, 0.1, 0.2, 0.35, 0.5, 0.75, 1, 1.5, 2, 2.5, 3, 4, 5, 7, 10, 20, 50, 250,
    1000
  };

  private final Map<String, TrafficCounters> countersByPrincipal = new ConcurrentHashMap<>();
  private final PartitionDirectory directory;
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
  private final LongConsumer lagGrowthListener;
  private final LatencyHistogram emptyFetchLatency = createFetchHistogram("empty");
  private final LatencyHistogram hotFetchLatency = createFetchHistogram("hot");
  private final LatencyHistogram coldFetchLatency = createFetchHistogram("cold");
  private final ClientTraffic clients = new ClientTraffic(this::addPrincipalTraffic);

  public TrafficMetrics(
      PrometheusRegistry registry,
      PartitionDirectory directory,
      LongConsumer produceLatencyListener,
      LongConsumer lagGrowthListener) {
    this.lagGrowthListener = lagGrowthListener;
    this.directory = directory;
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
            () -> List.of(produceLatency)));
    registry.register(
        new LatencyHistogram.Family(
            Diagnostics.Operation.FETCH.getMetricName(),
            "Time from the start of a Fetch request to its response, with its wait for records, for one request in 16 and each cold one",
            () -> List.of(emptyFetchLatency, hotFetchLatency, coldFetchLatency)));
    for (ProduceStage stage : ProduceStage.values()) {
      histogramByStage.put(
          stage, new LatencyHistogram(Labels.of("stage", stage.getLabel()), STAGE_BOUNDS_MS));
    }
    registry.register(
        new LatencyHistogram.Family(
            ProduceStage.METRIC_NAME,
            "Time in each stage, for a sample of the Produce requests",
            histogramByStage::values));
    registry.register(
        new TrafficBreakdown("topic", () -> directory.getTopics().getCountersByName()));
    registry.register(new TrafficBreakdown("principal", this::collectPrincipalCounters));
  }

  /** Returns the counters of one connection, which only its network loop may write. */
  public ClientCounters getClientCounters(ClientState client) {
    return clients.getCounters(client);
  }

  public ClientTraffic getClientTraffic() {
    return clients;
  }

  public void recordAppends(int requestCount, int appendedBatchCount, long sizeBytes) {
    produceRequestCount.inc(requestCount);
    batchCount.inc(appendedBatchCount);
    bytesIn.inc(sizeBytes);
  }

  public void recordFetch(int sizeBytes, ClientCounters clientCounters) {
    clientCounters.recordFetch(sizeBytes);
    fetchResponseCount.inc();
    bytesOut.inc(sizeBytes);
  }

  /** Counts a topic's part of a response, for a caller without its {@link WireTopic}. */
  public void recordTopicFetch(Uuid topicId, int sizeBytes) {
    WireTopic topic =
        directory
            .getTopics()
            .findById(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits());
    if (topic != null) {
      topic.getCounters().recordFetch(sizeBytes);
    }
  }

  /** Follows {@link #recordFetch}. */
  public void recordFetchLatency(
      ClientCounters clientCounters, long latencyNs, boolean hasRecords, boolean cold) {
    if (cold || clientCounters.getFetchCount() % FETCH_SAMPLING_PERIOD == 1) {
      (cold ? coldFetchLatency : hasRecords ? hotFetchLatency : emptyFetchLatency)
          .recordLatencyAtomically(latencyNs);
    }
  }

  public long getFetchedBytes() {
    return bytesOut.getLongValue();
  }

  public void recordColdBytes(int sizeBytes) {
    coldBytesOut.inc(sizeBytes);
  }

  /** Reports what was appended to a partition of one consumer that gets cold records. */
  public void recordLagGrowth(long sizeBytes) {
    lagGrowthListener.accept(sizeBytes);
  }

  /** Call it on the log's thread. */
  public void recordProduceLatency(long latencyNs) {
    produceLatency.recordLatency(latencyNs);
    produceLatencyListener.accept(latencyNs);
  }

  public void recordProduceStage(ProduceStage stage, long durationNs) {
    requireNonNull(histogramByStage.get(stage)).recordLatencyAtomically(durationNs);
  }

  public void recordError(Errors error, WireTopic topic, ClientCounters clientCounters) {
    topic.getCounters().errorCount.increment();
    clientCounters.recordError();
    errors.labelValues(error.name()).inc();
  }

  private Map<String, TrafficCounters> collectPrincipalCounters() {
    clients.collectCounters();
    return countersByPrincipal;
  }

  /** Principals beyond the limit share one set of counters. */
  private void addPrincipalTraffic(
      String principal,
      long producedBytes,
      long producedRecordCount,
      long fetchedBytes,
      long errorCount) {
    boolean listed =
        countersByPrincipal.size() < TrafficBreakdown.MAX_SERIES_COUNT - 1
            || countersByPrincipal.containsKey(principal);
    TrafficCounters counters =
        countersByPrincipal.computeIfAbsent(
            listed ? principal : OTHER_PRINCIPALS, _ -> new TrafficCounters());
    counters.recordProduce(producedBytes, producedRecordCount);
    counters.recordFetch(fetchedBytes);
    counters.errorCount.add(errorCount);
  }

  private static LatencyHistogram createFetchHistogram(String source) {
    return new LatencyHistogram(Labels.of("source", source), LATENCY_BOUNDS_MS);
  }

  private static Counter.Builder createBuilder(String name, String help) {
    return Counter.builder().name(name).help(help).withoutExemplars();
  }
}
