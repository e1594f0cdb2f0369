package io.tidelog.system.console;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.http.MetricSamples;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.system.CommandRun;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.Programs;
import io.tidelog.system.TestCluster;
import io.tidelog.system.VerifiedTopic;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The console, the alert rules and the dashboard against a running cluster. */
class MonitoringTest {
  private static final Path DIRECTORY = Path.of("../deploy/monitoring");
  private static final Path DASHBOARD = DIRECTORY.resolve("grafana-dashboard.json");
  private static final Pattern METRIC_NAME = Pattern.compile("\\b(tidelog|process|jvm)_\\w+");
  private static final Pattern EVENT_SELECTOR = Pattern.compile("event=~?\"([^\"]+)\"");

  @AutoClose private static TestCluster cluster;
  private static VerifiedTopic topic;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.startCluster(
            3,
            Map.of(
                "flush.interval.ms",
                "500",
                "history.poll.interval.ms",
                "200",
                "group.initial.rebalance.delay.ms",
                "0"));
    topic = new VerifiedTopic(cluster.getBootstrap(), "telemetry", 6);
  }

  @Test
  void theConsoleShowsTrafficAndLagAndOperatesTheCluster() throws Exception {
    try (var browser = new Browser()) {
      browser.openPage(
          CommandRun.runCommand(0, "console", "--dir", cluster.getDirectory()).getOutput().strip());
      createLag("lagging", 100, 60);
      browser.waitForTexts(
          "#groups td", List.of(FakeFleet.MARKUP_GROUP, "1", "40", "40", "Open")::equals);
      try (Admin admin = cluster.createKafkaAdmin();
          var producer = KafkaClients.createProducer(cluster.getBootstrap(), Map.of())) {
        KafkaClients.deleteRecords(admin, new TopicPartition("lagging", 0), 90);
        KafkaClients.alterConfig(
            admin,
            new ConfigResource(ConfigResource.Type.TOPIC, "lagging"),
            AlterConfigOp.OpType.SET,
            "retention.ms",
            "3600000");
        admin.createPartitions(Map.of("lagging", NewPartitions.increaseTo(300))).all().get();
        producer.send(new ProducerRecord<>("lagging", 299, "key", "uncommitted")).get();
      }
      browser.waitForTexts(
          "#groups td", List.of(FakeFleet.MARKUP_GROUP, "300", "11", "10", "Open")::equals);
      String metrics = readConsole("metrics/lag");
      assertTrue(
          metrics
              .lines()
              .anyMatch(
                  line ->
                      line.startsWith("tidelog_consumer_lag{group=")
                          && line.endsWith(",topic=\"lagging\"} 11.0")),
          metrics);

      try (var _ = topic.startLoad(Duration.ofMillis(1))) {
        browser.waitForText("#throughput-chart strong", "kB/s");
        browser.waitForText("#latency-chart strong", "ms");
        browser.waitForTexts("#object-chart strong", texts -> !texts.getFirst().equals("0/s"));

        browser.clickElement("#brokers tbody tr:nth-child(3) button");
        browser.clickElement("#action-submit");
        browser.waitForText("#action-result", "Broker 2 has drained");
        browser.clickElement("#action-cancel");
        browser.waitForText("#events .badge", "drain");
        TestCluster.waitUntil("broker 2 exits", () -> !cluster.getBroker(2).isRunning());

        browser.typeText("#topic-filter", "lagging");
        browser.waitForTexts("#topics td.name", List.of("lagging")::equals);
        browser.clickElement("#topics td button");
        browser.waitForText("#summary", "2 brokers");
        browser.waitForTexts("#topic-settings td", List.of("retention.ms", "3600000")::equals);
        browser.clickElement("#partitions td button:nth-child(2)");
        String target = browser.getTexts("#target option").getFirst().split(" ", -1)[1];
        browser.clickElement("#action-submit");
        browser.waitForText("#action-result", "The partition has moved");
        browser.clickElement("#action-cancel");
        browser.waitForTexts(
            "#partitions tr:first-child td",
            List.of("0", target, "90", "100", "RecordsMove")::equals);
        browser.saveScreenshot("topic");
        browser.clickElement("#partitions td button");
        browser.waitForTexts(
            "#records td:nth-child(3)",
            keys -> keys.size() == 10 && keys.getFirst().startsWith("vehicle-"));
        assertEquals("99", browser.getTexts("#records td").getFirst());
        browser.clickElement("#records-dialog form button");
        browser.clickElement("#partitions .note button:last-child");
        browser.waitForText("#partitions tr:last-child td:first-child", "299");
      }
      assertEquals(List.of(), browser.listErrors());
    }
    topic.verifyRecords();
  }

  @Test
  void theCommandsNameAStallingVolumeAndEachGroupsRebalances() throws Exception {
    topic.produceRecords(10);
    joinGroup("modern", "consumer");
    joinGroup("legacy", "classic");
    LocalNode volumeService = cluster.getCluster().getNode(Role.VOLUME_SERVICE, 0);
    try (var consumer = createMember("stuck", "classic");
        var _ = topic.startLoad(Duration.ofMillis(1))) {
      var _ = KafkaClients.pollRecords(consumer, 1);
      for (int count = 0; count < 6; count++) {
        volumeService.pauseProcess();
        Thread.sleep(300);
        volumeService.resumeProcess();
        Thread.sleep(200);
      }
      TestCluster.waitUntil(
          "the console lists a group that has never committed",
          () ->
              readConsole("api/offsets")
                  .contains("{\"name\":\"stuck\",\"partitionCount\":0,\"lag\":null"));
      waitForOutput(
          "FINDING SLOW_VOLUME: The writes of brokers? [\\d, ]+ to volume service 0 at ", "status");
      waitForOutput("(?m)^producer-\\d+ +User:ANONYMOUS +127.0.0.1 +[1-9]", "top", "clients");
    }
    waitForOutput(
        "(?s)Client modern-member at 127.0.0.1: Member \\S+ joins.*left the consumer group",
        "top",
        "groups",
        "modern");
    waitForOutput(
        "(?s)Adding new member legacy-member.*client reason: the consumer is being closed",
        "top",
        "groups",
        "legacy");
    assertTrue(
        scrapeNodes().getSum("tidelog_zone_bytes_total", "peer_zone=\"east\"", "traffic=\"fetch\"")
            > 0);
  }

  private static String readConsole(String path) {
    try (var response =
        URI.create(cluster.getCluster().getConsoleUrl() + path).toURL().openStream()) {
      return new String(response.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void rulesAndDashboardNameOnlyExportedMetrics() throws Exception {
    // A metric with labels is exported only after its first event.
    topic.produceRecords(100);
    try (var admin = cluster.createClusterAdmin()) {
      admin.movePartition("telemetry", 0, 0, TestCluster.TIMEOUT);
      admin.movePartition("telemetry", 0, 1, TestCluster.TIMEOUT);
    }
    sendOversizedRecord();
    joinGroup("metrics", "classic");
    String text =
        Files.readString(Path.of("../docs/guides/troubleshooting.md"))
            + Files.readString(DIRECTORY.resolve("alerts.yaml"))
            + Files.readString(DASHBOARD)
            + Files.readString(Path.of("../docs/guides/operations.md"));
    Set<String> missingNames = new TreeSet<>();
    METRIC_NAME.matcher(text).results().forEach(match -> missingNames.add(match.group()));
    EVENT_SELECTOR
        .matcher(text)
        .results()
        .flatMap(match -> Pattern.compile("\\|").splitAsStream(match.group(1)))
        .forEach(event -> missingNames.add("tidelog_log_events_total{event=\"" + event + "\"}"));
    // Other tests read these metrics from their own paths.
    assertTrue(missingNames.remove("tidelog_cluster_problems"));
    assertTrue(missingNames.remove("tidelog_consumer_lag"));
    assertTrue(missingNames.size() > 25, missingNames::toString);
    Polling.pollUntil(
        TestCluster.TIMEOUT,
        () -> {
          MetricSamples samples = scrapeNodes();
          missingNames.removeIf(name -> !samples.getSeries(name).isEmpty());
          return missingNames.isEmpty();
        });
    assertEquals(Set.of(), missingNames);
  }

  @Test
  void prometheusAcceptsTheRulesAndTheDashboardsQueries(@TempDir Path directory)
      throws IOException {
    runPromtool("check", "config", DIRECTORY.resolve("prometheus.yaml"));
    runPromtool("test", "rules", DIRECTORY.resolve("alerts-test.yaml"));
    var json = new ObjectMapper();
    List<Map<String, String>> rules = new ArrayList<>();
    for (String query : json.readTree(DASHBOARD.toFile()).findValuesAsText("expr")) {
      rules.add(
          Map.of(
              "record", "query" + rules.size(), "expr", query.replace("$__rate_interval", "1m")));
    }
    Path file = directory.resolve("queries.json");
    json.writeValue(
        file.toFile(), Map.of("groups", List.of(Map.of("name", "dashboard", "rules", rules))));
    runPromtool("check", "rules", file);
  }

  private static void runPromtool(String command, String subcommand, Path file) {
    CommandRun.startCommand(
            new ProcessBuilder(
                Programs.requireProgram("promtool").toString(),
                command,
                subcommand,
                file.toString()))
        .assertExitCode(0);
  }

  private static void createLag(String topicName, int recordCount, long committedOffset)
      throws Exception {
    new VerifiedTopic(cluster.getBootstrap(), topicName, 1).produceRecords(recordCount);
    try (Admin admin = cluster.createKafkaAdmin()) {
      admin
          .alterConsumerGroupOffsets(
              FakeFleet.MARKUP_GROUP,
              Map.of(new TopicPartition(topicName, 0), new OffsetAndMetadata(committedOffset)))
          .all()
          .get();
    }
  }

  /**
   * Joins with the client id {@code groupId}-member, reads a record, and leaves without a commit.
   */
  private static void joinGroup(String groupId, String protocol) {
    try (var consumer = createMember(groupId, protocol)) {
      var _ = KafkaClients.pollRecords(consumer, 1);
    }
  }

  private static KafkaConsumer<String, String> createMember(String groupId, String protocol) {
    var consumer =
        KafkaClients.createConsumer(
            cluster.getBootstrap(),
            Map.of(
                "group.id",
                groupId,
                "group.protocol",
                protocol,
                "client.id",
                groupId + "-member",
                "client.rack",
                "east",
                "enable.auto.commit",
                false,
                "auto.offset.reset",
                "earliest"));
    consumer.subscribe(List.of("telemetry"));
    return consumer;
  }

  private static void waitForOutput(String expected, String... arguments) {
    Object[] command =
        Stream.concat(Arrays.stream(arguments), Stream.of("--dir", cluster.getDirectory()))
            .toArray();
    TestCluster.waitUntil(
        Arrays.toString(arguments) + " prints " + expected,
        () ->
            Pattern.compile(expected)
                .matcher(CommandRun.runCommand(0, command).getOutput())
                .find());
  }

  private static void sendOversizedRecord() {
    try (var producer =
        KafkaClients.createProducer(cluster.getBootstrap(), Map.of("max.request.size", 4 << 20))) {
      assertThrows(
          ExecutionException.class,
          producer.send(new ProducerRecord<>("telemetry", "x".repeat(2 << 20)))::get);
    }
  }

  private static MetricSamples scrapeNodes() {
    List<MetricSamples> scrapes = new ArrayList<>();
    for (LocalNode node : cluster.getCluster().getNodes()) {
      try {
        if (node.isRunning()) {
          scrapes.add(node.scrapeMetrics());
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return MetricSamples.sumAll(scrapes);
  }
}
