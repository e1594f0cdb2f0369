package io.tidelog.system.history;

import static io.tidelog.system.history.HistoryCluster.assertRecords;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.local.LocalNode;
import io.tidelog.emulator.object.ObjectFault;
import io.tidelog.emulator.object.ObjectServiceAdmin;
import io.tidelog.system.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Uploads, cold reads and maintenance while the object service fails. */
final class ObjectStoreFaultTest {
  private static HistoryCluster history;
  private static ObjectServiceAdmin service;

  private final long timeMs = System.currentTimeMillis() - 60_000;

  @BeforeAll
  static void startCluster() {
    history =
        new HistoryCluster(
            Map.of(
                "wal.capacity.bytes",
                "67108864",
                "cache.hot.bytes",
                "2097152",
                "history.orphan.scan.interval.ms",
                "5000"));
    service = new ObjectServiceAdmin(history.cluster.getCluster().getClientSettings());
  }

  @AfterEach
  void clearFaults() {
    setFaultProbabilities(0, ObjectFault.values());
  }

  @AfterAll
  static void verifyBucketAndStopCluster() {
    try (HistoryCluster closed = history;
        var _ = service) {
      closed.runHistoryCommand(0, "verify", "--read-data");
    }
  }

  @Test
  void servesEveryRecordWhileRequestsFailInEveryWay() {
    TopicPartition partition = history.createTopic("faults", Map.of());
    setFaultProbabilities(0.02, ObjectFault.values());

    for (int offset = 0; offset < 2000; offset += 500) {
      history.produceRecords(partition, offset, offset + 500, timeMs);
    }
    history.evictFromHotCache(partition);

    assertRecords(0, 2000, history.readRecords(partition, 0));
    assertEquals(1234, history.findOffset(partition, OffsetSpec.forTimestamp(timeMs + 1234)));
    assertTrue(history.sumMetric("tidelog_history_object_request_failures_total") > 0);
  }

  @Test
  void delaysProducersOnceTheWalIsFullAndLosesNothing() {
    TopicPartition partition = history.createTopic("outage", Map.of());
    int recordCount = 80_000;
    setFaultProbabilities(1, ObjectFault.UNAVAILABLE);

    CompletableFuture<Void> sender =
        CompletableFuture.runAsync(
            () -> history.produceRecords(partition, 0, recordCount, timeMs),
            task -> new Thread(task, "sender").start());
    TestCluster.waitUntil(
        "the WAL is full",
        () -> history.sumMetric("tidelog_log_events_total", "event=\"wal_full\"") > 0);

    long endOffset = history.findOffset(partition, OffsetSpec.latest());
    assertTrue(
        endOffset > 0 && endOffset < recordCount && !sender.isDone(), "endOffset=" + endOffset);
    assertRecords(0, endOffset, history.readRecords(partition, 0).subList(0, (int) endOffset));

    clearFaults();
    sender.join();
    history.evictFromHotCache(partition);
    assertRecords(0, recordCount, history.readRecords(partition, 0));
  }

  @Test
  void movesAndAppendsToAPartitionWhoseColdReadGetsNoResponse() {
    TopicPartition partition = history.createTopic("stalled-read", Map.of());
    history.produceRecords(partition, 0, 100, timeMs);
    history.evictFromHotCache(partition);
    setFaultProbabilities(1, ObjectFault.TIMEOUT);
    long missCount = history.sumMetric("tidelog_history_cache_lookups_total", "result=\"miss\"");
    List<ConsumerRecord<String, String>> records = new ArrayList<>();

    try (var consumer = history.createConsumer(partition, 0)) {
      HistoryCluster.pollUntil(
          consumer,
          records,
          () ->
              history.sumMetric("tidelog_history_cache_lookups_total", "result=\"miss\"")
                  > missCount);
      history.moveToOtherBroker(partition);
      history.produceRecords(partition, 100, 200, timeMs);
      assertEquals(List.of(), records);

      clearFaults();
      HistoryCluster.pollUntil(consumer, records, () -> records.size() >= 200);
    }
    assertRecords(0, 200, records);
  }

  @Test
  void deletesTheUncommittedObjectsOfAKilledBroker() {
    TopicPartition partition = history.createTopic("orphans", Map.of());
    long partitionId = history.getPartitionId(partition);
    LocalNode owner = history.cluster.getBroker(history.getOwnerId(partition));
    long putCount = service.getUsage().putCount();
    setFaultProbabilities(1, ObjectFault.LOST_RESPONSE);
    history.produceRecords(partition, 0, 100, timeMs);
    TestCluster.waitUntil("a PUT is retried", () -> service.getUsage().putCount() >= putCount + 4);
    owner.kill();
    clearFaults();

    history.waitForUpload(partition);
    owner.restart();

    TestCluster.waitUntil(
        "an orphan is deleted",
        () ->
            history.sumMetric("tidelog_history_deleted_objects_total", "reason=\"orphaned\"") > 0);
    TestCluster.waitUntil(
        "the bucket has each record once",
        () ->
            history.findDataObjects(partitionId).values().stream()
                    .flatMap(footer -> footer.entriesByPartitionId().get(partitionId).stream())
                    .mapToLong(extent -> extent.endOffset() - extent.startOffset())
                    .sum()
                == 100);
    assertRecords(0, 100, history.readRecords(partition, 0));
  }

  private static void setFaultProbabilities(double probability, ObjectFault... faults) {
    for (ObjectFault fault : faults) {
      service.setFaultProbability(fault, probability);
    }
  }
}
