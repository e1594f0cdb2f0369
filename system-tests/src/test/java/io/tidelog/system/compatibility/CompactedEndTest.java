package io.tidelog.system.compatibility;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.system.TestCluster;
import io.tidelog.system.protocol.Batches;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A Fetch after whose offset key compaction has removed every readable record. */
class CompactedEndTest {
  private static final String TOPIC = "table";
  private static final int KAFKA_GO_FETCH_VERSION = 10;

  @AutoClose
  private final KafkaFixture fixture =
      new KafkaFixture(
          Map.of(
              "balancer.enabled", "false",
              "flush.interval.ms", "200",
              "history.poll.interval.ms", "200",
              "history.index.interval.ms", "200"));

  @Test
  void sendsAnEmptyBatchToOtherClientsAndLetsKafkaGoWaitForARecord() {
    fixture.createTopic(
        TOPIC, 1, Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "100"));
    fixture.moveTopics(0, TOPIC);
    try (var plainProducer = fixture.createProducer(Map.of());
        var abortingProducer = createTransactionalProducer("aborted");
        var openProducer = createTransactionalProducer("open");
        WireClient otherClient = connectWithApiVersions(3);
        WireClient kafkaGoClient = connectWithApiVersions(0)) {
      for (var producer : List.of(plainProducer, abortingProducer, openProducer)) {
        var _ = producer.send(new ProducerRecord<>(TOPIC, "key", "value"));
        producer.flush();
      }
      abortingProducer.abortTransaction();
      // The new owner has no batch in its hot cache.
      fixture.moveTopics(1, TOPIC);
      TestCluster.waitUntil(
          "the aborted record is compacted away",
          () -> fetchRecordCounts(otherClient).equals(List.of(0)));

      assertEquals(List.of(), fetchRecordCounts(kafkaGoClient));
      assertEquals(List.of(), fetchRecordCounts(kafkaGoClient));

      openProducer.commitTransaction();
      TestCluster.waitUntil(
          "kafka-go gets the committed record", () -> fetchRecordCounts(kafkaGoClient).contains(1));
    }
  }

  @Test
  void skipsACompressedBatchWhoseRecordsAreBelowTheFetchOffset() {
    fixture.createTopic(
        TOPIC, 1, Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "100"));
    fixture.moveTopics(0, TOPIC);
    try (var producer =
            fixture.createProducer(Map.of("compression.type", "gzip", "linger.ms", 60_000));
        WireClient client = connectWithApiVersions(0)) {
      for (var keys : List.of(List.of("retained", "superseded"), List.of("superseded"))) {
        for (String key : keys) {
          var _ = producer.send(new ProducerRecord<>(TOPIC, key, "value"));
        }
        producer.flush();
      }
      // The new owner has no batch in its hot cache.
      fixture.moveTopics(1, TOPIC);
      TestCluster.waitUntil(
          "the record at offset 1 is compacted away",
          () -> fetchOffsetsOfOneBatch(client, 0).equals(List.of(0L)));

      TestCluster.waitUntil(
          "a Fetch at offset 1 returns offset 2",
          () -> fetchOffsetsOfOneBatch(client, 1).equals(List.of(2L)));
    }
  }

  private static List<Long> fetchOffsetsOfOneBatch(WireClient client, long fetchOffset) {
    FetchResponseData response =
        client.callBroker(
            Batches.createFetchRequest(TOPIC, fetchOffset, 1)
                .setMaxBytes(1)
                .setMinBytes(1)
                .setMaxWaitMs(1000),
            KAFKA_GO_FETCH_VERSION);
    List<Long> offsets = new ArrayList<>();
    FetchResponse.recordsOrFail(response.responses().getFirst().partitions().getFirst())
        .records()
        .forEach(record -> offsets.add(record.offset()));
    return offsets;
  }

  private KafkaProducer<String, String> createTransactionalProducer(String transactionalId) {
    var producer =
        fixture.createProducer(
            Map.of("transactional.id", transactionalId, "transaction.timeout.ms", 600_000));
    producer.initTransactions();
    producer.beginTransaction();
    return producer;
  }

  private WireClient connectWithApiVersions(int version) {
    WireClient client = fixture.connectTo(1);
    var _ =
        client.callBroker(
            new ApiVersionsRequestData()
                .setClientSoftwareName("test")
                .setClientSoftwareVersion("1"),
            version);
    return client;
  }

  /** Returns the record count of each committed batch from offset 1. */
  private static List<Integer> fetchRecordCounts(WireClient client) {
    FetchResponseData response =
        client.callBroker(
            Batches.createFetchRequest(TOPIC, 1, 1)
                .setIsolationLevel(IsolationLevel.READ_COMMITTED.id())
                .setMinBytes(1)
                .setMaxWaitMs(1000),
            KAFKA_GO_FETCH_VERSION);
    List<Integer> recordCounts = new ArrayList<>();
    FetchResponse.recordsOrFail(response.responses().getFirst().partitions().getFirst())
        .batches()
        .forEach(batch -> recordCounts.add(batch.countOrNull()));
    return recordCounts;
  }
}
