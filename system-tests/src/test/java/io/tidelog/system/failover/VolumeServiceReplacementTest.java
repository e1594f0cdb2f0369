package io.tidelog.system.failover;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.ClusterDefinition;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cli.local.NodeId;
import io.tidelog.cli.local.PortLayout;
import io.tidelog.common.VolumeServiceList;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.system.CommandRun;
import io.tidelog.system.TestCluster;
import io.tidelog.system.VerifiedTopic;
import io.tidelog.tools.harness.ClusterHarness;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Five services without the emulator run, of which the settings name the first three. */
class VolumeServiceReplacementTest {
  @AutoClose private final TestCluster cluster = TestCluster.reserveCluster();

  @Test
  void replacesARunningAndAFailedServiceUnderLoad() {
    LocalCluster nodes =
        LocalCluster.createCluster(
            cluster.getDirectory(),
            ClusterDefinition.of(cluster.getBasePort(), 2, 1, TestCluster.FAST_SETTINGS)
                .withNodeCount(Role.VOLUME_SERVICE, 5)
                .withSettings(
                    Map.of(
                        "volume.emulation.enabled", "false",
                        "wal.capacity.bytes", "67108864",
                        "volume.service.addresses",
                            String.join(",", getAddress(0), getAddress(1), getAddress(2)))));
    nodes.startCluster();
    var topic = new VerifiedTopic(cluster.getBootstrap(), "telemetry", 8);
    try (var harness = new ClusterHarness(nodes);
        var _ = topic.startLoad(FailoverFixture.SEND_INTERVAL)) {
      topic.waitForAcknowledgements(100);
      runCommand(1, "volumes", "drain", 0).assertErrorContains("Add a volume service first");
      runCommand(1, "volumes", "add", getAddress(1).replace("127.0.0.1", "localhost"))
          .assertErrorContains("has the disk of volume service 1");
      // The leader's settings list this service, but those of another node may not.
      runRemoteCommand(0, "volumes", "add", getAddress(2));
      assertEquals(
          3,
          VolumeServiceList.readEntry(harness.getAdmin().fetchView().entries()).members().size());
      runRemoteCommand(1, "declare-lost", 1, "--confirm").assertErrorContains("service 1 answers");

      runCommand(0, "volumes", "replace", 0, getAddress(3));
      assertEquals(0, ClusterHarness.sumMetric(getService(0), "tidelog_volume_service_volumes"));
      getService(0).killProcess();
      getService(1).killProcess();
      runRemoteCommand(0, "volumes", "replace", 1, getAddress(4));
      assertEquals(List.of(), harness.getAdmin().describeCluster().listUnderReplicatedWals());

      // These processes find two of the three services only in the controller's state.
      nodes.getNode(Role.CONTROLLER, 0).restartProcess();
      cluster.getBroker(0).killProcess();
      TestCluster.waitUntil("broker 0 is taken over", () -> harness.findWritableWal(0).isEmpty());
      nodes.getNode(Role.BROKER, 0).startProcess();
      harness.waitUntilSettled(2);
      topic.waitForAcknowledgements(100);
      runCommand(0, "inspect-wal", harness.findWritableWal(0).orElseThrow().wal().walEpoch());
      String status = runCommand(0, "status").getOutput();
      assertTrue(
          status.matches("(?s).*\n1 +\\S+ +- +removed .*\n4 +\\S+ +- +active +2 .*"), status);
      assertEquals(-1, status.indexOf("is unavailable"), status);
    }
    topic.verifyRecords();
    assertUpgradeNeedsAnAddedService();
  }

  private void assertUpgradeNeedsAnAddedService() {
    try (var admin = cluster.createClusterAdmin()) {
      admin.submitCommand(
          new TopicCommand.UpdateEntries(
              ActiveFeatureLevel.createEntry(FeatureLevel.VOLUME_SERVICE_LIST), List.of()));
    }
    getService(4).killProcess();
    runRemoteCommand(1, "finish-upgrade").assertErrorContains(getAddress(4) + " does not answer");
  }

  /** Names only the controllers, as on an operator's machine. */
  @CanIgnoreReturnValue
  private CommandRun runRemoteCommand(int expectedExitCode, Object... arguments) {
    Map<String, String> entries = cluster.getCluster().getClientEntries();
    return CommandRun.startCommand(
            Map.of("TIDELOG_CLUSTER_SECRET", entries.get("cluster.secret")),
            Stream.concat(
                    Stream.of(arguments),
                    Stream.of("--controllers", entries.get("controller.addresses")))
                .toArray())
        .assertExitCode(expectedExitCode);
  }

  private String getAddress(int id) {
    return "127.0.0.1:"
        + new PortLayout(cluster.getBasePort()).getRpcPort(new NodeId(Role.VOLUME_SERVICE, id));
  }

  private LocalNode getService(int id) {
    return cluster.getCluster().getNode(Role.VOLUME_SERVICE, id);
  }

  @CanIgnoreReturnValue
  private CommandRun runCommand(int expectedExitCode, Object... arguments) {
    return CommandRun.runCommand(
        expectedExitCode,
        Stream.concat(Stream.of(arguments), Stream.of("--dir=" + cluster.getDirectory()))
            .toArray());
  }
}
