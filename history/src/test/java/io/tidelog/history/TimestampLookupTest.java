package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.api.TimestampedOffset;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lookups over 1,000 partitions, in simulated time with 50 to 200 ms for each request. */
class TimestampLookupTest {
  private final HistoryFixture fixture =
      new HistoryFixture(
          1, 1, Map.of("history.poll.interval.ms", "100000000", "cache.cold.bytes", "67108864"));
  private final HistoryFixture.Member member = fixture.members.getFirst();
  private final List<PartitionModel> models = fixture.partitions;

  private void uploadRecords(int topicCount) {
    IntStream.range(0, topicCount).forEach(_ -> fixture.createTopic(1000 / topicCount, Map.of()));
    models.forEach(model -> fixture.appendBatches(model, 4, 1500));
    fixture.uploadFlush();
    fixture.scheduler.runFor(2000);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "40, true", "40, false"})
  void answersOnePartitionAfterAnotherWithoutAWaitForEach(int topicCount, boolean shuffles) {
    uploadRecords(topicCount);
    List<PartitionModel> ordered = new ArrayList<>(models.reversed());
    if (shuffles) {
      Collections.shuffle(ordered, fixture.random);
    }
    long startTimeMs = fixture.scheduler.getWallTimeMs();
    ordered.forEach(
        model ->
            assertEquals(
                model.findOffset(0, 0, 4), fixture.scheduler.awaitResult(startLookup(model))));
    long elapsedMs = fixture.scheduler.getWallTimeMs() - startTimeMs;
    assertTrue(elapsedMs < 3000, "elapsedMs=" + elapsedMs);
    assertEquals(1000, HistoryFixture.getCounter(member, "object_requests", "read"));
  }

  @Test
  void servesAConsumerDuringTheLookupsAndDropsCancelledOnes() {
    uploadRecords(1);
    var lookups = models.stream().map(this::startLookup).toList();
    fixture.scheduler.runFor(10);
    var read = fixture.startRead(member, models.getFirst(), 2, 1);
    fixture.scheduler.runUntil(read::isDone, 300);
    assertEquals(3, HistoryFixture.verifyRead(models.getFirst(), 2, 4, read.join()));
    lookups.forEach(lookup -> lookup.cancel(false));
    long finishedCount = HistoryFixture.getCounter(member, "object_requests", "read");
    fixture.scheduler.runFor(10_000);
    // Only the 256 requests in flight still complete.
    long readCount = HistoryFixture.getCounter(member, "object_requests", "read");
    assertTrue(readCount <= finishedCount + 256, "readCount=" + readCount);
    assertTrue(finishedCount < 500, "finishedCount=" + finishedCount);
    assertTrue(readCount < 750, "readCount=" + readCount);
  }

  @Test
  void discardsAPrefetchedMatchThatKeyCompactionHasRemoved() {
    var small = new HistoryFixture(1, 1, Map.of());
    List<PartitionModel> table = small.createTopic(2, Map.of("retention.ms", "-1"));
    for (long timestamp = 1000; timestamp <= 3000; timestamp += 1000) {
      var record = new SimpleRecord(timestamp, new byte[1], new byte[1]);
      table.forEach(model -> model.appendRecords(Compression.NONE, record));
    }
    small.uploadFlush();
    ObjectHistory history = small.members.getFirst().history();
    for (int second = 0; second < 40; second++) {
      small.scheduler.awaitResult(history.findOffset(table.getFirst().partitionId, 1, 0, 3));
      small.scheduler.runFor(1000);
      if (second == 3) {
        small.controller.putTopic(
            1, "topic-1", Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "1"));
      }
    }

    assertEquals(
        Optional.of(new TimestampedOffset(2, 3000, 0)),
        small.scheduler.awaitResult(history.findOffset(table.getLast().partitionId, 1, 0, 3)));
  }

  /** The searches may retain 8 KiB of pages at a time, and read far more than that in total. */
  @Test
  void keepsAnsweringAfterManyReadsOfIndexPages() {
    var small = new HistoryFixture(1, 1, Map.of());
    List<PartitionModel> indexed = small.createTopic(20, Map.of());
    for (int round = 0; round < 20; round++) {
      indexed.forEach(model -> small.appendBatches(model, 10, 1500));
      small.uploadFlush();
      small.scheduler.runFor(20_000);

      for (PartitionModel model : indexed) {
        assertEquals(
            model.findOffset(round, 0, model.endOffset),
            small.scheduler.awaitResult(
                small
                    .members
                    .getFirst()
                    .history()
                    .findOffset(model.partitionId, round, 0, model.endOffset)));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "none, CREATE_TIME",
    "gzip, CREATE_TIME",
    "snappy, CREATE_TIME",
    "lz4, CREATE_TIME",
    "zstd, CREATE_TIME",
    "zstd, LOG_APPEND_TIME"
  })
  void allocatesNoHeadersOfTheSearchedRecords(String codec, TimestampType timestampType) {
    var headers = new Header[500_000];
    Arrays.fill(headers, new RecordHeader("", new byte[0]));
    MemoryRecords records =
        MemoryRecords.withRecords(
            0,
            Compression.of(codec).build(),
            0,
            new SimpleRecord(1000, new byte[1], new byte[1], headers),
            new SimpleRecord(2000, new byte[1]));
    records.batches().iterator().next().setMaxTimestamp(timestampType, 2000);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    var found = RecordBatches.findOffset(Unpooled.wrappedBuffer(records.buffer()), 0, 1500, 0);

    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
    assertTrue(allocatedBytes < 16 << 20, "allocatedBytes=" + allocatedBytes);
    assertEquals(
        Optional.of(
            new TimestampedOffset(timestampType == TimestampType.CREATE_TIME ? 1 : 0, 2000, 0)),
        found);
  }

  private CompletableFuture<Optional<TimestampedOffset>> startLookup(PartitionModel model) {
    return member.history().findOffset(model.partitionId, 0, 0, 4);
  }
}
