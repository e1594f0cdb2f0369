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
