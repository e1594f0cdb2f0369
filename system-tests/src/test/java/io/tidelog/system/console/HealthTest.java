package io.tidelog.system.console;

import static io.tidelog.system.CommandRun.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.health.Problem;
import io.tidelog.cli.health.Problem.Kind;
import io.tidelog.cli.http.MetricSamples;
import io.tidelog.cli.status.StatusCollector;
import io.tidelog.cloud.s3.ObjectFault;
import io.tidelog.metadata.model.Wal;
import io.tidelog.system.CommandRun;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.Programs;
import io.tidelog.system.TestCluster;
import io.tidelog.system.VerifiedTopic;
import io.tidelog.system.failover.FailoverFixture;
import io.tidelog.wal.WalLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The status command, the console and the alerts' metric report the same problems. */
class HealthTest {
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    // A periodic backup during the object store outage would add MAINTENANCE_FAILING at any time.
    cluster =
        TestCluster.startCluster(
            1,
            3,
            Map.of(
                "flush.interval.ms",
                "200",
                "wal.capacity.bytes",
                "64MiB",
                "wal.overflow.factor",
                "0",
                "controller.backup.interval.ms",
                "3600000"));
  }

  @Test
  void reportsAnObjectStoreOutageAndTheWalThatItFills() throws IOException {
    var topic = new VerifiedTopic(cluster.getBootstrap(), "telemetry", 1);
    try (var objectService = cluster.createObjectServiceAdmin();
        var browser = new Browser()) {
      browser.openPage(cluster.getCluster().getConsoleUrl());
      browser.waitForText("#health", "healthy");
      objectService.setFaultProbability(ObjectFault.UNAVAILABLE, 1);
      while (getWalUsedFraction() < 0.8) {
        topic.produceRecords(2000);
      }
      assertProblems(Kind.OBJECT_STORE_UNAVAILABLE, Kind.UPLOADS_FAILING, Kind.WAL_NEARLY_FULL);
      browser.waitForText("#health.red", "3 problems");
      List<String> objectRates = browser.getTexts("#object-chart strong");
      assertEquals("0/s", objectRates.getFirst(), "successful writes");
      assertFalse(objectRates.getLast().equals("0/s"), "failed requests");
      browser.saveScreenshot("outage");
      objectService.setFaultProbability(ObjectFault.UNAVAILABLE, 0);
      assertProblems();
      browser.waitForText("#health", "healthy");
    }
  }

  @Test
  void reportsADeadController() throws IOException {
    var controller = cluster.getCluster().getNode(Role.CONTROLLER, 2);
    controller.killProcess();
    assertProblems(Kind.CONTROLLER_UNAVAILABLE, Kind.NODE_NOT_READY);
    assertTrue(runRemoteCheck(1, "log.level=warn").getOutput().contains("Controller 2 at "));
    controller.startProcess();
    assertProblems();
  }

  @Test
  void reportsAWrongClock() throws IOException {
    Path faketime = Programs.requireProgram("faketime");
    String library =
        CommandRun.startCommand(
                new ProcessBuilder(faketime.toString(), "-m", "now", "printenv", "LD_PRELOAD"))
            .assertExitCode(0)
            .getOutput()
            .strip();
    try (var skewed =
        TestCluster.startCluster(
            2,
            Map.of(
                "broker-1/launch.prefix",
                "env FAKETIME=+2h FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 LD_PRELOAD="
                    + library))) {
      assertProblemReported(skewed, Kind.CLOCK_SKEW, "broker-1");
    }
  }

  @Test
  void reportsAFailingJobADeadVolumeServiceAndASilentBroker() throws IOException {
    try (var failing =
            TestCluster.startCluster(
                1,
                Map.of(
                    "history.poll.interval.ms", "100", "history.orphan.scan.interval.ms", "1000"));
        var objectService = failing.createObjectServiceAdmin()) {
      objectService.setFaultProbability(ObjectFault.UNAVAILABLE, 1);
      assertProblemReported(failing, Kind.MAINTENANCE_FAILING, "has failed");

      failing.getBroker(0).pauseProcess();

      assertProblemReported(failing, Kind.NO_BROKER, "No broker accepts writes");

      failing.getCluster().getNode(Role.VOLUME_SERVICE, 0).killProcess();
      assertProblemReported(failing, Kind.VOLUME_SERVICE_UNAVAILABLE, "Volume service 0 at ");
    }
  }

  @Test
  void reportsAFleetWithoutMemoryForAnotherFailure() throws IOException {
    // A heap of 256 MiB holds 8,192 partitions.
    try (var fleet =
            TestCluster.startCluster(
                3,
                Map.of(
                    "broker/jvm.options",
                    "-Xmx256m -XX:SoftMaxHeapSize=200m -XX:TieredStopAtLevel=1"));
        Admin admin = fleet.createKafkaAdmin()) {
      KafkaClients.getResult(
          admin.createTopics(List.of(new NewTopic("telemetry", 8_500, (short) 1))).all());
      fleet.getBroker(2).killProcess();
      assertProblemReported(fleet, Kind.FLEET_DEGRADED, "After another failure");
    }
  }

  @Test
  void reportsDamagedRecordsInARecoveredWal() throws IOException {
    try (var fixture = new FailoverFixture(2, Map.of("flush.interval.ms", "1h"))) {
      fixture.restoreBrokers();
      var topic = new VerifiedTopic(fixture.cluster.getBootstrap(), "telemetry", 1);
      fixture.moveTopic("telemetry", 1);
      topic.produceRecords(20_000);
      Wal wal = fixture.getWal(1).wal();
      Path volumeFile =
          fixture
              .cluster
              .getCluster()
              .getNode(Role.VOLUME_SERVICE, 0)
              .getDataDirectory()
              .resolve("volumes", wal.volumeId() + ".data");
      try (var volume =
          FileChannel.open(volumeFile, StandardOpenOption.WRITE, StandardOpenOption.DSYNC)) {
        volume.write(
            ByteBuffer.allocate(1 << 16), WalLayout.of(wal).dataRing().volumeOffset() + (3 << 20));
      }

      fixture.getBroker(1).killProcess();

      assertProblemReported(fixture.cluster, Kind.WAL_CORRUPT, "broker 0");
      runCommand(
          0,
          "abandon-wal",
          wal.walEpoch(),
          "--force",
          "--confirm",
          "--dir",
          fixture.cluster.getDirectory());
      TestCluster.waitUntil(
          "the problem has ended",
          () -> !listExportedKinds(fixture.cluster).contains(Kind.WAL_CORRUPT));
    }
  }

  @Test
  void reportsAMissingBucket() {
    String output =
        runRemoteCheck(
                1,
                "object.bucket=missing",
                "object.endpoints="
                    + cluster.getCluster().getClientEntries().get("object.endpoints"))
            .getOutput();
    assertTrue(output.contains("CRITICAL: Bucket missing"), output);
  }

  @Test
  void sendsOnlyS3RequestsToAnotherObjectStore() throws IOException {
    List<String> paths = new CopyOnWriteArrayList<>();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            paths.add(exchange.getRequestURI().getPath());
            boolean hasBody = exchange.getRequestMethod().equals("GET");
            exchange.sendResponseHeaders(200, hasBody ? 0 : -1);
            if (hasBody) {
              exchange
                  .getResponseBody()
                  .write(
                      "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"
                          .getBytes(StandardCharsets.UTF_8));
            }
          }
        });
    server.start();
    try {
      CommandRun run =
          runRemoteCheck(0, "object.endpoints=http://127.0.0.1:" + server.getAddress().getPort());
      assertEquals("", run.getError());
    } finally {
      server.stop(0);
    }
    // The probe repeats a slow listing once.
    assertTrue(paths.size() == 2 || paths.size() == 3, paths::toString);
    assertEquals(List.of("/tidelog"), paths.stream().distinct().toList());
  }

  private static double getWalUsedFraction() throws IOException {
    MetricSamples metrics = cluster.getBroker(0).scrapeMetrics();
    return metrics.getSum("tidelog_log_wal_used_bytes")
        / metrics.getSum("tidelog_log_wal_capacity_bytes");
  }

  private static CommandRun runRemoteCheck(int expectedExitCode, String... settings) {
    Map<String, String> entries = cluster.getCluster().getClientEntries();
    return CommandRun.startCommand(
            Map.of(
                "TIDELOG_CLUSTER_SECRET", entries.get("cluster.secret"),
                "TIDELOG_CONTROLLER_ADDRESSES", entries.get("controller.addresses"),
                "TIDELOG_OBJECT_ACCESS_KEY", entries.get("object.access.key"),
                "TIDELOG_OBJECT_SECRET_KEY", entries.get("object.secret.key")),
            (Object[]) ("status --check --set " + String.join(" --set ", settings)).split(" ", -1))
        .assertExitCode(expectedExitCode);
  }

  /** Waits for a problem of {@code kind}, beside which its consequences may be reported. */
  private static void assertProblemReported(TestCluster target, Kind kind, String expectedCause)
      throws IOException {
    TestCluster.waitUntil(kind + " is exported", () -> listExportedKinds(target).contains(kind));
    String output =
        runCommand(1, "status", "--check", "--json", "--dir", target.getDirectory()).getOutput();
    assertTrue(
        new ObjectMapper()
            .readTree(output)
            .get("problems")
            .valueStream()
            .anyMatch(
                problem ->
                    problem.get("kind").asText().equals(kind.name())
                        && problem.get("cause").asText().contains(expectedCause)),
        output);
  }

  private static void assertProblems(Kind... kinds) throws IOException {
    List<Kind> expected = List.of(kinds);
    // Only the status command of a local cluster sees the nodes' processes.
    List<Kind> expectedExports =
        expected.stream().filter(kind -> kind != Kind.NODE_NOT_READY).toList();
    Polling.pollUntil(
        TestCluster.TIMEOUT,
        () ->
            listExportedKinds(cluster).equals(expectedExports)
                && listStatusKinds().equals(expected));
    assertEquals(expectedExports, listExportedKinds(cluster));
    String output =
        runCommand(
                kinds.length == 0 ? 0 : 1,
                "status",
                "--check",
                "--json",
                "--dir",
                cluster.getDirectory())
            .getOutput();
    assertEquals(
        expected.stream().map(Kind::name).toList(),
        new ObjectMapper().readTree(output).get("problems").findValuesAsText("kind"));
  }

  private static List<Kind> listStatusKinds() {
    return StatusCollector.collectLocalStatus(cluster.getCluster()).problems().stream()
        .map(Problem::kind)
        .toList();
  }

  private static List<Kind> listExportedKinds(TestCluster target) {
    var uri = URI.create(target.getCluster().getConsoleUrl() + "metrics/problems");
    try (var input = uri.toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
      var samples =
          MetricSamples.parseSamples(new String(input.readAllBytes(), StandardCharsets.UTF_8));
      return Arrays.stream(Kind.values())
          .filter(kind -> samples.getSum("tidelog_cluster_problems", "kind=\"" + kind + "\"") > 0)
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
