package io.tidelog.log.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.Unpooled;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.BatchDigests;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** A WAL that fails hands off its partitions without their unconfirmed transaction markers. */
class MarkerTruncationTest {
  private static final long PRODUCER_ID = 7;

  private final PartitionState state = PartitionState.createEmpty(0, false, 0);

  @Test
  void undoesEpochsOfUnconfirmedMarkers() {
    applyBatch(createData(1));
    state.confirmOffsets(1);
    applyBatch(createMarker(2, 10));
    applyBatch(createData(2));
    applyBatch(createMarker(3, 11));

    state.truncateUnconfirmed();

    PartitionState transferred = PartitionState.decodeState(state.encodeState());
    assertEquals(-1, transferred.getCoordinatorEpoch(PRODUCER_ID));
    assertTrue(transferred.hasOpenTransaction(PRODUCER_ID, (short) 1));
    var result = new AppendResult();
    transferred.checkBatch(
        Unpooled.wrappedBuffer(createData(1).buffer()),
        0,
        false,
        BatchDigests.NONE,
        StateFixture.createLargeBudget(),
        result);
    assertEquals(AppendResult.Status.DUPLICATE, result.getStatus());
  }

  @Test
  void keepsEpochsOfConfirmedMarker() {
    applyBatch(createData(1));
    applyBatch(createMarker(2, 10));
    applyBatch(createData(2));
    applyBatch(createMarker(3, 11));
    state.confirmOffsets(2);

    state.truncateUnconfirmed();

    assertEquals(10, state.getCoordinatorEpoch(PRODUCER_ID));
    assertEquals(2, state.getProducerEpoch(PRODUCER_ID));
    assertFalse(state.hasOpenTransaction(PRODUCER_ID, (short) 2));
  }

  private void applyBatch(MemoryRecords records) {
    state.applyBatch(Unpooled.wrappedBuffer(records.buffer()), 0, BatchDigests.NONE);
  }

  private static MemoryRecords createData(int epoch) {
    return MemoryRecords.withTransactionalRecords(
        Compression.NONE, PRODUCER_ID, (short) epoch, 0, new SimpleRecord(new byte[1]));
  }

  private static MemoryRecords createMarker(int epoch, int coordinatorEpoch) {
    return MemoryRecords.withEndTransactionMarker(
        PRODUCER_ID,
        (short) epoch,
        new EndTransactionMarker(ControlRecordType.COMMIT, coordinatorEpoch));
  }
}
