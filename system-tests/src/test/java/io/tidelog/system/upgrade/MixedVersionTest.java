package io.tidelog.system.upgrade;

import static io.tidelog.system.CommandRun.runCommand;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.config.Role;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import io.tidelog.system.VerifiedTopic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.common.errors.ApiException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MixedVersionTest {
  @AutoClose
  private final TestCluster cluster =
      TestCluster.startCluster(
          3, 3, Map.of("flush.interval.ms", "1000", "controller.snapshot.interval.entries", "32"));

  @Test
  void upgradesAndRollsBackNodesUnderLoad(@TempDir Path classDirectory) throws IOException {
    var next = new NextRelease(classDirectory);
    String target = "--dir=" + cluster.getDirectory();
    var topic = new VerifiedTopic(cluster.getBootstrap(), "telemetry", 12);
    var _ = new VerifiedTopic(cluster.getBootstrap(), "growing", 1);
    try (var _ = topic.startLoad(Duration.ofMillis(4))) {
      next.runCommand(0, "restart", Role.CONTROLLER, 0, 1, target);
      next.runCommand(0, "restart", Role.BROKER, 0, target);
      runCommand(0, "move", "telemetry", 0, 0, target);
      topic.waitForAcknowledgements(200);

      // The earlier release recovers the later one's WAL, and starts from its Raft directory.
      cluster.getBroker(0).killProcess();
      runCommand(0, "restart", Role.BROKER, 0, target);
      runCommand(0, "restart", Role.CONTROLLER, 0, target);

      next.runCommand(0, "restart", Role.CONTROLLER, 0, 2, target);
      String refusal = assertThrows(ApiException.class, this::createPartition).getMessage();
      assertTrue(refusal.contains("finish-upgrade"), refusal);
      next.runCommand(1, "finish-upgrade", target).assertErrorContains("Broker 2");

      for (Role role : List.of(Role.VOLUME_SERVICE, Role.OBJECT_SERVICE, Role.BROKER)) {
        next.runCommand(0, "restart", role, "--all", target);
      }
      assertRefusalsWithUncheckedNodes(next, target, classDirectory.resolve("partial.properties"));
      next.runCommand(0, "finish-upgrade", target);
      createPartition();

      for (Role role : List.of(Role.BROKER, Role.CONTROLLER)) {
        runCommand(1, "restart", role, 2, target);
        String log = Files.readString(cluster.getCluster().getNode(role, 2).getLogFile());
        assertTrue(log.contains("Install a later release"), log);
      }
      topic.waitForAcknowledgements(200);
    }
    topic.verifyRecords();
  }

  private void assertRefusalsWithUncheckedNodes(NextRelease next, String target, Path configFile)
      throws IOException {
    Map<String, String> entries = cluster.getCluster().getClientEntries();
    String addresses = entries.get("controller.addresses");
    Files.write(
        configFile,
        List.of(
            "cluster.secret=" + entries.get("cluster.secret"),
            "controller.addresses=" + addresses.substring(0, addresses.lastIndexOf(','))));
    next.runCommand(1, "finish-upgrade", "--config", configFile)
        .assertErrorContains("each of the 3 controllers");

    try (var admin = cluster.createClusterAdmin()) {
      cluster.getBroker(2).pauseProcess();
      TestCluster.waitUntil("broker 2 is fenced", () -> !admin.listActiveBrokerIds().contains(2));
      next.runCommand(1, "finish-upgrade", target).assertErrorContains("Broker 2");
      cluster.getBroker(2).resumeProcess();
      TestCluster.waitUntil("broker 2 returns", () -> admin.listActiveBrokerIds().contains(2));
    }
  }

  private void createPartition() {
    try (var admin = cluster.createKafkaAdmin()) {
      KafkaClients.getResult(
          admin.createPartitions(Map.of("growing", NewPartitions.increaseTo(2))).all());
    }
  }
}
