package io.tidelog.link.copy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.BatchDigests;
import io.tidelog.log.state.PartitionState;
import io.tidelog.metadata.model.Topic;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class BatchScannerTest {
  private static final int MAX_BATCH_BYTES = 1000;
  private static final long HIGH_WATERMARK = 100;
  private static final short EPOCH = 0;

  @Test
  void endsBeforeAnIncompleteBatch() throws UncopyableDataException {
    ByteBuf batches = joinBatches(createBatch(0), createBatch(7));
    assertEquals(9, scanBatches(batches, 0).endOffset());
    assertEquals(2, scanBatches(batches.writerIndex(batches.writerIndex() - 1), 0).endOffset());
  }

  @Test
  void returnsTheBatchesBeforeADamagedOneAndThenRefusesIt() throws UncopyableDataException {
    ByteBuf damaged = createBatch(2);
    damaged.setByte(damaged.writerIndex() - 2, 1);
    assertEquals(2, scanBatches(joinBatches(createBatch(0), damaged), 0).endOffset());
    assertRefused("at offset 2 has an invalid checksum", damaged, 2);
  }

  @Test
  void refusesWhatTheLogCannotStore() {
    var oldFormat =
        MemoryRecords.withRecords(
            RecordBatch.MAGIC_VALUE_V1, Compression.NONE, new SimpleRecord(new byte[80]));
    assertRefused("record format 1", wrapRecords(oldFormat), 0);
    var large =
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[MAX_BATCH_BYTES]));
    assertRefused("wal.capacity.bytes allows 1000", wrapRecords(large), 0);
    assertRefused("logs have diverged", createBatch(4), 5);
    assertRefused("highWatermark is 100", createBatch(HIGH_WATERMARK - 1), 0);
  }

  @Test
  void leavesGapsForUnknownControlRecordsAndEmptyTransactionalBatches()
      throws UncopyableDataException {
    ByteBuf unknown = createMarker();
    // The low byte of the type in the record's key.
    unknown.setByte(RecordBatches.HEADER_SIZE_BYTES + 8, 99);
    ByteBuf empty = RecordBatches.createEmptyBatch(1, 5, 0);
    empty
        .setShort(RecordBatches.ATTRIBUTES_OFFSET, RecordBatches.TRANSACTIONAL_FLAG)
        .setLong(RecordBatches.PRODUCER_ID_OFFSET, 1)
        .setShort(RecordBatches.PRODUCER_EPOCH_OFFSET, EPOCH);
    BatchScanner.Result result =
        scanBatches(joinBatches(updateChecksum(unknown), updateChecksum(empty)), 0);
    assertEquals(List.of(), result.batchIndexes());
    assertEquals(5, result.endOffset());
  }

  /** An exception in the log's state would halt the broker, and then each one that recovers it. */
  @Test
  void theLogsStateAcceptsEveryBatchThatPasses() {
    var random = new SplittableRandom(1);
    var topic = new Topic(1, new UUID(1, 1), "events", 1, Map.of());
    int passedCount = 0;
    for (int round = 0; round < 1000; round++) {
      PartitionState state = PartitionState.createEmpty(topic);
      for (int count = 0; count < 50; count++) {
        ByteBuf batch = random.nextBoolean() ? createMarker() : createBatch(0);
        for (int changeCount = random.nextInt(3); changeCount > 0; changeCount--) {
          batch.setByte(
              random.nextInt(RecordBatches.LENGTH_OFFSET, batch.writerIndex()),
              random.nextBoolean() ? -1 : random.nextInt());
        }
        if (isAppended(updateChecksum(batch))) {
          passedCount++;
          state.applyBatch(
              batch,
              0,
              BatchDigests.createMirrorDigest(RecordBatches.getLeaderEpoch(batch, 0), false));
          state.confirmOffsets(random.nextLong(state.getHighWatermark(), state.getEndOffset() + 1));
        }
      }
      state.truncateUnconfirmed();
      PartitionState decoded = PartitionState.decodeState(state.encodeState());
      assertEquals(state.getSourcePosition(), decoded.getSourcePosition());
      List.of(state, decoded).forEach(PartitionState::releaseOwnerState);
    }
    assertTrue(passedCount > 20_000 && passedCount < 48_000, "passedCount=" + passedCount);
  }

  private static boolean isAppended(ByteBuf batch) {
    try {
      return !new BatchScanner()
              .scanBatches(batch, 0, Long.MAX_VALUE, MAX_BATCH_BYTES)
              .batchIndexes()
              .isEmpty()
          && !(RecordBatches.isControl(batch, 0) && BatchScanner.getRecordCount(batch, 0) == 0);
    } catch (UncopyableDataException e) {
      return false;
    }
  }

  private static void assertRefused(String expectedText, ByteBuf batches, long startOffset) {
    String message =
        assertThrows(UncopyableDataException.class, () -> scanBatches(batches, startOffset))
            .getMessage();
    assertTrue(message.contains(expectedText), message);
  }

  private static BatchScanner.Result scanBatches(ByteBuf batches, long startOffset)
      throws UncopyableDataException {
    return new BatchScanner().scanBatches(batches, startOffset, HIGH_WATERMARK, MAX_BATCH_BYTES);
  }

  /** Returns a transactional batch of two offsets. */
  private static ByteBuf createBatch(long baseOffset) {
    var record = new SimpleRecord(new byte[4]);
    return wrapRecords(
        MemoryRecords.withTransactionalRecords(
            baseOffset, Compression.NONE, 1, EPOCH, 0, 0, record, record));
  }

  private static ByteBuf createMarker() {
    return wrapRecords(
        MemoryRecords.withEndTransactionMarker(
            0, 1, EPOCH, new EndTransactionMarker(ControlRecordType.ABORT, 0)));
  }

  private static ByteBuf updateChecksum(ByteBuf batch) {
    var checksum = new CRC32C();
    checksum.update(
        batch.nioBuffer(
            RecordBatches.ATTRIBUTES_OFFSET,
            batch.writerIndex() - RecordBatches.ATTRIBUTES_OFFSET));
    return batch.setInt(RecordBatches.CHECKSUM_OFFSET, (int) checksum.getValue());
  }

  private static ByteBuf wrapRecords(MemoryRecords records) {
    return Unpooled.wrappedBuffer(records.buffer());
  }

  private static ByteBuf joinBatches(ByteBuf... batches) {
    return Unpooled.copiedBuffer(batches);
  }
}
