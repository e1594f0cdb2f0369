package io.tidelog.broker.share;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.broker.network.ClientState;
import io.tidelog.broker.partition.TrafficMetrics;
import java.util.function.IntSupplier;
import org.apache.kafka.common.protocol.Errors;

/** Counts the traffic of share groups on this broker. Guarded by the share lock. */
final class ShareMetrics {
  private final TrafficMetrics traffic;
  private final Counter acquiredRecords;
  private final Counter redeliveredRecords;
  private final Counter failedAcknowledgements;

  ShareMetrics(PrometheusRegistry registry, TrafficMetrics traffic, IntSupplier sessionCount) {
    this.traffic = traffic;
    acquiredRecords =
        createBuilder("tidelog_share_acquired_records_total", "Records sent to share consumers")
            .register(registry);
    redeliveredRecords =
        createBuilder(
                "tidelog_share_redelivered_records_total",
                "Records sent to share consumers after a failed delivery")
            .register(registry);
    failedAcknowledgements =
        createBuilder(
                "tidelog_share_acknowledgement_errors_total",
                "Partitions whose acknowledgements got an error")
            .labelNames("error")
            .register(registry);
    GaugeWithCallback.builder()
        .name("tidelog_share_sessions")
        .help("Share consumers that fetch from this broker")
        .callback(callback -> callback.call(sessionCount.getAsInt()))
        .register(registry);
  }

  void recordAcquisition(ClientState client, Acquisition acquisition) {
    acquiredRecords.inc(acquisition.getRecordCount());
    traffic.recordFetch(acquisition.getSizeBytes(), traffic.getClientCounters(client));
    acquisition
        .getRecordsByKey()
        .forEach((key, records) -> traffic.recordTopicFetch(key.topicId(), records.sizeBytes));
    for (Acquisition.PartitionRecords records : acquisition.getRecordsByKey().values()) {
      for (var range : records.ranges) {
        if (range.deliveryCount() > 1) {
          redeliveredRecords.inc(range.lastOffset() - range.firstOffset() + 1);
        }
      }
    }
  }

  void recordAcknowledgement(Errors result) {
    if (result != Errors.NONE) {
      failedAcknowledgements.labelValues(result.name()).inc();
    }
  }

  private static Counter.Builder createBuilder(String name, String help) {
    return Counter.builder().name(name).help(help).withoutExemplars();
  }
}
