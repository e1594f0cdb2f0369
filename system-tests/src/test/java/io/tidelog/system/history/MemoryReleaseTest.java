package io.tidelog.system.history;

import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.cloud.s3.ObjectFault;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A charge that is never released would stop its kind of request for the broker's lifetime. */
class MemoryReleaseTest {
  private static final String BUFFERED_BYTES = "tidelog_kafka_buffered_bytes";
  private static final String LOG_BYTES = "tidelog_log_charged_bytes";
  private static final String HISTORY_BYTES = "tidelog_history_charged_bytes";
  private static final String SESSION_BYTES = "tidelog_fetch_session_bytes";
  private static final int BROKER_COUNT = 2;
  private static final int ROUND_RECORD_COUNT = 400;
  private static final List<TopicPartition> PARTITIONS =
      IntStream.range(0, 40).mapToObj(index -> new TopicPartition("events", index)).toList();

  @AutoClose
  private final TestCluster cluster =
      TestCluster.startCluster(
          BROKER_COUNT, Map.of("cache.hot.bytes", "8MiB", "flush.interval.ms", "200"));

  private final Random random = new Random(1);

  @Test
  void returnsEveryBudgetToZeroAfterAMixedLoadWithFailures() throws IOException {
    try (Admin admin = cluster.createKafkaAdmin();
        var objects = cluster.createObjectServiceAdmin()) {
      var topic = new NewTopic("events", PARTITIONS.size(), (short) 1);
      getResult(
          admin.createTopics(List.of(topic.configs(Map.of("compression.type", "lz4")))).all());
      produceRound();
      waitUntilZero("tidelog_log_unuploaded_bytes");

      objects.setFaultProbability(ObjectFault.UNAVAILABLE, 1);
      produceRound();
      cluster.getBroker(1).killProcess();
      cluster.getBroker(1).startProcess();
      cluster.getBroker(1).waitUntilReady();
      abandonPartialRequest();
      ListOffsetsResult search =
          admin.listOffsets(
              PARTITIONS.stream()
                  .collect(Collectors.toMap(key -> key, _ -> OffsetSpec.forTimestamp(1))));
      KafkaConsumer<String, String> blocked = createConsumer(0);
      TestCluster.waitUntil(
          "a read of an object waits",
          () ->
              blocked.poll(Duration.ofMillis(100)).isEmpty()
                  && sumMetric(HISTORY_BYTES) > 0
                  && sumMetric(SESSION_BYTES) > 0
                  && sumMetric(BUFFERED_BYTES) > 0);
      blocked.close(CloseOptions.timeout(Duration.ZERO));
      readRecords(ROUND_RECORD_COUNT / PARTITIONS.size() + 1, ROUND_RECORD_COUNT);
      TestCluster.waitUntil("a flush holds segments", () -> sumMetric(LOG_BYTES) > 0);

      objects.setFaultProbability(ObjectFault.UNAVAILABLE, 0);
      getResult(search.all()).values().forEach(found -> assertEquals(0, found.offset()));
      waitUntilZero("tidelog_log_unuploaded_bytes");
      readRecords(0, 2 * ROUND_RECORD_COUNT);
    }
    List.of(BUFFERED_BYTES, "tidelog_kafka_handler_bytes", SESSION_BYTES, LOG_BYTES, HISTORY_BYTES)
        .forEach(this::waitUntilZero);
  }

  /** Commits one transaction, whose batches the broker compresses again. */
  private void produceRound() {
    try (var producer =
        KafkaClients.createProducer(cluster.getBootstrap(), Map.of("transactional.id", "writer"))) {
      producer.initTransactions();
      producer.beginTransaction();
      var value = new byte[30_000];
      for (int index = 0; index < ROUND_RECORD_COUNT; index++) {
        random.nextBytes(value);
        var _ =
            producer.send(
                new ProducerRecord<>(
                    "events", index % PARTITIONS.size(), null, HexFormat.of().formatHex(value)));
      }
      producer.commitTransaction();
    }
  }

  private void abandonPartialRequest() throws IOException {
    var address = cluster.getKafkaAddress(0);
    try (var socket = new Socket(address.host(), address.port())) {
      socket.getOutputStream().write(ByteBuffer.allocate(1 << 19).putInt(1 << 20).array());
    }
  }

  private void readRecords(long offset, int expectedCount) {
    try (var consumer = createConsumer(offset)) {
      assertEquals(expectedCount, KafkaClients.pollRecords(consumer, expectedCount).size());
      consumer.commitSync();
    }
  }

  private KafkaConsumer<String, String> createConsumer(long offset) {
    var consumer =
        KafkaClients.createConsumer(
            cluster.getBootstrap(),
            Map.of(
                "group.id",
                "reader",
                "isolation.level",
                "read_committed",
                "enable.auto.commit",
                false));
    consumer.assign(PARTITIONS);
    PARTITIONS.forEach(partition -> consumer.seek(partition, offset));
    return consumer;
  }

  private void waitUntilZero(String metricName) {
    TestCluster.waitUntil(metricName + " is 0", () -> sumMetric(metricName) == 0);
  }

  private double sumMetric(String name) {
    return IntStream.range(0, BROKER_COUNT)
        .mapToDouble(
            brokerId ->
                Math.abs(
                    assertDoesNotThrow(cluster.getBroker(brokerId)::scrapeMetrics).getSum(name)))
        .sum();
  }
}
