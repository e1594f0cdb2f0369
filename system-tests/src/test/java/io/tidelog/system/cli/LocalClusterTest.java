package io.tidelog.system.cli;

import static io.tidelog.system.CommandRun.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.ClusterDirectory;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cli.local.NodeId;
import io.tidelog.cli.local.PortLayout;
import io.tidelog.cloud.object.ObjectStoreSettings;
import io.tidelog.common.settings.Setting;
import io.tidelog.rpc.RpcSettings;
import io.tidelog.system.CommandRun;
import io.tidelog.system.TestCluster;
import io.tidelog.system.VerifiedTopic;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Drives a local cluster through the command line alone. */
class LocalClusterTest {
  private final TestCluster reservation = TestCluster.reserveCluster();
  private final Path directory = reservation.getDirectory();
  private final String bootstrap = "127.0.0.1:" + reservation.getBasePort();

  @AfterEach
  void stopCluster() {
    reservation.close();
  }

  @Test
  void servesEveryAcknowledgedRecordAfterAllProcessesAreKilled() throws IOException {
    runCommand(
        0,
        reservation.createUpArguments(
            "--detach", "--brokers", 2, "--set", "history.compression.enabled=false"));
    var topic = new VerifiedTopic(bootstrap, "telemetry", 8);
    topic.produceRecords(2000);
    // A drain uploads its broker's records and deletes its volume, so these exist only in objects.
    runCommand(0, "drain", 0, "--dir", directory);
    assertTrue(readStatus().at("/objectStore/storedBytes").asLong() > 500_000);
    runCommand(0, "scale", 2, "--dir", directory);
    topic.produceRecords(2000);

    readStatus()
        .get("nodes")
        .forEach(
            node -> ProcessHandle.of(node.get("pid").asLong()).orElseThrow().destroyForcibly());
    runCommand(0, "up", "--detach", "--dir", directory);
    topic.verifyRecords();
    topic.produceRecords(100);

    runCommand(0, "down", "--dir", directory);
    assertEquals(List.of(), listProcesses());
    readStatus().get("nodes").forEach(node -> assertTrue(node.get("pid").isNull(), node::toString));
    runCommand(1, "status", "--check", "--dir", directory);
    runCommand(1, "scale", 3, "--dir", directory).assertErrorContains("is stopped");
    runCommand(1, "move", "telemetry", 0, 0, "--dir", directory).assertErrorContains("is stopped");
    runCommand(2, "up", "--port", 1234, "--dir", directory).assertErrorContains("--port");
    runCommand(0, "up", "--detach", "--dir", directory);
    topic.verifyRecords();
  }

  @Test
  void operatesTheClusterAndLeavesNoProcessAfterASignal() throws IOException {
    try (CommandRun up =
        CommandRun.startCommand(
            Map.of(), reservation.createUpArguments("--brokers", 2, "--controllers", 1))) {
      up.waitForOutput(bootstrap);
      var topic = new VerifiedTopic(bootstrap, "telemetry", 6);
      topic.produceRecords(100);
      assertStatusFields(readStatus());
      assertSecretsArePrivate();

      reservation.getBroker(0).killProcess();
      assertEquals("stopped", readStatus().at("/nodes/3/state").asText());
      topic.produceRecords(100);
      runCommand(0, "restart", "broker", 0, "--dir", directory);
      runCommand(0, "move", "telemetry", 4, 0, "--dir", directory);
      runCommand(1, "move", "telemetry", 6, 1, "--dir", directory)
          .assertErrorContains("partitions 0 to 5");
      runCommand(1, "drain", 0, 1, "--dir", directory)
          .assertErrorContains("no broker would remain");
      runCommand(2, "drain", 9, "--dir", directory).assertErrorContains("no broker 9");

      runCommand(0, "fault", "object-service", "--unavailable", true, "--dir", directory);
      // Broker 0 owns partition 4, and cannot exit before it has uploaded these records.
      topic.produceRecords(100);
      runCommand(1, "drain", 0, "--timeout", 2, "--dir", directory)
          .assertErrorContains("Timed out");
      runCommand(0, "fault", "object-service", "--unavailable", false, "--dir", directory);
      runCommand(0, "fault", "volume-service", "--unavailable", false, "--dir", directory);
      runCommand(0, "drain", 0, "--dir", directory);
      topic.verifyRecords();

      up.getProcess().destroy();
      up.assertExitCode(143).assertErrorContains("broker-0 has exited");
      assertEquals(List.of(), listProcesses());
    }
  }

  @Test
  void restartStopsWaitingAtItsTimeout() {
    runCommand(0, reservation.createUpArguments("--detach", "--brokers", 2, "--controllers", 1));
    var topic = new VerifiedTopic(bootstrap, "telemetry", 8);
    runCommand(0, "fault", "object-service", "--unavailable", true, "--dir", directory);
    // Broker 0 cannot exit before it has uploaded its share of these records.
    topic.produceRecords(100);

    runCommand(1, "restart", "broker", 0, "--timeout", 1, "--dir", directory)
        .assertErrorContains("Timed out after 1 s waiting until broker-0 has exited");
  }

  @Test
  void namesAPortInUseAndCreatesNothing() throws IOException {
    int port = new PortLayout(reservation.getBasePort()).getRpcPort(new NodeId(Role.BROKER, 2));
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      runCommand(2, reservation.createUpArguments("--detach"))
          .assertErrorContains("port " + port)
          .assertErrorContains("rpc.port of broker-2");
    }
    assertFalse(new ClusterDirectory(directory).hasCluster());
  }

  @Test
  void stopsTheOtherNodesWhenOneCannotStart() {
    runCommand(
            1,
            reservation.createUpArguments(
                "--detach",
                "--brokers",
                1,
                "--controllers",
                1,
                "--set",
                "broker/jvm.options=-XX:+NoSuchOption"))
        .assertErrorContains("broker-0 exited")
        .assertErrorContains("NoSuchOption");
    assertEquals(List.of(), listProcesses());
    runCommand(0, "up", "--detach", "--dir", directory, "--unset", "broker/jvm.options");
  }

  @Test
  void rejectsInvalidArgumentsAndCreatesNothing() {
    runCommand(2, reservation.createUpArguments("--brokrs", 2)).assertErrorContains("--brokers");
    runCommand(2, reservation.createUpArguments("--detach", "--unset", "flush.interval.ms"))
        .assertErrorContains("Cannot --unset flush.interval.ms");
    runCommand(2, reservation.createUpArguments("--controllers", 2))
        .assertErrorContains("expected 1, 3 or 5");
    runCommand(2, reservation.createUpArguments("--set", "broker/jvm.options=-Xss1m Xmx1g"))
        .assertErrorContains("start with '-'");
    CommandRun.startCommand(
            Map.of("TIDELOG_CONTROLLER_ADDRESSES", bootstrap), reservation.createUpArguments())
        .assertExitCode(2)
        .assertErrorContains("selects a remote cluster");
    assertFalse(new ClusterDirectory(directory).hasCluster());
  }

  private void assertStatusFields(JsonNode status) {
    assertEquals(bootstrap, status.get("bootstrap").asText());
    assertEquals(
        List.of("volume-service", "object-service", "controller", "broker", "broker"),
        status.get("nodes").findValuesAsText("role"));
    assertEquals(Collections.nCopies(5, "running"), status.get("nodes").findValuesAsText("state"));
    assertEquals(
        status.at("/cluster/partitionCount").asInt(),
        status.at("/nodes/3/partitionCount").asInt()
            + status.at("/nodes/4/partitionCount").asInt());
    assertTrue(status.at("/nodes/3/unuploadedBytes").isIntegralNumber());
    for (String field :
        List.of(
            "putCount",
            "getCount",
            "writtenBytes",
            "readBytes",
            "objectCount",
            "storedBytes",
            "costUsd")) {
      assertTrue(status.at("/objectStore/" + field).isNumber(), field);
    }
  }

  private void assertSecretsArePrivate() throws IOException {
    LocalCluster cluster = reservation.getCluster();
    var visibleText = new StringBuilder(readStatus().toString());
    for (LocalNode node : cluster.getNodes()) {
      visibleText.append(Files.readString(node.getLogFile())).append(node.scrapeMetrics());
      visibleText.append(Files.readString(Path.of("/proc/" + node.getPid() + "/cmdline")));
      assertEquals(
          "rw-------",
          PosixFilePermissions.toString(
              Files.getPosixFilePermissions(node.getLogFile().resolveSibling("node.properties"))));
    }
    for (Setting<String> secret :
        List.of(RpcSettings.CLUSTER_SECRET, ObjectStoreSettings.SECRET_KEY)) {
      assertFalse(
          visibleText.toString().contains(cluster.getClientSettings().getValue(secret)),
          secret.key());
    }
  }

  private JsonNode readStatus() throws IOException {
    return new ObjectMapper()
        .readTree(runCommand(0, "status", "--json", "--dir", directory).getOutput());
  }

  /** Finds the cluster's processes by their working directory, independently of its pid files. */
  private List<Long> listProcesses() {
    return ProcessHandle.allProcesses()
        .map(ProcessHandle::pid)
        .filter(
            pid -> {
              try {
                return Files.readSymbolicLink(Path.of("/proc/" + pid + "/cwd"))
                    .startsWith(directory);
              } catch (IOException e) {
                return false;
              }
            })
        .toList();
  }
}
