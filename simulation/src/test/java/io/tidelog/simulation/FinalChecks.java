package io.tidelog.simulation;

import static io.tidelog.simulation.Violation.checkInvariant;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.state.FleetTable;
import io.tidelog.storage.history.HistoryContext;
import io.tidelog.storage.history.HistoryMetrics;
import io.tidelog.storage.history.inspect.BucketVerifier;
import java.util.concurrent.atomic.AtomicLong;

/** What a cluster must reach once no fault is active. */
final class FinalChecks {
  private FinalChecks() {}

  /** Checks progress, the whole log and the bucket. Stops the brokers. */
  static void checkCluster(SimulatedCluster cluster, Workload workload) {
    workload.finishProducers();
    cluster.runUntil("one open WAL per broker and no other", () -> isFleetSettled(cluster));
    workload.readAllPartitions();
    cluster.runUntil(
        "every batch is uploaded",
        () ->
            cluster.getBrokers().stream()
                .allMatch(broker -> broker.getLog().getStatistics().unuploadedBytes() == 0));
    workload.readAllPartitions();
    verifyBucket(cluster);
  }

  private static boolean isFleetSettled(SimulatedCluster cluster) {
    FleetTable fleet = cluster.getState().getFleet();
    return cluster.hasAllWalsOpen()
        && cluster.getBrokers().stream().noneMatch(broker -> broker.getProcess().isKilled())
        && fleet.getBrokers().stream().allMatch(broker -> broker.phase() == Broker.Phase.ACTIVE)
        && fleet.getWals().stream().allMatch(wal -> wal.phase() == Wal.Phase.OPEN)
        && fleet.getVolumes().stream().noneMatch(volume -> volume.phase() == Volume.Phase.RELEASED);
  }

  private static void verifyBucket(SimulatedCluster cluster) {
    ClusterView view = cluster.getBroker(0).getView();
    cluster.getBrokers().forEach(broker -> broker.killProcess(false));
    var context =
        new HistoryContext(
            cluster.getSettings(),
            cluster.getClientProcess(),
            cluster.getClientProcess(),
            cluster.getOperator(),
            () -> view,
            HistoryMetrics.register(new PrometheusRegistry()),
            new AtomicLong());
    cluster.getObjects().setLatencyMs(0, 1);
    BucketVerifier.Report report =
        cluster
            .getScheduler()
            .await(new BucketVerifier(context, cluster.getObjects(), true).verify());
    checkInvariant(report.problemCount() == 0, "bucket", "%s", report);
  }
}
