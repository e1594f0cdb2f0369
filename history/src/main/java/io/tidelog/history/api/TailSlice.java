package io.tidelog.history.api;

import io.tidelog.metadata.model.AbortedTransaction;
import java.util.List;

/**
 * Consecutive confirmed batches of one tail, in memory. Immutable and readable from any thread
 * until its upload completes.
 */
public interface TailSlice {
  long getPartitionId();

  int getLeaderEpoch();

  long getStartOffset();

  long getEndOffset();

  long getSizeBytes();

  int getBatchCount();

  int getBatchSizeBytes(int batchIndex);

  long getBatchBaseOffset(int batchIndex);

  long getBatchMaxTimestamp(int batchIndex);

  /** Copies {@code length} bytes of a batch, from {@code batchPosition} within it. */
  void copyBatch(int batchIndex, int batchPosition, byte[] target, int targetIndex, int length);

  /** Returns the aborted transactions whose marker is in this slice. */
  List<AbortedTransaction> getAbortedTransactions();

  /** Returns false only if no batch is transactional, which saves reading their headers. */
  default boolean mayHaveTransactions() {
    return true;
  }
}
