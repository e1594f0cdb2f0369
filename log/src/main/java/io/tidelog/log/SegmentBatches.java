package io.tidelog.log;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The batches of one segment that is in memory, in WAL order. Any thread may read them while the
 * buffer is retained.
 *
 * @param batchIndexes where each batch starts in {@code buffer}; has at least {@code batchCount}
 * @param explicitKeys by index, the tails of the batches that have no leader epoch
 * @param tailIndex sorted, for each batch its tail's hash code and then its index; or null
 */
record SegmentBatches(
    ByteBuf buffer,
    int[] batchIndexes,
    int batchCount,
    Map<Integer, TailKey> explicitKeys,
    long @Nullable [] tailIndex) {
  /** Collects batches. Later additions do not affect an earlier result. Not thread-safe. */
  static final class Builder {
    private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
    private int[] batchIndexes = new int[64];
    private int batchCount;

    /** Every call must pass the same buffer. */
    void addBatch(ByteBuf segmentBuffer, int index) {
      if (batchCount == 0) {
        buffer = segmentBuffer;
      } else if (batchCount == batchIndexes.length) {
        batchIndexes = Arrays.copyOf(batchIndexes, batchCount * 2);
      }
      batchIndexes[batchCount++] = index;
    }

    SegmentBatches build() {
      return build(Map.of());
    }

    SegmentBatches build(Map<Integer, TailKey> explicitKeys) {
      return new SegmentBatches(buffer, batchIndexes, batchCount, explicitKeys, null);
    }
  }

  SegmentBatches retainBuffer() {
    buffer.retain();
    return this;
  }

  /** Returns this segment in {@code copy}, which has the same content. */
  SegmentBatches withBuffer(ByteBuf copy) {
    return new SegmentBatches(copy, batchIndexes, batchCount, explicitKeys, tailIndex);
  }

  /** Returns this segment with a {@code tailIndex}. */
  SegmentBatches indexByTail() {
    long[] entries = new long[batchCount];
    Arrays.setAll(entries, batch -> toEntry(getKey(batchIndexes[batch]), batchIndexes[batch]));
    Arrays.sort(entries);
    return new SegmentBatches(buffer, batchIndexes, batchCount, explicitKeys, entries);
  }

  /** Returns the indexes of the tail's batches that end in (startOffset, endOffset]. */
  IntStream findBatches(TailKey key, long startOffset, long endOffset) {
    long[] entries = tailIndex;
    // No batch starts at either bound, so both searches return an insertion point.
    IntStream indexes =
        entries == null
            ? Arrays.stream(batchIndexes, 0, batchCount)
            : Arrays.stream(
                    entries,
                    ~Arrays.binarySearch(entries, toEntry(key, 0)),
                    ~Arrays.binarySearch(entries, toEntry(key, Integer.MAX_VALUE)))
                .mapToInt(entry -> (int) entry);
    return indexes.filter(
        index -> getKey(index).equals(key) && endsInRange(index, startOffset, endOffset));
  }

  private static long toEntry(TailKey key, int index) {
    return (long) key.hashCode() << Integer.SIZE | index;
  }

  /** Loads the entry and batch headers of up to {@code count} batches into the CPU's cache. */
  int prefetchHeaders(int firstBatch, int count) {
    int sum = 0;
    for (int batch = firstBatch; batch < Math.min(firstBatch + count, batchCount); batch++) {
      sum +=
          buffer.getByte(batchIndexes[batch] - DataEntries.HEADER_SIZE_BYTES)
              + buffer.getByte(
                  batchIndexes[batch] + RecordBatches.MAX_TIMESTAMP_OFFSET + Long.BYTES);
    }
    return sum;
  }

  TailKey getKey(int index) {
    return explicitKeys.isEmpty()
        ? DataEntries.getKey(buffer, index)
        : requireNonNull(explicitKeys.get(index));
  }

  boolean endsInRange(int index, long startOffset, long endOffset) {
    long batchEndOffset = RecordBatches.getEndOffset(buffer, index);
    return batchEndOffset > startOffset && batchEndOffset <= endOffset;
  }
}
