package io.tidelog.broker.forwarding;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.metadata.model.HomeLoad;
import java.util.List;

/** Counts the Produce and Fetch traffic that this broker forwards. Thread-safe. */
final class HomeTraffic {
  private record Sample(long timeNs, long bytesIn, long bytesOut, long requestCount) {}

  private final CounterDataPoint produceBytes;
  private final CounterDataPoint fetchBytes;
  private final CounterDataPoint produceRequests;
  private final CounterDataPoint fetchRequests;
  private final Counter failedBatches;
  private volatile Sample lastSample = new Sample(System.nanoTime(), 0, 0, 0);
  private volatile HomeLoad load = HomeLoad.EMPTY;
  private volatile int connectionCount;

  HomeTraffic(PrometheusRegistry metrics) {
    Counter bytes =
        Counter.builder()
            .name("tidelog_forwarded_bytes_total")
            .help(
                "Size of the Produce requests and Fetch responses of clients that use this broker as their home")
            .labelNames("api")
            .withoutExemplars()
            .register(metrics);
    Counter requests =
        Counter.builder()
            .name("tidelog_forwarded_requests_total")
            .help("Produce and Fetch requests of clients that use this broker as their home")
            .labelNames("api")
            .withoutExemplars()
            .register(metrics);
    produceBytes = bytes.labelValues("produce");
    fetchBytes = bytes.labelValues("fetch");
    produceRequests = requests.labelValues("produce");
    fetchRequests = requests.labelValues("fetch");
    failedBatches =
        Counter.builder()
            .name("tidelog_forwarding_failed_batches_total")
            .help("Batches that a home failed without an answer of their owner")
            .withoutExemplars()
            .register(metrics);
    GaugeWithCallback.builder()
        .name("tidelog_homed_connections")
        .help("Open connections of clients that use this broker as their home")
        .callback(callback -> callback.call(connectionCount))
        .register(metrics);
  }

  void recordProduce(int sizeBytes) {
    produceBytes.inc(sizeBytes);
    produceRequests.inc();
  }

  void recordFetch(int sizeBytes) {
    fetchBytes.inc(sizeBytes);
    fetchRequests.inc();
  }

  void recordFailedBatches(long batchCount) {
    failedBatches.inc(batchCount);
  }

  /**
   * Computes the rates since the last call. {@code connectionSlots} has one slot per connection.
   */
  void takeSample(List<Integer> connectionSlots, long nowNs) {
    Sample previous = lastSample;
    var sample =
        new Sample(
            nowNs,
            produceBytes.getLongValue(),
            fetchBytes.getLongValue(),
            produceRequests.getLongValue() + fetchRequests.getLongValue());
    double elapsedSeconds = (nowNs - previous.timeNs()) / 1e9;
    load =
        new HomeLoad(
            Math.round((sample.bytesIn() - previous.bytesIn()) / elapsedSeconds),
            Math.round((sample.bytesOut() - previous.bytesOut()) / elapsedSeconds),
            Math.round((sample.requestCount() - previous.requestCount()) / elapsedSeconds),
            connectionSlots.stream().distinct().sorted().toList());
    connectionCount = connectionSlots.size();
    lastSample = sample;
  }

  HomeLoad getLoad() {
    return load;
  }
}
