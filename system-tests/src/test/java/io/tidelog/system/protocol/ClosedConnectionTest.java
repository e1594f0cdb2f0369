package io.tidelog.system.protocol;

import static io.tidelog.system.protocol.Batches.createBatch;
import static io.tidelog.system.protocol.Batches.createProduceRequest;
import static io.tidelog.system.protocol.Batches.readValues;
import static io.tidelog.system.protocol.ProtocolFixture.PRODUCE_VERSION;
import static io.tidelog.system.protocol.ProtocolFixture.fetchPartition;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Complete Produce requests with acks=0 are appended although their connection has closed. */
class ClosedConnectionTest {
  @AutoClose private static final ProtocolFixture FIXTURE = new ProtocolFixture(1, Map.of());

  @AfterEach
  void awaitReleasedMemory() {
    TestCluster.waitUntil(
        "all request memory is released",
        () -> FIXTURE.getMetric(0, "tidelog_kafka_buffered_bytes") == 0);
  }

  /** A worker validates both sizes, and the larger also moves its connection to another loop. */
  @ParameterizedTest
  @CsvSource({"gzip, 200000", "none, 2200000"})
  void appendsRequestsThatPrecedeTheClientsClose(String codec, int sizeBytes) {
    List<String> expected = List.of("0", "1", "2", "3", "4");
    List<byte[]> requests =
        expected.stream()
            .map(prefix -> encodeRequest(codec, createRandomBatch(codec, prefix, sizeBytes)))
            .toList();
    try (WireClient consumer =
        FIXTURE.createTopic(codec, 1, Map.of("max.message.bytes", "8000000"))) {
      try (WireClient producer = FIXTURE.connectTo(0)) {
        requests.forEach(producer::sendBytes);
      }
      assertEquals(expected, awaitPrefixes(consumer, codec, expected.size()));
    }
  }

  @Test
  void appendsRequestsBehindOneWhoseErrorClosesTheConnection() {
    var requests = new ByteArrayOutputStream();
    // A recompression runs on a worker, so the last request has not started at the close.
    requests.writeBytes(encodeRequest("missing", createBatch("0")));
    List<String> expected = List.of("1", "2", "3", "4", "5", "6", "7", "8", "9");
    expected.forEach(value -> requests.writeBytes(encodeRequest("behind", createBatch(value))));
    try (WireClient consumer =
            FIXTURE.createTopic("behind", 1, Map.of("compression.type", "gzip"));
        WireClient producer = FIXTURE.connectTo(0)) {
      producer.sendBytes(requests.toByteArray());
      assertEquals(expected, awaitPrefixes(consumer, "behind", expected.size()));
    }
  }

  private static MemoryRecords createRandomBatch(String codec, String prefix, int sizeBytes) {
    var bytes = new byte[sizeBytes];
    new SplittableRandom(1).nextBytes(bytes);
    return MemoryRecords.withRecords(
        Compression.of(codec).build(),
        Batches.createRecords(prefix + Base64.getEncoder().encodeToString(bytes)));
  }

  private static byte[] encodeRequest(String topic, MemoryRecords batch) {
    return WireClient.encodeRequest(
        new RequestHeader(
            ApiKeys.PRODUCE, (short) PRODUCE_VERSION, WireClient.DEFAULT_CLIENT_ID, -1),
        createProduceRequest(topic, batch).setAcks((short) 0));
  }

  /** Returns the first character of each value. */
  private static List<String> awaitPrefixes(WireClient client, String topic, int recordCount) {
    List<String> prefixes = new ArrayList<>();
    TestCluster.waitUntil(
        topic + " has " + recordCount + " records",
        () -> {
          readValues(fetchPartition(client, topic, prefixes.size()))
              .forEach(value -> prefixes.add(value.substring(0, 1)));
          return prefixes.size() >= recordCount;
        });
    return prefixes;
  }
}
