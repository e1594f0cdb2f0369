package io.tidelog.simulation;

import static io.tidelog.simulation.ClusterConfiguration.drawValue;

import io.tidelog.cloud.object.ObjectStoreException;
import io.tidelog.controller.supervisor.SupervisorSettings;
import io.tidelog.emulator.volume.model.VolumeFault;
import io.tidelog.metadata.model.Topic;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * One run, which its seed determines: load with faults, then the checks that follow the last fault.
 */
final class Simulation {
  /** The seeds from this one have a long outage of the object store. */
  static final long FIRST_OUTAGE_SEED = 1_000_000;

  /** The seeds from this one have a link instead. */
  static final long FIRST_LINK_SEED = 3_000_000;

  /** The seeds from this one delete topics and records, and undo some of those deletions. */
  static final long FIRST_UNDELETE_SEED = 500_000_000;

  private static final int AGED_SEED_INTERVAL = 10;
  private static final int GROUP_SEED_INTERVAL = 50;

  /** From this seed on, the cluster is aged and its consumers use a reader. */
  static final long FIRST_READER_SEED = 1_000_000_000;

  private Simulation() {}

  /** Throws if an invariant is violated or a node fails. */
  static Trace runSeed(long seed) {
    var random = new SplittableRandom(seed);
    if (seed >= FIRST_READER_SEED) {
      return runAgedCluster(random, /* hasReader= */ true);
    }
    if (seed >= FIRST_UNDELETE_SEED) {
      return runUndeleteCluster(random);
    }
    if (seed >= FIRST_LINK_SEED) {
      return runLinkedCluster(random);
    }
    if (seed >= FIRST_OUTAGE_SEED) {
      return runOutageCluster(random);
    }
    if (seed % GROUP_SEED_INTERVAL == 5) {
      return runGroupCluster(random);
    }
    return seed % AGED_SEED_INTERVAL == 0
        ? runAgedCluster(random, /* hasReader= */ false)
        : runNewCluster(random);
  }

  private static Trace runAgedCluster(SplittableRandom random, boolean hasReader) {
    var cluster =
        new SimulatedCluster(random, ClusterConfiguration.drawConfiguration(random).toAged(random));
    ReaderFaults readerFaults = hasReader ? new ReaderFaults(cluster) : null;
    var workload = new AgedWorkload(cluster);
    var faults = new FaultSchedule(cluster);
    cluster.getScheduler().runFor(random.nextLong(30_000, 50_000));
    faults.stopFaults();
    if (hasReader) {
      readerFaults.stopFaults();
    }
    workload.checkClients();
    FinalChecks.waitUntilFleetIsStable(cluster);
    FinalChecks.stopNodes(cluster);
    FinalChecks.verifyBucket(cluster, cluster.getState());
    return cluster.getTrace();
  }

  private static Trace runGroupCluster(SplittableRandom random) {
    var cluster =
        new SimulatedCluster(
            random, ClusterConfiguration.drawConfiguration(random).toAged(random).withGroups());
    var workload = new GroupWorkload(cluster);
    var faults = new FaultSchedule(cluster);
    cluster.getScheduler().runFor(random.nextLong(15_000, 30_000));
    faults.stopFaults();
    workload.checkClients();
    FinalChecks.waitUntilFleetIsStable(cluster);
    FinalChecks.stopNodes(cluster);
    return cluster.getTrace();
  }

  private static Trace runLinkedCluster(SplittableRandom random) {
    var cluster =
        new SimulatedCluster(random, ClusterConfiguration.drawConfiguration(random).withLink());
    var workload = new LinkWorkload(cluster);
    var faults = new FaultSchedule(cluster);
    cluster.getScheduler().runFor(random.nextLong(15_000, 30_000));
    faults.stopFaults();
    workload.checkCopies();
    FinalChecks.waitUntilFleetIsStable(cluster);
    FinalChecks.stopNodes(cluster);
    FinalChecks.verifyBucket(cluster, cluster.getState());
    return cluster.getTrace();
  }

  private static Trace runNewCluster(SplittableRandom random) {
    var cluster = new SimulatedCluster(random, ClusterConfiguration.drawConfiguration(random));
    createTopic(cluster, "retained", random.nextInt(1, 5), Map.of());
    if (random.nextBoolean()) {
      createTopic(cluster, "expiring", 1, Map.of("retention.bytes", "20000"));
    }
    if (random.nextBoolean()) {
      createTopic(
          cluster,
          Topic.CONSUMER_OFFSETS,
          1,
          Map.of("segment.ms", "1000", "delete.retention.ms", "3000"));
    }
    var workload =
        new Workload(cluster, drawValue(random, 8, 25, 80), drawValue(random, 200, 3_000, 12_000));
    var faults = new FaultSchedule(cluster);
    cluster.getScheduler().runFor(random.nextLong(5_000, 20_000));
    faults.stopFaults();
    FinalChecks.checkCluster(cluster, workload);
    for (VolumeFault fault : VolumeFault.values()) {
      cluster
          .getTrace()
          .addCount("volume." + fault, cluster.getVolumes().getFaults().getInjectionCount(fault));
    }
    return cluster.getTrace();
  }

  private static Trace runUndeleteCluster(SplittableRandom random) {
    var cluster =
        new SimulatedCluster(
            random,
            ClusterConfiguration.drawConfiguration(random)
                .withGracePeriod(drawValue(random, 3_000, 10_000, 600_000)));
    createTopic(cluster, "retained", random.nextInt(1, 4), Map.of());
    createTopic(cluster, "expiring", 1, Map.of("retention.bytes", "200000"));
    var workload = new Workload(cluster, drawValue(random, 8, 25), drawValue(random, 200, 3_000));
    var operator = new DeletingOperator(cluster);
    var faults = new FaultSchedule(cluster);
    cluster.getScheduler().runFor(random.nextLong(10_000, 30_000));
    faults.stopFaults();
    operator.stopDeleting();
    cluster.runUntil(
        "every deletion is undone or final", () -> !cluster.getState().hasRestorableDeletion());
    FinalChecks.checkCluster(cluster, workload);
    return cluster.getTrace();
  }

  private static Trace runOutageCluster(SplittableRandom random) {
    var cluster = new SimulatedCluster(random, ClusterConfiguration.drawConfiguration(random));
    createTopic(cluster, "retained", random.nextInt(1, 8), Map.of());
    var workload = new Workload(cluster, drawValue(random, 40, 120), 12_000);
    cluster.getObjects().setErrorInjector((_, _) -> ObjectStoreException.Kind.UNAVAILABLE);
    // Some runs have their first faults around the start of the overflow, and some long after it.
    cluster.getScheduler().runFor(random.nextLong(5_000, 40_000));
    var faults = new FaultSchedule(cluster);
    cluster.getScheduler().runFor(random.nextLong(5_000, 20_000));
    long ordinaryBytes = cluster.getSettings().getValue(SupervisorSettings.WAL_CAPACITY_BYTES);
    if (cluster.getState().getFleet().getWals().stream()
        .anyMatch(wal -> wal.capacityBytes() > ordinaryBytes)) {
      cluster.getTrace().countPath("wal.overflow");
    }
    cluster.getObjects().setErrorInjector((_, _) -> null);
    cluster.getScheduler().runFor(random.nextLong(0, 40_000));
    faults.stopFaults();
    FinalChecks.checkCluster(cluster, workload);
    return cluster.getTrace();
  }

  private static void createTopic(
      SimulatedCluster cluster, String name, int partitionCount, Map<String, String> configs) {
    cluster
        .getScheduler()
        .awaitResult(cluster.createTopic(name, partitionCount, configs, List.of()));
  }
}
