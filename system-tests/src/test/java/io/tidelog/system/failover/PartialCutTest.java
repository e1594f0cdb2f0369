package io.tidelog.system.failover;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.broker.network.ListenerSettings;
import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.ClusterDefinition;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.Degradation;
import io.tidelog.system.CommandRun;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.Programs;
import io.tidelog.system.TestCluster;
import io.tidelog.system.VerifiedTopic;
import io.tidelog.tools.harness.Sandbox;
import io.tidelog.tools.harness.VirtualNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker that reaches its controller and its volume, but not its clients or its peers. */
class PartialCutTest {
  private static final int BASE_PORT = 9092;
  private static final int VICTIM_ID = 2;
  private static final int SHARE_COUNT = 20;

  @ParameterizedTest
  @ValueSource(strings = {"CLIENT_NETWORK", "PEER_NETWORK"})
  void evacuatesTheBrokerAndRefillsItGradually(String cause)
      throws IOException, InterruptedException {
    Programs.assumeUserNamespaces();
    Path directory =
        Files.createTempDirectory(
            Files.createDirectories(Path.of("target", "clusters").toAbsolutePath()),
            "PartialCutTest-");
    CommandRun.startCommand(
            Sandbox.createProcessBuilder(
                KafkaClients.buildJavaCommand(
                    "", PartialCutTest.class.getName(), List.of(directory.toString(), cause))))
        .assertExitCode(0);
  }

  /** Runs inside the sandbox. The arguments are the cluster's directory and the expected cause. */
  public static void main(String[] arguments) throws IOException {
    assertTrue(Sandbox.isInside());
    var network = new VirtualNetwork();
    LocalCluster cluster =
        LocalCluster.createCluster(
            Path.of(arguments[0]),
            ClusterDefinition.of(BASE_PORT, 3, 1, TestCluster.FAST_SETTINGS));
    network.assignHosts(cluster, LocalNode::toString);
    cluster.setOverride("volume-service-0/data.directory", "/run/volumes");
    cluster.startCluster();
    String bootstrap =
        cluster.getNode(Role.BROKER, 0).getAddress(ListenerSettings.BOOTSTRAP_PORT).toString();
    var topic = new VerifiedTopic(bootstrap, "telemetry", 3 * SHARE_COUNT);
    Degradation.Cause cause = Degradation.Cause.valueOf(arguments[1]);
    try (var admin = new ClusterAdmin(cluster.getClientSettings());
        var _ = topic.startLoad(FailoverFixture.SEND_INTERVAL)) {
      topic.waitForAcknowledgements(3000);
      Runnable healCut =
          network.dropPackets(
              List.of("broker-" + VICTIM_ID),
              cause == Degradation.Cause.CLIENT_NETWORK
                  ? List.of(VirtualNetwork.CLIENTS)
                  : List.of("broker-0", "broker-1"));
      long startTimeMs = System.currentTimeMillis();
      TestCluster.waitUntil(
          "the broker is evacuated",
          () ->
              describeVictim(admin).partitionCount() == 0
                  && admin.describeCluster().unavailablePartitionCount() == 0);
      System.out.println("evacuationMs=" + (System.currentTimeMillis() - startTimeMs));
      assertEquals(new Degradation(cause, 0), describeVictim(admin).broker().degradation());
      topic.waitForAcknowledgements(1000);
      healCut.run();
      TestCluster.waitUntil(
          "the broker has partitions again", () -> describeVictim(admin).partitionCount() > 0);
      assertTrue(describeVictim(admin).partitionCount() < SHARE_COUNT / 2);
      TestCluster.waitUntil(
          "the broker has its full weight",
          () -> describeVictim(admin).broker().degradation() == null);
    }
    topic.verifyRecords();
  }

  private static ClusterStatus.BrokerStatus describeVictim(ClusterAdmin admin) {
    return admin.describeCluster().brokers().get(VICTIM_ID);
  }
}
