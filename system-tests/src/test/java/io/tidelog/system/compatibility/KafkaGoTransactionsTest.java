package io.tidelog.system.compatibility;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.common.ExpectedFailure;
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

/** kafka-go's Reader delivers every batch that it receives, also markers and aborted ones. */
class KafkaGoTransactionsTest {
  private static final String TOPIC = "events";
  private static final int KAFKA_GO_FETCH_VERSION = 10;
  private static final int MAX_WAIT_MS = 300;
  private static final int MAX_BYTES = 1 << 20;

  @AutoClose
  private final KafkaFixture fixture = new KafkaFixture(Map.of("balancer.enabled", "false"));

  @Test
  @ExpectedFailure(bug = "interop-4")
  void sendsOnlyCommittedRecordsToReadCommitted() {
    fixture.createTopic(TOPIC, 1, Map.of());
    fixture.moveTopics(0, TOPIC);
    try (var producer = fixture.createProducer(Map.of("transactional.id", "writer"));
        WireClient client = connectAsKafkaGo(0)) {
      producer.initTransactions();
      // Each transaction has one record and one marker.
      List.of(true, false, true, false).forEach(commits -> runTransaction(producer, commits));

      assertEquals(List.of(0L, 4L), waitForOffsets(client, 0, 4, MAX_BYTES));
    }
  }

  private static void runTransaction(KafkaProducer<String, String> producer, boolean commits) {
    producer.beginTransaction();
    var _ = producer.send(new ProducerRecord<>(TOPIC, "value"));
    producer.flush();
    if (commits) {
      producer.commitTransaction();
    } else {
      producer.abortTransaction();
    }
  }

  private WireClient connectAsKafkaGo(int brokerIndex) {
    WireClient client = fixture.connectTo(brokerIndex);
    var _ = client.callBroker(new ApiVersionsRequestData(), 0);
    return client;
  }

  /** Returns the base offsets of the batches from {@code fetchOffset} to {@code lastOffset}. */
  private static List<Long> waitForOffsets(
      WireClient client, long fetchOffset, long lastOffset, int maxBytes) {
    List<Long> offsets = new ArrayList<>();
    TestCluster.waitUntil(
        "a Fetch reaches lastOffset=" + lastOffset,
        () ->
            offsets.addAll(
                    fetchOffsets(
                        client,
                        IsolationLevel.READ_COMMITTED,
                        offsets.isEmpty() ? fetchOffset : offsets.getLast() + 1,
                        maxBytes))
                && offsets.getLast() >= lastOffset);
    return offsets;
  }

  /** Returns the base offset of each batch. */
  private static List<Long> fetchOffsets(
      WireClient client, IsolationLevel isolationLevel, long fetchOffset, int maxBytes) {
    FetchResponseData response =
        client.callBroker(
            Batches.createFetchRequest(TOPIC, fetchOffset, 1)
                .setIsolationLevel(isolationLevel.id())
                .setMaxBytes(maxBytes)
                .setMinBytes(1)
                .setMaxWaitMs(MAX_WAIT_MS),
            KAFKA_GO_FETCH_VERSION);
    List<Long> offsets = new ArrayList<>();
    FetchResponse.recordsOrFail(response.responses().getFirst().partitions().getFirst())
        .batches()
        .forEach(batch -> offsets.add(batch.baseOffset()));
    return offsets;
  }
}
