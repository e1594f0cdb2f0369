package io.tidelog.system.security;

import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.config.Role;
import io.tidelog.cli.health.HealthSampler;
import io.tidelog.cli.http.MetricSamples;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.status.StatusCollector;
import io.tidelog.cli.status.StatusReport;
import io.tidelog.metadata.model.Reader;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Stock clients that know only the readers' address, with TLS, SASL and ACLs. */
class ReaderClusterTest {
  private static final int PARTITION_COUNT = 4;

  @AutoClose private static SecureCluster secure;
  @AutoClose private static Admin admin;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() {
    secure =
        new SecureCluster(
            2,
            /* tls= */ true,
            Map.of(
                "kafka.sasl.mechanisms", "PLAIN,SCRAM-SHA-256",
                "kafka.admin.password", SecureCluster.ADMIN_PASSWORD,
                "flush.interval.ms", "300"));
    cluster = secure.cluster.getCluster();
    admin = Admin.create(secure.getProperties("admin"));
    secure.createUser(admin, "tenant");
    secure.allowOperations(admin, "tenant", ResourceType.TOPIC, "tenant-", AclOperation.READ);
    secure.allowOperations(admin, "tenant", ResourceType.TOPIC, "visible", AclOperation.DESCRIBE);
    secure.allowOperations(admin, "tenant", ResourceType.GROUP, "tenant-", AclOperation.READ);
    var entity = new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, "tenant"));
    var rate = new ClientQuotaAlteration.Op("consumer_byte_rate", 10_000.0);
    getResult(
        admin.alterClientQuotas(List.of(new ClientQuotaAlteration(entity, List.of(rate)))).all());
    cluster.scaleReaders(2);
  }

  @Test
  void aGroupReadsEveryRecordOnceThroughAMoveAKillAndAJoin() throws IOException {
    createTopic("events", PARTITION_COUNT);
    List<String> sent = new ArrayList<>();
    List<String> received = new ArrayList<>();
    try (var producer = SecureCluster.createProducer(secure.getProperties("admin"));
        var consumer = SecureCluster.createConsumer(getReaderProperties("admin"), "replay");
        var controllers = secure.cluster.createClusterAdmin()) {
      Runnable exchangeRecords =
          () -> {
            sendRecords(producer, "events", sent);
            received.addAll(SecureCluster.pollValues(consumer, sent.size() - received.size()));
            consumer.commitSync();
          };
      sendRecords(producer, "events", sent);
      TestCluster.waitUntil(
          "the first records are uploaded",
          () ->
              controllers.describeCluster().brokers().stream()
                  .allMatch(broker -> broker.unuploadedBytes() == 0));
      consumer.subscribe(List.of("events"));
      exchangeRecords.run();
      assertEquals(Set.of(0, 1), listReaderIds(consumer));
      controllers.movePartition("events", 0, 0, TestCluster.TIMEOUT);
      controllers.movePartition("events", 0, 1, TestCluster.TIMEOUT);
      exchangeRecords.run();
      cluster.getNode(Role.READER, 0).killProcess();
      exchangeRecords.run();
      cluster.scaleReaders(2);
      TestCluster.waitUntil(
          "the consumer uses the new reader",
          () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(record -> received.add(record.value()));
            return listReaderIds(consumer).size() == 2;
          });
      exchangeRecords.run();
    }
    assertEquals(sent.stream().sorted().toList(), received.stream().sorted().toList());
    assertEquals(
        sent.size(),
        getResult(admin.listConsumerGroupOffsets("replay").partitionsToOffsetAndMetadata())
            .values()
            .stream()
            .mapToLong(OffsetAndMetadata::offset)
            .sum());
    for (var broker : cluster.getNodes(Role.BROKER)) {
      assertEquals(0, broker.scrapeMetrics().getSum("tidelog_fetch_bytes_total"));
    }
    try (var sampler = new HealthSampler(cluster.getClientSettings(), TestCluster.TIMEOUT)) {
      TestCluster.waitUntil(
          "the console's sample has the readers' traffic",
          () ->
              MetricSamples.sumAll(sampler.takeSample().metricsByBrokerId().values())
                      .getSum("tidelog_fetch_bytes_total")
                  > 0);
    }
  }

  @Test
  void aJobCreatesATopicAndWritesTransactions() {
    Map<String, Object> properties = getReaderProperties("admin");
    try (Admin readerAdmin = Admin.create(properties)) {
      getResult(readerAdmin.createTopics(List.of(new NewTopic("output", 1, (short) 1))).all());
      assertThrows(
          UnsupportedVersionException.class, () -> getResult(readerAdmin.listGroups().all()));
    }
    properties.putAll(Map.of("transactional.id", "job", "isolation.level", "read_committed"));
    try (var producer = SecureCluster.createProducer(properties);
        var consumer = SecureCluster.createConsumer(properties, "job")) {
      producer.initTransactions();
      producer.beginTransaction();
      getResult(producer.send(new ProducerRecord<>("output", "aborted")));
      producer.abortTransaction();
      producer.beginTransaction();
      getResult(producer.send(new ProducerRecord<>("output", "committed")));
      producer.commitTransaction();
      consumer.assign(List.of(new TopicPartition("output", 0)));
      assertEquals(List.of("committed"), SecureCluster.pollValues(consumer, 1));
    }
  }

  @Test
  void enforcesCredentialsAclsAndQuotas() {
    createTopic("visible", 1);
    createTopic("tenant-events", 1);
    try (var producer = SecureCluster.createProducer(secure.getProperties("admin"))) {
      getResult(producer.send(new ProducerRecord<>("tenant-events", "x".repeat(120_000))));
    }
    Map<String, Object> wrongPassword = secure.getProperties("SCRAM-SHA-256", "tenant", "wrong");
    wrongPassword.put("bootstrap.servers", cluster.getReaderBootstrap());
    try (var consumer = SecureCluster.createConsumer(wrongPassword, "tenant-group")) {
      assertThrows(SaslAuthenticationException.class, consumer::listTopics);
    }
    try (var consumer = SecureCluster.createConsumer(getReaderProperties("tenant"), "tenant-a")) {
      consumer.assign(List.of(new TopicPartition("visible", 0)));
      consumer.seek(new TopicPartition("visible", 0), 0);
      assertThrows(TopicAuthorizationException.class, () -> KafkaClients.pollRecords(consumer, 1));
      consumer.assign(List.of(new TopicPartition("tenant-events", 0)));
      assertEquals(1, KafkaClients.pollRecords(consumer, 1).size());
      assertTrue(
          consumer.metrics().values().stream()
              .filter(metric -> metric.metricName().name().equals("fetch-throttle-time-max"))
              .anyMatch(metric -> (double) metric.metricValue() > 0));
    }
  }

  @Test
  void theStatusNamesTheReaders() {
    StatusReport local = StatusCollector.collectLocalStatus(cluster);
    assertEquals(cluster.getReaderBootstrap(), local.readerBootstrap());
    StatusReport remote = StatusCollector.collectRemoteStatus(cluster.getClientSettings(), false);
    assertEquals(
        local.listNodes(Role.READER).stream()
            .map(StatusReport.NodeStatus::address)
            .collect(Collectors.joining(",")),
        remote.readerBootstrap());
    assertEquals(List.of(), local.problems());
  }

  private static Map<String, Object> getReaderProperties(String user) {
    Map<String, Object> properties = secure.getProperties(user);
    properties.put("bootstrap.servers", cluster.getReaderBootstrap());
    return properties;
  }

  private static void createTopic(String name, int partitionCount) {
    getResult(admin.createTopics(List.of(new NewTopic(name, partitionCount, (short) 1))).all());
  }

  /** Sends ten records to each partition, and adds their values to {@code sent}. */
  private static void sendRecords(
      KafkaProducer<String, String> producer, String topic, List<String> sent) {
    IntStream.range(sent.size(), sent.size() + 10 * PARTITION_COUNT)
        .mapToObj(
            index -> {
              sent.add("record-" + index);
              return producer.send(
                  new ProducerRecord<>(topic, index % PARTITION_COUNT, "key", sent.getLast()));
            })
        .toList()
        .forEach(KafkaClients::getResult);
  }

  private static Set<Integer> listReaderIds(KafkaConsumer<String, String> consumer) {
    return consumer.partitionsFor("events").stream()
        .map(partition -> partition.leader().id() - Reader.FIRST_NODE_ID)
        .collect(Collectors.toSet());
  }
}
