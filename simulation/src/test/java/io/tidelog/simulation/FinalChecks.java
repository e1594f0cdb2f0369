package io.tidelog.simulation;

import static io.tidelog.simulation.Violation.checkInvariant;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.controller.backup.BackupStore;
import io.tidelog.controller.mirror.MirroredLog;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.inspect.BucketVerifier;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.ControllerClient;
import io.tidelog.metadata.protocol.Query;
import io.tidelog.metadata.state.ClusterState;
import io.tidelog.metadata.state.FleetTable;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;

/** What a cluster must reach once no fault is active. */
final class FinalChecks {
  private FinalChecks() {}

  /** Checks progress, the whole log and the bucket. Stops the nodes. */
  static void checkCluster(SimulatedCluster cluster, Workload workload) {
    workload.finishProducers();
    waitUntilFleetIsStable(cluster);
    workload.readAllPartitions();
    cluster.runUntil(
        "every batch is uploaded",
        () ->
            cluster.getBrokers().stream()
                .allMatch(broker -> broker.getLog().getStatistics().unuploadedBytes() == 0));
    workload.readAllPartitions();
    cluster.runUntil(
        "every memory budget of the log is unused",
        () ->
            cluster.getBrokers().stream()
                .allMatch(broker -> broker.getLog().getStatistics().chargedBytes() == 0));
    stopNodes(cluster);
    verifyBucket(cluster, cluster.getState());
  }

  static void waitUntilFleetIsStable(SimulatedCluster cluster) {
    cluster.runUntil("one open WAL per broker and no other", () -> isFleetStable(cluster));
  }

  private static boolean isFleetStable(SimulatedCluster cluster) {
    FleetTable fleet = cluster.getState().getFleet();
    return cluster.hasAllWalsOpen()
        && cluster.getBrokers().stream().noneMatch(broker -> broker.getProcess().isKilled())
        && fleet.getBrokers().stream().allMatch(broker -> broker.phase() == Broker.Phase.ACTIVE)
        && fleet.getWals().stream().allMatch(wal -> wal.phase() == Wal.Phase.OPEN)
        && fleet.getVolumes().stream().noneMatch(volume -> volume.phase() == Volume.Phase.RELEASED);
  }

  /** Checks that the bucket has every object of {@code state}, with the content that it records. */
  static void verifyBucket(SimulatedCluster cluster, ClusterState state) {
    ClusterView view = ClusterView.EMPTY.applyUpdate(state.getUpdate(Broker.NO_BROKER, 0));
    var context =
        new HistoryContext(
            cluster.getSettings(),
            cluster.getClientProcess(),
            cluster.getClientProcess(),
            new ReadOnlyController(state),
            () -> view,
            new PrometheusRegistry());
    cluster.getObjects().setLatencyMs(0, 1);
    BucketVerifier.Report report =
        cluster
            .getScheduler()
            .awaitResult(new BucketVerifier(context, cluster.getObjects(), true).verifyBucket());
    checkInvariant(report.problemCount() == 0, "bucket", "%s", report);
  }

  /** Returns the state that a restore without the mirror would start from. */
  static ClusterState restoreBackup(SimulatedCluster cluster) {
    var store = new BackupStore(cluster.getObjects(), Runnable::run);
    BackupStore.Entry latest = cluster.getScheduler().awaitResult(store.listBackups()).getLast();
    var log =
        new MirroredLog(SimulatedLeader.createContext(cluster, cluster.getClientProcess(), null));
    ClusterState state = log.getClusterState();
    try {
      log.loadSnapshot(
          cluster.getScheduler().awaitResult(store.readBackup(latest.getObject())).snapshot());
      state.loadBackup(new ByteArrayInputStream(state.encodeSnapshot()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return state;
  }

  /** Kills the brokers and the controller, and lets their last requests reach the object store. */
  static void stopNodes(SimulatedCluster cluster) {
    cluster.getBrokers().forEach(broker -> broker.killProcess(false));
    cluster.getController().deposeLeader(0);
    cluster.getScheduler().runFor(6_000);
  }

  private record ReadOnlyController(ClusterState state) implements ControllerClient {
    @Override
    public CompletableFuture<CommandResult> submitCommand(Command command) {
      throw new UnsupportedOperationException("A verification submitted " + command);
    }

    @Override
    public <R> CompletableFuture<R> runQuery(Query<R> query) {
      return CompletableFuture.completedFuture(state.runQuery(query));
    }
  }
}
