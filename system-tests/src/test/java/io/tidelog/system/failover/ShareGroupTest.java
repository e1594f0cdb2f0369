package io.tidelog.system.failover;

import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.Topic;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.compatibility.WireClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ListShareGroupOffsetsSpec;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.SharePartitionOffsetInfo;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Share groups with the stock Java consumer and Kafka's tools. */
class ShareGroupTest {
  @RegisterExtension
  static final FailoverFixture FIXTURE =
      new FailoverFixture(
          3, Map.of("group.share.heartbeat.interval.ms", "200", "flush.interval.ms", "500"));

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private final String bootstrap = FIXTURE.cluster.getBootstrap();
  @AutoClose private final Admin admin = FIXTURE.cluster.createKafkaAdmin();

  /** Of both the topic and the group. */
  private String name;

  @BeforeEach
  void createTopic(TestInfo test) {
    name = test.getTestMethod().orElseThrow().getName();
    getResult(admin.createTopics(List.of(new NewTopic(name, 1, (short) 1))).all());
    setGroupConfig("share.auto.offset.reset", "earliest");
    setGroupConfig("share.assignment.interval.ms", "0");
  }

  @Test
  void keepsAcknowledgementsAndDeliveryCountsThroughMovesAndATakeover() {
    setGroupConfig("share.delivery.count.limit", "2");
    produceRecords(6);
    FIXTURE.moveTopic(name, 0);
    try (var consumer = createConsumer()) {
      for (var record : pollRecords(consumer, 6)) {
        consumer.acknowledge(
            record,
            switch ((int) record.offset()) {
              case 1 -> AcknowledgeType.ACCEPT;
              case 3 -> AcknowledgeType.REJECT;
              default -> AcknowledgeType.RELEASE;
            });
      }
      commitAcknowledgements(consumer);
      List<String> lastDeliveries = List.of("0#2", "2#2", "4#2", "5#2");
      for (int brokerId : List.of(1, 2, 0, 1)) {
        var records = pollRecords(consumer, 4);
        assertEquals(
            lastDeliveries, records.stream().map(ShareGroupTest::describeDelivery).toList());
        FIXTURE.moveTopic(name, brokerId);
        records.forEach(record -> consumer.acknowledge(record, AcknowledgeType.RELEASE));
        assertTrue(consumer.commitSync().values().stream().allMatch(Optional::isPresent));
      }
      var records = pollRecords(consumer, 4);
      FIXTURE.moveTopic(Topic.CONSUMER_OFFSETS, 1);
      records.forEach(
          record ->
              consumer.acknowledge(
                  record, record.offset() == 0 ? AcknowledgeType.ACCEPT : AcknowledgeType.RENEW));
      commitAcknowledgements(consumer);
      assertEquals(List.of(2L, 3L), describeStartOffsetAndLag());
      pollRecords(consumer, 3)
          .forEach(record -> consumer.acknowledge(record, AcknowledgeType.RELEASE));

      FIXTURE.getBroker(1).killProcess();
      assertTrue(consumer.commitSync().values().stream().allMatch(Optional::isPresent));
      assertEquals(lastDeliveries.subList(1, 4), consumeRecords(consumer, 3));
    }
    assertEquals(List.of(6L, 0L), describeStartOffsetAndLag());
  }

  @Test
  void redeliversAfterALockExpiresUntilTheLimit() {
    setGroupConfig("share.record.lock.duration.ms", "1000");
    setGroupConfig("share.delivery.count.limit", "2");
    produceRecords(1);
    try (var first = createConsumer();
        var second = createConsumer()) {
      var record = pollRecords(first, 1).getFirst();
      assertEquals("0#2", describeDelivery(pollRecords(second, 1).getFirst()));
      waitUntil(
          "the record is given up", () -> describeStartOffsetAndLag().equals(List.of(1L, 0L)));
      assertEquals("0#1", describeDelivery(record));
    }
  }

  @Test
  void skipsAbortedAndDeletedRecordsInTheCacheAndInObjects() {
    setGroupConfig("share.isolation.level", "read_committed");
    produceRecords(2);
    KafkaClients.deleteRecords(admin, new TopicPartition(name, 0), 1);
    try (var producer = KafkaClients.createProducer(bootstrap, Map.of("transactional.id", name))) {
      producer.initTransactions();
      for (boolean commits : List.of(false, true, false)) {
        producer.beginTransaction();
        getResult(producer.send(new ProducerRecord<>(name, "value")));
        if (commits) {
          producer.commitTransaction();
        } else {
          producer.abortTransaction();
        }
      }
    }
    waitUntil("the last marker is written", () -> getEndOffset() == 8);
    produceRecords(1);
    for (int round = 0; round < 2; round++) {
      try (var consumer = createConsumer()) {
        assertEquals(List.of("1#1", "4#1", "8#1"), consumeRecords(consumer, 3));
      }
      assertEquals(List.of(9L, 0L), describeStartOffsetAndLag());
      getResult(admin.alterShareGroupOffsets(name, Map.of(new TopicPartition(name, 0), 0L)).all());
      FIXTURE.moveTopic(name, (FIXTURE.getLeaderIds(name).getFirst() + 1) % 3);
    }
  }

  @Test
  void startsAgainInARecreatedTopic() {
    produceRecords(3);
    try (var consumer = createConsumer()) {
      assertEquals(3, consumeRecords(consumer, 3).size());
      getResult(admin.deleteTopics(List.of(name)).all());
      getResult(admin.createTopics(List.of(new NewTopic(name, 1, (short) 1))).all());
      produceRecords(2);
      assertEquals(List.of("0#1", "1#1"), consumeRecords(consumer, 2));
    }
  }

  @Test
  void worksWithKafkasTools() {
    produceRecords(3);
    assertEquals(
        3,
        runTool("consumer.ConsoleShareConsumer", "--max-messages 3 --topic " + name)
            .lines()
            .filter("value"::equals)
            .count());
    String command = "consumer.group.ShareGroupCommand";
    runTool(command, "--reset-offsets --execute --to-earliest --topic " + name);
    String description = runTool(command, "--describe");
    assertTrue(description.matches("(?s).*" + name + " +0 +0 +3\\s.*"), description);
    getResult(admin.deleteShareGroups(List.of(name)).all());
    assertEquals(Map.of(), listOffsets());
  }

  @Test
  void refusesAClientThatHasAHome() {
    try (var client = new WireClient(FIXTURE.cluster.getKafkaAddress(0))) {
      client.setClientId("homed");

      ShareGroupHeartbeatResponseData response =
          client.callBroker(
              new ShareGroupHeartbeatRequestData()
                  .setGroupId(name)
                  .setMemberId("member")
                  .setSubscribedTopicNames(List.of(name)),
              1);

      assertEquals(Errors.INVALID_REQUEST.code(), response.errorCode());
      assertTrue(
          response.errorMessage().contains("kafka.listener.routing.map"), response::toString);
    }
  }

  private String runTool(String className, String arguments) {
    try (var run =
        KafkaClients.startTool(bootstrap, className, "--group " + name + " " + arguments)) {
      return run.assertExitCode(0).getOutput();
    }
  }

  private void setGroupConfig(String key, String value) {
    KafkaClients.alterConfig(
        admin,
        new ConfigResource(ConfigResource.Type.GROUP, name),
        AlterConfigOp.OpType.SET,
        key,
        value);
  }

  private void produceRecords(int count) {
    try (var producer = KafkaClients.createProducer(bootstrap, Map.of("linger.ms", 1000))) {
      IntStream.range(0, count)
          .forEach(
              _ -> {
                var _ = producer.send(new ProducerRecord<>(name, "value"));
              });
    }
  }

  private KafkaShareConsumer<String, String> createConsumer() {
    var consumer =
        new KafkaShareConsumer<>(
            Map.<String, Object>of(
                "bootstrap.servers",
                bootstrap,
                "group.id",
                name,
                "share.acknowledgement.mode",
                "explicit",
                "fetch.max.wait.ms",
                100),
            new StringDeserializer(),
            new StringDeserializer());
    consumer.subscribe(List.of(name));
    return consumer;
  }

  /** Returns the records of one poll, which must be {@code expectedCount}. */
  private static List<ConsumerRecord<String, String>> pollRecords(
      KafkaShareConsumer<String, String> consumer, int expectedCount) {
    List<ConsumerRecord<String, String>> records = pollAnyRecords(consumer);
    assertEquals(expectedCount, records.size(), records::toString);
    return records;
  }

  private static List<ConsumerRecord<String, String>> pollAnyRecords(
      KafkaShareConsumer<String, String> consumer) {
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    waitUntil(
        "records arrive",
        () -> {
          consumer.poll(POLL_TIMEOUT).forEach(records::add);
          return !records.isEmpty();
        });
    return records;
  }

  /** Accepts at least {@code count} records, and describes their deliveries. */
  private static List<String> consumeRecords(
      KafkaShareConsumer<String, String> consumer, int count) {
    List<String> deliveries = new ArrayList<>();
    while (deliveries.size() < count) {
      for (var record : pollAnyRecords(consumer)) {
        consumer.acknowledge(record);
        deliveries.add(describeDelivery(record));
      }
      commitAcknowledgements(consumer);
    }
    return deliveries;
  }

  private static void commitAcknowledgements(KafkaShareConsumer<String, String> consumer) {
    assertEquals(List.of(Optional.empty()), List.copyOf(consumer.commitSync().values()));
  }

  private static String describeDelivery(ConsumerRecord<String, String> record) {
    return record.offset() + "#" + record.deliveryCount().orElseThrow();
  }

  private long getEndOffset() {
    var partition = new TopicPartition(name, 0);
    return getResult(
            admin.listOffsets(Map.of(partition, OffsetSpec.latest())).partitionResult(partition))
        .offset();
  }

  private Map<TopicPartition, SharePartitionOffsetInfo> listOffsets() {
    return getResult(
        admin
            .listShareGroupOffsets(Map.of(name, new ListShareGroupOffsetsSpec()))
            .partitionsToOffsetInfo(name));
  }

  private List<Long> describeStartOffsetAndLag() {
    SharePartitionOffsetInfo offsets = listOffsets().get(new TopicPartition(name, 0));
    return List.of(offsets.startOffset(), offsets.lag().orElse(-1L));
  }
}
