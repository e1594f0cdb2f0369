package io.tidelog.system.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.system.CommandRun;
import io.tidelog.system.TestCluster;
import io.tidelog.system.VerifiedTopic;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Operates a cluster with only the controllers' addresses and the secret. */
class RemoteClusterTest {
  @AutoClose private final TestCluster cluster = TestCluster.startCluster(3, Map.of());
  private final Map<String, String> entries = cluster.getCluster().getClientEntries();

  @Test
  void movesRestartsAndShrinksUnderLoad() throws IOException {
    var topic = new VerifiedTopic(cluster.getBootstrap(), "telemetry", 6);
    try (CommandRun unauthenticated =
            CommandRun.startCommand(
                Map.of("TIDELOG_CLUSTER_SECRET", "the-secret-of-some-other-cluster-0123"),
                "status",
                "--controllers",
                entries.get("controller.addresses"));
        var _ = topic.startLoad(Duration.ofMillis(2))) {
      JsonNode status =
          new ObjectMapper().readTree(runCommand(0, "status", "--check", "--json").getOutput());
      assertEquals(
          List.of("controller", "broker", "broker", "broker"), status.findValuesAsText("role"));
      assertEquals(6, status.at("/cluster/partitionCount").asInt());

      runCommand(0, "move", "telemetry", 0, 1);
      runCommand(1, "drain", 99).assertErrorContains("99");
      runCommand(1, "scale", 4).assertErrorContains("new node.id");
      runCommand(2, "restart", "controller", 0).assertErrorContains("process manager");
      restartBrokerAsItsProcessManager(1);
      runCommand(0, "scale", 2);
      waitUntilExited(cluster.getBroker(2));
      runCommand(0, "drain", 0);
      waitUntilExited(cluster.getBroker(0));
      runCommand(1, "drain", 1);
      topic.waitForAcknowledgements(100);
      unauthenticated.assertExitCode(1).assertErrorContains("cluster.secret");
    }
    topic.verifyRecords();
  }

  @Test
  void restartsAndDrainsABrokerThatWasFencedButResumes() {
    LocalNode broker = cluster.getBroker(2);
    try (CommandRun restart = startWhileFenced(broker, "restart", "broker", 2)) {
      waitUntilExited(broker);
      broker.startProcess();
      restart.assertExitCode(0);
    }
    try (CommandRun scale = startWhileFenced(broker, "scale", 2)) {
      scale.assertExitCode(0);
      waitUntilExited(broker);
    }
  }

  @Test
  void scalesNeitherPastAFencedBrokerNorBeforeAnEarlierDrainEnds() {
    var topic = new VerifiedTopic(cluster.getBootstrap(), "telemetry", 1);
    try (var admin = cluster.createClusterAdmin()) {
      cluster.getBroker(1).pauseProcess();
      TestCluster.waitUntil("broker 1 is fenced", () -> !admin.listActiveBrokerIds().contains(1));
      runCommand(1, "scale", 2, "--timeout", 2).assertErrorContains("[1] would remain");
      cluster.getBroker(1).resumeProcess();
      TestCluster.waitUntil("broker 1 returns", () -> admin.listActiveBrokerIds().size() == 3);
    }
    runCommand(0, "move", "telemetry", 0, 2);
    LocalNode objectService = cluster.getCluster().getNode(Role.OBJECT_SERVICE, 0);
    objectService.pauseProcess();
    topic.produceRecords(10);
    runCommand(1, "drain", 2, "--timeout", 1);

    runCommand(1, "scale", 2, "--timeout", 1).assertErrorContains("brokers [2] have drained");
    cluster.getBroker(2).killProcess();
    try (var admin = cluster.createClusterAdmin()) {
      TestCluster.waitUntil(
          "broker 2 is fenced",
          () ->
              admin.describeCluster().brokers().stream()
                  .anyMatch(
                      status -> status.broker().brokerId() == 2 && !status.broker().isRunning()));
    }
    runCommand(1, "scale", 2, "--timeout", 1).assertErrorContains("brokers [2] have drained");
    objectService.resumeProcess();
  }

  private CommandRun startWhileFenced(LocalNode broker, Object... arguments) {
    broker.pauseProcess();
    try (var admin = cluster.createClusterAdmin()) {
      TestCluster.waitUntil(
          broker + " is fenced", () -> admin.listActiveBrokerIds().equals(List.of(0, 1)));
    }
    CommandRun command = startCommand(arguments);
    TestCluster.waitUntil("the command waits", () -> command.getError().contains("may still run"));
    broker.resumeProcess();
    return command;
  }

  private void restartBrokerAsItsProcessManager(int brokerId) {
    LocalNode broker = cluster.getBroker(brokerId);
    Long previousPid = broker.getPid();
    try (CommandRun restart = startCommand("restart", "broker", brokerId)) {
      waitUntilExited(broker);
      assertEquals("", restart.getOutput());
      broker.startProcess();
      assertEquals(broker + " is ready.\n", restart.assertExitCode(0).getOutput());
      assertNotEquals(previousPid, broker.getPid());
    }
  }

  private static void waitUntilExited(LocalNode node) {
    TestCluster.waitUntil(node + " exits", () -> !node.isRunning());
  }

  @CanIgnoreReturnValue
  private CommandRun runCommand(int expectedExitCode, Object... arguments) {
    return startCommand(arguments).assertExitCode(expectedExitCode);
  }

  private CommandRun startCommand(Object... arguments) {
    return CommandRun.startCommand(
        Map.of(
            "TIDELOG_CLUSTER_SECRET", entries.get("cluster.secret"),
            "TIDELOG_CONTROLLER_ADDRESSES", entries.get("controller.addresses")),
        arguments);
  }
}
