package io.tidelog.log;

import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.state.PartitionState;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Wal;

/**
 * Stands in for the tails of a WAL that an operator has declared lost. Each is one batch without
 * records, as log compaction leaves them, so consumers skip its offsets and none is reused.
 */
final class LostTails {
  private LostTails() {}

  static WalTail createTail(long partitionId, Tail bounds, boolean internal) {
    long endOffset =
        bounds.endOffset() == Tail.OPEN_END
            ? bounds.startOffset() + Wal.LOST_OFFSET_COUNT
            : bounds.endOffset();
    var batches =
        new BatchList(
            RecordBatches.createEmptyBatch(bounds.startOffset(), endOffset, bounds.leaderEpoch()));
    batches.addBatch(0);
    var tail =
        new WalTail(
            new TailKey(partitionId, bounds.leaderEpoch()),
            PartitionState.createEmpty(bounds.startOffset(), internal, Long.MAX_VALUE),
            WalTail.Phase.OPEN);
    tail.applyBatch(0, batches.getBuffer(), 0).batches = batches;
    tail.state.confirmOffsets(endOffset);
    return tail;
  }
}
