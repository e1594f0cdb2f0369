package io.tidelog.broker.diagnostics;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBucket;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Label;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.tidelog.broker.diagnostics.Diagnostics.Latency;
import io.tidelog.broker.diagnostics.Diagnostics.Operation;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.RpcMethod;
import io.tidelog.rpc.RpcServer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Samples a node's counters every few seconds, so that one call can tell what is busy or slow now.
 * Thread-safe.
 */
public final class DiagnosticsService implements AutoCloseable {
  /** Release 0.3.0 lacks it. */
  public static final RpcMethod<Void, Diagnostics> GET_DIAGNOSTICS =
      new RpcMethod<>("inspection.getDiagnostics", Void.class, Diagnostics.class);

  private static final Logger LOG = LoggerFactory.getLogger(DiagnosticsService.class);
  private static final long INTERVAL_MS = 5000;
  private static final int EXPORTED_CLIENT_COUNT = 10;
  private static final Map<String, Operation> OPERATION_BY_METRIC =
      Arrays.stream(Operation.values())
          .collect(Collectors.toUnmodifiableMap(Operation::getMetricName, operation -> operation));

  private record Series(Operation operation, String detail) {}

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("diagnostics").daemon().factory());
  private final PrometheusRegistry registry;
  private final ClientTraffic clients;
  private final RebalanceHistory rebalances;
  private final @Nullable TimedVolumeHost volumes;
  private final ZoneTraffic zones;

  // Confined to the thread.
  private final ArrayDeque<Map<Series, Latency>> samples = new ArrayDeque<>(List.of(Map.of()));
  private long sampleTimeNs = System.nanoTime();

  /** {@code volumes} is null on a reader. */
  public DiagnosticsService(
      Settings settings,
      ClientTraffic clients,
      RebalanceHistory rebalances,
      @Nullable TimedVolumeHost volumes,
      RpcServer server,
      PrometheusRegistry registry) {
    this.registry = registry;
    this.clients = clients;
    this.rebalances = rebalances;
    this.volumes = volumes;
    zones = new ZoneTraffic(settings, registry);
    clients.setZones(zones);
    GaugeWithCallback.builder()
        .name("tidelog_client_bytes_per_second")
        .help("Produced and fetched bytes of the 10 busiest clients, over the last 10 s")
        .labelNames("client_id", "principal", "address")
        .callback(
            callback ->
                clients.getRecentRates().stream()
                    .limit(EXPORTED_CLIENT_COUNT)
                    .forEach(
                        rate ->
                            callback.call(
                                rate.sumByteRates(),
                                rate.client().clientId(),
                                rate.client().principal(),
                                rate.client().address())))
        .register(registry);
    server.addHandler(
        GET_DIAGNOSTICS, _ -> CompletableFuture.supplyAsync(this::describeNode, thread));
    var _ =
        thread.scheduleWithFixedDelay(
            this::takeSample, INTERVAL_MS, INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private void takeSample() {
    try {
      long nowNs = System.nanoTime();
      clients.finishInterval(nowNs - sampleTimeNs);
      if (volumes != null) {
        volumes.collectBytes(zones);
      }
      zones.finishInterval(nowNs - sampleTimeNs);
      sampleTimeNs = nowNs;
      samples.add(readHistograms());
      if (samples.size() > Diagnostics.LATENCY_WINDOW_MS / INTERVAL_MS) {
        samples.removeFirst();
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      // The executor would otherwise cancel all further samples.
      LOG.warn("A sample of the diagnostics failed", e);
    }
  }

  private Diagnostics describeNode() {
    Map<Series, Latency> latencies = readHistograms();
    samples
        .getFirst()
        .forEach(
            (series, old) ->
                latencies.computeIfPresent(series, (_, current) -> current.addCounts(old, -1)));
    return new Diagnostics(
        clients.getRecentRates(),
        latencies.values().stream().filter(latency -> latency.sumCounts() > 0).toList(),
        volumes == null ? List.of() : volumes.describeStalls(System.nanoTime()),
        zones.getRecentRates(),
        rebalances.listRecent());
  }

  private Map<Series, Latency> readHistograms() {
    Map<Series, Latency> latencies = new LinkedHashMap<>();
    for (MetricSnapshot metric : registry.scrape(OPERATION_BY_METRIC::containsKey)) {
      Operation operation = OPERATION_BY_METRIC.get(metric.getMetadata().getPrometheusName());
      if (operation != null && metric instanceof HistogramSnapshot histogram) {
        for (HistogramSnapshot.HistogramDataPointSnapshot point : histogram.getDataPoints()) {
          String detail =
              point.getLabels().stream().map(Label::getValue).collect(Collectors.joining(" for "));
          ClassicHistogramBuckets buckets = point.getClassicBuckets();
          latencies.put(
              new Series(operation, detail),
              new Latency(
                  operation,
                  detail,
                  buckets.stream()
                      .map(bucket -> Math.rint(1e6 * bucket.getUpperBound()) / 1e3)
                      .toList(),
                  buckets.stream().map(ClassicHistogramBucket::getCount).toList()));
        }
      }
    }
    return latencies;
  }
}
