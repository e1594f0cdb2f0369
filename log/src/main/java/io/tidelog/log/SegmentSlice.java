package io.tidelog.log;

import io.netty.buffer.ByteBuf;
import io.tidelog.common.NativeMemory;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.api.TailSlice;
import io.tidelog.metadata.model.AbortedTransaction;
import io.tidelog.wal.CorruptWalException;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/** A {@link TailSlice} over segments in memory. Immutable. */
final class SegmentSlice implements TailSlice {
  /** Collects one tail's batches in offset order. One thread uses it at a time. */
  static final class Builder {
    private final TailKey key;
    private final long startOffset;
    private final long endOffset;
    private final List<AbortedTransaction> abortedTransactions;
    private final List<ByteBuf> buffers = new ArrayList<>();
    private final IntArrayList bufferIndexes = new IntArrayList();
    private final IntArrayList batchSizesBytes = new IntArrayList();
    private long sizeBytes;
    private final LongArrayList maxTimestamps = new LongArrayList();
    private boolean hasTransactions;

    Builder(
        TailKey key,
        long startOffset,
        long endOffset,
        List<AbortedTransaction> abortedTransactions) {
      this.key = key;
      this.startOffset = startOffset;
      this.endOffset = endOffset;
      this.abortedTransactions = abortedTransactions;
    }

    TailKey getKey() {
      return key;
    }

    void addIfInRange(SegmentBatches segment, int index) {
      if (segment.endsInRange(index, startOffset, endOffset)) {
        int batchSizeBytes = RecordBatches.getSizeBytes(segment.buffer(), index);
        buffers.add(segment.buffer());
        bufferIndexes.addInt(index);
        batchSizesBytes.addInt(batchSizeBytes);
        sizeBytes += batchSizeBytes;
        maxTimestamps.addLong(RecordBatches.getMaxTimestamp(segment.buffer(), index));
        hasTransactions |= RecordBatches.isTransactional(segment.buffer(), index);
      }
    }

    TailSlice build() {
      var slice = new SegmentSlice(this);
      if (buffers.isEmpty()
          || slice.getStartOffset() > startOffset
          || slice.getEndOffset() != endOffset) {
        throw new CorruptWalException(
            "The segments of %s do not cover startOffset=%d to endOffset=%d",
            key, startOffset, endOffset);
      }
      return slice;
    }
  }

  private static final int PREFETCH_COUNT = 16;
  private static final int CACHE_LINE_BYTES = 64;

  /** The CPU's own prefetcher follows a longer copy. */
  private static final int MAX_PREFETCH_BYTES = 1536;

  private final TailKey key;
  private final List<AbortedTransaction> abortedTransactions;
  private final List<ByteBuf> buffers;
  private final IntArrayList bufferIndexes;
  private final IntArrayList batchSizesBytes;
  private final long sizeBytes;
  private final LongArrayList maxTimestamps;
  private final boolean hasTransactions;

  @SuppressWarnings("UnusedVariable") // See Log.prefetchPartitions.
  private int prefetchResult;

  private SegmentSlice(Builder builder) {
    key = builder.key;
    abortedTransactions = builder.abortedTransactions;
    buffers = builder.buffers;
    bufferIndexes = builder.bufferIndexes;
    batchSizesBytes = builder.batchSizesBytes;
    sizeBytes = builder.sizeBytes;
    maxTimestamps = builder.maxTimestamps;
    hasTransactions = builder.hasTransactions;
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
    return RecordBatches.getEndOffset(buffers.getLast(), bufferIndexes.getLast());
  }

  @Override
  public long getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public int getBatchCount() {
    return buffers.size();
  }

  @Override
  public int getBatchSizeBytes(int batchIndex) {
    return batchSizesBytes.getInt(batchIndex);
  }

  @Override
  public long getBatchBaseOffset(int batchIndex) {
    return RecordBatches.getBaseOffset(buffers.get(batchIndex), bufferIndexes.getInt(batchIndex));
  }

  @Override
  public long getBatchMaxTimestamp(int batchIndex) {
    return maxTimestamps.getLong(batchIndex);
  }

  @Override
  public void copyBatch(
      int batchIndex, int batchPosition, byte[] target, int targetIndex, int length) {
    if (batchIndex % PREFETCH_COUNT == 0 && batchPosition == 0) {
      prefetchBatches(batchIndex);
    }
    buffers
        .get(batchIndex)
        .getBytes(bufferIndexes.getInt(batchIndex) + batchPosition, target, targetIndex, length);
  }

  @Override
  public List<AbortedTransaction> getAbortedTransactions() {
    return abortedTransactions;
  }

  @Override
  public boolean mayHaveTransactions() {
    return hasTransactions;
  }

  /**
   * Each batch is on another page. Loading one line of each batch in turn overlaps their misses,
   * which a pass over one batch after another does not (journal/decisions/upload-pacing.md).
   */
  private void prefetchBatches(int startIndex) {
    int count = Math.min(PREFETCH_COUNT, buffers.size() - startIndex);
    var addresses = new long[PREFETCH_COUNT];
    var lastPositions = new int[PREFETCH_COUNT];
    int maxPosition = 0;
    for (int batch = 0; batch < count; batch++) {
      ByteBuf buffer = buffers.get(startIndex + batch);
      if (!buffer.hasMemoryAddress()) {
        return;
      }
      int index = bufferIndexes.getInt(startIndex + batch);
      addresses[batch] = buffer.memoryAddress() + index;
      lastPositions[batch] =
          Math.clamp(
              batchSizesBytes.getInt(startIndex + batch) - 1L,
              0,
              Math.min(MAX_PREFETCH_BYTES, buffer.capacity() - index - 1));
      maxPosition = Math.max(maxPosition, lastPositions[batch]);
    }
    int sum = 0;
    for (int position = 0;
        position < maxPosition + CACHE_LINE_BYTES;
        position += CACHE_LINE_BYTES) {
      for (int batch = 0; batch < count; batch++) {
        sum += NativeMemory.getByte(addresses[batch] + Math.min(position, lastPositions[batch]));
      }
    }
    prefetchResult = sum;
  }
}
