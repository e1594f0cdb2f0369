package io.tidelog.system.compatibility;

import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.system.CommandRun;
import io.tidelog.system.Programs;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaJsMoveTest {
  private static final int RECORDS_PER_CALL = 10;
  private static final int PARTITION_COUNT = 6;
  private static KafkaFixture sharedFixture;

  @BeforeAll
  static void startCluster() {
    Programs.requirePrecondition(
        ClientProgram.KAFKAJS.isInstalled(), "KafkaJS is not installed; see .ci/install-clients");
    sharedFixture = new KafkaFixture();
  }

  @AfterAll
  static void stopCluster() {
    if (sharedFixture != null) {
      sharedFixture.close();
    }
  }

  @Test
  void storesRecordsWhoseNewLeaderHasAnsweredTheSameCall() throws IOException {
    try (var fixture = new KafkaFixture()) {
      List<String> topics = createTopicPerBroker(fixture, "first", "moving", "last");
      try (var run = new ProducerRun(fixture.getBootstrap(), false, false, 1, topics)) {
        run.sendRecords("initial");
        fixture.moveTopics(0, "moving");
        run.sendRecords("moved");
        fixture.moveTopics(1, "moving");
        run.sendRecords("returned");
        fixture.getBroker(1).killProcess();
        run.sendRecords("killed");
        run.assertAllStored(fixture);
      }
    }
  }

  @ParameterizedTest(name = "keyed={0}, advertisedSeed={1}")
  @CsvSource({"false,false", "true,false", "false,true", "true,true"})
  void storesRecordsWhileSinglePartitionsMove(boolean keyed, boolean advertisedSeed)
      throws IOException {
    String topic = "single-" + keyed + "-" + advertisedSeed;
    sharedFixture.createTopic(topic, PARTITION_COUNT);
    for (int index = 0; index < PARTITION_COUNT; index++) {
      movePartition(topic, index, index % 3);
    }
    String seed =
        advertisedSeed
            ? sharedFixture.getCluster().getKafkaAddress(1).toString()
            : sharedFixture.getBootstrap();
    try (var run = new ProducerRun(seed, keyed, false, 1, List.of(topic))) {
      run.sendRecords("initial");
      for (int index = 0; index < PARTITION_COUNT; index++) {
        movePartition(topic, index, (index + 1) % 3);
        run.sendRecords("move" + index);
      }
      run.assertAllStored(sharedFixture);
    }
  }

  @Test
  void storesRecordsOfIdempotentProducer() throws IOException {
    List<String> topics = createTopicPerBroker(sharedFixture, "idempotent-0", "idempotent-1");
    try (var run = new ProducerRun(sharedFixture.getBootstrap(), true, true, 1, topics)) {
      run.sendRecords("initial");
      sharedFixture.moveTopics(0, "idempotent-1");
      run.sendRecords("moved");
      run.assertAllStored(sharedFixture);
    }
  }

  /** Each producer sends Metadata to broker 2, which got no Produce, with a probability of 1/3. */
  @Test
  void storesRecordsAfterRefreshOnConnectionWithoutProduce() throws IOException {
    List<String> topics = createTopicPerBroker(sharedFixture, "refresh-0", "refresh-1");
    String seed = sharedFixture.getCluster().getKafkaAddress(2).toString();
    try (var run = new ProducerRun(seed, true, false, 20, topics)) {
      run.sendRecords("initial");
      sharedFixture.moveTopics(0, "refresh-1");
      run.sendRecords("moved");
      run.assertAllStored(sharedFixture);
    }
  }

  /** Creates topics with one partition, whose leader's id is the topic's index. */
  private static List<String> createTopicPerBroker(KafkaFixture fixture, String... topics) {
    for (int index = 0; index < topics.length; index++) {
      fixture.createTopic(topics[index], 1);
      fixture.moveTopics(index, topics[index]);
    }
    return List.of(topics);
  }

  private static void movePartition(String topic, int index, int brokerId) {
    var target = Optional.of(new NewPartitionReassignment(List.of(brokerId)));
    getResult(
        sharedFixture
            .getAdmin()
            .alterPartitionReassignments(Map.of(new TopicPartition(topic, index), target))
            .all());
    sharedFixture.awaitPropagation(
        topic,
        partitions ->
            partitions.stream()
                .anyMatch(
                    partition ->
                        partition.partitionIndex() == index && partition.leaderId() == brokerId));
  }

  /** A run of {@code kafkajs_send_batch.js}. */
  private static final class ProducerRun implements AutoCloseable {
    private final Set<String> acknowledgedValues = new TreeSet<>();
    private final int producerCount;
    private final List<String> topics;
    private final CommandRun command;

    ProducerRun(
        String seed, boolean keyed, boolean idempotent, int producerCount, List<String> topics) {
      this.producerCount = producerCount;
      this.topics = topics;
      var builder =
          new ProcessBuilder(
              "node",
              ClientProgram.SCRIPTS.resolve("kafkajs_send_batch.js").toString(),
              seed,
              "{\"keyed\": %b, \"idempotent\": %b, \"producerCount\": %d}"
                  .formatted(keyed, idempotent, producerCount));
      builder.command().addAll(topics);
      builder.environment().put("NODE_PATH", ClientProgram.NODE_MODULES.toString());
      command = CommandRun.startCommand(builder);
    }

    void sendRecords(String prefix) throws IOException {
      command.getProcess().outputWriter().append(prefix + "\n").flush();
      command.waitForOutput(prefix);
      for (int producerIndex = 0; producerIndex < producerCount; producerIndex++) {
        for (int index = 0; index < RECORDS_PER_CALL; index++) {
          acknowledgedValues.add(prefix + "-" + producerIndex + "-" + index);
        }
      }
    }

    void assertAllStored(KafkaFixture fixture) {
      for (String topic : topics) {
        assertEquals(acknowledgedValues, new TreeSet<>(fixture.readCommittedValues(topic)), topic);
      }
    }

    @Override
    public void close() {
      command.close();
    }
  }
}
