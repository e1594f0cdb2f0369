package io.tidelog.tools.faults;

import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.admin.QuorumClient;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.supervisor.SupervisorSettings;
import io.tidelog.tools.faults.FaultType.ActiveFault;
import io.tidelog.tools.harness.VolumeDisk;
import io.tidelog.tools.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Faults of one volume service that replicated WALs must survive, also together with a broker. A
 * round changes at most one disk, and starts only once every WAL has all its replicas.
 */
final class ReplicaFaults {
  /** Stops a claimed service. */
  private interface ServiceFault {
    void injectFault(LocalNode service, Random random) throws IOException;
  }

  /** The writes of this time are missing from an older disk. */
  private static final Duration DISK_AGE = Duration.ofSeconds(2);

  private final SandboxCluster cluster;
  private final NodeMonitor monitor;
  private final AtomicBoolean hasDiskFault = new AtomicBoolean();

  ReplicaFaults(SandboxCluster cluster, NodeMonitor monitor) {
    this.cluster = cluster;
    this.monitor = monitor;
  }

  List<FaultType> listFaultTypes() {
    if (!isReplicated()) {
      return List.of();
    }
    return List.of(
        new FaultType(
            "kill volume-service with broker",
            3,
            FaultType.Availability.RESTORED,
            random -> injectFault(random, false, (service, _) -> service.killProcess())),
        new FaultType(
            "pause volume-service and kill broker",
            3,
            FaultType.Availability.RESTORED,
            random -> injectFault(random, false, (service, _) -> service.pauseProcess())),
        createDiskFault("empty", (service, _) -> new VolumeDisk(service).emptyDisk()),
        createDiskFault("older", (service, _) -> revertDisk(new VolumeDisk(service))),
        createDiskFault(
            "damaged", (service, random) -> new VolumeDisk(service).damageDisk(random)));
  }

  /** Throws OperationException if redundancy does not return. All nodes must be ready. */
  void startRound() {
    if (isReplicated()) {
      try (var admin = new ClusterAdmin(cluster.getCluster().getClientSettings());
          var quorum = new QuorumClient(cluster.getCluster().getClientSettings())) {
        quorum.waitForMirrorRedundancy(Workload.PROGRESS_TIMEOUT);
        admin.waitForWalReplacement(
            status -> status.missingReplicaCount() > 0 || !status.wal().isWritable(),
            Workload.PROGRESS_TIMEOUT,
            _ -> {});
      }
    }
    hasDiskFault.set(false);
  }

  private boolean isReplicated() {
    Settings settings = cluster.getCluster().getClientSettings();
    return cluster.getNodes(Role.VOLUME_SERVICE).size() >= 3
        && settings.getValue(VolumeSettings.BACKEND).equals("service")
        && Set.of(0, 3).contains(settings.getValue(SupervisorSettings.WAL_REPLICAS));
  }

  private FaultType createDiskFault(String diskState, ServiceFault fault) {
    return new FaultType(
        diskState + " disk volume-service", 3, random -> injectFault(random, true, fault));
  }

  private @Nullable ActiveFault injectFault(Random random, boolean changesDisk, ServiceFault fault)
      throws IOException {
    LocalNode service = cluster.chooseNode(random, Role.VOLUME_SERVICE);
    List<LocalNode> brokers =
        changesDisk && random.nextBoolean()
            ? List.of()
            : List.of(cluster.chooseNode(random, Role.BROKER));
    List<LocalNode> nodes =
        Stream.concat(Stream.of(service), brokers.stream()).filter(monitor::tryClaim).toList();
    if (nodes.size() <= brokers.size() || (changesDisk && hasDiskFault.getAndSet(true))) {
      nodes.forEach(monitor::releaseClaim);
      return null;
    }
    fault.injectFault(service, random);
    brokers.forEach(LocalNode::killProcess);
    return new ActiveFault(
        nodes.toString(),
        () -> {
          service.resumeProcess();
          nodes.forEach(LocalNode::startProcess);
          nodes.forEach(monitor::releaseClaim);
        });
  }

  private static void revertDisk(VolumeDisk disk) {
    disk.saveDisk();
    Polling.sleepFor(DISK_AGE);
    disk.revertDisk();
  }
}
