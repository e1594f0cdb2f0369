package io.tidelog.system.protocol;

import static io.tidelog.system.protocol.ProtocolFixture.FETCH_VERSION;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.junit.jupiter.api.Test;

/** Cold reads of partitions with transactions. */
class ColdReadIsolationTest {
  @Test
  void leavesManyAbortedTransactionsToTheObjects() throws Exception {
    try (var fixture = new ProtocolFixture(1, Map.of("flush.interval.ms", "1000"));
        WireClient client = fixture.createTopic("events", 1);
        var producer =
            KafkaClients.createProducer(
                fixture.failover.cluster.getKafkaAddress(0).toString(),
                Map.of("transactional.id", "aborting"))) {
      producer.initTransactions();
      for (int count = 0; count < 100; count++) {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>("events", "aborted")).get();
        producer.abortTransaction();
      }
      FetchRequestData request =
          Batches.createFetchRequest("events", 0, 1)
              .setIsolationLevel(IsolationLevel.READ_COMMITTED.id())
              .setMinBytes(1)
              .setMaxWaitMs(20_000);

      TestCluster.waitUntil(
          "offset 0 is read from an object",
          () -> {
            var result =
                Batches.getOnlyResult(client.<FetchResponseData>callBroker(request, FETCH_VERSION));
            assertTrue(
                Batches.readValues(result).isEmpty()
                    || result.abortedTransactions().stream()
                        .anyMatch(aborted -> aborted.firstOffset() == 0));
            return fixture.getMetric(0, "tidelog_fetch_cold_bytes_total") > 0;
          });
    }
  }

  @Test
  void withholdsAnOpenTransactionThatAnEarlierRequestHasRead() throws Exception {
    try (var fixture = new ProtocolFixture(2, Map.of());
        var producer =
            KafkaClients.createProducer(
                fixture.failover.cluster.getKafkaAddress(0).toString(),
                Map.of("transactional.id", "open"))) {
      try (WireClient client = fixture.createTopic("events", 1)) {
        ProtocolFixture.assertAppended(
            0, ProtocolFixture.produceBatch(client, "events", Batches.createBatch("committed")));
      }
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("events", "uncommitted")).get();

      try (WireClient client = fixture.moveTopic("events", 1)) {
        assertEquals(2, ProtocolFixture.fetchPartition(client, "events", 0).highWatermark());
        FetchRequestData request =
            Batches.createFetchRequest("events", 0, 1)
                .setIsolationLevel(IsolationLevel.READ_COMMITTED.id())
                .setMinBytes(1)
                .setMaxWaitMs(20_000);

        FetchResponseData response = client.callBroker(request, FETCH_VERSION);

        assertEquals(List.of("committed"), Batches.readValues(Batches.getOnlyResult(response)));
      }
    }
  }

  @Test
  void listsATransactionThatAbortedAfterAnEarlierRequestHasReadIt() throws Exception {
    try (var fixture = new ProtocolFixture(2, Map.of());
        var producer =
            KafkaClients.createProducer(
                fixture.failover.cluster.getKafkaAddress(0).toString(),
                Map.of("transactional.id", "aborting"))) {
      fixture.createTopic("events", 1).close();
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("events", "aborted")).get();

      try (WireClient client = fixture.moveTopic("events", 1);
          WireClient observer = fixture.connectTo(1)) {
        assertEquals(1, ProtocolFixture.fetchPartition(client, "events", 0).highWatermark());
        producer.abortTransaction();
        TestCluster.waitUntil(
            "the marker is written",
            () -> ProtocolFixture.fetchPartition(observer, "events", 1).lastStableOffset() == 2);
        FetchRequestData request =
            Batches.createFetchRequest("events", 0, 1)
                .setIsolationLevel(IsolationLevel.READ_COMMITTED.id())
                .setMinBytes(1)
                .setMaxWaitMs(20_000);

        FetchResponseData response = client.callBroker(request, FETCH_VERSION);

        assertEquals(1, Batches.getOnlyResult(response).abortedTransactions().size());
      }
    }
  }
}
