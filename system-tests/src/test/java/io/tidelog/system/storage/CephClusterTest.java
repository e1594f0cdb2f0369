package io.tidelog.system.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.ClusterDefinition;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.system.CommandRun;
import io.tidelog.system.TestCluster;
import io.tidelog.system.VerifiedTopic;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/**
 * The steps of docs/guides/ceph.md: a cluster whose WALs are RBD images and whose bucket is in RGW.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CephClusterTest {
  @AutoClose private static CephCluster ceph;
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    ceph = new CephCluster();
    cluster = TestCluster.reserveCluster();
    CommandRun.runCommand(
        0,
        cluster.createUpArguments(
            "--detach",
            "--controllers=1",
            "--config",
            ceph.getSettingsFile(),
            "--set=broker.suspicion.timeout.ms=5000"));
  }

  @Test
  @Order(2)
  void runsTheMainJobWithoutStandIns() {
    assertEquals(4, cluster.getCluster().getNodes().size());

    String output =
        CommandRun.runCommand(
                0,
                "bench",
                "--dir",
                cluster.getDirectory(),
                "--rate=1",
                "--warmup=0",
                "--duration=5")
            .getOutput();

    assertTrue(
        output.matches("(?s).*Records +[1-9][\\d,]* acknowledged.*Verification +passed.*"), output);
    CommandRun.startCommand(
            Map.of(),
            "up",
            "--detach",
            "--dir",
            cluster.getDirectory(),
            "--set=volume.backend=service")
        .assertExitCode(2)
        .assertErrorContains("cannot change");
  }

  @Test
  @Order(4)
  void theConsoleShowsTheBucketAndTheTimesOfEachImage() throws IOException {
    new VerifiedTopic(cluster.getBootstrap(), "console", 3).produceRecords(100);
    try (var response =
        URI.create(cluster.getCluster().getConsoleUrl() + "api/overview").toURL().openStream()) {
      JsonNode bucket = new ObjectMapper().readTree(response).at("/services/1");
      assertEquals("available", bucket.get("state").asText(), bucket::toString);
      assertTrue(bucket.get("name").asText().startsWith("Bucket "), bucket::toString);
    }
    try (var response =
        URI.create(cluster.getCluster().getConsoleUrl() + "api/diagnosis").toURL().openStream()) {
      List<String> operations = new ObjectMapper().readTree(response).findValuesAsText("operation");
      assertTrue(
          operations.stream().anyMatch(operation -> operation.startsWith("Volume write: ")),
          operations::toString);
    }
  }

  @Test
  @Order(1)
  void takesOverFromAPausedBrokerAndBlocklistsIt() throws IOException {
    ceph.runCommand("ceph", "osd", "blocklist", "clear");

    PausedBrokerCheck.verifyTakeover(cluster);

    assertTrue(ceph.runCommand("ceph", "osd", "blocklist", "ls").contains("127.0.0.1"));
  }

  @Test
  @Order(0)
  void namesAWrongSecretKeyWhileItStarts() {
    try (TestCluster other = TestCluster.reserveCluster()) {
      LocalCluster nodes =
          LocalCluster.createCluster(
                  other.getDirectory(),
                  ClusterDefinition.of(other.getBasePort(), 1, 1, TestCluster.FAST_SETTINGS)
                      .withSettings(ceph.getEntries())
                      .withSettings(Map.of("object.secret.key", "wrong-" + UUID.randomUUID()))
                      .withStandIns(Role.VOLUME_SERVICE, null)
                      .withStandIns(Role.OBJECT_SERVICE, null))
              .withProgress(
                  line -> {
                    if (line.contains("SignatureDoesNotMatch")) {
                      throw new CancellationException(line);
                    }
                  });

      String line = assertThrows(CancellationException.class, nodes::startCluster).getMessage();

      assertTrue(line.contains("credentials"), line);
      assertFalse(other.getBroker(0).isReady());
    }
  }

  @Test
  @Order(3)
  void replacesNoWalRepeatedlyWhileAnOsdIsStalled() {
    var topic = new VerifiedTopic(cluster.getBootstrap(), "stall", 6);
    Set<Long> walEpochs = new HashSet<>();
    try (ClusterAdmin admin = cluster.createClusterAdmin();
        var _ = topic.startLoad(Duration.ofMillis(20))) {
      topic.waitForAcknowledgements(100);
      ceph.signalOsd(0, "STOP");
      try {
        Polling.pollUntil(
            Duration.ofSeconds(20),
            () -> walEpochs.addAll(admin.fetchView().wals().keySet()) && walEpochs.size() > 6);
        topic.waitForAcknowledgements(100);
      } finally {
        ceph.signalOsd(0, "CONT");
      }
    }
    topic.verifyRecords();
    assertTrue(walEpochs.size() <= 6, walEpochs::toString);
  }
}
