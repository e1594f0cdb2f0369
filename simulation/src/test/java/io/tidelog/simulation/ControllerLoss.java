package io.tidelog.simulation;

import io.tidelog.cloud.service.FakeVolumeService;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** The loss of all controller disks, followed by restores until one succeeds. */
final class ControllerLoss {
  private static final double CRASH_PROBABILITY = 0.3;
  private static final long RETRY_DELAY_MS = 500;

  private ControllerLoss() {}

  /** The old leader is killed, keeps running, or is cut off from the volumes for a while. */
  static void injectLoss(SimulatedCluster cluster) {
    SimulatedController controller = cluster.getController();
    if (!controller.hasDisks()) {
      return;
    }
    RandomGenerator random = cluster.getRandom();
    if (random.nextBoolean()) {
      FakeVolumeService.FakeHost oldHost = controller.getLastLeader().volumeHost;
      oldHost.setPartitioned(true);
      cluster
          .getScheduler()
          .scheduleMs(random.nextLong(3_000, 8_000), () -> oldHost.setPartitioned(false));
    }
    // The delay lets the old leader commit entries whose writes arrive during or after the restore.
    cluster
        .getScheduler()
        .scheduleMs(
            random.nextLong(500),
            () -> {
              if (controller.hasDisks()) {
                controller.loseDisks(random.nextBoolean() ? 0 : random.nextLong(12_000));
                runRestore(cluster);
              }
            });
  }

  private static void runRestore(SimulatedCluster cluster) {
    SimulatedProcess process = cluster.createProcess("restore");
    FakeVolumeService.FakeHost host = cluster.getVolumes().createHost("restore");
    CompletableFuture<Void> restore = cluster.getController().restoreDisks(process, host);
    Runnable killAndRepeat =
        () -> {
          process.killProcess(false);
          host.killProcess();
          cluster.getScheduler().scheduleMs(RETRY_DELAY_MS, () -> runRestore(cluster));
        };
    if (cluster.getRandom().nextDouble() < CRASH_PROBABILITY) {
      process.scheduleMs(
          cluster.getRandom().nextLong(3_000, 5_000),
          () -> {
            if (!restore.isDone()) {
              cluster.getTrace().countPath("restore.crashed");
              killAndRepeat.run();
            }
          });
    }
    process.onCompletion(
        restore,
        _ -> {
          cluster.getTrace().countPath("restore.completed");
          cluster.getController().electLeader();
        },
        error -> {
          Violation.checkInvariant(
              String.valueOf(error.getMessage()).contains("is running"),
              "restore",
              "A restore failed: %s",
              error);
          cluster.getTrace().countPath("restore.refused");
          killAndRepeat.run();
        });
  }
}
