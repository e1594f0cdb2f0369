package io.tidelog.system;

import static io.tidelog.system.CommandRun.runCommand;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.controller.ControllerStorage;
import io.tidelog.emulator.volume.VolumeServiceAdmin;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

/** The controller procedures of docs/guides/controllers.md, through the command line. */
class QuorumRepairTest {
  @Test
  void replacesAControllerUnderLoadAndOpensTheGateWithoutADeadOne() throws IOException {
    try (var cluster = TestCluster.startCluster(1, 3, Map.of())) {
      Path directory = cluster.getDirectory();
      var topic = new VerifiedTopic(cluster.getBootstrap(), "events", 1);
      try (var _ = topic.startLoad(Duration.ofMillis(20))) {
        killController(cluster, 0);
        Utils.delete(getController(cluster, 0).getDataDirectory().toFile());
        runCommand(1, "quorum", "status", "--dir", directory);
        runCommand(0, "restart", "controller", 0, "--dir", directory);
        runCommand(0, "quorum", "status", "--wait", "--dir", directory);

        killController(cluster, 1);
        killController(cluster, 2);
        getController(cluster, 2).startProcess();
        waitForOutput(
            "Opened the gate of controller 2",
            "quorum",
            "open-gate",
            "--confirm",
            "--dir",
            directory);
        var laterTopic = new VerifiedTopic(cluster.getBootstrap(), "later", 1);
        laterTopic.produceRecords(10);
        laterTopic.verifyRecords();
      }
      topic.verifyRecords();
    }
  }

  @Test
  void restartsTwoDeadControllersWithOneCommand() {
    try (var cluster = TestCluster.startCluster(1, 3, Map.of())) {
      killController(cluster, 0);
      killController(cluster, 2);

      runCommand(0, "restart", "controller", 0, 2, "--dir", cluster.getDirectory());

      runCommand(0, "quorum", "status", "--wait", "--dir", cluster.getDirectory());
    }
  }

  @Test
  void fiveControllersRestartInTurnWhileOneIsDown() {
    try (var cluster = TestCluster.startCluster(1, 5, Map.of())) {
      killController(cluster, 4);

      runCommand(0, "restart", "controller", 0, 1, "--dir", cluster.getDirectory());
      killController(cluster, 2);

      var topic = new VerifiedTopic(cluster.getBootstrap(), "events", 1);
      topic.produceRecords(10);
      topic.verifyRecords();
    }
  }

  @Test
  void replacesOneLostMirrorVolumeAutomaticallyAndAllOnRequest() {
    try (var cluster = TestCluster.startCluster(1, 3, Map.of());
        var storage = new ControllerStorage(cluster.getCluster().getClientSettings(), "test");
        var volumes = new VolumeServiceAdmin(cluster.getCluster().getClientSettings())) {
      TestCluster.waitUntil(
          "the first pair is listed", () -> listMirrorVolumeIds(storage).size() == 3);
      List<String> firstPair = listMirrorVolumeIds(storage);

      assertTrue(volumes.destroyVolume(firstPair.getFirst()));
      TestCluster.waitUntil(
          "the first pair is deleted",
          () -> Collections.disjoint(firstPair, listMirrorVolumeIds(storage)));
      TestCluster.waitUntil(
          "the second pair is listed", () -> listMirrorVolumeIds(storage).size() == 3);
      listMirrorVolumeIds(storage).forEach(volumeId -> assertTrue(volumes.destroyVolume(volumeId)));
      waitForOutput("do not exist", "quorum", "status", "--dir", cluster.getDirectory());
      runCommand(0, "quorum", "open-gate", "--confirm", "--dir", cluster.getDirectory());

      var topic = new VerifiedTopic(cluster.getBootstrap(), "events", 1);
      topic.produceRecords(10);
      topic.verifyRecords();
    }
  }

  private static List<String> listMirrorVolumeIds(ControllerStorage storage) {
    return storage.getContext().volumeManager().listVolumes().join().stream()
        .filter(volume -> volume.clientToken().startsWith("mirror-"))
        .map(VolumeManager.VolumeDescription::volumeId)
        .toList();
  }

  static void waitForOutput(String expected, Object... arguments) {
    TestCluster.waitUntil(
        "a command prints " + expected,
        () -> {
          try (var run = CommandRun.startCommand(Map.of(), arguments)) {
            run.getProcess().onExit().join();
            return run.getOutput().contains(expected);
          }
        });
  }

  private static LocalNode getController(TestCluster cluster, int nodeId) {
    return cluster.getCluster().getNode(Role.CONTROLLER, nodeId);
  }

  private static void killController(TestCluster cluster, int nodeId) {
    getController(cluster, nodeId).killProcess();
  }
}
