package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.object.FakeObjectStore;
import io.tidelog.history.HistoryFixture.Member;
import io.tidelog.history.api.ReadResult;
import io.tidelog.metadata.history.CorruptDataException;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.HistorySnapshot;
import io.tidelog.metadata.model.AbortedTransaction;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColdReadTest {
  private final HistoryFixture fixture =
      new HistoryFixture(
          1,
          2,
          Map.of(
              "history.read.bytes.per.second",
              "1048576",
              "history.orphan.scan.interval.ms",
              "100000000"));
  private final Member reader = fixture.members.getLast();
  private final PartitionModel model = fixture.createPartition(Map.of());

  @Test
  void seeksWithTwoIndexReadsAndOneDataRead() {
    for (int round = 0; round < 20; round++) {
      fixture.appendBatches(model, 100, 200);
      fixture.uploadFlush();
      fixture.scheduler.runFor(10_000);
    }
    HistoryFixture.verifyRead(
        model,
        1000,
        2000,
        fixture.scheduler.awaitResult(fixture.startRead(reader, model, 1000, 100)));
    assertEquals(2, HistoryFixture.getCounter(reader, "object_requests", "index"));
    assertEquals(1, HistoryFixture.getCounter(reader, "object_requests", "read"));

    Member searcher = fixture.members.getFirst();
    long timestamp = fixture.scheduler.getWallTimeMs() - 100_000;
    assertEquals(
        model.findOffset(timestamp, 0, 2000),
        fixture.scheduler.awaitResult(
            searcher.history().findOffset(model.partitionId, timestamp, 0, 2000)));
    assertEquals(2, HistoryFixture.getCounter(searcher, "object_requests", "index"));
    assertEquals(1, HistoryFixture.getCounter(searcher, "object_requests", "read"));
  }

  /** Position 7 is in the base offset, 11 in the length and 15 in the leader epoch. */
  @ParameterizedTest
  @ValueSource(ints = {7, 11, 15, 100})
  void reportsACorruptBatchAndNeitherServesNorSkipsIt(int position) {
    fixture.appendBatches(model, 5, 100);
    fixture.uploadFlush();
    String key = fixture.store.getKeys().getFirst();
    fixture.store.corruptObject(key, position);
    assertInstanceOf(
        CorruptDataException.class,
        assertThrows(
                CompletionException.class,
                () -> fixture.scheduler.awaitResult(fixture.startRead(reader, model, 0, 1000)))
            .getCause());
    assertThrows(
        CompletionException.class,
        () ->
            fixture.scheduler.awaitResult(reader.history().findOffset(model.partitionId, 0, 0, 5)));
    assertTrue(HistoryFixture.getCounter(reader, "corrupt_blocks") > 0);

    fixture.store.corruptObject(key, position);
    fixture.verifyPartition(model);
  }

  @Test
  void reportsAMissingObject() {
    fixture.appendBatches(model, 5, 100);
    fixture.uploadFlush();
    fixture.scheduler.awaitResult(fixture.store.deleteObjects(fixture.store.getKeys()));
    assertThrows(
        CompletionException.class,
        () -> fixture.scheduler.awaitResult(fixture.startRead(reader, model, 0, 1000)));
    assertEquals(1, HistoryFixture.getCounter(reader, "corrupt_blocks"));
    assertTrue(
        fixture.runVerifier().problems().getLast().startsWith("Missing or truncated object"));
  }

  @Test
  void findsAnAbortedTransactionWhoseMarkerIsManyPagesLater() {
    model.appendTransactional(9, fixture.createRecord(10));
    fixture.appendBatches(model, 500, 200);
    model.appendMarker(9, false, fixture.scheduler.getWallTimeMs());
    fixture.appendBatches(model, 500, 200);
    fixture.uploadFlush();
    fixture.scheduler.runFor(30_000);
    assertEquals(
        List.of(new AbortedTransaction(9, 0, 501)),
        fixture
            .scheduler
            .awaitResult(fixture.startRead(reader, model, 0, 100))
            .abortedTransactions());
  }

  @Test
  void readsAcrossOffsetsThatExceed32Bits() {
    for (int round = 0; round < 40; round++) {
      for (int index = 0; index < 6; index++) {
        model.appendEmptyBatch(Integer.MAX_VALUE);
      }
      fixture.appendBatches(model, 10, 200);
    }
    fixture.uploadFlush();
    fixture.scheduler.runFor(30_000);
    fixture.verifyPartition(model);
  }

  @Test
  void findsNoTimestampInRecordsThatHaveNoneAndDoesNotExpireThem() {
    model.appendRecords(Compression.NONE, new SimpleRecord(-1, new byte[10]));
    fixture.uploadFlush();
    fixture.scheduler.runFor(30_000);
    assertEquals(
        Optional.empty(),
        fixture.scheduler.awaitResult(reader.history().findOffset(model.partitionId, 0, 0, 1)));
    assertEquals(0, fixture.getPartition(model).logStartOffset());
  }

  @Test
  void keepsReadingAheadWhenEachReadIsRepeated() {
    fixture.appendBatches(model, 12_000, 950);
    fixture.uploadFlush();
    fixture.scheduler.runFor(30_000);
    fixture.store.setLatencyMs(50, 50);
    long startTimeNs = fixture.scheduler.getTimeNs();
    long sizeBytes = 0;
    for (long offset = 0; offset < model.endOffset; ) {
      fixture
          .scheduler
          .awaitResult(fixture.startRead(reader, model, offset, 1))
          .batches()
          .release();
      ReadResult result =
          fixture.scheduler.awaitResult(fixture.startRead(reader, model, offset, 2048));
      sizeBytes += result.batches().readableBytes();
      result.batches().release();
      offset = result.nextOffset();
    }
    double bytesPerSecond =
        sizeBytes * 1e9 / (double) (fixture.scheduler.getTimeNs() - startTimeNs);
    // A reader that loses its window gets 300,000.
    assertTrue(bytesPerSecond > 600_000, "simulated bytesPerSecond=" + bytesPerSecond);
  }

  @Test
  void readsAheadWithinTheBandwidthShareAndReadsEachByteOnce() {
    fixture.appendBatches(model, 12_000, 950);
    fixture.uploadFlush();
    fixture.scheduler.runFor(30_000);
    fixture.store.setLatencyMs(5, 20);
    long startTimeNs = fixture.scheduler.getTimeNs();
    for (long offset = 0; offset < model.endOffset; ) {
      ReadResult result =
          fixture.scheduler.awaitResult(fixture.startRead(reader, model, offset, 2048));
      result.batches().release();
      offset = result.nextOffset();
    }
    long deliveredBytes = HistoryFixture.getCounter(reader, "delivered_bytes");
    double bytesPerSecond =
        deliveredBytes * 1e9 / (double) (fixture.scheduler.getTimeNs() - startTimeNs);
    // Without read-ahead, one extent per request would give 160,000.
    assertTrue(
        bytesPerSecond > 600_000 && bytesPerSecond <= 1 << 20,
        "simulated bytesPerSecond=" + bytesPerSecond);
    assertTrue(
        HistoryFixture.getCounter(reader, "object_bytes", "read") < 1.01 * (double) deliveredBytes);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replaysAllPartitionsWithinTheRequestBudget(boolean compressible) {
    ReplaySimulation.Figures figures =
        new ReplaySimulation(333, compressible, /* zipf= */ true, 1, 8).runSimulation();

    assertTrue(figures.getsPerGb() <= 300, figures.toString());
    assertTrue(figures.readPerNeededByte() <= 1.2, figures.toString());
  }

  @Test
  void hedgesAReadThatGetsNoResponse() {
    fixture.appendBatches(model, 5, 100);
    fixture.uploadFlush();
    fixture.store.setFaultProbability(FakeObjectStore.Fault.TIMEOUT, 1);
    CompletableFuture<ReadResult> read = fixture.startRead(reader, model, 0, 1000);
    fixture.scheduler.runFor(100);
    fixture.store.clearFaults();
    fixture.scheduler.runUntil(read::isDone, 500);
    assertEquals(5, HistoryFixture.verifyRead(model, 0, 5, read.join()));
    assertEquals(1, HistoryFixture.getCounter(reader, "hedged_reads"));
  }

  @Test
  void countsTheOverheadOfTinyExtentsAgainstTheColdCache() {
    var tiny =
        new HistoryFixture(
            1, 1, Map.of("history.extent.bytes", "256", "history.index.page.extent.count", "256"));
    PartitionModel model = tiny.createPartition(Map.of());
    tiny.appendBatches(model, 3000, 100);
    tiny.uploadFlush();
    tiny.verifyPartition(model);
    long readCount = HistoryFixture.getCounter(tiny.members.getFirst(), "object_requests", "read");

    // The batches have half the cache's size, and twice its size with their overhead.
    tiny.scheduler
        .awaitResult(tiny.startRead(tiny.members.getFirst(), model, 0, 1))
        .batches()
        .release();

    assertEquals(
        readCount + 1,
        HistoryFixture.getCounter(tiny.members.getFirst(), "object_requests", "read"));
  }

  @Test
  void retainsNoWholeExtentForASmallResult() {
    fixture.appendBatches(model, 10, 100);
    fixture.uploadFlush();

    ReadResult result = fixture.scheduler.awaitResult(fixture.startRead(reader, model, 3, 1));

    ByteBuf retained = result.batches();
    while (retained.unwrap() != null) {
      retained = retained.unwrap();
    }
    assertEquals(result.batches().readableBytes(), retained.capacity());
    assertEquals(4, HistoryFixture.verifyRead(model, 3, 10, result));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1 << 20})
  void reservesTheSizeOfTheExtentBeforeItReadsIt(int maxBytes) {
    fixture.appendBatches(model, 10, 100);
    fixture.uploadFlush();
    var reservedBytes = new AtomicInteger();

    var read =
        reader
            .history()
            .readBatches(
                model.partitionId,
                0,
                10,
                maxBytes,
                10,
                sizeBytes -> {
                  reservedBytes.set(sizeBytes);
                  return false;
                });

    assertThrows(CompletionException.class, () -> fixture.scheduler.awaitResult(read));
    assertEquals(10 * model.batches.getFirst().readableBytes(), reservedBytes.get());
    assertEquals(0, HistoryFixture.getCounter(reader, "object_requests", "read"));
  }

  @Test
  void servesABatchThatExceedsTheCache() {
    fixture.appendBatches(model, 3, 2 << 20);
    fixture.uploadFlush();
    fixture.verifyPartition(model);
  }

  @Test
  void servesARecreatedTopicNothingOfItsPredecessor() {
    fixture.appendBatches(model, 5, 100);
    fixture.uploadFlush();
    fixture.verifyPartition(model);
    fixture.controller.deleteTopic(1);
    PartitionModel recreated = fixture.createPartition(Map.of());
    fixture.controller.putTopic(2, "topic-1", Map.of());
    fixture.appendBatches(recreated, 5, 100);
    fixture.uploadFlush();
    fixture.verifyPartition(recreated);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void reportsOffsetsThatNoExtentCovers(int removedIndex) {
    fixture.appendBatches(model, 4, 1500);
    fixture.uploadFlush();
    HistorySnapshot snapshot = fixture.controller.createSnapshot();
    List<Extent> extents = snapshot.partitions().getFirst().decodeRecentExtents();
    extents.remove(removedIndex);
    fixture.controller.loadSnapshot(
        new HistorySnapshot(
            snapshot.shards(),
            List.of(snapshot.partitions().getFirst().withRecentExtents(extents)),
            snapshot.objects(),
            snapshot.jobs()));
    Member restarted = fixture.startMember(1);
    assertInstanceOf(
        CorruptDataException.class,
        assertThrows(
                CompletionException.class,
                () ->
                    fixture.scheduler.awaitResult(
                        fixture.startRead(restarted, model, removedIndex, 10_000)))
            .getCause());
  }

  @Test
  void readsWithEmptyCachesWhileNoControllerLeads() {
    fixture.appendBatches(model, 1000, 200);
    fixture.uploadFlush();
    fixture.scheduler.runFor(30_000);
    fixture.controller.stopLeading();
    fixture.scheduler.runFor(600_000);
    fixture.verifyPartition(model);
    assertEquals(
        model.findOffset(0, 0, 1000),
        fixture.scheduler.awaitResult(reader.history().findOffset(model.partitionId, 0, 0, 1000)));
  }

  @Test
  void reportsDeniedAccessUntilItIsGranted() {
    fixture.store.setAccessDenied(true);
    fixture.scheduler.runFor(1000);
    assertFalse(reader.history().hasStoreAccess());
    fixture.store.setAccessDenied(false);
    fixture.scheduler.runFor(6000);
    assertTrue(reader.history().hasStoreAccess());
  }
}
