package io.tidelog.system.compatibility;

import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cloud.s3.ObjectFault;
import io.tidelog.cloud.s3.ObjectServiceAdmin;
import io.tidelog.metadata.history.PartitionIndex;
import io.tidelog.system.history.PartitionIndexes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Follows committed, aborted and open transactions from sealed tails into the object index. */
class StoredTransactionTest {
  private static final TopicPartition PARTITION = new TopicPartition("stored", 0);

  @AutoClose
  private final KafkaFixture fixture =
      new KafkaFixture(
          Map.of(
              "balancer.enabled",
              "false",
              "flush.interval.ms",
              "100",
              "object.timeout.ms",
              "2000",
              "history.small.extent.bytes",
              "1",
              "history.object.bytes",
              "4096",
              "history.compaction.interval.ms",
              "200",
              "history.index.fold.extent.count",
              "1",
              "history.index.page.extent.count",
              "1",
              "history.index.interval.ms",
              "200",
              "history.poll.interval.ms",
              "100"));

  @AutoClose private final ClusterAdmin clusterAdmin = fixture.getCluster().createClusterAdmin();

  @AutoClose
  private final ObjectServiceAdmin objectService = fixture.getCluster().createObjectServiceAdmin();

  private final NavigableSet<Long> committedOffsets = new TreeSet<>();

  @Test
  void hidesAbortedAndOpenTransactionsInTailsAndObjects() {
    fixture.createTopic(PARTITION.topic(), 1);
    fixture.moveTopics(0, PARTITION.topic());
    try (var shortLived = startProducer("short-lived");
        var aborted = startProducer("aborted");
        var open = startProducer("open")) {
      writeTransactions(shortLived);
      aborted.beginTransaction();
      long abortedOffset = sendRecord(aborted);
      awaitUpload(abortedOffset);

      // From here the transaction's first record is in an object, and the rest in sealed tails.
      objectService.setFaultProbability(ObjectFault.UNAVAILABLE, 1);
      long firstTailOffset = sendRecord(aborted);
      writeTransactions(shortLived);
      fixture.moveTopics(1, PARTITION.topic());
      var _ = sendRecord(aborted);
      writeTransactions(shortLived);
      fixture.killAndReplaceBroker(1, PARTITION.topic());
      assertReads(firstTailOffset, abortedOffset);
      aborted.abortTransaction();
      writeTransactions(shortLived);
      open.beginTransaction();
      long openOffset = sendRecord(open);
      writeTransactions(shortLived);
      fixture.moveTopics(2, PARTITION.topic());
      assertReads(firstTailOffset, openOffset);
      assertTrue(describeIndex().getUploadedOffset() <= firstTailOffset);

      objectService.setFaultProbability(ObjectFault.UNAVAILABLE, 0);
      awaitUpload(committedOffsets.last());
      waitUntil(
          "the extents up to the open transaction are in index pages",
          () -> {
            // Only new extents start a fold.
            Polling.sleepFor(Duration.ofMillis(300));
            writeTransactions(shortLived);
            return describeIndex().history().decodeRecentExtents().stream()
                .allMatch(extent -> extent.startOffset() > openOffset);
          });
      awaitUpload(committedOffsets.last());
      fixture.moveTopics(1, PARTITION.topic());
      long getCount = objectService.getUsage().getCount();
      assertReads(0, openOffset);
      assertTrue(objectService.getUsage().getCount() > getCount);

      open.commitTransaction();
      committedOffsets.add(openOffset);
      // Two markers follow the last record.
      assertReads(openOffset, committedOffsets.last() + 3);
    }
  }

  /** Writes a committed, an aborted and another committed transaction. */
  private void writeTransactions(KafkaProducer<String, String> producer) {
    for (boolean commit : List.of(true, false, true)) {
      producer.beginTransaction();
      List<Long> offsets = List.of(sendRecord(producer), sendRecord(producer));
      if (commit) {
        producer.commitTransaction();
        committedOffsets.addAll(offsets);
      } else {
        producer.abortTransaction();
      }
    }
  }

  /**
   * Asserts that the last stable offset becomes {@code stableOffset}, and that a consumer that
   * starts at any offset from {@code firstOffset} up to it gets exactly the committed records.
   */
  private void assertReads(long firstOffset, long stableOffset) {
    try (var consumer = fixture.createConsumer(Map.of("fetch.max.wait.ms", 10))) {
      consumer.assign(List.of(PARTITION));
      waitUntil(
          "the last stable offset is " + stableOffset,
          () -> consumer.endOffsets(List.of(PARTITION)).get(PARTITION) == stableOffset);
      for (long startOffset = firstOffset; startOffset < stableOffset; startOffset++) {
        consumer.seek(PARTITION, startOffset);
        List<Long> offsets = new ArrayList<>();
        waitUntil(
            "the consumer reaches offset " + stableOffset,
            () -> {
              // A Fetch returns one extent, so a pause after each would take minutes in all.
              long previousPosition;
              do {
                previousPosition = consumer.position(PARTITION);
                consumer
                    .poll(Duration.ofMillis(100))
                    .forEach(record -> offsets.add(record.offset()));
              } while (consumer.position(PARTITION) > previousPosition
                  && consumer.position(PARTITION) < stableOffset);
              return consumer.position(PARTITION) >= stableOffset;
            });
        assertEquals(
            List.copyOf(committedOffsets.subSet(startOffset, stableOffset)),
            offsets,
            "startOffset=" + startOffset);
      }
    }
  }

  private void awaitUpload(long offset) {
    waitUntil(
        "offset " + offset + " is uploaded", () -> describeIndex().getUploadedOffset() > offset);
  }

  private PartitionIndex describeIndex() {
    return PartitionIndexes.describeIndex(clusterAdmin, PARTITION);
  }

  private KafkaProducer<String, String> startProducer(String transactionalId) {
    var producer =
        fixture.createProducer(
            Map.of(
                "transactional.id",
                transactionalId,
                "transaction.timeout.ms",
                900_000,
                "linger.ms",
                0));
    producer.initTransactions();
    return producer;
  }

  private static long sendRecord(KafkaProducer<String, String> producer) {
    return getResult(producer.send(new ProducerRecord<>(PARTITION.topic(), "x".repeat(1024))))
        .offset();
  }
}
