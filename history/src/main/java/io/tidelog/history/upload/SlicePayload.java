package io.tidelog.history.upload;

import io.tidelog.history.api.TailSlice;
import io.tidelog.history.format.BlockPayload;
import io.tidelog.history.format.PendingExtent;
import io.tidelog.metadata.history.CorruptDataException;
import io.tidelog.metadata.model.AbortedTransaction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The batches [startIndex, endIndex) of a slice. */
record SlicePayload(
    TailSlice slice,
    int startIndex,
    int endIndex,
    int sizeBytes,
    Consumer<CorruptDataException> onViolation)
    implements BlockPayload {
  /**
   * Splits a slice into extents of similar size, none above {@code maxExtentBytes} but for one
   * batch.
   */
  static List<PendingExtent> splitSlice(
      TailSlice slice,
      int maxExtentBytes,
      long timeMs,
      Consumer<CorruptDataException> onViolation) {
    List<PendingExtent> extents = new ArrayList<>();
    Deque<AbortedTransaction> aborted =
        slice.getAbortedTransactions().stream()
            .sorted(Comparator.comparingLong(AbortedTransaction::markerOffset))
            .collect(Collectors.toCollection(ArrayDeque::new));
    int batchCount = slice.getBatchCount();
    long remainingBytes = slice.getSizeBytes();
    long startOffset = slice.getStartOffset();
    for (int batchIndex = 0; batchIndex < batchCount; ) {
      long targetBytes =
          Math.ceilDiv(remainingBytes, Math.max(1, Math.ceilDiv(remainingBytes, maxExtentBytes)));
      int startIndex = batchIndex;
      int sizeBytes = 0;
      long maxTimestamp = -1;
      do {
        sizeBytes += slice.getBatchSizeBytes(batchIndex);
        maxTimestamp = Math.max(maxTimestamp, slice.getBatchMaxTimestamp(batchIndex++));
      } while (batchIndex < batchCount
          && sizeBytes < targetBytes
          && sizeBytes + slice.getBatchSizeBytes(batchIndex) <= maxExtentBytes);
      long endOffset =
          batchIndex < batchCount ? slice.getBatchBaseOffset(batchIndex) : slice.getEndOffset();
      List<AbortedTransaction> contained = new ArrayList<>();
      while (!aborted.isEmpty() && aborted.getFirst().markerOffset() < endOffset) {
        contained.add(aborted.removeFirst());
      }
      extents.add(
          new PendingExtent(
              slice.getPartitionId(),
              startOffset,
              endOffset,
              maxTimestamp < 0 ? timeMs : maxTimestamp,
              contained,
              new SlicePayload(slice, startIndex, batchIndex, sizeBytes, onViolation)));
      startOffset = endOffset;
      remainingBytes -= sizeBytes;
    }
    return extents;
  }

  @Override
  public int getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public Cursor openCursor() {
    return new SliceCursor(slice, startIndex, onViolation);
  }
}
