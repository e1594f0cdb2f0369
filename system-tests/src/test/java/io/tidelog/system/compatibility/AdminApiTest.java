package io.tidelog.system.compatibility;

import static io.tidelog.system.KafkaClients.alterConfig;
import static io.tidelog.system.KafkaClients.deleteRecords;
import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.Topic;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.protocol.Batches;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.InvalidReplicaAssignmentException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.NoReassignmentInProgressException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class AdminApiTest {
  @AutoClose private static final KafkaFixture FIXTURE = new KafkaFixture();

  private final Admin admin = FIXTURE.getAdmin();

  @Test
  void refusesEachInvalidTopicAndCreatesTheOthers() {
    FIXTURE.createTopic("taken.name", 1);
    Map<NewTopic, Class<? extends ApiException>> invalid =
        Map.of(
            new NewTopic("taken.name", 1, (short) 1),
            TopicExistsException.class,
            new NewTopic("taken_name", 1, (short) 1),
            InvalidTopicException.class,
            new NewTopic("bad name", 1, (short) 1),
            InvalidTopicException.class,
            new NewTopic("no-partitions", 0, (short) 1),
            InvalidPartitionsException.class,
            new NewTopic("huge", Integer.MAX_VALUE, (short) 1),
            InvalidPartitionsException.class,
            new NewTopic("no-replicas", 1, (short) 0),
            InvalidReplicationFactorException.class,
            new NewTopic("absent-broker", Map.of(0, List.of(99))),
            InvalidReplicaAssignmentException.class,
            new NewTopic("unknown-key", 1, (short) 1).configs(Map.of("retension.ms", "1")),
            InvalidConfigurationException.class,
            new NewTopic("bad-value", 1, (short) 1).configs(Map.of("retention.ms", "soon")),
            InvalidConfigurationException.class,
            new NewTopic(Topic.TRANSACTION_STATE, 1, (short) 1),
            InvalidRequestException.class);
    var replicated =
        new NewTopic("replicated", 2, (short) 7).configs(Map.of("min.insync.replicas", "5"));

    var results =
        admin.createTopics(
            Stream.concat(invalid.keySet().stream(), Stream.of(replicated)).toList());

    invalid.forEach(
        (topic, expected) ->
            assertThrows(
                expected, () -> getResult(results.values().get(topic.name())), topic.name()));
    assertEquals("5", getResult(results.config("replicated")).get("min.insync.replicas").value());
    try (var producer = FIXTURE.createProducer(Map.of())) {
      assertEquals(
          0, getResult(producer.send(new ProducerRecord<>("replicated", "value"))).offset());
    }
  }

  @Test
  void createsNothingWhenOnlyValidating() {
    var topics = List.of(new NewTopic("validated", Map.of(0, List.of(2, 0), 1, List.of(1, 2))));
    getResult(admin.createTopics(topics, new CreateTopicsOptions().validateOnly(true)).all());
    getResult(admin.createTopics(topics).all());

    waitUntil(
        "the topic is listed", () -> getResult(admin.listTopics().names()).contains("validated"));
    var description =
        getResult(
            admin
                .describeTopics(
                    List.of("validated"),
                    new DescribeTopicsOptions().partitionSizeLimitPerResponse(1))
                .allTopicNames());
    assertEquals(
        List.of(2, 1),
        description.get("validated").partitions().stream()
            .map(partition -> partition.leader().id())
            .toList());
  }

  @Test
  void recreatesDeletedTopicEmptyWithNewId() {
    var topics = List.of(new NewTopic("recreated", 1, (short) 1));
    Uuid firstId = getResult(admin.createTopics(topics).topicId("recreated"));
    produceValues("recreated", 3);

    getResult(admin.deleteTopics(TopicCollection.ofTopicIds(List.of(firstId))).all());
    Uuid secondId = getResult(admin.createTopics(topics).topicId("recreated"));

    assertNotEquals(firstId, secondId);
    produceValues("recreated", 1);
    assertEquals(
        List.of(0L),
        FIXTURE.readCommitted("recreated").stream().map(ConsumerRecord::offset).toList());
    assertThrows(
        UnknownTopicIdException.class,
        () -> getResult(admin.deleteTopics(TopicCollection.ofTopicIds(List.of(firstId))).all()));
  }

  @Test
  void appliesAlteredTopicConfigs() {
    FIXTURE.createTopic("configured", 1);
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, "configured");

    alterConfig(admin, topic, OpType.APPEND, "cleanup.policy", "compact");
    alterConfig(admin, topic, OpType.SET, "max.message.bytes", "200");

    awaitConfig(topic, "cleanup.policy", "delete,compact");
    try (var producer = FIXTURE.createProducer(Map.of())) {
      waitUntil(
          "a large record is refused",
          () -> {
            try {
              return !getResult(
                      producer.send(new ProducerRecord<>("configured", "key", "x".repeat(500))))
                  .hasOffset();
            } catch (RecordTooLargeException expected) {
              return true;
            }
          });
    }
    alterConfig(admin, topic, OpType.SUBTRACT, "cleanup.policy", "delete");
    alterConfig(admin, topic, OpType.DELETE, "max.message.bytes", null);
    awaitConfig(topic, "cleanup.policy", "compact");
    awaitConfig(topic, "max.message.bytes", "1048588");
    assertThrows(
        InvalidConfigurationException.class,
        () -> alterConfig(admin, topic, OpType.APPEND, "retention.ms", "1"));
    alterConfig(admin, topic, OpType.SET, "remote.log.copy.disable", "true");
    awaitConfig(topic, "remote.log.copy.disable", "true");
  }

  @Test
  void reportsEveryRecordThatViolatesTheTopicsSettings() {
    FIXTURE.createTopic(
        "strict",
        1,
        Map.of("cleanup.policy", "compact", "message.timestamp.before.max.ms", "600000"));
    FIXTURE.moveTopics(0, "strict");
    long nowMs = System.currentTimeMillis();
    byte[] key = {1};

    var records =
        MemoryRecords.withRecords(
            Compression.NONE,
            new SimpleRecord(nowMs, null, key),
            new SimpleRecord(nowMs, key, key),
            new SimpleRecord(1, key, key),
            new SimpleRecord(nowMs, null, key));

    try (WireClient client = FIXTURE.connectTo(0)) {
      ProduceResponseData response =
          client.callBroker(Batches.createProduceRequest("strict", records), 9);
      var result = Batches.getOnlyResult(response);
      assertEquals(Errors.INVALID_TIMESTAMP, Errors.forCode(result.errorCode()));
      assertEquals(
          List.of(0, 2, 3),
          result.recordErrors().stream().map(error -> error.batchIndex()).toList());
    }
  }

  @Test
  void storesRecordsWithTheTopicsCodecAndTimestampType() {
    FIXTURE.createTopic(
        "converted",
        1,
        Map.of("compression.type", "zstd", "message.timestamp.type", "LogAppendTime"));
    FIXTURE.moveTopics(0, "converted");
    long appendTimeMs;
    try (var producer = FIXTURE.createProducer(Map.of("compression.type", "gzip"))) {
      appendTimeMs =
          getResult(producer.send(new ProducerRecord<>("converted", 0, 1L, "key", "value")))
              .timestamp();
    }

    try (WireClient client = FIXTURE.connectTo(0)) {
      FetchResponseData response =
          client.callBroker(Batches.createFetchRequest("converted", 0, 1), 12);
      var partition = Batches.getOnlyResult(response);
      RecordBatch batch = ((MemoryRecords) partition.records()).firstBatch();
      assertEquals(List.of("value"), Batches.readValues(partition));
      assertEquals(CompressionType.ZSTD, batch.compressionType());
      assertEquals(TimestampType.LOG_APPEND_TIME, batch.timestampType());
      assertEquals(appendTimeMs, batch.maxTimestamp());
      assertNotEquals(1, appendTimeMs);
    }
  }

  @Test
  void storesGroupConfigsAndRefusesBrokerConfigsThatItCannotApply() {
    var group = new ConfigResource(ConfigResource.Type.GROUP, "tuned/group");
    var broker = new ConfigResource(ConfigResource.Type.BROKER, "1");

    alterConfig(admin, group, OpType.SET, "consumer.heartbeat.interval.ms", "1234");

    awaitConfig(group, "consumer.heartbeat.interval.ms", "1234");
    var heartbeat =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(group.name())
            .setMemberId("member")
            .setRebalanceTimeoutMs(1000)
            .setSubscribedTopicNames(List.of("absent"))
            .setTopicPartitions(List.of());
    try (WireClient client =
        FIXTURE.connectTo(
            FIXTURE.findCoordinator(FindCoordinatorRequest.CoordinatorType.GROUP, group.name()))) {
      waitUntil(
          "the coordinator applies the interval",
          () ->
              client
                      .<ConsumerGroupHeartbeatResponseData>callBroker(heartbeat, 1)
                      .heartbeatIntervalMs()
                  == 1234);
    }
    awaitConfig(broker, "log.cleanup.policy", "delete");
    assertThrows(
        InvalidConfigurationException.class,
        () -> alterConfig(admin, group, OpType.SET, "errors.deadletterqueue.topic.name", "failed"));
    assertThrows(
        InvalidRequestException.class,
        () -> alterConfig(admin, broker, OpType.SET, "log.retention.ms", "1"));
  }

  @Test
  void deletesRecordsUpToTheHighWatermark() {
    FIXTURE.createTopic("trimmed", 1);
    produceValues("trimmed", 10);
    var partition = new TopicPartition("trimmed", 0);

    assertEquals(7, deleteRecords(admin, partition, 7));
    assertEquals(7, deleteRecords(admin, partition, 3));
    assertThrows(OffsetOutOfRangeException.class, () -> deleteRecords(admin, partition, 11));

    FIXTURE.moveTopics(0, "trimmed");
    FIXTURE.moveTopics(1, "trimmed");
    assertEquals(List.of("7", "8", "9"), FIXTURE.readCommittedValues("trimmed"));
    assertEquals(10, deleteRecords(admin, partition, -1));
  }

  @Test
  void describesBrokersAndPartitionSizes() {
    FIXTURE.createTopic("sized", 1);
    FIXTURE.moveTopics(2, "sized");
    produceValues("sized", 100);

    assertEquals(3, getResult(admin.describeCluster().nodes()).size());
    var directories = getResult(admin.describeLogDirs(List.of(2)).allDescriptions()).get(2);
    assertTrue(
        directories
                .values()
                .iterator()
                .next()
                .replicaInfos()
                .get(new TopicPartition("sized", 0))
                .size()
            > 100);
    var cancellation =
        Map.of(new TopicPartition("sized", 0), Optional.<NewPartitionReassignment>empty());
    assertThrows(
        NoReassignmentInProgressException.class,
        () -> getResult(admin.alterPartitionReassignments(cancellation).all()));
  }

  private void awaitConfig(ConfigResource resource, String key, String expected) {
    waitUntil(
        key + " is " + expected,
        () ->
            expected.equals(
                getResult(admin.describeConfigs(List.of(resource)).all())
                    .get(resource)
                    .get(key)
                    .value()));
  }

  private static void produceValues(String topicName, int recordCount) {
    try (var producer = FIXTURE.createProducer(Map.of())) {
      IntStream.range(0, recordCount)
          .mapToObj(index -> producer.send(new ProducerRecord<>(topicName, String.valueOf(index))))
          .toList()
          .forEach(KafkaClients::getResult);
    }
  }
}
