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
import io.tidelog.system.CommandRun;
import io.tidelog.system.TestCluster;
import io.tidelog.system.VerifiedTopic;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The status command, the console and the alerts' metric report the same problems. */
class HealthTest {
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.startCluster(
            1, 3, Map.of("flush.interval.ms", "200", "wal.capacity.bytes", "64MiB"));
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
    assertEquals(List.of("/tidelog", "/tidelog"), paths);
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

  private static void assertProblems(Kind... kinds) throws IOException {
    List<Kind> expected = List.of(kinds);
    // Only the status command of a local cluster sees the nodes' processes.
    List<Kind> expectedExports =
        expected.stream().filter(kind -> kind != Kind.NODE_NOT_READY).toList();
    Polling.pollUntil(
        TestCluster.TIMEOUT,
        () -> listExportedKinds().equals(expectedExports) && listStatusKinds().equals(expected));
    assertEquals(expectedExports, listExportedKinds());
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

  private static List<Kind> listExportedKinds() {
    var uri = URI.create(cluster.getCluster().getConsoleUrl() + "metrics/problems");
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
