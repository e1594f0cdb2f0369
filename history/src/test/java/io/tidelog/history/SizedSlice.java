package io.tidelog.history;

import io.tidelog.history.api.TailSlice;
import io.tidelog.metadata.model.AbortedTransaction;
import java.util.List;

/** Records of 1 KiB without content. They are described in batches of 32, to save time. */
record SizedSlice(
    long partitionId, long startOffset, long endOffset, long startTimeMs, long endTimeMs)
    implements TailSlice {
  static final int RECORD_SIZE_BYTES = 1024;
  private static final int BATCH_RECORD_COUNT = 32;

  @Override
  public long getPartitionId() {
    return partitionId;
  }

  @Override
  public int getLeaderEpoch() {
    return 0;
  }

  @Override
  public long getStartOffset() {
    return startOffset;
  }

  @Override
  public long getEndOffset() {
    return endOffset;
  }

  @Override
  public long getSizeBytes() {
    return (endOffset - startOffset) * RECORD_SIZE_BYTES;
  }

  @Override
  public int getBatchCount() {
    return (int) Math.ceilDiv(endOffset - startOffset, BATCH_RECORD_COUNT);
  }

  @Override
  public int getBatchSizeBytes(int batchIndex) {
    return (int) Math.min(BATCH_RECORD_COUNT, endOffset - getBatchBaseOffset(batchIndex))
        * RECORD_SIZE_BYTES;
  }

  @Override
  public long getBatchBaseOffset(int batchIndex) {
    return startOffset + (long) batchIndex * BATCH_RECORD_COUNT;
  }

  @Override
  public long getBatchMaxTimestamp(int batchIndex) {
    return startTimeMs + (endTimeMs - startTimeMs) * (batchIndex + 1) / getBatchCount();
  }

  @Override
  public void copyBatch(
      int batchIndex, int batchPosition, byte[] target, int targetIndex, int length) {
    throw new AssertionError("A sized slice has no content");
  }

  @Override
  public List<AbortedTransaction> getAbortedTransactions() {
    return List.of();
  }

  @Override
  public boolean mayHaveTransactions() {
    return false;
  }
}
