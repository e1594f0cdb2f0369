package io.tidelog.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.Unpooled;
import io.tidelog.log.api.BatchDigests;
import io.tidelog.log.state.PartitionState;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Topic;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class TailTableTest {
  private static final long WAL_EPOCH = 7;
  private static final Topic TOPIC = new Topic(0, new UUID(1, 1), "telemetry", 3, Map.of());

  private final TailTable table = new TailTable();

  @Test
  void listsTailsWrittenBeforeOrAfterTheyWereAddedAndNoIdleOne() {
    WalTail recovered = createTail(0);
    WalTail appended = createTail(1);
    appendRecord(recovered);
    List.of(recovered, appended, createTail(2)).forEach(table::addTail);
    appendRecord(appended);
    assertEquals(List.of(recovered, appended), table.getWrittenTails());

    table.removeTail(recovered);
    assertEquals(List.of(appended), table.getWrittenTails());
  }

  @Test
  void listsUploadedTailAgainAfterItsNextBatch() {
    WalTail tail = createTail(0);
    table.addTail(tail);
    appendRecord(tail);
    tail.state.confirmOffsets(1);
    tail.applyBounds(new Tail(0, WAL_EPOCH, 1, Tail.OPEN_END));
    assertEquals(List.of(), table.getWrittenTails());

    appendRecord(tail);
    assertEquals(List.of(tail), table.getWrittenTails());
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

  private static void appendRecord(WalTail tail) {
    MemoryRecords records =
        MemoryRecords.withRecords(
            tail.state.getEndOffset(), Compression.NONE, new SimpleRecord(1, new byte[1]));
    tail.applyBatch(0, Unpooled.wrappedBuffer(records.buffer()), 0, BatchDigests.NONE);
  }
}
