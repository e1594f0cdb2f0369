package io.tidelog.broker.network;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.common.settings.Settings;
import java.util.concurrent.TimeUnit;

/**
 * The limits that all connections of a listener share.
 *
 * @param requestMemory for Produce requests, which may wait for the WAL
 * @param forwardedRequestMemory for the Produce requests that this broker forwards. With one budget
 *     for both kinds, two brokers could each wait for the other to read
 * @param otherRequestMemory for the requests of all other APIs, until they start
 * @param closedConnectionMemory for the requests that outlive their connections
 * @param throttledShares limits the throttled connections' part of {@code closedConnectionMemory}
 * @param exemptResponseMemory for one response at a time whose batch {@code responseMemory} cannot
 *     hold
 * @param coldReadMemory for reads of objects
 * @param tailReadMemory for reads of WALs, which must not wait for the object store
 */
public record ListenerResources(
    int maxRequestBytes,
    int maxRequestFieldCount,
    long idleTimeoutNs,
    MemoryBudget requestMemory,
    MemoryBudget forwardedRequestMemory,
    MemoryBudget otherRequestMemory,
    MemoryBudget closedConnectionMemory,
    ThrottledMemoryShares throttledShares,
    MemoryBudget responseMemory,
    MemoryBudget exemptResponseMemory,
    MemoryBudget coldReadMemory,
    MemoryBudget tailReadMemory) {
  /**
   * Returns the sum of the limits on direct memory. Beside those below, they are half of the
   * response memory for forwarded responses, and a quarter of the request memory for links. The
   * results of reads of WALs are on the heap.
   */
  public static long sumDirectBytes(Settings settings) {
    return settings.getValue(ListenerSettings.REQUEST_MEMORY_BYTES) / 4 * 13
        + settings.getValue(ListenerSettings.RESPONSE_MEMORY_BYTES) / 2 * 5;
  }

  public static ListenerResources createFromSettings(
      Settings settings, PrometheusRegistry metrics) {
    var requestMemory = new MemoryBudget(settings.getValue(ListenerSettings.REQUEST_MEMORY_BYTES));
    var forwardedRequestMemory = new MemoryBudget(requestMemory.getLimitBytes() / 2);
    var otherRequestMemory = new MemoryBudget(requestMemory.getLimitBytes() / 2);
    var closedConnectionMemory = new MemoryBudget(requestMemory.getLimitBytes());
    var responseMemory =
        new MemoryBudget(settings.getValue(ListenerSettings.RESPONSE_MEMORY_BYTES));
    var exemptResponseMemory = new MemoryBudget(1);
    var coldReadMemory = new MemoryBudget(responseMemory.getLimitBytes());
    var tailReadMemory = new MemoryBudget(responseMemory.getLimitBytes());
    GaugeWithCallback.builder()
        .name("tidelog_kafka_buffered_bytes")
        .help("Memory held by waiting requests and unsent responses")
        .labelNames("direction")
        .callback(
            callback -> {
              callback.call(
                  (double) (requestMemory.getUsedBytes() + otherRequestMemory.getUsedBytes()),
                  "request");
              callback.call((double) forwardedRequestMemory.getUsedBytes(), "forwarded_request");
              callback.call((double) closedConnectionMemory.getUsedBytes(), "closed_connection");
              callback.call(
                  (double) (responseMemory.getUsedBytes() + exemptResponseMemory.getUsedBytes()),
                  "response");
              callback.call(
                  (double) (coldReadMemory.getUsedBytes() + tailReadMemory.getUsedBytes()),
                  "cold_read");
            })
        .register(metrics);
    return new ListenerResources(
        settings.getValue(ListenerSettings.REQUEST_MAX_BYTES),
        settings.getValue(ListenerSettings.REQUEST_MAX_FIELDS),
        TimeUnit.MILLISECONDS.toNanos(settings.getValue(ListenerSettings.IDLE_TIMEOUT_MS)),
        requestMemory,
        forwardedRequestMemory,
        otherRequestMemory,
        closedConnectionMemory,
        new ThrottledMemoryShares(closedConnectionMemory.getLimitBytes()),
        responseMemory,
        exemptResponseMemory,
        coldReadMemory,
        tailReadMemory);
  }
}
