package io.tidelog.history.context;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.concurrent.CompletableFuture;

/** The metrics of uploads, cold reads and maintenance. Thread-safe. */
public record HistoryMetrics(
    Counter requests,
    Counter failedRequests,
    Histogram requestSeconds,
    Counter transferredBytes,
    Counter hedgedReads,
    Counter corruptBlocks,
    Counter cacheLookups,
    Counter deliveredBytes,
    Gauge cachedBytes,
    Gauge chargedBytes,
    Gauge readRateLimit,
    Gauge consecutivePutFailures,
    Gauge unreadablePartitions,
    Counter jobs,
    Counter deletedObjects) {

  static HistoryMetrics registerMetrics(PrometheusRegistry registry) {
    return new HistoryMetrics(
        registerCounter(registry, "object_requests", "Object store requests", "purpose", "method"),
        registerCounter(
            registry,
            "object_request_failures",
            "Failed object store requests",
            "purpose",
            "method"),
        Histogram.builder()
            .name("tidelog_history_object_request_seconds")
            .help(
                "Time of an object store request, less what its bytes take at the upload's rate limit or at 50 MB/s")
            .labelNames("purpose", "method")
            .classicOnly()
            .classicUpperBounds(
                0.01, 0.025, 0.05, 0.1, 0.15, 0.25, 0.5, 0.75, 1, 1.5, 2.5, 5, 10, 30)
            .withoutExemplars()
            .register(registry),
        registerCounter(
            registry,
            "object_bytes",
            "Bytes written to and read from the object store",
            "purpose",
            "method"),
        registerCounter(
            registry,
            "hedged_reads",
            "Reads that were repeated because the first attempt was slow"),
        registerCounter(
            registry,
            "corrupt_blocks",
            "Reads of committed blocks that failed their checksum or were missing"),
        registerCounter(registry, "cache_lookups", "Lookups in the cold cache", "cache", "result"),
        registerCounter(registry, "delivered_bytes", "Bytes of batches that cold reads returned"),
        Gauge.builder()
            .name("tidelog_history_cache_bytes")
            .help("Bytes held or reserved in the cold cache")
            .labelNames("cache")
            .withoutExemplars()
            .register(registry),
        Gauge.builder()
            .name("tidelog_history_charged_bytes")
            .help("Bytes of the cold cache that are being loaded or searched")
            .labelNames("cache")
            .withoutExemplars()
            .register(registry),
        Gauge.builder()
            .name("tidelog_history_read_limit_bytes_per_second")
            .help("The current limit of reads of data for consumers")
            .withoutExemplars()
            .register(registry),
        Gauge.builder()
            .name("tidelog_history_consecutive_put_failures")
            .help("PUT requests that have failed since one succeeded")
            .withoutExemplars()
            .register(registry),
        Gauge.builder()
            .name("tidelog_history_unreadable_partitions")
            .help("Partitions in which a read stops at a gap, or at a missing or corrupt block")
            .withoutExemplars()
            .register(registry),
        registerCounter(registry, "jobs", "Finished maintenance jobs", "job", "result"),
        registerCounter(registry, "deleted_objects", "Objects deleted from the store", "reason"));
  }

  /** Counts a request once it completes, and returns it. */
  <T> CompletableFuture<T> countRequest(
      String purpose, String method, long sizeBytes, CompletableFuture<T> request) {
    return request.whenComplete(
        (_, error) -> {
          requests.labelValues(purpose, method).inc();
          if (method.equals("put")) {
            consecutivePutFailures.set(error == null ? 0 : consecutivePutFailures.get() + 1);
          }
          if (error == null) {
            transferredBytes.labelValues(purpose, method).inc(sizeBytes);
          } else {
            failedRequests.labelValues(purpose, method).inc();
          }
        });
  }

  private static Counter registerCounter(
      PrometheusRegistry registry, String name, String help, String... labelNames) {
    return Counter.builder()
        .name("tidelog_history_" + name + "_total")
        .help(help)
        .labelNames(labelNames)
        .withoutExemplars()
        .register(registry);
  }
}
