package io.tidelog.tools.failover;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cli.local.NodeId;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.tools.harness.ClusterHarness;
import io.tidelog.tools.harness.LocalZones;
import io.tidelog.tools.harness.VolumeDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Fails one of three volume services: alone, with its zone, or in a crash of all nodes. */
final class ReplicaFailureScenario implements Scenario {
  enum Fault {
    PAUSE_SERVICE,
    KILL_SERVICE,
    /** Kills the zone of the controller leader, and deletes its disks. */
    LOSE_ZONE,
    CRASH_WITH_EMPTY_DISK,
    CRASH_WITH_OLD_DISK
  }

  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(10);

  private final ScenarioOptions options;
  private final Fault fault;
  private int runCount;

  ReplicaFailureScenario(ScenarioOptions options, Fault fault) {
    this.options = options;
    this.fault = fault;
  }

  @Override
  public Map<String, String> getSettings() {
    return LocalZones.createSettings(options.brokerCount);
  }

  /** The load also covers the replacement of the WALs. */
  @Override
  public String getLoadArguments() {
    return "--duration 40";
  }

  @Override
  public int getVolumeServiceCount() {
    return LocalZones.ZONE_COUNT;
  }

  @Override
  public void prepareRun(ClusterHarness harness) {
    runCount++;
    Polling.waitUntil(
        "every broker owns partitions",
        ClusterHarness.TIMEOUT,
        () ->
            harness.getAdmin().describeCluster().brokers().stream()
                .allMatch(broker -> broker.partitionCount() > 0));
    harness.waitUntilSettled(options.brokerCount);
    if (fault == Fault.CRASH_WITH_OLD_DISK) {
      new VolumeDisk(getService(harness)).saveDisk();
    }
  }

  @Override
  public void runEvent(ClusterHarness harness, Figures figures) {
    LocalCluster cluster = harness.getCluster();
    LocalNode service = getService(harness);
    switch (fault) {
      case PAUSE_SERVICE -> {
        service.pauseProcess();
        Polling.sleepFor(OUTAGE_DURATION);
        service.resumeProcess();
      }
      case KILL_SERVICE -> {
        service.killProcess();
        Polling.sleepFor(OUTAGE_DURATION);
      }
      case LOSE_ZONE -> loseZone(harness, figures);
      case CRASH_WITH_EMPTY_DISK -> {
        LocalZones.killNodes(cluster.getNodes());
        new VolumeDisk(service).emptyDisk();
      }
      case CRASH_WITH_OLD_DISK -> {
        LocalZones.killNodes(cluster.getNodes());
        new VolumeDisk(service).revertDisk();
      }
    }
    long startTimeNs = System.nanoTime();
    cluster.startCluster();
    harness.waitUntilSettled(options.brokerCount);
    figures.addFigure(
        "return of the nodes to full redundancy, ms", (System.nanoTime() - startTimeNs) / 1e6);
  }

  private static void loseZone(ClusterHarness harness, Figures figures) {
    LocalNode leader =
        harness
            .findControllerLeader()
            .orElseThrow(() -> new OperationException("No controller leads."));
    List<LocalNode> nodes = LocalZones.listZoneNodes(harness.getCluster(), leader);
    List<Integer> brokerIds =
        nodes.stream()
            .map(LocalNode::getId)
            .filter(id -> id.role() == Role.BROKER)
            .map(NodeId::id)
            .toList();
    long startTimeNs = System.nanoTime();
    LocalZones.killNodes(nodes);
    figures.addFigure(
        "failure to the last new owner, ms",
        Measurements.measureUntil(
            startTimeNs,
            "the zone's partitions have new owners",
            () ->
                harness.getAdmin().describeCluster().wals().stream()
                    .filter(status -> status.partitionCount() > 0)
                    .map(ClusterStatus.WalStatus::wal)
                    .allMatch(
                        wal -> wal.isWritable() && !brokerIds.contains(wal.holderBrokerId()))));
    Polling.sleepFor(OUTAGE_DURATION);
    LocalZones.deleteDisks(nodes);
  }

  private LocalNode getService(ClusterHarness harness) {
    return harness.getCluster().getNode(Role.VOLUME_SERVICE, runCount % LocalZones.ZONE_COUNT);
  }
}
