package io.tidelog.system.history;

import static io.tidelog.system.history.HistoryCluster.assertRecords;
import static io.tidelog.system.history.HistoryCluster.awaitResult;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.object.ByteArrayBody;
import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.history.PartitionIndex;
import io.tidelog.storage.history.format.ObjectFooter;
import io.tidelog.system.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Retention, deletion, compaction and cold reads, as Kafka's clients see them. If the system
 * property {@code s3.config} names a properties file with object store settings, the cluster uses
 * that server.
 */
final class HistoryLifecycleTest {
  private static final long HOUR_MS = 3_600_000;
  private static HistoryCluster history;

  private final long timeMs = System.currentTimeMillis() - 60_000;

  @BeforeAll
  static void startCluster() throws IOException {
    String file = System.getProperty("s3.config");
    history =
        new HistoryCluster(file == null ? Map.of() : Utils.propsToStringMap(Utils.loadProps(file)));
  }

  @AfterAll
  static void verifyBucketAndStopCluster() {
    try (HistoryCluster closed = history) {
      closed.runHistoryCommand(0, "verify", "--read-data");
    }
  }

  @Test
  void expiresByTimeAndDeletesTheObjects() {
    TopicPartition partition =
        history.createTopic("by-time", Map.of("retention.ms", "" + 3 * HOUR_MS));
    history.produceRecords(partition, 0, 600, timeMs - 2 * HOUR_MS);
    history.waitForUpload(partition);
    history.produceRecords(partition, 600, 900, timeMs);
    history.evictFromHotCache(partition);
    assertRecords(0, 900, history.readRecords(partition, 0));

    setTopicConfig(partition, "retention.ms", "" + HOUR_MS);

    waitForStartOffset(partition, 600);
    assertThrows(OffsetOutOfRangeException.class, () -> history.readRecords(partition, 599));
    assertRecords(600, 900, history.readRecords(partition, 600));

    setTopicConfig(partition, "retention.ms", "1");

    waitForStartOffset(partition, 900);
    waitForObjectDeletion(history.getPartitionId(partition));
    assertEquals(900, history.findOffset(partition, OffsetSpec.latest()));
  }

  @Test
  void expiresBySizeButKeepsRetentionBytes() {
    TopicPartition partition = history.createTopic("by-size", Map.of("retention.bytes", "200000"));
    history.produceRecords(partition, 0, 1000, timeMs);
    history.evictFromHotCache(partition);

    TestCluster.waitUntil(
        "less than one extent exceeds retention.bytes",
        () -> history.describeIndex(partition).history().computeDataSizeBytes() < 200_000 + 16_384);

    PartitionIndex index = history.describeIndex(partition);
    assertTrue(index.history().computeDataSizeBytes() >= 200_000);
    waitForStartOffset(partition, index.logStartOffset());
    assertRecords(
        index.logStartOffset(), 1000, history.readRecords(partition, index.logStartOffset()));
  }

  @Test
  void deletesRecordsFromWithinAnExtentAndThenAllOfThem() {
    TopicPartition partition = history.createTopic("trimmed", Map.of());
    history.produceRecords(partition, 0, 1000, timeMs);
    history.evictFromHotCache(partition);

    deleteRecords(partition, 502);

    assertEquals(502, history.findOffset(partition, OffsetSpec.earliest()));
    assertEquals(502, history.findOffset(partition, OffsetSpec.forTimestamp(timeMs)));
    assertThrows(OffsetOutOfRangeException.class, () -> history.readRecords(partition, 501));
    assertRecords(502, 1000, history.readRecords(partition, 502));

    history.produceRecords(partition, 1000, 1010, timeMs);
    deleteRecords(partition, 1010);

    waitForObjectDeletion(history.getPartitionId(partition));
    history.produceRecords(partition, 1010, 1020, timeMs);
    history.evictFromHotCache(partition);
    assertRecords(1010, 1020, history.readRecords(partition, 1010));
  }

  @Test
  void deletesTheObjectsOfADeletedTopicAndServesItsSuccessorNothingOfThem() {
    TopicPartition partition = history.createTopic("recreated", Map.of());
    history.produceRecords(partition, 0, 500, timeMs - HOUR_MS);
    history.evictFromHotCache(partition);
    assertRecords(0, 500, history.readRecords(partition, 0));
    long deletedPartitionId = history.getPartitionId(partition);

    awaitResult(history.kafkaAdmin.deleteTopics(List.of(partition.topic())).all());

    waitForObjectDeletion(deletedPartitionId);
    history.createTopic(partition.topic(), Map.of());
    try (var producer = history.createProducer(Map.of())) {
      assertDoesNotThrow(
          () -> producer.send(new ProducerRecord<>(partition.topic(), "successor")).get());
    }
    history.evictFromHotCache(partition);
    assertEquals(
        List.of("successor"),
        history.readRecords(partition, 0).stream().map(ConsumerRecord::value).toList());
  }

  @Test
  void seeksByOffsetAndTimestampWithAtMostTwoIndexReads() {
    TopicPartition partition = history.createTopic("seeks", Map.of());
    history.produceRecords(partition, 0, 3000, timeMs);
    history.evictFromHotCache(partition);
    TestCluster.waitUntil(
        "the partition has a root page",
        () -> history.describeIndex(partition).history().root() != null);

    for (long offset : List.of(700L, 0L, 2999L, 1501L)) {
      long readCount = countIndexReads();
      assertEquals(offset, history.findOffset(partition, OffsetSpec.forTimestamp(timeMs + offset)));
      assertTrue(countIndexReads() - readCount <= 2, "offset=" + offset);
    }

    assertTrue(countIndexReads() >= 2);
    assertEquals(2999, history.findOffset(partition, OffsetSpec.maxTimestamp()));
    assertEquals(-1, history.findOffset(partition, OffsetSpec.forTimestamp(timeMs + 3000)));
    assertRecords(1234, 3000, history.readRecords(partition, 1234));
  }

  @Test
  void accumulatesNoSmallObjectsFromATrickleOfRecords() {
    TopicPartition partition = history.createTopic("trickle", Map.of());
    for (int offset = 0; offset < 24; offset++) {
      history.produceRecords(partition, offset, offset + 1, timeMs);
      history.waitForUpload(partition);
    }

    TestCluster.waitUntil(
        "at most 4 objects remain of 24",
        () -> history.findDataObjects(history.getPartitionId(partition)).size() <= 4);

    history.evictFromHotCache(partition);
    assertRecords(0, 24, history.readRecords(partition, 0));
  }

  @Test
  void keepsTheLatestCommittedValueOfEachKeyAndRemovesTombstonesAfterTheirRetention() {
    TopicPartition partition =
        history.createTopic(
            "compacted",
            Map.of(
                "cleanup.policy",
                "compact",
                "max.compaction.lag.ms",
                "1",
                "delete.retention.ms",
                "2000"));
    history.sendRecords(
        IntStream.range(0, 2000)
            .mapToObj(
                index ->
                    new ProducerRecord<>(partition.topic(), "key-" + index % 20, "value-" + index))
            .toList());
    history.sendRecords(
        IntStream.range(0, 10)
            .mapToObj(
                index ->
                    new ProducerRecord<String, String>(partition.topic(), "key-" + index, null))
            .toList());
    try (var producer = history.createProducer(Map.of("transactional.id", "aborting"))) {
      producer.initTransactions();
      producer.beginTransaction();
      assertDoesNotThrow(
          () -> producer.send(new ProducerRecord<>(partition.topic(), "key-15", "aborted")).get());
      producer.abortTransaction();
    }
    TestCluster.waitUntil(
        "the marker is written", () -> history.findOffset(partition, OffsetSpec.latest()) == 2012);

    List<String> expected =
        IntStream.range(1990, 2000)
            .mapToObj(index -> index + ":key-" + index % 20 + "=value-" + index)
            .toList();
    TestCluster.waitUntil(
        "only the latest values remain",
        () -> {
          List<String> actual =
              history.readRecords(partition, 0).stream()
                  .map(record -> record.offset() + ":" + record.key() + "=" + record.value())
                  .toList();
          assertTrue(actual.containsAll(expected), actual::toString);
          assertFalse(actual.contains("2010:key-15=aborted"));
          return actual.equals(expected);
        });

    assertEquals(0, history.findOffset(partition, OffsetSpec.earliest()));
    assertEquals(2012, history.findOffset(partition, OffsetSpec.latest()));
  }

  @Test
  void stopsAConsumerAtACorruptExtentUntilTheObjectIsRestored() {
    TopicPartition partition = history.createTopic("corrupt", Map.of());
    history.produceRecords(partition, 0, 500, timeMs);
    history.evictFromHotCache(partition);
    long partitionId = history.getPartitionId(partition);
    TestCluster.waitUntil("a final object exists", () -> findFinalObject(partitionId).isPresent());
    Map.Entry<String, ObjectFooter> object = findFinalObject(partitionId).orElseThrow();
    String key = object.getKey();
    IndexEntry extent = object.getValue().entriesByPartitionId().get(partitionId).getLast();
    byte[] content = history.readObject(key, history.listObjectSizes().get(key));
    byte[] corrupted = content.clone();
    corrupted[extent.location().position() + 100] ^= 1;
    history.store.putObject(key, new ByteArrayBody(corrupted)).join();

    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    try (var consumer = history.createConsumer(partition, 0)) {
      HistoryCluster.pollUntil(
          consumer,
          records,
          () ->
              records.size() >= extent.startOffset()
                  && history.sumMetric("tidelog_history_corrupt_blocks_total") > 0);
      String problem =
          "offsets=[" + extent.startOffset() + ", " + extent.endOffset() + "): Checksum mismatch";
      assertTrue(history.runHistoryCommand(1, "inspect", key).contains(problem));
      assertTrue(
          history
              .runHistoryCommand(1, "verify", "--read-data")
              .contains("key=" + key + ", partitionId=" + partitionId + ", " + problem));
      consumer.poll(Duration.ofMillis(100)).forEach(records::add);
      assertRecords(0, extent.startOffset(), records);

      history.store.putObject(key, new ByteArrayBody(content)).join();

      HistoryCluster.pollUntil(consumer, records, () -> records.size() >= 500);
    }
    assertRecords(0, 500, records);
  }

  private static Optional<Map.Entry<String, ObjectFooter>> findFinalObject(long partitionId) {
    return history.findDataObjects(partitionId).entrySet().stream()
        .filter(entry -> entry.getValue().kind() == ObjectFooter.Kind.DATA)
        .findFirst();
  }

  private static long countIndexReads() {
    return history.sumMetric(
        "tidelog_history_cache_lookups_total", "cache=\"index\"", "result=\"miss\"");
  }

  private static void setTopicConfig(TopicPartition partition, String key, String value) {
    awaitResult(
        history
            .kafkaAdmin
            .incrementalAlterConfigs(
                Map.of(
                    new ConfigResource(ConfigResource.Type.TOPIC, partition.topic()),
                    List.of(
                        new AlterConfigOp(new ConfigEntry(key, value), AlterConfigOp.OpType.SET))))
            .all());
  }

  private static void deleteRecords(TopicPartition partition, long offset) {
    awaitResult(
        history
            .kafkaAdmin
            .deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(offset)))
            .all());
  }

  private static void waitForStartOffset(TopicPartition partition, long offset) {
    TestCluster.waitUntil(
        partition + " starts at offset=" + offset,
        () -> history.findOffset(partition, OffsetSpec.earliest()) == offset);
  }

  private static void waitForObjectDeletion(long partitionId) {
    TestCluster.waitUntil(
        "no object has only data of partitionId=" + partitionId,
        () ->
            history.findDataObjects(partitionId).values().stream()
                .noneMatch(footer -> footer.entriesByPartitionId().size() == 1));
  }
}
