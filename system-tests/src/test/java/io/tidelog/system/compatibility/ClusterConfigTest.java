package io.tidelog.system.compatibility;

import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterPartitionReassignmentsOptions;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Replication factors, topic defaults, dynamic broker settings and log levels, with Kafka's tools.
 */
class ClusterConfigTest {
  private static final ConfigResource CLUSTER = new ConfigResource(ConfigResource.Type.BROKER, "");

  @AutoClose
  private static final KafkaFixture FIXTURE =
      new KafkaFixture(
          Map.of(
              "log.retention.hours",
              "2",
              "flush.interval.ms",
              "200",
              "history.poll.interval.ms",
              "200",
              "history.index.interval.ms",
              "500"));

  private static final Admin ADMIN = FIXTURE.getAdmin();

  @Test
  void reportsReplicasAsCreatedAndReassigned() {
    FIXTURE.createTopic("replicated", 3, Map.of("min.insync.replicas", "2"));
    assertTrue(
        runTool("TopicCommand", "--describe --topic replicated").contains("ReplicationFactor: 3"));
    assertEquals("", runTool("TopicCommand", "--describe --under-min-isr-partitions").strip());
    try (var consumer = FIXTURE.createConsumer(Map.of())) {
      for (PartitionInfo partition : consumer.partitionsFor("replicated")) {
        assertEquals(partition.leader(), partition.replicas()[0]);
        assertEquals(3, Set.of(partition.inSyncReplicas()).size());
      }
    }

    var targets =
        Map.of(
            new TopicPartition("replicated", 1),
            Optional.of(new NewPartitionReassignment(List.of(2, 0))));
    assertThrows(
        InvalidReplicationFactorException.class,
        () ->
            getResult(
                ADMIN
                    .alterPartitionReassignments(
                        targets,
                        new AlterPartitionReassignmentsOptions()
                            .allowReplicationFactorChange(false))
                    .all()));
    getResult(ADMIN.alterPartitionReassignments(targets).all());
    waitUntil(
        "only partition 1 has the new replicas",
        () -> {
          var partitions =
              getResult(ADMIN.describeTopics(List.of("replicated")).allTopicNames())
                  .get("replicated")
                  .partitions();
          return partitions.get(0).replicas().size() == 3
              && partitions.get(1).replicas().stream()
                  .map(node -> node.id())
                  .toList()
                  .equals(List.of(2, 0));
        });
  }

  @Test
  void appliesTopicDefaultsToExistingTopicsWithoutOverride() {
    FIXTURE.createTopic("inheriting", 1);
    FIXTURE.createTopic(
        "overriding", 1, Map.of("retention.ms", "-1", "max.message.bytes", "100000"));
    ConfigEntry initial = describeRetention("inheriting");
    assertEquals(
        List.of("7200000", ConfigEntry.ConfigSource.STATIC_BROKER_CONFIG),
        List.of(initial.value(), initial.source()));
    assertThrows(
        InvalidRequestException.class, () -> setConfig(CLUSTER, "log.retention.hours", "1h"));

    runTool(
        "ConfigCommand",
        "--alter --entity-type brokers --entity-default --add-config log.retention.ms=1000,message.max.bytes=2000");
    FIXTURE.createTopic("later", 1);
    assertEquals(
        List.of(
            "retention.ms=-1",
            "log.retention.ms=1000",
            "log.retention.ms=7200000",
            "log.retention.hours=168"),
        describeRetention("overriding").synonyms().stream()
            .map(synonym -> synonym.name() + "=" + synonym.value())
            .toList());
    try (var producer = FIXTURE.createProducer(Map.of())) {
      getResult(producer.send(new ProducerRecord<>("overriding", "x".repeat(5000))));
      getResult(producer.send(new ProducerRecord<>("inheriting", "small")));
      assertThrows(
          RecordTooLargeException.class,
          () -> getResult(producer.send(new ProducerRecord<>("later", "x".repeat(5000)))));
    }
    waitUntil(
        "the record of the inheriting topic has expired", () -> getStartOffset("inheriting") == 1);
    assertEquals(0, getStartOffset("overriding"));

    runTool(
        "ConfigCommand",
        "--alter --entity-type brokers --entity-default --delete-config log.retention.ms,message.max.bytes");
    waitUntil(
        "the static default applies again",
        () -> describeRetention("later").value().equals("7200000"));
  }

  @Test
  void createsTopicsWithDynamicDefaults() {
    setConfig(CLUSTER, "num.partitions", "5");
    setConfig(CLUSTER, "default.replication.factor", "2");
    FIXTURE.createTopic("propagated", 1);
    var result =
        ADMIN.createTopics(List.of(new NewTopic("defaulted", Optional.empty(), Optional.empty())));
    assertEquals(
        List.of(5, 2),
        List.of(
            getResult(result.numPartitions("defaulted")),
            getResult(result.replicationFactor("defaulted"))));
    assertThrows(InvalidRequestException.class, () -> setConfig(CLUSTER, "num.partitions", "0"));
  }

  @Test
  void changesLogLevelOfRunningBroker() throws IOException {
    var loggers = new ConfigResource(ConfigResource.Type.BROKER_LOGGER, "1");
    String name = "io.tidelog.broker.network.Connection";
    assertTrue(isMalformedRequestLogged(1));
    runTool("ConfigCommand", "--alter --broker-logger 1 --add-config io.tidelog.broker=ERROR");
    assertEquals(
        "ERROR",
        getResult(ADMIN.describeConfigs(List.of(loggers)).all()).get(loggers).get(name).value());
    assertFalse(isMalformedRequestLogged(2));
    runTool("ConfigCommand", "--alter --broker-logger 1 --add-config " + name + "=INFO");
    assertTrue(isMalformedRequestLogged(3));
  }

  @Test
  void changesTheSettingsOfAnIncidentAndRefusesInvalidValues() throws IOException {
    runTool(
        "ConfigCommand",
        "--alter --entity-type brokers --entity-default --add-config history.read.bytes.per.second=2097152,autoscale.min.brokers=7,autoscale.max.brokers=9,balancer.moves.per.broker=4,log.levels=[io.tidelog.broker.network.Connection:off,org.apache.ratis:warn]");

    TestCluster.waitUntil(
        "the replay limit applies",
        () ->
            assertDoesNotThrow(FIXTURE.getBroker(1)::scrapeMetrics)
                    .getSum("tidelog_history_read_limit_bytes_per_second")
                == 2097152);
    assertFalse(isMalformedRequestLogged(4));
    Map.of(
            "history.read.bytes.per.second",
            "1",
            "balancer.enabled",
            "maybe",
            "log.levels",
            "org.apache.hc:debug",
            "autoscale.min.brokers",
            "10")
        .forEach(
            (key, value) -> {
              String message =
                  assertThrows(InvalidRequestException.class, () -> setConfig(CLUSTER, key, value))
                      .getMessage();
              assertTrue(message.contains(key + "=" + value), message);
            });
    assertThrows(
        InvalidRequestException.class,
        () ->
            setConfig(
                new ConfigResource(ConfigResource.Type.BROKER, "1"), "balancer.enabled", "true"));
    runTool(
        "ConfigCommand",
        "--alter --entity-type brokers --entity-default --delete-config history.read.bytes.per.second,autoscale.min.brokers,autoscale.max.brokers,balancer.moves.per.broker,log.levels");
    TestCluster.waitUntil(
        "the overrides are gone", () -> assertDoesNotThrow(() -> isMalformedRequestLogged(5)));
  }

  private static boolean isMalformedRequestLogged(int sizeBytes) throws IOException {
    try (WireClient client = FIXTURE.connectTo(1)) {
      client.sendBytes(ByteBuffer.allocate(Integer.BYTES).putInt(sizeBytes).array());
      assertTrue(client.isClosedByServer());
    }
    return Files.readString(FIXTURE.getBroker(1).getLogFile())
        .contains("Request size " + sizeBytes);
  }

  private static long getStartOffset(String topic) {
    var partition = new TopicPartition(topic, 0);
    return getResult(
            ADMIN.listOffsets(Map.of(partition, OffsetSpec.earliest())).partitionResult(partition))
        .offset();
  }

  private static ConfigEntry describeRetention(String topic) {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    return getResult(
            ADMIN
                .describeConfigs(
                    List.of(resource), new DescribeConfigsOptions().includeSynonyms(true))
                .all())
        .get(resource)
        .get("retention.ms");
  }

  private static void setConfig(ConfigResource resource, String key, String value) {
    getResult(
        ADMIN
            .incrementalAlterConfigs(
                Map.of(
                    resource,
                    List.of(
                        new AlterConfigOp(new ConfigEntry(key, value), AlterConfigOp.OpType.SET))))
            .all());
  }

  @CanIgnoreReturnValue
  private static String runTool(String className, String arguments) {
    return KafkaClients.startTool(FIXTURE.getBootstrap(), className, arguments)
        .assertExitCode(0)
        .getOutput();
  }
}
