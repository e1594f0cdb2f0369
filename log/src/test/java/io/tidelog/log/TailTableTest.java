package io.tidelog.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.BatchDigests;
import io.tidelog.log.state.PartitionState;
import io.tidelog.log.state.ProducerBudget;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class TailTableTest {
  private static final long WAL_EPOCH = 7;
  private static final Topic TOPIC = new Topic(0, new UUID(1, 1), "telemetry", 3, Map.of());

  private final TailTable table = new TailTable();

  @Test
  void keepsSumsEqualToThoseOfAllTails() {
    var random = new Random(1);
    List<WalTail> tails = new ArrayList<>();
    for (int step = 0; step < 5000; step++) {
      if (tails.size() < 8) {
        tails.add(createTail(step));
        table.addTail(tails.getLast());
      }
      WalTail tail = tails.get(random.nextInt(tails.size()));
      long highWatermark = tail.state.getHighWatermark();
      boolean sealed = tail.getPhase() == WalTail.Phase.SEALED;
      switch (sealed ? 0 : random.nextInt(40)) {
        case 0 -> {
          table.removeTail(tail);
          tails.remove(tail);
        }
        case 1 ->
            table.applyBounds(
                tail, new Tail(0, WAL_EPOCH, tail.getUploadedOffset(), highWatermark));
        case 2, 3, 4 ->
            table.applyBounds(tail, new Tail(0, WAL_EPOCH, highWatermark, Tail.OPEN_END));
        case 5, 6, 7, 8, 9, 10 -> tail.state.confirmOffsets(tail.state.getEndOffset());
        default -> appendRecord(tail, step / 20);
      }
      if (random.nextBoolean()) {
        assertSums(tails);
      }
    }
  }

  @Test
  void visitsFewIdleTailsPerSecondAndCatchesUpTheirTime() {
    int tailCount = 4 * TailAccounting.MIN_SWEEP_TAIL_COUNT;
    for (int index = 0; index < tailCount; index++) {
      table.addTail(createTail(index));
    }
    var budget = new ProducerBudget(1 << 30, 1_000_000, 1_000_000);
    for (int second = 0; second < 10; second++) {
      assertFalse(table.advanceSecond(budget));
    }
    List<Integer> timesSeconds =
        table.getAllTails().stream().map(tail -> tail.state.getTimeSeconds()).toList();
    assertEquals(Set.of(7, 8, 9, 10), Set.copyOf(timesSeconds));

    WalTail lagging = table.getAllTails().get(timesSeconds.indexOf(7));
    appendRecord(lagging);
    assertEquals(10, lagging.state.getTimeSeconds());
  }

  @Test
  void expiresProducerOfIdleTail() {
    for (int index = 0; index < 4 * TailAccounting.MIN_SWEEP_TAIL_COUNT; index++) {
      table.addTail(createTail(index));
    }
    WalTail tail = table.getAllTails().getLast();
    appendRecord(tail);
    tail.state.confirmOffsets(1);
    var budget = new ProducerBudget(1 << 30, 20_000, 1000);
    for (int second = 0; second < 30; second++) {
      assertFalse(table.advanceSecond(budget));
      assertTrue(second >= 20 || table.getTotals().producerBytes > 0);
    }
    assertEquals(0, table.getTotals().producerBytes);
  }

  @Test
  void countsExpirationFromRetryOnIdleTail() {
    for (int index = 0; index < 16 * TailAccounting.MIN_SWEEP_TAIL_COUNT; index++) {
      table.addTail(createTail(index));
    }
    WalTail tail = table.getAllTails().getLast();
    appendRecord(tail);
    tail.state.confirmOffsets(1);
    var budget = new ProducerBudget(1 << 30, 20_000, 1000);
    for (int second = 0; second < 15; second++) {
      assertFalse(table.advanceSecond(budget));
    }

    var result = new AppendResult();
    tail.checkBatch(createBatch(0), 0, false, BatchDigests.NONE, budget, result);

    assertEquals(AppendResult.Status.DUPLICATE, result.getStatus());
    for (int second = 0; second < 19; second++) {
      assertFalse(table.advanceSecond(budget));
      assertTrue(table.getTotals().producerBytes > 0, "Expired at second=" + second);
    }
  }

  @Test
  void listsTailsWrittenBeforeOrAfterTheyWereAddedAndNoIdleOne() {
    WalTail recovered = createTail(0);
    WalTail appended = createTail(1);
    appendRecord(recovered);
    List.of(recovered, appended, createTail(2)).forEach(table::addTail);
    appendRecord(appended);
    assertEquals(List.of(recovered, appended), table.listUnuploadedTails(Long.MAX_VALUE));

    table.removeTail(recovered);
    assertEquals(List.of(appended), table.listUnuploadedTails(Long.MAX_VALUE));
  }

  @Test
  void listsUploadedTailAgainAfterItsNextBatch() {
    WalTail tail = createTail(0);
    table.addTail(tail);
    appendRecord(tail);
    tail.state.confirmOffsets(1);
    table.applyBounds(tail, new Tail(0, WAL_EPOCH, 1, Tail.OPEN_END));
    assertEquals(List.of(), table.listUnuploadedTails(Long.MAX_VALUE));

    appendRecord(tail);
    assertEquals(List.of(tail), table.listUnuploadedTails(Long.MAX_VALUE));
  }

  @Test
  void countsIdleTailAsOpenUntilItIsSealed() {
    WalTail tail = createTail(0);
    table.addTail(tail);
    assertTrue(table.hasOpenTail());

    table.applyBounds(tail, new Tail(0, WAL_EPOCH, 0, 0));
    assertFalse(table.hasOpenTail());
  }

  @Test
  void countsIncomingTailAsOpenFromItsCommitUntilItsRemoval() {
    var tail = WalTail.createIncoming(new TailKey(0, 1), PartitionState.createEmpty(TOPIC), 1);
    table.addTail(tail);
    assertEquals(Set.of(tail), table.getIncomingTails());
    assertFalse(table.hasOpenTail());

    table.applyBounds(tail, new Tail(1, WAL_EPOCH, 0, Tail.OPEN_END));
    assertEquals(Set.of(), table.getIncomingTails());
    assertTrue(table.hasOpenTail());

    table.removeTail(tail);
    assertFalse(table.hasOpenTail());
  }

  private static WalTail createTail(long partitionId) {
    return WalTail.createOpen(new TailKey(partitionId, 0), PartitionState.createEmpty(TOPIC));
  }

  private void assertSums(List<WalTail> tails) {
    List<WalTail> unuploaded = tails.stream().filter(WalTail::hasUnuploadedBatches).toList();
    assertEquals(Set.copyOf(unuploaded), Set.copyOf(table.listUnuploadedTails(Long.MAX_VALUE)));
    assertEquals(
        new UnuploadedSegments(
            unuploaded.stream()
                .mapToLong(WalTail::getFirstSegmentNumber)
                .min()
                .orElse(Long.MAX_VALUE),
            unuploaded.stream().mapToLong(WalTail::getLastSegmentNumber).max().orElse(0)),
        table.getUnuploadedSegments());
    TailUsage totals = table.getTotals();
    assertEquals(sumValues(tails, WalTail::getUnuploadedBytes), totals.unuploadedBytes);
    assertEquals(sumValues(tails, WalTail::getSnapshotSizeBytes), totals.snapshotBytes);
    assertEquals(sumValues(tails, WalTail::getBacklogStateBytes), totals.backlogStateBytes);
    assertEquals(tails.stream().filter(WalTail::isLast).count(), totals.unsealedCount);
  }

  private static long sumValues(List<WalTail> tails, ToLongFunction<WalTail> getValue) {
    return tails.stream().mapToLong(getValue).sum();
  }

  private static void appendRecord(WalTail tail) {
    appendRecord(tail, 0);
  }

  private static void appendRecord(WalTail tail, long segmentNumber) {
    tail.applyBatch(segmentNumber, createBatch(tail.state.getEndOffset()), 0, BatchDigests.NONE);
  }

  private static ByteBuf createBatch(long offset) {
    MemoryRecords records =
        MemoryRecords.withIdempotentRecords(
            offset,
            Compression.NONE,
            /* producerId= */ offset,
            (short) 0,
            0,
            0,
            new SimpleRecord(1, new byte[1]));
    return Unpooled.wrappedBuffer(records.buffer());
  }
}
