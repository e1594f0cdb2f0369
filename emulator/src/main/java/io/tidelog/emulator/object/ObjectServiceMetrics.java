package io.tidelog.emulator.object;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.cloud.s3.ObjectUsage;

/** Exports the cost meter as Prometheus metrics. */
final class ObjectServiceMetrics {
  private ObjectServiceMetrics() {}

  static void registerMetrics(S3Endpoint endpoint, PrometheusRegistry registry) {
    CounterWithCallback.builder()
        .name("tidelog_object_service_requests_total")
        .help("Billed S3 requests")
        .labelNames("operation")
        .callback(
            callback -> {
              ObjectUsage usage = endpoint.getUsage();
              callback.call((double) usage.putCount(), "put");
              callback.call((double) usage.getCount(), "get");
              callback.call((double) usage.listCount(), "list");
              callback.call((double) usage.deleteCount(), "delete");
            })
        .register(registry);
    CounterWithCallback.builder()
        .name("tidelog_object_service_transferred_bytes_total")
        .help("Object content written and read")
        .labelNames("operation")
        .callback(
            callback -> {
              ObjectUsage usage = endpoint.getUsage();
              callback.call((double) usage.writtenBytes(), "put");
              callback.call((double) usage.readBytes(), "get");
            })
        .register(registry);
    CounterWithCallback.builder()
        .name("tidelog_object_service_cost_usd_total")
        .help("Cost of requests and storage at S3 list prices")
        .callback(callback -> callback.call(endpoint.getUsage().costUsd()))
        .register(registry);
    GaugeWithCallback.builder()
        .name("tidelog_object_service_objects")
        .help("Stored objects")
        .callback(callback -> callback.call((double) endpoint.getUsage().objectCount()))
        .register(registry);
    GaugeWithCallback.builder()
        .name("tidelog_object_service_stored_bytes")
        .help("Stored object content")
        .callback(callback -> callback.call((double) endpoint.getUsage().storedBytes()))
        .register(registry);
  }
}
