package io.tidelog.system.security;

import static io.tidelog.system.CommandRun.runCommand;
import static io.tidelog.system.KafkaClients.createConsumer;
import static io.tidelog.system.KafkaClients.createProducer;
import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.KafkaClients.pollRecords;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.ClusterDefinition;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.system.CommandRun;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The failover and the return of docs/guides/second-site.md. The first site requires TLS and SASL.
 */
class SecondSiteTest {
  private static final TopicPartition EVENTS = new TopicPartition("events", 0);

  @AutoClose private SecureCluster first;
  @AutoClose private TestCluster second;
  @TempDir private Path directory;

  @Test
  void aGroupContinuesThroughAForcedPromotionAndTheReturn() throws Exception {
    var secondStart =
        CompletableFuture.runAsync(
            () ->
                second =
                    TestCluster.startCluster(1, Map.of("group.initial.rebalance.delay.ms", "0")));
    try {
      first = SecureCluster.startWithSasl(1, /* tls= */ true);
    } finally {
      secondStart.join();
    }
    Map<String, Object> firstClient = first.getProperties("admin");
    Map<String, Object> secondClient = Map.of("bootstrap.servers", second.getBootstrap());
    try (Admin admin = Admin.create(firstClient)) {
      getResult(admin.createTopics(List.of(new NewTopic("events", 1, (short) 1))).all());
    }
    produceRecords(firstClient, "read", "unread");
    assertEquals(List.of("read"), consumeValues(firstClient, 1));
    createLink();

    long lostOffset = loseFirstSite(firstClient);
    String report = runLink(second, 0, "promote", "--force").getOutput();
    assertTrue(report.contains("events-0 has an open transaction"), report);
    assertTrue(produceRecords(secondClient, "failed over", "returned") > lostOffset + 1);
    assertEquals(List.of("unread", "failed over"), consumeValues(secondClient, 2));
    runLink(second, 0, "delete");

    first.cluster.getBroker(0).restartProcess();
    runLink(first.cluster, 1, "create", "--source", second.getBootstrap())
        .assertErrorContains("Topic events already exists");
    try (Admin admin = Admin.create(firstClient)) {
      getResult(admin.deleteTopics(List.of("events")).all());
    }
    runLink(first.cluster, 0, "create", "--source", second.getBootstrap());
    runLink(first.cluster, 0, "promote");
    produceRecords(firstClient, "last");
    assertEquals(List.of("returned", "last"), consumeValues(firstClient, 2));
  }

  @Test
  void aCopyOfTheBucketRestoresTheRecordsAndThePositions() throws Exception {
    Map<String, String> settings =
        Map.of(
            "group.initial.rebalance.delay.ms",
            "0",
            "flush.interval.ms",
            "200",
            "controller.backup.interval.ms",
            "1000");
    second = TestCluster.reserveCluster();
    try (var lost = TestCluster.startCluster(1, settings)) {
      Map<String, Object> client = Map.of("bootstrap.servers", lost.getBootstrap());
      produceRecords(client, "read", "unread");
      assertEquals(List.of("read"), consumeValues(client, 1));
      LocalNode broker = lost.getBroker(0);
      TestCluster.waitUntil(
          "the WAL is uploaded", () -> readMetric(broker, "tidelog_log_unuploaded_bytes") == 0);
      LocalNode controller = lost.getCluster().getNode(Role.CONTROLLER, 0);
      double uploadTimeSeconds = System.currentTimeMillis() / 1000.0;
      TestCluster.waitUntil(
          "a backup has begun since",
          () ->
              readMetric(controller, "tidelog_controller_backup_timestamp_seconds")
                  > uploadTimeSeconds + 1);
      LocalNode bucket = lost.getCluster().getNode(Role.OBJECT_SERVICE, 0);
      List.of(bucket, controller, broker).forEach(LocalNode::killProcess);

      var secret =
          Map.of("cluster.secret", lost.getCluster().getClientEntries().get("cluster.secret"));
      LocalCluster restored =
          LocalCluster.createCluster(
              second.getDirectory(),
              ClusterDefinition.of(second.getBasePort(), 1, 1, TestCluster.FAST_SETTINGS)
                  .withSettings(settings)
                  .withSettings(secret));
      Path copy = restored.getNode(Role.OBJECT_SERVICE, 0).getDataDirectory();
      Files.createDirectories(copy.getParent());
      Files.move(bucket.getDataDirectory(), copy);
      restored.startServices();
    }
    Path controllerDirectory = second.getCluster().getNode(Role.CONTROLLER, 0).getDataDirectory();
    runCommand(
        0,
        "quorum",
        "restore",
        "--into",
        controllerDirectory,
        "--accept-data-loss",
        "--force",
        "--dir",
        second.getDirectory());
    second.getCluster().startCluster();

    Map<String, Object> client = Map.of("bootstrap.servers", second.getBootstrap());
    long gapEnd = 2 + (1L << 32);
    try (var consumer =
        createConsumer(
            second.getBootstrap(), Map.of("group.id", "readers", "auto.offset.reset", "latest"))) {
      consumer.assign(List.of(EVENTS));
      assertEquals(
          List.of("unread"),
          KafkaClients.pollToEnd(consumer, _ -> gapEnd).stream()
              .map(ConsumerRecord::value)
              .toList());
    }
    assertEquals(gapEnd, produceRecords(client, "restored"));
    assertEquals(List.of("restored"), consumeValues(client, 1));
    runCommand(0, "history", "verify", "--read-data", "--dir", second.getDirectory());
  }

  private static double readMetric(LocalNode node, String name) {
    return assertDoesNotThrow(node::scrapeMetrics).getSum(name);
  }

  /**
   * The broker survives a plaintext request to a TLS port, whose answer reads as a size of 350 MB.
   */
  private void createLink() throws Exception {
    String source = first.cluster.getBootstrap();
    runLink(second, 1, "create", "--source", source).assertErrorContains("security.protocol");
    runLink(second, 1, "create", "--source", source, "--source-config", writeSourceConfig("wrong"))
        .assertErrorContains("Cannot authenticate");
    runLink(
        second,
        0,
        "create",
        "--source",
        source,
        "--source-config",
        writeSourceConfig(SecureCluster.ADMIN_PASSWORD));
  }

  /** Leaves a copied open transaction and an uncopied record, whose offset it returns. */
  private long loseFirstSite(Map<String, Object> firstClient) {
    var properties = new HashMap<>(firstClient);
    properties.put("transactional.id", "writer");
    var producer = createProducer(first.cluster.getBootstrap(), properties);
    try (var consumer = createConsumer(second.getBootstrap(), Map.of())) {
      producer.initTransactions();
      producer.beginTransaction();
      long offset =
          getResult(producer.send(new ProducerRecord<>("events", "uncommitted"))).offset();
      TestCluster.waitUntil(
          "the transaction is copied",
          () -> consumer.endOffsets(List.of(EVENTS)).get(EVENTS) > offset);
      runLink(second, 0, "pause");
      long lostOffset = produceRecords(firstClient, "lost");
      first.cluster.getBroker(0).killProcess();
      return lostOffset;
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  private Path writeSourceConfig(String password) throws Exception {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    store.setCertificateEntry("authority", SecureCluster.getAuthority().getCertificate());
    Path storeFile = directory.resolve("trust.p12");
    try (OutputStream output = Files.newOutputStream(storeFile)) {
      store.store(output, "store-password".toCharArray());
    }
    Map<String, Object> properties = first.getProperties("SCRAM-SHA-512", "admin", password);
    properties.putAll(
        Map.of(
            "ssl.truststore.type",
            "PKCS12",
            "ssl.truststore.location",
            storeFile,
            "ssl.truststore.password",
            "store-password"));
    return Files.write(
        directory.resolve("source.properties"),
        properties.entrySet().stream().map(Object::toString).toList());
  }

  /** Returns the last offset. */
  @CanIgnoreReturnValue
  private static long produceRecords(Map<String, Object> client, String... values) {
    long offset = -1;
    try (var producer = createProducer((String) client.get("bootstrap.servers"), client)) {
      for (String value : values) {
        offset = getResult(producer.send(new ProducerRecord<>("events", value))).offset();
      }
    }
    return offset;
  }

  /** Continues from the group's position, and commits on close. */
  private static List<String> consumeValues(Map<String, Object> client, int count) {
    var properties = new HashMap<>(client);
    properties.putAll(
        Map.of(
            "group.id",
            "readers",
            "auto.offset.reset",
            "earliest",
            "isolation.level",
            "read_committed",
            "max.poll.records",
            1));
    try (var consumer = createConsumer((String) client.get("bootstrap.servers"), properties)) {
      consumer.subscribe(List.of("events"));
      return pollRecords(consumer, count).stream().map(ConsumerRecord::value).toList();
    }
  }

  @CanIgnoreReturnValue
  private static CommandRun runLink(
      TestCluster cluster, int expectedExitCode, String command, Object... options) {
    return runCommand(
        expectedExitCode,
        Stream.concat(
                Stream.of("link", command, "site", "--dir", cluster.getDirectory()),
                Stream.of(options))
            .toArray());
  }
}
