package io.tidelog.history;

import io.netty.buffer.ByteBuf;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.api.TailSlice;
import io.tidelog.metadata.model.AbortedTransaction;
import java.util.List;

/** A slice of batches in heap buffers. */
record BatchSlice(
    long partitionId, int leaderEpoch, List<ByteBuf> batches, List<AbortedTransaction> aborted)
    implements TailSlice {
  @Override
  public long getPartitionId() {
    return partitionId;
  }

  @Override
  public int getLeaderEpoch() {
    return leaderEpoch;
  }

  @Override
  public long getStartOffset() {
    return getBatchBaseOffset(0);
  }

  @Override
  public long getEndOffset() {
    return RecordBatches.getEndOffset(batches.getLast(), 0);
  }

  @Override
  public long getSizeBytes() {
    return batches.stream().mapToLong(ByteBuf::readableBytes).sum();
  }

  @Override
  public int getBatchCount() {
    return batches.size();
  }

  @Override
  public int getBatchSizeBytes(int batchIndex) {
    return batches.get(batchIndex).readableBytes();
  }

  @Override
  public long getBatchBaseOffset(int batchIndex) {
    return RecordBatches.getBaseOffset(batches.get(batchIndex), 0);
  }

  @Override
  public long getBatchMaxTimestamp(int batchIndex) {
    return RecordBatches.getMaxTimestamp(batches.get(batchIndex), 0);
  }

  @Override
  public void copyBatch(
      int batchIndex, int batchPosition, byte[] target, int targetIndex, int length) {
    batches.get(batchIndex).getBytes(batchPosition, target, targetIndex, length);
  }

  @Override
  public List<AbortedTransaction> getAbortedTransactions() {
    return aborted.stream()
        .filter(
            transaction ->
                transaction.markerOffset() >= getStartOffset()
                    && transaction.markerOffset() < getEndOffset())
        .toList();
  }
}
