package io.tidelog.log;

import io.netty.buffer.ByteBuf;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.api.TailSlice;
import io.tidelog.metadata.model.AbortedTransaction;
import io.tidelog.wal.CorruptWalException;
import java.util.List;

/** A {@link TailSlice} over segments in memory. Immutable. */
final class SegmentSlice implements TailSlice {
  private final TailKey key;
  private final List<AbortedTransaction> abortedTransactions;
  private final ByteBuf[] buffers;
  private final int[] bufferIndexes;
  private final int[] batchSizesBytes;
  private final long sizeBytes;

  /** Selects the batches of consecutive {@code lists} that overlap [startOffset, endOffset). */
  SegmentSlice(
      TailKey key,
      List<BatchList> lists,
      long startOffset,
      long endOffset,
      List<AbortedTransaction> abortedTransactions) {
    this.key = key;
    this.abortedTransactions = abortedTransactions;
    int batchCount =
        lists.stream()
            .mapToInt(list -> list.findBatch(endOffset) - list.findBatch(startOffset))
            .sum();
    buffers = new ByteBuf[batchCount];
    bufferIndexes = new int[batchCount];
    batchSizesBytes = new int[batchCount];
    int target = 0;
    long totalBytes = 0;
    for (BatchList list : lists) {
      for (int batch = list.findBatch(startOffset), end = list.findBatch(endOffset);
          batch < end;
          batch++, target++) {
        buffers[target] = list.getBuffer();
        bufferIndexes[target] = list.getBufferIndex(batch);
        batchSizesBytes[target] = list.getSizeBytes(batch);
        totalBytes += batchSizesBytes[target];
      }
    }
    sizeBytes = totalBytes;
    if (batchCount == 0 || getStartOffset() > startOffset || getEndOffset() != endOffset) {
      throw new CorruptWalException(
          "The segments of %s do not cover startOffset=%d to endOffset=%d",
          key, startOffset, endOffset);
    }
  }

  @Override
  public long getPartitionId() {
    return key.partitionId();
  }

  @Override
  public int getLeaderEpoch() {
    return key.leaderEpoch();
  }

  @Override
  public long getStartOffset() {
    return getBatchBaseOffset(0);
  }

  @Override
  public long getEndOffset() {
    return RecordBatches.getEndOffset(
        buffers[buffers.length - 1], bufferIndexes[buffers.length - 1]);
  }

  @Override
  public long getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public int getBatchCount() {
    return buffers.length;
  }

  @Override
  public int getBatchSizeBytes(int batchIndex) {
    return batchSizesBytes[batchIndex];
  }

  @Override
  public long getBatchBaseOffset(int batchIndex) {
    return RecordBatches.getBaseOffset(buffers[batchIndex], bufferIndexes[batchIndex]);
  }

  @Override
  public long getBatchMaxTimestamp(int batchIndex) {
    return RecordBatches.getMaxTimestamp(buffers[batchIndex], bufferIndexes[batchIndex]);
  }

  @Override
  public void copyBatch(
      int batchIndex, int batchPosition, byte[] target, int targetIndex, int length) {
    buffers[batchIndex].getBytes(
        bufferIndexes[batchIndex] + batchPosition, target, targetIndex, length);
  }

  @Override
  public List<AbortedTransaction> getAbortedTransactions() {
    return abortedTransactions;
  }
}
