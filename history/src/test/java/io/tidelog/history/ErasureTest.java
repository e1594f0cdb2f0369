package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ErasureTest {
  private static final long DEADLINE_MS = 600_000;

  private final HistoryFixture fixture =
      new HistoryFixture(
          1,
          2,
          Map.of(
              "history.erase.deadline.ms",
              "" + DEADLINE_MS,
              "history.index.interval.ms",
              "300000",
              "history.compaction.interval.ms",
              "300000",
              "history.delete.delay.ms",
              "60000",
              "history.poll.interval.ms",
              "15000"));
  private final PartitionModel before = fixture.createPartition(Map.of());
  private final PartitionModel deleted = fixture.createPartition(Map.of());
  private final PartitionModel after = fixture.createPartition(Map.of());

  /** One batch stays in a staged object, and more go to a final one. */
  @ParameterizedTest
  @CsvSource({
    "topic, 1",
    "topic, 40",
    "records, 1",
    "records, 40",
    "retention, 1",
    "retention, 40",
    "key, 1",
    "key, 40"
  })
  void removesDeletedBytesFromASharedObjectByTheDeadline(String cause, int batchCount) {
    SimpleRecord secret = createKeyedRecord();
    SimpleRecord successor = createKeyedRecord();
    deleted.appendRecords(Compression.NONE, secret, successor);
    fixture.appendBatches(deleted, batchCount - 1, 1000);
    fixture.appendJsonBatches(before, batchCount, 5);
    fixture.appendJsonBatches(after, batchCount, 10);
    fixture.uploadFlush();
    fixture.scheduler.runFor(DEADLINE_MS);
    assertTrue(isStored(secret));
    long storedBytes = fixture.store.getStoredBytes();

    switch (cause) {
      case "topic" -> fixture.controller.deleteTopic(2);
      case "records" -> fixture.controller.advanceLogStartOffset(deleted.partitionId, 1);
      case "retention" -> fixture.controller.putTopic(2, "topic-2", Map.of("retention.ms", "1"));
      default ->
          fixture.controller.putTopic(
              2, "topic-2", Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "1"));
    }
    fixture.scheduler.runFor(DEADLINE_MS);

    assertFalse(isStored(secret));
    assertEquals(cause.equals("records") || cause.equals("key"), isStored(successor));
    assertTrue(
        batchCount == 1
            || cause.equals("records")
            || fixture.store.getStoredBytes() < storedBytes / 2);
    fixture.verifyPartition(after);
    fixture.verifyPartition(before);
    assertEquals(0, HistoryFixture.getCounter(fixture.members.getLast(), "corrupt_blocks"));
    fixture.verifyBucket();
    long putCount = fixture.store.getCounters().putCount();
    fixture.scheduler.runFor(2 * DEADLINE_MS);
    assertEquals(putCount, fixture.store.getCounters().putCount());
  }

  private SimpleRecord createKeyedRecord() {
    return new SimpleRecord(
        fixture.scheduler.getWallTimeMs(),
        ByteBuffer.allocate(1),
        fixture.createRecord(400).value());
  }

  /** A random value is stored literally, also in a compressed block. */
  private boolean isStored(SimpleRecord record) {
    return fixture.store.getKeys().stream()
        .anyMatch(
            key ->
                ByteBufUtil.indexOf(
                        Unpooled.wrappedBuffer(record.value()),
                        Unpooled.wrappedBuffer(fixture.store.getContent(key)))
                    >= 0);
  }
}
