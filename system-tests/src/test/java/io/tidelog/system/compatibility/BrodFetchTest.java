package io.tidelog.system.compatibility;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.system.TestCluster;
import io.tidelog.system.protocol.Batches;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After an empty response below the last stable offset, brod skips the fetch offset. */
class BrodFetchTest {
  private static final String TOPIC = "events";
  private static final int BROD_FETCH_VERSION = 10;
  private static final int OTHER_FETCH_VERSION = 12;
  private static final int MAX_WAIT_MS = 20_000;

  @AutoClose
  private final KafkaFixture fixture = new KafkaFixture(Map.of("balancer.enabled", "false"));

  /** The record is written on broker 0, so broker 1 does not have it in its hot cache. */
  @BeforeEach
  void createColdRecord() {
    fixture.createTopic(TOPIC, 1, Map.of());
    fixture.moveTopics(0, TOPIC);
    try (var producer = fixture.createProducer(Map.of())) {
      var _ = producer.send(new ProducerRecord<>(TOPIC, "value"));
    }
    fixture.moveTopics(1, TOPIC);
    try (WireClient client = fixture.connectTo(1)) {
      TestCluster.waitUntil(
          "broker 1 has highWatermark=1",
          () -> fetchPartition(client, OTHER_FETCH_VERSION, 1, 0, 0).highWatermark() == 1);
    }
  }

  @Test
  void waitsOnlyForExistingRecordsWithoutMinBytes() {
    for (int version : new int[] {BROD_FETCH_VERSION, OTHER_FETCH_VERSION}) {
      try (WireClient client = fixture.connectTo(1)) {
        long startNs = System.nanoTime();
        assertTrue(
            FetchResponse.recordsSize(fetchPartition(client, version, 0, 0, MAX_WAIT_MS)) > 0,
            "The response has no records for version=" + version);
        assertEquals(
            Errors.NONE.code(), fetchPartition(client, version, 1, 0, MAX_WAIT_MS).errorCode());
        assertTrue(
            System.nanoTime() - startNs < TimeUnit.MILLISECONDS.toNanos(MAX_WAIT_MS),
            "A request waited for maxWaitMs");
      }
    }
  }

  @Test
  void sendsNoErrorForTheLogStartOffsetOfKafkaGoAndSarama() {
    var request = Batches.createFetchRequest(TOPIC, 0, 1).setMinBytes(1);
    request.topics().getFirst().partitions().getFirst().setLogStartOffset(0);
    try (WireClient client = fixture.connectTo(1)) {
      FetchResponseData response = client.callBroker(request, BROD_FETCH_VERSION);
      assertEquals(
          Errors.NONE.code(), response.responses().getFirst().partitions().getFirst().errorCode());
    }
  }

  @ParameterizedTest
  @CsvSource({"10, 0", "10, 1", "7, 1"})
  void sendsARetriableErrorUntilTheColdReadCompletes(int version, int minBytes) {
    try (WireClient client = fixture.connectTo(1)) {
      PartitionData partition = fetchPartition(client, version, 0, minBytes, 0);
      long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(MAX_WAIT_MS);
      while (FetchResponse.recordsSize(partition) == 0) {
        assertEquals(Errors.REQUEST_TIMED_OUT, Errors.forCode(partition.errorCode()));
        assertTrue(System.nanoTime() - deadlineNs < 0, "The cold read did not complete");
        partition = fetchPartition(client, version, 0, minBytes, 0);
      }
      assertEquals(Errors.NONE.code(), partition.errorCode());
    }
  }

  private static PartitionData fetchPartition(
      WireClient client, int version, long fetchOffset, int minBytes, int maxWaitMs) {
    FetchResponseData response =
        client.callBroker(
            Batches.createFetchRequest(TOPIC, fetchOffset, 1)
                .setMinBytes(minBytes)
                .setMaxWaitMs(maxWaitMs),
            version);
    return response.responses().getFirst().partitions().getFirst();
  }
}
