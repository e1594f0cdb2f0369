package io.tidelog.system.history;

import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.history.HistoryCluster.assertRecords;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.object.ByteArrayBody;
import io.tidelog.history.format.ObjectFooter;
import io.tidelog.history.format.ObjectKeys;
import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.history.IndexRoot;
import io.tidelog.metadata.history.PartitionIndex;
import io.tidelog.system.CommandRun;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Retention, deletion, compaction and cold reads, as Kafka's clients see them. If the system
 * property {@code s3.config} names a properties file with object store settings, the cluster uses
 * that server.
 */
final class HistoryLifecycleTest {
  private static final long HOUR_MS = 3_600_000;

  @RegisterExtension
  private static final HistoryCluster HISTORY = new HistoryCluster(loadSettings());

  private final long timeMs = System.currentTimeMillis() - 60_000;

  @Test
  void expiresByTimeAndDeletesTheObjects() {
    TopicPartition partition =
        HISTORY.createTopic("by-time", Map.of("retention.ms", "" + 3 * HOUR_MS));
    HISTORY.produceRecords(partition, 0, 600, timeMs - 2 * HOUR_MS);
    HISTORY.waitForUpload(partition);
    HISTORY.produceRecords(partition, 600, 900, timeMs);
    HISTORY.evictFromHotCache(partition);
    assertRecords(0, 900, HISTORY.readRecords(partition, 0));

    setTopicConfig(partition, "retention.ms", "" + HOUR_MS);

    waitForStartOffset(partition, 600);
    assertThrows(OffsetOutOfRangeException.class, () -> HISTORY.readRecords(partition, 599));
    assertRecords(600, 900, HISTORY.readRecords(partition, 600));

    setTopicConfig(partition, "retention.ms", "1");

    waitForStartOffset(partition, 900);
    waitForObjectDeletion(HISTORY.getPartitionId(partition));
    assertEquals(900, HISTORY.findOffset(partition, OffsetSpec.latest()));
  }

  @Test
  void expiresBySizeButKeepsRetentionBytes() {
    TopicPartition partition = HISTORY.createTopic("by-size", Map.of("retention.bytes", "200000"));
    HISTORY.produceRecords(partition, 0, 1000, timeMs);
    HISTORY.evictFromHotCache(partition);

    TestCluster.waitUntil(
        "less than one extent exceeds retention.bytes",
        () -> HISTORY.describeIndex(partition).history().computeDataSizeBytes() < 200_000 + 16_384);

    PartitionIndex index = HISTORY.describeIndex(partition);
    assertTrue(index.history().computeDataSizeBytes() >= 200_000);
    waitForStartOffset(partition, index.logStartOffset());
    assertRecords(
        index.logStartOffset(), 1000, HISTORY.readRecords(partition, index.logStartOffset()));
  }

  @Test
  void deletesRecordsFromWithinAnExtentAndThenAllOfThem() {
    TopicPartition partition = HISTORY.createTopic("trimmed", Map.of());
    HISTORY.produceRecords(partition, 0, 1000, timeMs);
    HISTORY.evictFromHotCache(partition);

    KafkaClients.deleteRecords(HISTORY.kafkaAdmin, partition, 502);

    assertEquals(502, HISTORY.findOffset(partition, OffsetSpec.earliest()));
    assertEquals(502, HISTORY.findOffset(partition, OffsetSpec.forTimestamp(timeMs)));
    assertThrows(OffsetOutOfRangeException.class, () -> HISTORY.readRecords(partition, 501));
    assertRecords(502, 1000, HISTORY.readRecords(partition, 502));

    HISTORY.produceRecords(partition, 1000, 1010, timeMs);
    KafkaClients.deleteRecords(HISTORY.kafkaAdmin, partition, 1010);

    waitForObjectDeletion(HISTORY.getPartitionId(partition));
    HISTORY.produceRecords(partition, 1010, 1020, timeMs);
    HISTORY.evictFromHotCache(partition);
    assertRecords(1010, 1020, HISTORY.readRecords(partition, 1010));
  }

  @Test
  void deletesTheObjectsOfADeletedTopicAndServesItsSuccessorNothingOfThem() {
    TopicPartition partition = HISTORY.createTopic("recreated", Map.of());
    HISTORY.produceRecords(partition, 0, 500, timeMs - HOUR_MS);
    HISTORY.evictFromHotCache(partition);
    assertRecords(0, 500, HISTORY.readRecords(partition, 0));
    long deletedPartitionId = HISTORY.getPartitionId(partition);

    getResult(HISTORY.kafkaAdmin.deleteTopics(List.of(partition.topic())).all());

    waitForObjectDeletion(deletedPartitionId);
    HISTORY.createTopic(partition.topic(), Map.of());
    try (var producer = HISTORY.createProducer(Map.of())) {
      assertDoesNotThrow(
          () -> producer.send(new ProducerRecord<>(partition.topic(), "successor")).get());
    }
    HISTORY.evictFromHotCache(partition);
    assertEquals(
        List.of("successor"),
        HISTORY.readRecords(partition, 0).stream().map(ConsumerRecord::value).toList());
  }

  @Test
  void seeksByOffsetAndTimestampWithAtMostTwoIndexReads() {
    TopicPartition partition = HISTORY.createTopic("seeks", Map.of());
    HISTORY.produceRecords(partition, 0, 3000, timeMs);
    HISTORY.evictFromHotCache(partition);
    TestCluster.waitUntil(
        "the partition has a root page",
        () -> HISTORY.describeIndex(partition).history().root() != null);

    for (long offset : List.of(700L, 0L, 2999L, 1501L)) {
      long readCount = countIndexReads();
      assertEquals(offset, HISTORY.findOffset(partition, OffsetSpec.forTimestamp(timeMs + offset)));
      assertTrue(countIndexReads() - readCount <= 2, "offset=" + offset);
    }

    assertTrue(countIndexReads() >= 2);
    assertEquals(2999, HISTORY.findOffset(partition, OffsetSpec.maxTimestamp()));
    assertEquals(-1, HISTORY.findOffset(partition, OffsetSpec.forTimestamp(timeMs + 3000)));
    assertRecords(1234, 3000, HISTORY.readRecords(partition, 1234));
  }

  @Test
  void accumulatesNoSmallObjectsAtALowRecordRate() {
    TopicPartition partition = HISTORY.createTopic("low-rate", Map.of());
    for (int offset = 0; offset < 24; offset++) {
      HISTORY.produceRecords(partition, offset, offset + 1, timeMs);
      HISTORY.waitForUpload(partition);
    }

    TestCluster.waitUntil(
        "at most 4 objects remain of 24",
        () -> HISTORY.findDataObjects(HISTORY.getPartitionId(partition)).size() <= 4);

    HISTORY.evictFromHotCache(partition);
    assertRecords(0, 24, HISTORY.readRecords(partition, 0));
  }

  @Test
  void keepsTheLatestCommittedValueOfEachKeyAndRemovesTombstonesAfterTheirRetention() {
    TopicPartition partition =
        HISTORY.createTopic(
            "compacted",
            Map.of(
                "cleanup.policy",
                "compact",
                "max.compaction.lag.ms",
                "1",
                "delete.retention.ms",
                "2000"));
    HISTORY.sendRecords(
        IntStream.range(0, 2000)
            .mapToObj(
                index ->
                    new ProducerRecord<>(partition.topic(), "key-" + index % 20, "value-" + index))
            .toList());
    HISTORY.sendRecords(
        IntStream.range(0, 10)
            .mapToObj(
                index ->
                    new ProducerRecord<String, String>(partition.topic(), "key-" + index, null))
            .toList());
    try (var producer = HISTORY.createProducer(Map.of("transactional.id", "aborting"))) {
      producer.initTransactions();
      producer.beginTransaction();
      assertDoesNotThrow(
          () -> producer.send(new ProducerRecord<>(partition.topic(), "key-15", "aborted")).get());
      producer.abortTransaction();
    }
    TestCluster.waitUntil(
        "the marker is written", () -> HISTORY.findOffset(partition, OffsetSpec.latest()) == 2012);

    List<String> expected =
        IntStream.range(1990, 2000)
            .mapToObj(index -> index + ":key-" + index % 20 + "=value-" + index)
            .toList();
    TestCluster.waitUntil(
        "only the latest values remain",
        () -> {
          List<String> actual =
              HISTORY.readRecords(partition, 0).stream()
                  .map(record -> record.offset() + ":" + record.key() + "=" + record.value())
                  .toList();
          assertTrue(actual.containsAll(expected), actual::toString);
          assertFalse(actual.contains("2010:key-15=aborted"));
          return actual.equals(expected);
        });

    assertEquals(0, HISTORY.findOffset(partition, OffsetSpec.earliest()));
    assertEquals(2012, HISTORY.findOffset(partition, OffsetSpec.latest()));
  }

  @Test
  void stopsAConsumerAtACorruptExtentUntilTheObjectIsRestored() {
    TopicPartition partition = HISTORY.createTopic("corrupt", Map.of());
    HISTORY.produceRecords(partition, 0, 500, timeMs);
    HISTORY.evictFromHotCache(partition);
    long partitionId = HISTORY.getPartitionId(partition);
    TestCluster.waitUntil("a final object exists", () -> findFinalObject(partitionId).isPresent());
    Map.Entry<String, ObjectFooter> object = findFinalObject(partitionId).orElseThrow();
    String key = object.getKey();
    IndexEntry extent = object.getValue().entriesByPartitionId().get(partitionId).getLast();
    byte[] content = HISTORY.readObject(key, HISTORY.listObjectSizes().get(key));
    byte[] corrupted = content.clone();
    corrupted[extent.location().position() + 100] ^= 1;
    HISTORY.store.putObject(key, new ByteArrayBody(corrupted)).join();

    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    try (var consumer = HISTORY.createConsumer(partition, 0)) {
      HistoryCluster.pollUntil(
          consumer,
          records,
          () ->
              records.size() >= extent.startOffset()
                  && HISTORY.sumMetric("tidelog_history_corrupt_blocks_total") > 0
                  && HISTORY.sumMetric("tidelog_history_unreadable_partitions") > 0);
      String problem =
          "offsets=[" + extent.startOffset() + ", " + extent.endOffset() + "): Checksum mismatch";
      assertTrue(HISTORY.runHistoryCommand(1, "inspect", key).contains(problem));
      assertTrue(
          HISTORY
              .runHistoryCommand(1, "verify", "--read-data")
              .contains("key=" + key + ", partitionId=" + partitionId + ", " + problem));
      consumer.poll(Duration.ofMillis(100)).forEach(records::add);
      assertRecords(0, extent.startOffset(), records);
      String status =
          CommandRun.runCommand(
                  1, "status", "--check", "--json", "--dir", HISTORY.cluster.getDirectory())
              .getOutput();
      assertTrue(status.contains("HISTORY_UNREADABLE"), status);

      HISTORY.store.putObject(key, new ByteArrayBody(content)).join();

      HistoryCluster.pollUntil(consumer, records, () -> records.size() >= 500);
    }
    assertRecords(0, 500, records);
    TestCluster.waitUntil(
        "the problem has ended",
        () -> HISTORY.sumMetric("tidelog_history_unreadable_partitions") == 0);
  }

  @Test
  void compactsABatchOfTenMillionHeaders() {
    TopicPartition partition =
        HISTORY.createTopic(
            "headers", Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "1"));
    List<Header> headers = Collections.nCopies(100, new RecordHeader("h", new byte[1]));
    try (var producer =
        HISTORY.createProducer(
            Map.of(
                "compression.type",
                "zstd",
                "batch.size",
                64 << 20,
                "buffer.memory",
                256 << 20,
                "linger.ms",
                60_000))) {
      for (int index = 0; index < 100_000; index++) {
        var _ =
            producer.send(
                new ProducerRecord<>(
                    partition.topic(), 0, timeMs, "key-" + Math.max(1, index), "", headers));
      }
    }
    assertEquals(100_000, HISTORY.findOffset(partition, OffsetSpec.latest()));
    TestCluster.waitUntil(
        "the batch is compacted",
        () -> {
          IndexRoot root = HISTORY.describeIndex(partition).history().root();
          return root != null && root.cleanerState().cleanOffset() == 100_000;
        });
    HISTORY.runHistoryCommand(0, "jobs");
    assertTrue(
        HISTORY.cluster.getBroker(0).isRunning() && HISTORY.cluster.getBroker(1).isRunning());
  }

  @Test
  void rebuildsADeletedRootObject() {
    TopicPartition partition = HISTORY.createTopic("repaired", Map.of());
    HISTORY.produceRecords(partition, 0, 3000, timeMs);
    HISTORY.evictFromHotCache(partition);
    // A job that is running may still replace the deleted object.
    TestCluster.waitUntil(
        "the current root object is deleted and rebuilt",
        () -> {
          IndexRoot root = HISTORY.describeIndex(partition).history().root();
          if (root == null) {
            return false;
          }
          String key =
              ObjectKeys.formatKey(
                  HISTORY.clusterAdmin.fetchView().clusterId(), root.location().objectId());
          HISTORY.store.deleteObjects(List.of(key)).join();
          return HISTORY.runHistoryCommand(0, "repair").contains("Rebuilt " + key);
        });
    assertRecords(0, 3000, HISTORY.readRecords(partition, 0));
  }

  private static Map<String, String> loadSettings() {
    String file = System.getProperty("s3.config");
    // UndeleteTest and EraseDeadlineTest cover the grace period.
    Map<String, String> settings = new HashMap<>(Map.of("undelete.grace.ms", "0"));
    if (file != null) {
      settings.putAll(Utils.propsToStringMap(assertDoesNotThrow(() -> Utils.loadProps(file))));
    }
    return settings;
  }

  private static Optional<Map.Entry<String, ObjectFooter>> findFinalObject(long partitionId) {
    return HISTORY.findDataObjects(partitionId).entrySet().stream()
        .filter(entry -> entry.getValue().kind() == ObjectFooter.Kind.DATA)
        .findFirst();
  }

  private static long countIndexReads() {
    return HISTORY.sumMetric(
        "tidelog_history_cache_lookups_total", "cache=\"index\"", "result=\"miss\"");
  }

  private static void setTopicConfig(TopicPartition partition, String key, String value) {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, partition.topic());
    KafkaClients.alterConfig(HISTORY.kafkaAdmin, topic, AlterConfigOp.OpType.SET, key, value);
  }

  private static void waitForStartOffset(TopicPartition partition, long offset) {
    TestCluster.waitUntil(
        partition + " starts at offset=" + offset,
        () -> HISTORY.findOffset(partition, OffsetSpec.earliest()) == offset);
  }

  private static void waitForObjectDeletion(long partitionId) {
    TestCluster.waitUntil(
        "no object has only data of partitionId=" + partitionId,
        () ->
            HISTORY.findDataObjects(partitionId).values().stream()
                .noneMatch(footer -> footer.entriesByPartitionId().size() == 1));
  }
}
