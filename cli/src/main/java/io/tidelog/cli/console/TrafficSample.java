package io.tidelog.cli.console;

import io.tidelog.cli.http.MetricSamples;
import io.tidelog.cloud.object.RequestPrices;
import org.jspecify.annotations.Nullable;

/** Traffic over one interval. A ratio or a latency is null if the interval had no such request. */
record TrafficSample(
    long timeMs,
    double bytesInPerSecond,
    double bytesOutPerSecond,
    @Nullable Double produceP50Ms,
    @Nullable Double produceP99Ms,
    @Nullable Double hotHitRatio,
    @Nullable Double coldHitRatio,
    double objectWritesPerSecond,
    double objectReadsPerSecond,
    double objectFailuresPerSecond) {
  private static final String LATENCY = "tidelog_produce_latency_seconds";
  private static final String COLD_LOOKUPS = "tidelog_history_cache_lookups_total";
  private static final String OBJECT_REQUESTS = "tidelog_history_object_requests_total";
  private static final String OBJECT_FAILURES = "tidelog_history_object_request_failures_total";

  /** {@code rates} has the increase per second of the brokers' counters. */
  static TrafficSample of(long timeMs, MetricSamples rates) {
    double bytesOut = rates.getSum("tidelog_fetch_bytes_total");
    return new TrafficSample(
        timeMs,
        rates.getSum("tidelog_produce_bytes_total")
            + rates.getSum("tidelog_link_copied_bytes_total"),
        bytesOut,
        getLatencyMs(rates, 0.5),
        getLatencyMs(rates, 0.99),
        computeRatio(
            Math.max(0, bytesOut - rates.getSum("tidelog_fetch_cold_bytes_total")), bytesOut),
        computeRatio(rates.getSum(COLD_LOOKUPS, "result=\"hit\""), rates.getSum(COLD_LOOKUPS)),
        getSuccessRate(rates, "put") + getSuccessRate(rates, "list"),
        getSuccessRate(rates, "get"),
        rates.getSum(OBJECT_FAILURES));
  }

  private static double getSuccessRate(MetricSamples rates, String method) {
    String label = "method=\"" + method + "\"";
    return Math.max(0, rates.getSum(OBJECT_REQUESTS, label) - rates.getSum(OBJECT_FAILURES, label));
  }

  private static @Nullable Double getLatencyMs(MetricSamples rates, double quantile) {
    return rates.estimateQuantile(LATENCY, quantile).map(seconds -> 1000 * seconds).orElse(null);
  }

  double computeCostUsdPerHour() {
    return 3600
        * (objectWritesPerSecond * RequestPrices.USD_PER_WRITE_REQUEST
            + objectReadsPerSecond * RequestPrices.USD_PER_READ_REQUEST);
  }

  private static @Nullable Double computeRatio(double part, double total) {
    return total > 0 ? part / total : null;
  }
}
