package io.tidelog.log;

import io.netty.buffer.ByteBuf;
import io.tidelog.history.api.RecordBatches;
import java.util.Arrays;

/**
 * Locates the consecutive batches of one tail in one segment that is in memory. Append-only, and
 * guarded by the log's lock once it is shared.
 */
final class BatchList {
  private final ByteBuf buffer;

  /** Two longs per batch: its end offset, then its index and size in the buffer. */
  private long[] entries;

  private int batchCount;

  BatchList(ByteBuf buffer) {
    this(buffer, new long[16], 0);
  }

  private BatchList(ByteBuf buffer, long[] entries, int batchCount) {
    this.buffer = buffer;
    this.entries = entries;
    this.batchCount = batchCount;
  }

  /** Returns a list that later additions do not affect, for another thread. */
  BatchList createSnapshot() {
    return new BatchList(buffer, entries, batchCount);
  }

  void addBatch(int index) {
    if (batchCount * 2 == entries.length) {
      entries = Arrays.copyOf(entries, entries.length * 2);
    }
    entries[batchCount * 2] = RecordBatches.getEndOffset(buffer, index);
    entries[batchCount * 2 + 1] =
        (long) index << Integer.SIZE | RecordBatches.getSizeBytes(buffer, index);
    batchCount++;
  }

  ByteBuf getBuffer() {
    return buffer;
  }

  int getBufferIndex(int batch) {
    return (int) (entries[batch * 2 + 1] >>> Integer.SIZE);
  }

  int getSizeBytes(int batch) {
    return (int) entries[batch * 2 + 1];
  }

  long getEndOffset(int batch) {
    return entries[batch * 2];
  }

  long getEndOffset() {
    return getEndOffset(batchCount - 1);
  }

  /** Returns the first batch that ends after {@code offset}, or the batch count. */
  int findBatch(long offset) {
    // Tail consumers need the newest batches, so the search widens from the end.
    int high = batchCount;
    int low = Math.max(0, high - 2);
    for (int step = 4; low > 0 && getEndOffset(low - 1) > offset; step *= 4) {
      high = low - 1;
      low = Math.max(0, low - step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getEndOffset(middle) <= offset) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Copies batches as {@link LeaderPartition#readHot} does, and returns the next offset. */
  long copyBatches(
      long offset, long endOffset, int maxBytes, boolean allowOversize, ByteBuf output) {
    long nextOffset = offset;
    int remainingBytes = maxBytes;
    for (int batch = findBatch(offset);
        batch < batchCount && getEndOffset(batch) <= endOffset;
        batch++) {
      int sizeBytes = getSizeBytes(batch);
      if (sizeBytes > remainingBytes && !(allowOversize && nextOffset == offset)) {
        break;
      }
      output.writeBytes(buffer, getBufferIndex(batch), sizeBytes);
      remainingBytes -= sizeBytes;
      nextOffset = getEndOffset(batch);
    }
    return nextOffset;
  }
}
