package io.tidelog.system;

import static io.tidelog.system.CommandRun.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.metadata.model.Wal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

/** The controller procedures of docs/controllers.md, through the command line. */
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
  void restoresTheUploadedRecordsAfterEveryControllerLostItsDisk() throws IOException {
    var settings = Map.of("flush.interval.ms", "200", "controller.backup.interval.ms", "200");
    try (var cluster = TestCluster.startCluster(1, 3, settings)) {
      Path directory = cluster.getDirectory();
      Path dataDirectory = getController(cluster, 1).getDataDirectory();
      Object[] restore = {"quorum", "restore", "--into", dataDirectory, "--dir", directory};
      var topic = new VerifiedTopic(cluster.getBootstrap(), "events", 1);
      topic.produceRecords(100);
      waitForOutput("events-0 recovers offsets 0-99 ", "quorum", "restore", "--dir", directory);
      runCommand(1, restore).assertErrorContains("is running");

      for (int nodeId = 0; nodeId < 3; nodeId++) {
        killController(cluster, nodeId);
      }
      topic.produceRecords(50);
      cluster.getBroker(0).killProcess();
      runCommand(1, restore).assertErrorContains("not empty");
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        Utils.delete(getController(cluster, nodeId).getDataDirectory().toFile());
      }
      runCommand(0, restore);
      cluster.getCluster().startCluster();
      runCommand(0, "quorum", "status", "--wait", "--dir", directory);

      topic.produceRecords(10);
      long nextOffset = 100 + Wal.LOST_OFFSET_COUNT;
      assertEquals(
          LongStream.concat(LongStream.range(0, 100), LongStream.range(nextOffset, nextOffset + 10))
              .boxed()
              .toList(),
          KafkaClients.readRecords(cluster.getBootstrap(), "events", 110).stream()
              .map(ConsumerRecord::offset)
              .toList());
      String report =
          runCommand(0, "history", "verify", "--read-data", "--dir", directory).getOutput();
      assertTrue(report.contains("No problems found."), report);
    }
  }

  private static void waitForOutput(String expected, Object... arguments) {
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
