package io.tidelog.system.compatibility;

import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.admin.Polling;
import io.tidelog.common.ExpectedFailure;
import io.tidelog.metadata.model.Topic;
import io.tidelog.system.CommandRun;
import io.tidelog.system.Programs;
import io.tidelog.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Clients that keep using a former leader or coordinator. */
class StaleMetadataTest {
  private static KafkaFixture fixture;

  @BeforeAll
  static void startCluster() {
    // Broker 2 is then no client's home.
    fixture = new KafkaFixture(Map.of("autoscale.min.brokers", "2"));
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void platformaticConsumerFollowsTheMoveOfOnePartition() {
    String topic = "platformatic-consumer";
    try (CommandRun consumer = startPlatformatic("consume", topic)) {
      sendRecord(topic, 1, "initial");
      consumer.waitForOutput("initial");

      moveSecondPartition(topic);
      sendRecord(topic, 1, "moved");
      consumer.waitForOutput("moved");
      sendRecord(topic, 0, "remaining");
      consumer.waitForOutput("remaining");

      assertEquals(List.of("initial", "moved", "remaining"), consumer.getOutput().lines().toList());
    }
  }

  @Test
  void platformaticProducerFollowsTheMoveOfOnePartition() throws IOException {
    String topic = "platformatic-producer";
    try (CommandRun producer = startPlatformatic("produce", topic)) {
      producer.getProcess().outputWriter().append("initial\n").flush();
      producer.waitForOutput("initial acknowledged");

      moveSecondPartition(topic);
      producer.getProcess().outputWriter().append("moved\n").flush();
      producer.waitForOutput("moved");

      assertTrue(producer.getOutput().contains("moved acknowledged"), producer::getOutput);
    }
  }

  @Test
  void kafkaPythonFindsEndOffsetsAfterAMove() throws IOException {
    Programs.requirePrecondition(
        ClientProgram.KAFKA_PYTHON.isInstalled(),
        "kafka-python is not installed; see .ci/install-clients");
    String topic = "end-offsets";
    fixture.createTopic(topic, 2);
    fixture.moveTopics(0, topic);
    var builder =
        new ProcessBuilder(
            ClientProgram.PYTHON.toString(),
            ClientProgram.SCRIPTS.resolve("kafka_python_end_offsets.py").toString(),
            fixture.getBootstrap(),
            topic);
    try (CommandRun consumer = CommandRun.startCommand(builder)) {
      consumer.getProcess().outputWriter().append("initial\n").flush();
      consumer.waitForOutput("initial [0, 0]");

      moveSecondPartition(topic);
      sendRecord(topic, 1, "value");
      consumer.getProcess().outputWriter().append("moved\n").flush();
      consumer.waitForOutput("moved");

      TestCluster.waitUntil("the line is complete", () -> consumer.getOutput().endsWith("\n"));
      assertEquals(
          List.of("initial [0, 0]", "moved [0, 1]"), consumer.getOutput().lines().toList());
    }
  }

  @Test
  void kafkaJsConsumerFindsItsNewCoordinatorWithoutARestart() {
    Programs.requirePrecondition(
        ClientProgram.KAFKAJS.isInstalled(), "KafkaJS is not installed; see .ci/install-clients");
    String topic = ClientProgram.KAFKAJS.name();
    fixture.createTopic(topic, 1);
    fixture.moveTopics(0, topic);
    var _ = fixture.findCoordinator(CoordinatorType.GROUP, topic);
    fixture.awaitPropagation(Topic.CONSUMER_OFFSETS, partitions -> !partitions.isEmpty());
    fixture.moveTopics(2, Topic.CONSUMER_OFFSETS);
    try (CommandRun consumer =
        ClientProgram.KAFKAJS.startProgram("consume", fixture.getBootstrap())) {
      sendRecord(topic, 0, "initial");
      awaitCommit(topic, 1);

      fixture.getBroker(2).killProcess();
      fixture.awaitTakeover(2, Topic.CONSUMER_OFFSETS);
      sendRecord(topic, 0, "killed");
      awaitCommit(topic, 2);

      assertFalse(consumer.getError().contains("Crash"), consumer::getError);
    } finally {
      fixture.getBroker(2).restartProcess();
    }
  }

  @Test
  void kafkaJsConsumerKeepsItsUncommittedPositionThroughAMove() throws IOException {
    Programs.requirePrecondition(
        ClientProgram.KAFKAJS.isInstalled(), "KafkaJS is not installed; see .ci/install-clients");
    String topic = "uncommitted";
    fixture.createTopic(topic, 1);
    fixture.moveTopics(0, topic);
    try (CommandRun consumer = startLatestConsumer(topic, /* maxWaitMs= */ 500)) {
      consumer.waitForOutput("fetched");
      fixture.moveTopics(1, topic);
      sendRecord(topic, 0, "first");

      consumer.getProcess().outputWriter().append("\n").flush();
      TestCluster.waitUntil(
          "the consumer receives a later record",
          () -> {
            sendRecord(topic, 0, "later");
            return consumer.getOutput().contains("later");
          });

      assertTrue(consumer.getOutput().contains("first"), consumer::getOutput);
    }
  }

  /** With leaders on all of its brokers, Apache Kafka lets it skip up to 19 of 200 records. */
  @Test
  @ExpectedFailure(bug = "adapters-1", deterministic = false)
  void kafkaJsSkipsNoMoreRecordsAtAJoinThanOnKafka() throws IOException {
    Programs.requirePrecondition(
        ClientProgram.KAFKAJS.isInstalled(), "KafkaJS is not installed; see .ci/install-clients");
    String topic = "joined";
    int partitionCount = 200;
    fixture.createTopic(topic, partitionCount);
    try (CommandRun first = startDefaultConsumer(topic);
        var producer = fixture.createProducer(Map.of())) {
      first.waitForOutput("fetched");
      try (CommandRun second = startDefaultConsumer(topic)) {
        for (int index = 0; index < partitionCount; index++) {
          getResult(producer.send(new ProducerRecord<>(topic, index, null, "record-" + index)));
          Polling.sleepFor(Duration.ofMillis(100));
        }
        Polling.sleepFor(Duration.ofSeconds(10));
        long receivedCount =
            (first.getOutput() + second.getOutput())
                .lines()
                .filter(line -> line.startsWith("record-"))
                .distinct()
                .count();
        assertTrue(partitionCount - receivedCount <= 19, "receivedCount=" + receivedCount);
      }
    }
  }

  private static CommandRun startDefaultConsumer(String topic) throws IOException {
    CommandRun consumer = startLatestConsumer(topic, /* maxWaitMs= */ 5000);
    consumer.getProcess().outputWriter().append("\n").flush();
    return consumer;
  }

  private static CommandRun startLatestConsumer(String topic, int maxWaitMs) {
    var builder =
        new ProcessBuilder(
            "node",
            ClientProgram.SCRIPTS.resolve("kafkajs_latest_consumer.js").toString(),
            fixture.getBootstrap(),
            topic,
            Integer.toString(maxWaitMs));
    builder.environment().put("NODE_PATH", ClientProgram.NODE_MODULES.toString());
    return CommandRun.startCommand(builder);
  }

  private static void awaitCommit(String topic, long offset) {
    TestCluster.waitUntil(
        "the consumer has committed offset " + offset,
        () ->
            fixture.fetchCommittedOffsets(topic).values().stream()
                .anyMatch(committed -> committed.offset() == offset));
  }

  /** Creates {@code topic} with two partitions on broker 0. */
  private static CommandRun startPlatformatic(String mode, String topic) {
    Programs.requirePrecondition(
        Files.exists(ClientProgram.PLATFORMATIC),
        "@platformatic/kafka is not installed; see .ci/install-clients");
    fixture.createTopic(topic, 2);
    fixture.moveTopics(0, topic);
    var builder =
        new ProcessBuilder(
            ClientProgram.PLATFORMATIC.resolve("bin/node").toString(),
            ClientProgram.SCRIPTS.resolve("platformatic_client.js").toString(),
            mode,
            fixture.getBootstrap(),
            topic);
    builder
        .environment()
        .put("NODE_PATH", ClientProgram.PLATFORMATIC.resolve("node_modules").toString());
    return CommandRun.startCommand(builder);
  }

  private static void moveSecondPartition(String topic) {
    var target = Optional.of(new NewPartitionReassignment(List.of(1)));
    getResult(
        fixture
            .getAdmin()
            .alterPartitionReassignments(Map.of(new TopicPartition(topic, 1), target))
            .all());
    fixture.awaitPropagation(topic, partitions -> partitions.get(1).leaderId() == 1);
  }

  private static void sendRecord(String topic, int partitionIndex, String value) {
    try (var producer = fixture.createProducer(Map.of())) {
      var _ = getResult(producer.send(new ProducerRecord<>(topic, partitionIndex, null, value)));
    }
  }
}
