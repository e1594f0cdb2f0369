package io.tidelog.system.failover;

import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.system.KafkaClients;
import io.tidelog.system.failover.RecordingProducer.Library;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** New and returning producers on partitions that have expired or evicted producers. */
class ExpiredProducerTest {
  private static final int PARTITION_COUNT = 5;
  private static final int PRODUCER_COUNT = 8;

  @RegisterExtension
  private static final FailoverFixture FIXTURE =
      new FailoverFixture(
          3, Map.of("producer.id.expiration.ms", "4000", "broker.suspicion.timeout.ms", "4000"));

  private final List<RecordingProducer> producers = new ArrayList<>();
  private int roundCount;
  private int recordCount;

  @AfterEach
  void closeProducers() {
    producers.parallelStream().forEach(RecordingProducer::close);
  }

  @ParameterizedTest
  @EnumSource
  void storesFirstBatchThatWentToPausedBrokerBeforeTheSecond(Library library)
      throws InterruptedException {
    String topic = "paused-" + library;
    createReturningAndNewProducers(library, topic);

    FIXTURE.getBroker(2).pauseProcess();
    try {
      sendRound(topic);
      waitUntil(
          "the partitions have new owners",
          () -> FIXTURE.getLeaderIds(topic).stream().allMatch(id -> id == 0 || id == 1));
      // The clients learn of the new owners between these rounds.
      for (int round = 0; round < 3; round++) {
        Thread.sleep(700);
        sendRound(topic);
      }
    } finally {
      FIXTURE.getBroker(2).resumeProcess();
    }

    assertStoredOnceInOrder(FIXTURE, topic);
  }

  @ParameterizedTest
  @EnumSource
  void keepsOrderOfFirstBatchesDuringMoves(Library library) throws InterruptedException {
    String topic = "moving-" + library;
    createReturningAndNewProducers(library, topic);

    var moves =
        CompletableFuture.runAsync(
            () -> IntStream.range(0, 12).forEach(index -> FIXTURE.moveTopic(topic, index % 3)));
    do {
      sendRound(topic);
      Thread.sleep(5);
    } while (!moves.isDone());
    moves.join();

    assertStoredOnceInOrder(FIXTURE, topic);
  }

  @Test
  void delaysProducersBeyondTheBudgetUntilOthersCanBeEvicted() {
    var settings = Map.of("producer.state.max.bytes", "2048", "producer.retry.window.ms", "2000");
    try (var fixture = new FailoverFixture(1, settings)) {
      var _ = fixture.createTopic("limited", PARTITION_COUNT, 0);
      addProducers(fixture, Library.JAVA, "limited");
      addProducers(fixture, Library.LIBRDKAFKA, "limited");

      IntStream.range(0, 3).forEach(_ -> sendRound("limited"));

      assertStoredOnceInOrder(fixture, "limited");
      assertTrue(fixture.getEventCount(0, "producer_state_full") > 0);
      assertTrue(fixture.getEventCount(0, "producers_evicted") > 0);
    }
  }

  private void createReturningAndNewProducers(Library library, String topic) {
    var _ = FIXTURE.createTopic(topic, PARTITION_COUNT, 2);
    var _ = FIXTURE.createTopic(topic + "-other", 1, 2);
    addProducers(FIXTURE, library, topic);
    sendRound(topic);
    producers.forEach(RecordingProducer::waitForAcknowledgements);
    try (Admin admin = FIXTURE.cluster.createKafkaAdmin()) {
      waitUntil(
          "the producers expire",
          () ->
              getResult(admin.describeProducers(listPartitions(topic)).all()).values().stream()
                  .allMatch(state -> state.activeProducers().isEmpty()));
    }
    addProducers(FIXTURE, library, topic);
    // Each producer now has an id and a connection to the owner.
    producers.forEach(producer -> producer.sendValue(topic + "-other", 0, ""));
    producers.forEach(RecordingProducer::waitForAcknowledgements);
  }

  private void addProducers(FailoverFixture fixture, Library library, String topic) {
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      producers.add(new RecordingProducer(library, fixture.cluster.getBootstrap(), Map.of()));
      producers.getLast().client.loadMetadata(List.of(topic));
    }
  }

  private void sendRound(String topic) {
    for (int producerIndex = 0; producerIndex < producers.size(); producerIndex++) {
      for (int index = 0; index < PARTITION_COUNT; index++, recordCount++) {
        producers
            .get(producerIndex)
            .sendValue(topic, index, "%d/%d %d".formatted(producerIndex, index, roundCount));
      }
    }
    roundCount++;
  }

  private void assertStoredOnceInOrder(FailoverFixture fixture, String topic) {
    producers.forEach(RecordingProducer::waitForAcknowledgements);
    List<ConsumerRecord<String, String>> records;
    try (var consumer =
        KafkaClients.createConsumer(
            fixture.cluster.getBootstrap(), Map.of("auto.offset.reset", "earliest"))) {
      consumer.assign(listPartitions(topic));
      assertEquals(
          recordCount,
          consumer.endOffsets(consumer.assignment()).values().stream()
              .mapToLong(Long::longValue)
              .sum());
      records = KafkaClients.pollRecords(consumer, recordCount);
    }
    records.stream()
        .map(record -> record.value().split(" ", 2))
        .collect(
            Collectors.groupingBy(
                fields -> fields[0],
                Collectors.mapping(fields -> Integer.valueOf(fields[1]), Collectors.toList())))
        .forEach(
            (source, rounds) ->
                assertEquals(rounds.stream().sorted().distinct().toList(), rounds, source));
  }

  private static List<TopicPartition> listPartitions(String topic) {
    return IntStream.range(0, PARTITION_COUNT)
        .mapToObj(index -> new TopicPartition(topic, index))
        .toList();
  }
}
