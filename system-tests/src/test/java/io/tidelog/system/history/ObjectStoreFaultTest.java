package io.tidelog.system.history;

import static io.tidelog.system.history.HistoryCluster.assertRecords;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cloud.s3.ObjectFault;
import io.tidelog.cloud.s3.ObjectServiceAdmin;
import io.tidelog.system.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Uploads, cold reads and maintenance while the object service fails. */
final class ObjectStoreFaultTest {
  @RegisterExtension
  private static final HistoryCluster HISTORY =
      new HistoryCluster(
          Map.of(
              "wal.capacity.bytes",
              "67108864",
              "wal.overflow.factor",
              "0",
              "cache.hot.bytes",
              "2097152",
              "history.orphan.scan.interval.ms",
              "5000"));

  @AutoClose
  private static final ObjectServiceAdmin SERVICE = HISTORY.cluster.createObjectServiceAdmin();

  private final long timeMs = System.currentTimeMillis() - 60_000;

  @AfterEach
  void clearFaults() {
    setFaultProbabilities(0, ObjectFault.values());
  }

  @Test
  void servesEveryRecordWhileRequestsFailInEveryWay() {
    TopicPartition partition = HISTORY.createTopic("faults", Map.of());
    setFaultProbabilities(0.02, ObjectFault.values());

    for (int offset = 0; offset < 2000; offset += 500) {
      HISTORY.produceRecords(partition, offset, offset + 500, timeMs);
    }
    HISTORY.evictFromHotCache(partition);

    assertRecords(0, 2000, HISTORY.readRecords(partition, 0));
    assertEquals(1234, HISTORY.findOffset(partition, OffsetSpec.forTimestamp(timeMs + 1234)));
    assertTrue(HISTORY.sumMetric("tidelog_history_object_request_failures_total") > 0);
  }

  @Test
  void delaysProducersOnceTheWalIsFullAndLosesNothing() {
    TopicPartition partition = HISTORY.createTopic("outage", Map.of());
    int recordCount = 80_000;
    setFaultProbabilities(1, ObjectFault.UNAVAILABLE);

    CompletableFuture<Void> sender =
        CompletableFuture.runAsync(
            () -> HISTORY.produceRecords(partition, 0, recordCount, timeMs),
            task -> new Thread(task, "sender").start());
    TestCluster.waitUntil(
        "the WAL is full",
        () -> HISTORY.sumMetric("tidelog_log_events_total", "event=\"wal_full\"") > 0);

    long endOffset = HISTORY.findOffset(partition, OffsetSpec.latest());
    assertTrue(
        endOffset > 0 && endOffset < recordCount && !sender.isDone(), "endOffset=" + endOffset);
    assertRecords(0, endOffset, HISTORY.readRecords(partition, 0).subList(0, (int) endOffset));

    clearFaults();
    sender.join();
    HISTORY.evictFromHotCache(partition);
    assertRecords(0, recordCount, HISTORY.readRecords(partition, 0));
  }

  @Test
  void movesAndAppendsToAPartitionWhoseColdReadGetsNoResponse() {
    TopicPartition partition = HISTORY.createTopic("stalled-read", Map.of());
    HISTORY.produceRecords(partition, 0, 100, timeMs);
    HISTORY.evictFromHotCache(partition);
    setFaultProbabilities(1, ObjectFault.TIMEOUT);
    long missCount = countCacheMisses();
    List<ConsumerRecord<String, String>> records = new ArrayList<>();

    try (var consumer = HISTORY.createConsumer(partition, 0)) {
      HistoryCluster.pollUntil(consumer, records, () -> countCacheMisses() > missCount);
      HISTORY.moveToOtherBroker(partition);
      HISTORY.produceRecords(partition, 100, 200, timeMs);
      assertEquals(List.of(), records);

      clearFaults();
      HistoryCluster.pollUntil(consumer, records, () -> records.size() >= 200);
    }
    assertRecords(0, 200, records);
    // A flush that the next test's fault catches would hold back that test's records.
    HISTORY.waitForUpload(partition);
  }

  @Test
  void deletesTheUncommittedObjectsOfAKilledBroker() {
    TopicPartition partition = HISTORY.createTopic("orphans", Map.of());
    long partitionId = HISTORY.getPartitionId(partition);
    LocalNode owner = HISTORY.cluster.getBroker(HISTORY.getOwnerId(partition));
    setFaultProbabilities(1, ObjectFault.LATE_PUT);
    HISTORY.produceRecords(partition, 0, 100, timeMs);
    TestCluster.waitUntil(
        "an uncommitted object is stored", () -> !HISTORY.findDataObjects(partitionId).isEmpty());
    owner.killProcess();
    clearFaults();

    HISTORY.waitForUpload(partition);
    owner.restartProcess();

    TestCluster.waitUntil(
        "an orphan is deleted",
        () ->
            HISTORY.sumMetric("tidelog_history_deleted_objects_total", "reason=\"orphaned\"") > 0);
    TestCluster.waitUntil(
        "the bucket has each record once",
        () ->
            HISTORY.findDataObjects(partitionId).values().stream()
                    .flatMap(footer -> footer.entriesByPartitionId().get(partitionId).stream())
                    .mapToLong(extent -> extent.endOffset() - extent.startOffset())
                    .sum()
                == 100);
    assertRecords(0, 100, HISTORY.readRecords(partition, 0));
  }

  @Test
  void servesHistoryWhileNoControllerLeads() {
    TopicPartition partition = HISTORY.createTopic("leaderless", Map.of());
    HISTORY.produceRecords(partition, 0, 3000, timeMs);
    HISTORY.evictFromHotCache(partition);
    TestCluster.waitUntil(
        "the partition has a root page",
        () -> HISTORY.describeIndex(partition).history().root() != null);
    assertRecords(2999, 3000, HISTORY.readRecords(partition, 2999));
    List<LocalNode> controllers = HISTORY.cluster.getCluster().getNodes(Role.CONTROLLER);
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    controllers.forEach(LocalNode::pauseProcess);
    try (var consumer = HISTORY.createConsumer(partition, 0)) {
      // The cached index must exceed its time to live of 5 s.
      assertDoesNotThrow(() -> Thread.sleep(6000));
      HistoryCluster.pollUntil(consumer, records, () -> records.size() >= 3000);
    } finally {
      controllers.forEach(LocalNode::resumeProcess);
    }
    assertRecords(0, 3000, records);
  }

  private static long countCacheMisses() {
    return HISTORY.sumMetric("tidelog_history_cache_lookups_total", "result=\"miss\"");
  }

  private static void setFaultProbabilities(double probability, ObjectFault... faults) {
    for (ObjectFault fault : faults) {
      SERVICE.setFaultProbability(fault, probability);
    }
  }
}
