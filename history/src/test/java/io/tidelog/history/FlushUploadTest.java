package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.object.FakeObjectStore;
import io.tidelog.history.HistoryFixture.Member;
import io.tidelog.history.api.TailSlice;
import io.tidelog.history.format.BlockPayload;
import io.tidelog.history.format.ObjectBuilder;
import io.tidelog.history.format.ObjectContent;
import io.tidelog.history.format.ObjectFooter;
import io.tidelog.history.format.PendingExtent;
import io.tidelog.history.inspect.BucketVerifier;
import io.tidelog.metadata.history.CorruptDataException;
import io.tidelog.metadata.history.ObjectId;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FlushUploadTest {
  private final HistoryFixture fixture =
      new HistoryFixture(1, 2, Map.of("history.poll.interval.ms", "100000000"));
  private final Member writer = fixture.members.getFirst();
  private final PartitionModel model = fixture.createPartition(Map.of());

  @Test
  void retriesThroughAnOutageOfMinutes() {
    fixture.appendBatches(model, 50, 100);
    fixture.store.setUnavailable(true);
    CompletableFuture<Long> upload = startUpload(writer, model.createSlice(0, 0, 50));
    fixture.scheduler.runFor(600_000);
    assertFalse(upload.isDone());
    assertEquals(0, fixture.getUploadedOffset(model));

    fixture.store.setUnavailable(false);
    fixture.scheduler.runUntil(upload::isDone, 3000);
    fixture.verifyPartition(model);
  }

  /** The store reads the body of a late PUT, and then answers only after its timeout. */
  @Test
  void repeatsAStalledPutBeforeTheStoresTimeout() {
    fixture.appendBatches(model, 50, 100);
    fixture.store.setFaultProbability(FakeObjectStore.Fault.LATE_PUT, 1);
    CompletableFuture<Long> upload = startUpload(writer, model.createSlice(0, 0, 50));
    fixture.scheduler.runFor(100);
    fixture.store.clearFaults();

    fixture.scheduler.runUntil(upload::isDone, FakeObjectStore.TIMEOUT_MS / 2);
    fixture.scheduler.runFor(700_000);
    fixture.verifyPartition(model);
  }

  @Test
  void refusesTheCommitOfAReplacedHolder() {
    fixture.appendBatches(model, 5, 100);
    CompletableFuture<Long> upload = startUpload(writer, model.createSlice(0, 0, 5));
    fixture.controller.revokeWal(writer.walEpoch(), 1);
    assertThrows(CompletionException.class, () -> fixture.scheduler.awaitResult(upload));
    assertEquals(0, fixture.getUploadedOffset(model));
  }

  @Test
  void servesEachBatchOnceAfterOverlappingUploads() {
    fixture.appendBatches(model, 60, 100);
    fixture.scheduler.awaitResult(startUpload(writer, model.createSlice(0, 0, 25)));
    fixture.scheduler.awaitResult(startUpload(writer, model.createSlice(0, 10, 60)));
    fixture.scheduler.awaitResult(startUpload(writer, model.createSlice(0, 0, 40)));
    assertEquals(60, fixture.getUploadedOffset(model));
    fixture.verifyPartition(model);
    assertEquals(1, fixture.verifyBucket().unreferencedObjectCount());
  }

  @Test
  void ignoresASliceThatWouldLeaveAGap() {
    fixture.appendBatches(model, 20, 100);
    fixture.scheduler.awaitResult(startUpload(writer, model.createSlice(0, 10, 20)));
    assertEquals(0, fixture.getUploadedOffset(model));
    assertEquals(0, fixture.verifyBucket().extentCount());
  }

  @Test
  void reloadsTheIndexOfAPartitionThatHasReturned() {
    fixture.appendBatches(model, 20, 100);
    fixture.uploadFlush();
    fixture.scheduler.awaitResult(fixture.startRead(writer, model, 0, 1));
    fixture.controller.movePartition(model.partitionId, fixture.members.getLast().walEpoch(), 20);
    fixture.controller.movePartition(model.partitionId, writer.walEpoch(), 20);
    long queryCount = fixture.controller.getQueryCount();

    fixture.scheduler.awaitResult(fixture.startRead(writer, model, 0, 1));

    assertEquals(queryCount + 1, fixture.controller.getQueryCount());
  }

  @Test
  void readsAroundASealedTailAndNeverSkipsIt() {
    Member successor = fixture.members.getLast();
    fixture.appendBatches(model, 20, 100);
    fixture.controller.movePartition(model.partitionId, successor.walEpoch(), 10);
    fixture.uploadFlush(successor);
    assertEquals(
        20,
        HistoryFixture.verifyRead(
            model,
            10,
            0,
            fixture.scheduler.awaitResult(
                successor
                    .history()
                    .readBatches(model.partitionId, 10, 20, 1 << 20, 0, _ -> true))));
    assertThrows(
        CompletionException.class,
        () ->
            fixture.scheduler.awaitResult(
                successor.history().readBatches(model.partitionId, 0, 20, 1 << 20, 0, _ -> true)));

    fixture.uploadFlush(writer);
    fixture.verifyPartition(model);
  }

  @Test
  void boundsTheCommandsOfAFlushWithManyAbortedTransactions() {
    for (int index = 0; index < 70_000; index++) {
      model.appendTransactional(index, fixture.createRecord(1));
      model.appendMarker(index, false, 0);
    }
    fixture.uploadFlush();
    assertEquals(model.endOffset, fixture.getUploadedOffset(model));
    assertTrue(
        fixture.controller.getMaxCommandSizeBytes() < 150_000,
        "sizeBytes=" + fixture.controller.getMaxCommandSizeBytes());
  }

  /** One connection uploads 27.5 MiB in half of the shortest interval, which is 1 s. */
  @Test
  void shrinksObjectsWhenFlushesAreFrequent() {
    var large =
        new HistoryFixture(
            1,
            1,
            Map.of("history.poll.interval.ms", "100000000", "history.object.bytes", "134217728"));
    PartitionModel partition = large.createPartition(Map.of());

    large.appendBatches(partition, 96, 512 << 10);
    large.uploadFlush();
    assertEquals(1, large.verifyBucket().objectCount());

    large.appendBatches(partition, 96, 512 << 10);
    large.uploadFlush();
    assertEquals(3, large.verifyBucket().objectCount());
  }

  @Test
  void uploadsABacklogInSmallObjectsHoweverLongThePreviousFlushTook() {
    var large =
        new HistoryFixture(
            1,
            1,
            Map.of("history.poll.interval.ms", "100000000", "history.object.bytes", "134217728"));
    large.appendBatches(large.createPartition(Map.of()), 96, 512 << 10);
    large.uploadFlush(large.members.getFirst(), 0);
    assertTrue(large.verifyBucket().objectCount() >= 4);
  }

  @Test
  void failsTheStreamOfAPutThatHasEnded() throws IOException {
    var builder = new ObjectBuilder(new ObjectId(1, 0), ObjectFooter.Kind.DATA);
    builder.addBlock(BlockPayload.wrapBytes(new byte[100]));
    ObjectContent.Body body = builder.finishObject().openBody();
    try (InputStream stream = body.openStream()) {
      assertEquals(10, stream.readNBytes(10).length);
      body.revokeAccess();
      assertThrows(IOException.class, stream::read);
    }
  }

  @Test
  void refusesToWriteExtentsOutOfOrder() {
    var builder = new ObjectBuilder(new ObjectId(1, 0), ObjectFooter.Kind.DATA);
    builder.addExtent(
        new PendingExtent(1, 10, 20, 0, List.of(), BlockPayload.wrapBytes(new byte[100])));
    builder.addExtent(
        new PendingExtent(1, 0, 10, 0, List.of(), BlockPayload.wrapBytes(new byte[100])));
    assertThrows(IllegalArgumentException.class, builder::finishObject);
  }

  private static CompletableFuture<Long> startUpload(Member member, TailSlice slice) {
    return member
        .history()
        .uploadFlush(member.walEpoch(), member.walEpoch(), List.of(slice), 30_000);
  }

  /**
   * Position 7 is in the base offset, 11 in the length, 26 in the last offset delta and 100 in the
   * value.
   */
  @ParameterizedTest
  @ValueSource(ints = {7, 11, 26, 100})
  void haltsInsteadOfUploadingADamagedBatch(int position) {
    fixture.appendBatches(model, 5, 100);
    ByteBuf batch = model.batches.get(3);
    batch.setByte(position, batch.getByte(position) ^ 4);
    var _ = startUpload(writer, model.createSlice(0, 0, 100));
    assertTrue(
        assertThrows(CorruptDataException.class, () -> fixture.scheduler.runFor(1000))
            .getMessage()
            .contains("expects the offsets"));
    fixture.scheduler.runFor(10_000);
    assertEquals(List.of(), fixture.store.getKeys());
  }

  @Test
  void compressesJsonButNotRandomBytesAndReportsTheOriginalSize() {
    var large =
        new HistoryFixture(
            1, 1, Map.of("history.extent.bytes", "131072", "history.object.bytes", "4194304"));
    List<PartitionModel> models = large.createTopic(2, Map.of());
    large.appendJsonBatches(models.getFirst(), 2000, 20);
    large.uploadFlush();
    BucketVerifier.Report json = large.verifyBucket();
    assertEquals(models.getFirst().createSlice(0, 0, 2000).getSizeBytes(), json.dataBytes());
    assertTrue(json.storedBytes() < json.dataBytes() / 4, json.toString());
    large.appendBatches(models.getLast(), 200, 1000);
    large.uploadFlush();
    large.controller.createSnapshot().partitions().stream()
        .filter(history -> history.partitionId() == models.getLast().partitionId)
        .findFirst()
        .orElseThrow()
        .decodeRecentExtents()
        .forEach(
            extent ->
                assertEquals(extent.dataSizeBytes(), extent.location().getPayloadSizeBytes()));
    large.scheduler.runFor(30_000);
    models.forEach(large::verifyPartition);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void spreadsThePutsOfAFlushEvenlyUntilItsLimitIsRemoved(boolean unlimited) {
    var large =
        new HistoryFixture(
            1,
            1,
            Map.of("history.poll.interval.ms", "100000000", "history.object.bytes", "8388608"));
    Member member = large.members.getFirst();
    PartitionModel partition = large.createPartition(Map.of());
    large.store.setLatencyMs(10, 10);
    large.appendBatches(partition, 64, 1000 << 10);

    // Two thirds of 6 s leave 500 ms for each of the eight objects.
    var upload =
        member
            .history()
            .uploadFlush(
                member.walEpoch(), member.walEpoch(), large.createSlices(member.walEpoch()), 7000);
    large.scheduler.runFor(1250);
    assertEquals(3, large.store.getKeys().size());
    if (unlimited) {
      member.history().setFlushRate(member.walEpoch(), Long.MAX_VALUE);
    }
    large.scheduler.runFor(100);

    assertEquals(unlimited ? 8 : 3, large.store.getKeys().size());
    large.scheduler.runUntil(upload::isDone, 2700);
    assertEquals(8, large.verifyBucket().objectCount());
    large.verifyPartition(partition);
  }
}
