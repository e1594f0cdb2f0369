package io.tidelog.system.protocol;

import static io.tidelog.system.protocol.ProtocolFixture.assertAppended;
import static io.tidelog.system.protocol.ProtocolFixture.produceBatch;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.admin.Polling;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DuplicateTimestampTest {
  private static final Map<String, String> CONFIGS =
      Map.of("message.timestamp.type", "LogAppendTime");

  @AutoClose
  private static final ProtocolFixture FIXTURE =
      new ProtocolFixture(2, Map.of("flush.interval.ms", "100"));

  @Test
  void answersARetryWithTheStoredAppendTime() {
    try (var client = FIXTURE.createTopic("timed", 1, CONFIGS)) {
      long firstTimeMs = sendBatch(client, "timed", 0);
      Polling.sleepFor(Duration.ofMillis(100));
      long secondTimeMs = sendBatch(client, "timed", 1);
      Polling.sleepFor(Duration.ofMillis(100));

      assertTrue(firstTimeMs > 0 && secondTimeMs > firstTimeMs, firstTimeMs + ", " + secondTimeMs);
      assertEquals(firstTimeMs, sendBatch(client, "timed", 0));
      assertEquals(secondTimeMs, sendBatch(client, "timed", 1));
    }
  }

  @Test
  void answersAJavaClientsRetryAfterAMoveDuringAnOutage() {
    long storedTimeMs;
    try (var client = FIXTURE.createTopic("moved", 1, CONFIGS)) {
      storedTimeMs = sendBatch(client, "moved", 0);
    }
    waitForUpload("moved");
    FIXTURE.failover.setObjectStoreAvailable(false);
    try (var client = FIXTURE.moveTopic("moved", 1)) {
      client.callBroker(
          new ApiVersionsRequestData()
              .setClientSoftwareName("apache-kafka-java")
              .setClientSoftwareVersion("1"),
          3);
      assertEquals(storedTimeMs, sendBatch(client, "moved", 0));
    } finally {
      FIXTURE.failover.setObjectStoreAvailable(true);
    }
  }

  @Test
  void answersARetryFromTheCacheDuringAnOutage() {
    try (var client = FIXTURE.createTopic("cached", 1, CONFIGS)) {
      long storedTimeMs = sendBatch(client, "cached", 0);
      waitForUpload("cached");
      FIXTURE.failover.setObjectStoreAvailable(false);

      assertEquals(storedTimeMs, sendBatch(client, "cached", 0));
    } finally {
      FIXTURE.failover.setObjectStoreAvailable(true);
    }
  }

  @Test
  void answersAnUnknownClientsRetryAfterAMoveDuringAnOutage() {
    long storedTimeMs;
    try (var client = FIXTURE.createTopic("unknown", 1, CONFIGS)) {
      storedTimeMs = sendBatch(client, "unknown", 0);
    }
    waitForUpload("unknown");
    FIXTURE.failover.setObjectStoreAvailable(false);
    try (var client = FIXTURE.moveTopic("unknown", 1)) {
      assertEquals(storedTimeMs, sendBatch(client, "unknown", 0));
    } finally {
      FIXTURE.failover.setObjectStoreAvailable(true);
    }
  }

  @Test
  void keepsTheAppendTimeAndTheDigestThroughATakeover() {
    try (var fixture = new ProtocolFixture(2, Map.of())) {
      long storedTimeMs;
      try (var client = fixture.createTopic("killed", 1, CONFIGS)) {
        var _ = sendBatch(client, "killed", 0);
        storedTimeMs = sendBatch(client, "killed", 1);
      }
      fixture.failover.getBroker(0).killProcess();

      try (var client = fixture.awaitOwner("killed", 1)) {
        assertEquals(storedTimeMs, sendBatch(client, "killed", 1));
        MemoryRecords reused = Batches.createIdempotentBatch(1, 0, 1, "other");
        ProtocolFixture.assertError(
            Errors.OUT_OF_ORDER_SEQUENCE_NUMBER,
            produceBatch(client, "killed", reused).errorCode());
      }
    }
  }

  private static void waitForUpload(String topicName) {
    var view = FIXTURE.failover.admin.fetchView();
    long walEpoch = FIXTURE.failover.getWal(0).wal().walEpoch();
    TestCluster.waitUntil(
        "broker 0 has uploaded the batch",
        () ->
            FIXTURE.failover.admin.listWalPartitions(walEpoch).stream()
                .anyMatch(
                    partition ->
                        view.findTopic(partition.partitionId()).name().equals(topicName)
                            && partition.tails().getFirst().startOffset() > 0));
  }

  /** Returns the append time in the response. */
  private static long sendBatch(WireClient client, String topic, int sequence) {
    MemoryRecords batch = Batches.createIdempotentBatch(1, 0, sequence, "value");
    var result = produceBatch(client, topic, batch);
    assertAppended(sequence, result);
    return result.logAppendTimeMs();
  }
}
