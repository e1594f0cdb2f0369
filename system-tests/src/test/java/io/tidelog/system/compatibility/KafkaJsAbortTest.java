package io.tidelog.system.compatibility;

import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.system.CommandRun;
import io.tidelog.system.Programs;
import io.tidelog.system.TestCluster;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** KafkaJS takes every record with the key of an abort marker for one. */
class KafkaJsAbortTest {
  private static final String TOPIC = ClientProgram.KAFKAJS.name();
  private static final String ABORT_MARKER_KEY = "\0\0\0\0";

  /** Two such records exceed the client's {@code maxBytesPerPartition}. */
  private static final int LARGE_VALUE_BYTES = 600_000;

  @ParameterizedTest(name = "cold={0}")
  @ValueSource(booleans = {false, true})
  void deliversOnlyCommittedRecordsWithTheKeyOfAnAbortMarker(boolean cold) {
    Programs.requirePrecondition(
        ClientProgram.KAFKAJS.isInstalled(), "KafkaJS is not installed; see .ci/install-clients");
    try (var fixture = new KafkaFixture(Map.of("flush.interval.ms", "100"))) {
      fixture.createTopic(TOPIC, 1);
      fixture.moveTopics(0, TOPIC);
      String largeValue = "committed".repeat(10_000);
      produceTransactions(fixture, largeValue);
      if (cold) {
        TestCluster.waitUntil(
            "broker 0 has uploaded its WAL",
            () ->
                assertDoesNotThrow(fixture.getBroker(0)::scrapeMetrics)
                        .getSum("tidelog_log_unuploaded_bytes")
                    == 0);
        fixture.moveTopics(1, TOPIC);
      }

      try (CommandRun consumer =
          ClientProgram.KAFKAJS.startProgram("consume", fixture.getBootstrap())) {
        consumer.waitForOutput("last");

        assertEquals(
            List.of("first", "large", "overlapping", "last"),
            consumer
                .getOutput()
                .replace(largeValue, "large")
                .lines()
                .map(line -> line.split(" ", 3)[2])
                .map(value -> value.substring(0, Math.min(value.length(), 20)))
                .toList());
      }
    }
  }

  private static void produceTransactions(KafkaFixture fixture, String largeValue) {
    try (var first = fixture.createProducer(Map.of("transactional.id", "first", "linger.ms", 50));
        var second =
            fixture.createProducer(
                Map.of("transactional.id", "second", "compression.type", "gzip"))) {
      first.initTransactions();
      second.initTransactions();
      first.beginTransaction();
      sendBatch(first, "first");
      first.commitTransaction();

      first.beginTransaction();
      second.beginTransaction();
      sendBatch(first, "aborted", "aborted");
      sendBatch(second, "aborted", "aborted");
      second.abortTransaction();
      for (int index = 0; index < 4; index++) {
        sendBatch(first, "a".repeat(LARGE_VALUE_BYTES));
      }
      try (var plain = fixture.createProducer(Map.of())) {
        sendBatch(plain, largeValue);
      }
      second.beginTransaction();
      sendBatch(second, "overlapping");
      sendBatch(first, "aborted");
      second.commitTransaction();
      first.abortTransaction();

      first.beginTransaction();
      sendBatch(first, "last");
      first.commitTransaction();
    }
  }

  private static void sendBatch(KafkaProducer<String, String> producer, String... values) {
    var results =
        List.of(values).stream()
            .map(value -> producer.send(new ProducerRecord<>(TOPIC, ABORT_MARKER_KEY, value)))
            .toList();
    producer.flush();
    results.forEach(result -> getResult(result));
  }
}
