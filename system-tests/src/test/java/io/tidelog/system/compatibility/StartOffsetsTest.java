package io.tidelog.system.compatibility;

import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tidelog.system.TestCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StartOffsetsTest {
  @AutoClose
  private static final KafkaFixture FIXTURE =
      new KafkaFixture(Map.of("group.start.offsets.enabled", "true", "balancer.enabled", "false"));

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void continuesAtTheFirstMembersPosition(String protocol) {
    FIXTURE.createTopic(protocol, 3);
    sendRecords(protocol, 1, 2, 2);
    getResult(setMode(protocol, "latest"));
    // The next creation waits until every broker has a later view.
    FIXTURE.createTopic(protocol + "-other", 1);
    try (var consumer = createConsumer(protocol, protocol)) {
      consumer.subscribe(List.of(protocol));
      ConsumerGroupTest.awaitAssignment(consumer, 3);
      consumer.assignment().forEach(consumer::position);
    }

    sendRecords(protocol, 0, 1, 2);

    Map<Integer, Long> firstOffsets = new HashMap<>();
    try (var consumer = createConsumer(protocol, protocol)) {
      consumer.subscribe(List.of(protocol));
      TestCluster.waitUntil(
          "each partition has delivered a record",
          () -> {
            consumer
                .poll(Duration.ofMillis(50))
                .forEach(record -> firstOffsets.putIfAbsent(record.partition(), record.offset()));
            return firstOffsets.size() == 3;
          });
    }
    assertEquals(Map.of(0, 0L, 1, 1L, 2, 2L), firstOffsets);
  }

  @Test
  void commitsByDefaultOnlyForEmptyPartitionsOfSubscribedTopics() {
    FIXTURE.createTopic("default", 2);
    FIXTURE.createTopic("unsubscribed", 1);
    sendRecords("default", 1);
    try (var consumer = createConsumer("default", "classic")) {
      var _ = consumer.committed(Set.of(new TopicPartition("default", 0)));
      assertEquals(Map.of(), FIXTURE.fetchCommittedOffsets("default"));

      consumer.subscribe(List.of("default"));
      ConsumerGroupTest.awaitAssignment(consumer, 2);
      var _ = consumer.committed(consumer.assignment());
      var _ = consumer.committed(Set.of(new TopicPartition("unsubscribed", 0)));
    }
    assertEquals(
        Set.of(new TopicPartition("default", 0)),
        FIXTURE.fetchCommittedOffsets("default").keySet());
  }

  @Test
  void refusesUnknownMode() {
    var failure = assertThrows(ExecutionException.class, () -> setMode("invalid", "newest").get());

    assertInstanceOf(InvalidConfigurationException.class, failure.getCause());
  }

  private static KafkaConsumer<String, String> createConsumer(String groupId, String protocol) {
    return FIXTURE.createConsumer(
        Map.of("group.id", groupId, "group.protocol", protocol, "auto.offset.reset", "latest"));
  }

  private static void sendRecords(String topic, int... partitionIndexes) {
    try (var producer = FIXTURE.createProducer(Map.of())) {
      for (int index : partitionIndexes) {
        getResult(producer.send(new ProducerRecord<>(topic, index, "key", "value")));
      }
    }
  }

  private static KafkaFuture<Void> setMode(String groupId, String mode) {
    var change =
        new AlterConfigOp(
            new ConfigEntry("consumer.start.offsets", mode), AlterConfigOp.OpType.SET);
    return FIXTURE
        .getAdmin()
        .incrementalAlterConfigs(
            Map.of(new ConfigResource(ConfigResource.Type.GROUP, groupId), List.of(change)))
        .all();
  }
}
