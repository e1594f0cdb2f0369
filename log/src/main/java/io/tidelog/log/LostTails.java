package io.tidelog.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.BatchDigests;
import io.tidelog.log.state.KeyedRecords;
import io.tidelog.log.state.PartitionState;
import io.tidelog.metadata.model.LostRange;
import io.tidelog.metadata.model.OpenTransaction;
import io.tidelog.metadata.model.Tail;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the tails of a WAL that an operator has declared lost, as {@link LostRange} describes.
 * The batches have no leader epoch, since a consumer that last read the lost epoch is told of a
 * truncation.
 */
final class LostTails implements SegmentSource {
  /** The data entries of the only segment. */
  private final ByteBuf entries = Unpooled.buffer();

  private final Map<Integer, TailKey> keysByIndex = new HashMap<>();

  @Override
  public CompletableFuture<SegmentBatches> acquireForRead(SegmentRun run) {
    return acquireForUpload(run.segmentNumber());
  }

  @Override
  public CompletableFuture<SegmentBatches> acquireForUpload(long number) {
    var builder = new SegmentBatches.Builder();
    DataEntries.visitEntries(
        entries.copy(),
        0,
        entries.writerIndex(),
        (_, buffer, index, _) -> builder.addBatch(buffer, index));
    return CompletableFuture.completedFuture(builder.build(Map.copyOf(keysByIndex)));
  }

  @Override
  public boolean isInMemory(long number) {
    return true;
  }

  /** The only segment is needed until the WAL is closed. */
  @Override
  public void releaseSegments(long number) {}

  WalTail createTail(
      long partitionId, Tail bounds, long endOffset, @Nullable KeyedRecords keyedRecords) {
    List<OpenTransaction> transactions = bounds.listTransactionsToAbort();
    var tail =
        WalTail.createOpen(
            new TailKey(partitionId, bounds.leaderEpoch()),
            PartitionState.createAfterLoss(bounds.startOffset(), keyedRecords, transactions));
    for (OpenTransaction open : transactions) {
      // The offset of a transaction that may have aborted would make its group skip records.
      boolean committed = open.committedIfLost() && keyedRecords == null;
      appendBatch(tail, createMarker(open, committed, tail.state.getEndOffset()));
    }
    if (tail.state.getEndOffset() < endOffset) {
      appendBatch(
          tail,
          RecordBatches.createEmptyBatch(
              tail.state.getEndOffset(), endOffset, RecordBatch.NO_PARTITION_LEADER_EPOCH));
    }
    tail.state.confirmOffsets(endOffset);
    return tail;
  }

  private void appendBatch(WalTail tail, ByteBuf batch) {
    int index = entries.writerIndex();
    entries.writeZero(DataEntries.HEADER_SIZE_BYTES + batch.readableBytes());
    int batchIndex =
        DataEntries.writeEntry(
            entries,
            index,
            BatchDigests.NONE,
            tail.key.partitionId(),
            batch,
            0,
            batch.readableBytes());
    keysByIndex.put(batchIndex, tail.key);
    tail.applyBatch(0, entries, batchIndex, BatchDigests.NONE);
  }

  static ByteBuf createMarker(OpenTransaction open, boolean committed, long offset) {
    return Unpooled.wrappedBuffer(
        MemoryRecords.withEndTransactionMarker(
                offset,
                RecordBatch.NO_TIMESTAMP,
                RecordBatch.NO_PARTITION_LEADER_EPOCH,
                open.producerId(),
                open.producerEpoch(),
                new EndTransactionMarker(
                    committed ? ControlRecordType.COMMIT : ControlRecordType.ABORT, -1))
            .buffer());
  }
}
