package io.tidelog.broker.share;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.broker.network.MemoryBudget;
import io.tidelog.broker.share.DeliveryWindow.Acknowledgement;
import io.tidelog.common.ManualScheduler;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.HotReader;
import io.tidelog.log.api.ReadablePartition;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.coordinator.group.ShareState;
import org.apache.kafka.coordinator.group.ShareStateCoordinator.Outcome;
import org.apache.kafka.coordinator.group.ShareStateCoordinator.Update;
import org.apache.kafka.coordinator.group.modern.share.ShareGroupConfig;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** One partition whose records are all cold, and a coordinator that can refuse writes. */
class SharePartitionTest {
  private static final PartitionKey KEY = new PartitionKey(new Uuid(1, 2), 0);
  private static final long LOST_OFFSET_COUNT = 1L << 30;
  private static final int MAX_BATCH_BYTES = 900_000;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final MemoryBudget memory = new MemoryBudget(1 << 20);
  private final MemoryBudget responseMemory = new MemoryBudget(1 << 20);
  private final ShareContext context =
      new ShareContext(
          scheduler, createFake(HotReader.class), memory, _ -> MAX_BATCH_BYTES, this::applyUpdates);
  private final List<ByteBuf> batches = new ArrayList<>();
  private ReadablePartition.Status status = ReadablePartition.Status.ACTIVE;
  private long highWatermark;
  private ShareState stored = ShareState.createInitial(0, 0);
  private Errors writeError = Errors.NONE;
  private SharePartition partition;

  @AfterEach
  void verifyMemoryIsReleased() {
    partition.close(Errors.NOT_LEADER_OR_FOLLOWER);
    scheduler.runFor(1);
    assertEquals(0, memory.getUsedBytes());
  }

  @Test
  void storesTheLatestOffsetBeforeAnyDelivery() {
    stored = ShareState.createInitial(0, ShareState.NO_OFFSET);
    addBatch(0, 3);
    writeError = Errors.COORDINATOR_NOT_AVAILABLE;
    openPartition();
    addBatch(3, 2);
    assertEquals(List.of(), acquireRecords(100));

    writeError = Errors.NONE;
    scheduler.runFor(100);
    addBatch(5, 1);
    openPartition();

    assertEquals(List.of("3-5#1"), acquireRecords(100));
  }

  @Test
  void acquiresNoLargeBatchWhileTheResponseMemoryIsExhausted() {
    addBatch(0, 3);
    addBatch(3, 5000);
    openPartition();
    responseMemory.addUsage(responseMemory.getLimitBytes());

    assertEquals(List.of("0-2#1"), acquireRecords(100));
    assertEquals(List.of(), acquireRecords(100));

    responseMemory.addUsage(-responseMemory.getLimitBytes() / 4);
    assertEquals(List.of("3-102#1"), acquireRecords(100));
  }

  @Test
  void confirmsAnAcknowledgementOnlyOnceItIsStored() {
    addBatch(0, 3);
    openPartition();
    assertEquals(List.of("0-2#1"), acquireRecords(100));
    writeError = Errors.COORDINATOR_NOT_AVAILABLE;

    CompletableFuture<Errors> first = acceptRecord(0);
    scheduler.runFor(20_000);
    CompletableFuture<Errors> second = acceptRecord(1);
    scheduler.runFor(1000);

    assertEquals(Errors.COORDINATOR_NOT_AVAILABLE, first.resultNow());
    assertFalse(second.isDone());
    writeError = Errors.NONE;
    assertEquals(Errors.NONE, scheduler.awaitResult(second));
    assertEquals(2, stored.startOffset());
  }

  @ParameterizedTest
  @EnumSource(names = {"FENCED_LEADER_EPOCH", "FENCED_STATE_EPOCH"})
  void stopsDeliveringAfterAFencedWrite(Errors error) {
    addBatch(0, 3);
    openPartition();
    assertEquals(List.of("0-0#1"), acquireRecords(1));
    writeError = error;

    assertEquals(Errors.NOT_LEADER_OR_FOLLOWER, scheduler.awaitResult(acceptRecord(0)));

    assertEquals(List.of(), acquireRecords(100));
    assertEquals(0, stored.startOffset());
  }

  @Test
  void countsNoFailedDeliveryDuringAHandoff() {
    addBatch(0, 3);
    openPartition();
    assertEquals(List.of("0-2#1"), acquireRecords(100));
    status = ReadablePartition.Status.PAUSED;
    assertEquals(Errors.NONE, scheduler.awaitResult(acceptRecord(1)));
    scheduler.runFor(60_000);
    partition.runPeriodicCheck(scheduler.getTimeNs());
    partition.releaseRecords("member");
    scheduler.runFor(100);

    status = ReadablePartition.Status.ACTIVE;
    openPartition();

    assertEquals(List.of("0-0#1", "2-2#1"), acquireRecords(100));
  }

  @Test
  void skipsCompactedAndLostOffsets() {
    addBatch(5, 2);
    batches.add(RecordBatches.createEmptyBatch(10, LOST_OFFSET_COUNT, 1));
    addBatch(LOST_OFFSET_COUNT, 1);
    highWatermark += 7;
    openPartition();
    assertEquals(List.of("5-6#1"), acquireRecords(2));
    assertEquals(Errors.NONE, scheduler.awaitResult(acceptRecord(5)));
    assertEquals(Errors.NONE, scheduler.awaitResult(acceptRecord(6)));

    assertEquals(List.of(LOST_OFFSET_COUNT + "-" + LOST_OFFSET_COUNT + "#1"), acquireRecords(100));

    assertEquals(Errors.NONE, scheduler.awaitResult(acceptRecord(LOST_OFFSET_COUNT)));
    assertEquals(highWatermark, stored.startOffset());
  }

  @Test
  void chargesARunningColdReadForTheLargestBatch() {
    addBatch(0, 3);
    openPartition();

    partition.acquireRecords(new Acquisition("member", 100, 1 << 20, true));

    assertEquals(MAX_BATCH_BYTES, memory.getUsedBytes());
  }

  @Test
  void keepsABatchAboveTheLoweredLimitOnlyWithMemory() {
    batches.add(
        Unpooled.wrappedBuffer(
            MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[9 << 20]))
                .buffer()));
    highWatermark = 1;
    openPartition();
    partition.acquireRecords(new Acquisition("member", 100, 1 << 20, true));
    memory.addUsage(memory.getLimitBytes());

    scheduler.runFor(1);

    long usedBytes = memory.getUsedBytes();
    memory.addUsage(-memory.getLimitBytes());
    assertEquals(memory.getLimitBytes(), usedBytes);
    partition.acquireRecords(new Acquisition("member", 100, 1 << 20, true));
    assertEquals(batches.getFirst().readableBytes(), memory.getUsedBytes());
    assertEquals(List.of("0-0#1"), acquireRecords(100));
  }

  @ParameterizedTest
  @CsvSource({"0, 3", "500000, 0"})
  void keepsAColdReadForASlowMemberUnlessMemoryIsScarce(long otherBytes, int expectedCount) {
    addBatch(0, 3);
    openPartition();
    partition.acquireRecords(new Acquisition("member", 100, 1 << 20, true));
    memory.addUsage(otherBytes);
    scheduler.runFor(25_000);
    var acquisition = new Acquisition("member", 100, 1 << 20, true);

    partition.acquireRecords(acquisition);

    acquisition.releaseBatches();
    memory.addUsage(-otherBytes);
    assertEquals(expectedCount, acquisition.getRecordCount());
  }

  private void addBatch(long baseOffset, int recordCount) {
    var records =
        Collections.nCopies(recordCount, new SimpleRecord(new byte[1]))
            .toArray(SimpleRecord[]::new);
    batches.add(
        Unpooled.wrappedBuffer(
            MemoryRecords.withRecords(baseOffset, Compression.NONE, records).buffer()));
    highWatermark = baseOffset + recordCount;
  }

  /** Replaces the partition as a move does. */
  private void openPartition() {
    if (partition != null) {
      partition.close(Errors.NOT_LEADER_OR_FOLLOWER);
    }
    partition =
        new SharePartition(
            context,
            new ActiveGroup(context, "group", ShareGroupConfig.fromProps(Map.of())),
            KEY,
            createFake(ReadablePartition.class),
            _ -> {});
    scheduler.runFor(100);
  }

  /** The first attempt may only start the read. */
  private List<String> acquireRecords(int maxCount) {
    var acquisition = new Acquisition("member", maxCount, 1 << 20, true);
    acquisition.limitSize(responseMemory);
    for (int attempt = 0; attempt < 2 && acquisition.getRecordCount() == 0; attempt++) {
      partition.acquireRecords(acquisition);
      scheduler.runFor(1);
    }
    acquisition.releaseBatches();
    return acquisition.getRecordsByKey().values().stream()
        .flatMap(records -> records.ranges.stream())
        .map(range -> range.firstOffset() + "-" + range.lastOffset() + "#" + range.deliveryCount())
        .toList();
  }

  private CompletableFuture<Errors> acceptRecord(long offset) {
    return partition.acknowledgeRecords(
        "member", List.of(new Acknowledgement(offset, offset, List.of(AcknowledgeType.ACCEPT.id))));
  }

  private CompletableFuture<List<Outcome>> applyUpdates(String groupId, List<Update> updates) {
    ShareState state = updates.getFirst().state();
    if (state.claimId() == ShareState.NO_CLAIM) {
      var claimed =
          new ShareState(1, 7, 0, stored.startOffset(), stored.completedCount(), stored.runs());
      return CompletableFuture.completedFuture(List.of(new Outcome(Errors.NONE.code(), claimed)));
    }
    stored = writeError == Errors.NONE ? state : stored;
    return CompletableFuture.completedFuture(List.of(Outcome.fromError(writeError)));
  }

  private ReadResult readBatches(long offset) {
    ByteBuf bytes = Unpooled.buffer();
    batches.stream()
        .filter(batch -> RecordBatches.getEndOffset(batch, 0) > offset)
        .forEach(batch -> bytes.writeBytes(batch.duplicate()));
    return new ReadResult(bytes, highWatermark, List.of());
  }

  private <T> T createFake(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getStatus" -> status;
                  case "getHighWatermark" -> highWatermark;
                  case "readCold" ->
                      CompletableFuture.completedFuture(readBatches((long) arguments[0]));
                  default ->
                      Map.of(long.class, 0L, int.class, 0, boolean.class, false)
                          .get(method.getReturnType());
                }));
  }
}
