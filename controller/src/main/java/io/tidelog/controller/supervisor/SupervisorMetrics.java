package io.tidelog.controller.supervisor;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.Wal;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The leader's metrics. One instance per process; its gauges have no samples while the node does
 * not lead, since an autoscaler would act on a 0.
 */
public final class SupervisorMetrics {
  private final Histogram eventDurations;
  private final Gauge missingReplicas;
  private volatile @Nullable ClusterStatus publishedStatus;
  private Set<String> publishedWalEpochs = Set.of();

  final Counter committedHandoffs;
  final Counter abortedHandoffs;
  final Counter fencedBrokers;
  final Counter volumeCallFailures;
  final Counter provisionerFailures;

  public SupervisorMetrics(PrometheusRegistry registry) {
    addGauge(
        registry,
        "desired_brokers",
        "Brokers that the load needs",
        ClusterStatus::desiredBrokerCount);
    addGauge(
        registry,
        "active_brokers",
        "Brokers in phase ACTIVE",
        status -> countBrokers(status, Broker.Phase.ACTIVE));
    addGauge(
        registry,
        "draining_brokers",
        "Brokers in phase DRAINING",
        status -> countBrokers(status, Broker.Phase.DRAINING));
    addGauge(
        registry,
        "degraded_brokers",
        "Running brokers that get a reduced share because they are slow or unreachable",
        status ->
            status.brokers().stream()
                .filter(
                    broker -> broker.broker().isRunning() && broker.broker().degradation() != null)
                .count());
    addGauge(
        registry,
        "partition_capacity",
        "Partitions that the memory of the ACTIVE brokers holds",
        status ->
            status.brokers().stream()
                .map(ClusterStatus.BrokerStatus::broker)
                .filter(broker -> broker.phase() == Broker.Phase.ACTIVE)
                .mapToLong(Broker::partitionCapacity)
                .sum());
    addGauge(registry, "partitions", "Partitions of all topics", ClusterStatus::partitionCount);
    addGauge(
        registry,
        "unavailable_partitions",
        "Partitions whose WAL is not OPEN or whose owner is silent",
        ClusterStatus::unavailablePartitionCount);
    addGauge(
        registry,
        "moving_partitions",
        "Partitions with a handoff attempt",
        ClusterStatus::movingPartitionCount);
    addGauge(
        registry,
        "volumes",
        "Volumes, including spare and released ones",
        status -> status.volumes().size());
    addGauge(
        registry,
        "revoked_wals",
        "WALs that are being recovered or uploaded after a revocation",
        status ->
            status.wals().stream().filter(wal -> wal.wal().phase() == Wal.Phase.REVOKED).count());
    addGauge(
        registry,
        "wals_without_standby",
        "WALs whose volume is attached to no other running broker",
        status -> status.wals().stream().filter(wal -> wal.standbyBrokerIds().isEmpty()).count());
    missingReplicas =
        Gauge.builder()
            .name("tidelog_controller_wal_missing_replicas")
            .help("Replicas that a WAL lacks, for each WAL that lacks any")
            .labelNames("wal_epoch")
            .register(registry);
    addGauge(
        registry,
        "under_replicated_wals",
        "WALs with fewer working replicas than wal.replicas",
        status -> status.listUnderReplicatedWals().size());
    committedHandoffs =
        addCounter(registry, "committed_handoffs", "Partitions that changed their owner");
    abortedHandoffs =
        addCounter(registry, "aborted_handoffs", "Handoff attempts that ended without a commit");
    fencedBrokers = addCounter(registry, "fenced_brokers", "Brokers declared failed");
    volumeCallFailures =
        addCounter(
            registry,
            "volume_call_failures",
            "Volume management calls that failed for a reason other than throttling");
    provisionerFailures =
        addCounter(registry, "provisioner_failures", "Provisioner calls that failed");
    eventDurations =
        Histogram.builder()
            .name("tidelog_controller_ownership_change_seconds")
            .help("Duration of move batches, takeovers, evacuations and drains")
            .labelNames("type")
            .classicOnly()
            .classicExponentialUpperBounds(0.01, 2, 14)
            .register(registry);
  }

  void publishStatus(ClusterStatus status) {
    publishedStatus = status;
    publishMissingReplicas(status.listUnderReplicatedWals());
  }

  private void publishMissingReplicas(List<ClusterStatus.WalStatus> wals) {
    Set<String> walEpochs = new HashSet<>();
    for (ClusterStatus.WalStatus wal : wals) {
      String walEpoch = String.valueOf(wal.wal().walEpoch());
      walEpochs.add(walEpoch);
      missingReplicas.labelValues(walEpoch).set(wal.missingReplicaCount());
    }
    publishedWalEpochs.stream()
        .filter(walEpoch -> !walEpochs.contains(walEpoch))
        .forEach(missingReplicas::remove);
    publishedWalEpochs = walEpochs;
  }

  void clearStatus() {
    publishedStatus = null;
    publishMissingReplicas(List.of());
  }

  void recordEvent(ClusterStatus.Event event) {
    eventDurations
        .labelValues(event.type().name().toLowerCase(Locale.ROOT))
        .observe(event.durationMs() / 1000.0);
  }

  private void addGauge(
      PrometheusRegistry registry,
      String name,
      String help,
      ToLongFunction<ClusterStatus> getValue) {
    GaugeWithCallback.builder()
        .name("tidelog_controller_" + name)
        .help(help)
        .callback(
            callback -> {
              ClusterStatus status = publishedStatus;
              if (status != null) {
                callback.call((double) getValue.applyAsLong(status));
              }
            })
        .register(registry);
  }

  private static Counter addCounter(PrometheusRegistry registry, String name, String help) {
    return Counter.builder()
        .name("tidelog_controller_" + name + "_total")
        .help(help)
        .register(registry);
  }

  private static long countBrokers(ClusterStatus status, Broker.Phase phase) {
    return status.brokers().stream().filter(broker -> broker.broker().phase() == phase).count();
  }
}
