package io.tidelog.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.state.PartitionState;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Wal;
import java.util.concurrent.CompletableFuture;

/**
 * Stands in for the tails of a WAL that an operator has declared lost. Each is one batch without
 * records, as log compaction leaves them, so consumers skip its offsets and none is reused.
 */
final class LostTails implements SegmentSource {
  /** The data entries of the only segment. */
  private final ByteBuf entries = Unpooled.buffer();

  @Override
  public CompletableFuture<SegmentBatches> acquireSegment(long number, Purpose purpose) {
    var builder = new SegmentBatches.Builder();
    DataEntries.visitEntries(
        entries.copy(),
        0,
        entries.writerIndex(),
        (_, buffer, index) -> builder.addBatch(buffer, index));
    return CompletableFuture.completedFuture(builder.build());
  }

  @Override
  public boolean isInMemory(long number) {
    return true;
  }

  /** The only segment is needed until the WAL is closed. */
  @Override
  public void releaseSegments(long number) {}

  WalTail createTail(long partitionId, Tail bounds, boolean internal) {
    long endOffset =
        bounds.endOffset() == Tail.OPEN_END
            ? bounds.startOffset() + Wal.LOST_OFFSET_COUNT
            : bounds.endOffset();
    ByteBuf batch =
        RecordBatches.createEmptyBatch(bounds.startOffset(), endOffset, bounds.leaderEpoch());
    int index = entries.writerIndex();
    entries.writeZero(DataEntries.HEADER_SIZE_BYTES + batch.readableBytes());
    int batchIndex =
        DataEntries.writeEntry(entries, index, partitionId, batch, 0, batch.readableBytes());
    var tail =
        WalTail.createOpen(
            new TailKey(partitionId, bounds.leaderEpoch()),
            PartitionState.createEmpty(bounds.startOffset(), internal, Long.MAX_VALUE));
    tail.applyBatch(0, entries, batchIndex);
    tail.state.confirmOffsets(endOffset);
    return tail;
  }
}
