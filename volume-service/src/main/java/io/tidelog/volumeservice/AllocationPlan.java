package io.tidelog.volumeservice;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Selects the ranges of one sparse file to allocate ahead of its sequential writers. A write that
 * fills a hole locks the whole file, so the markers and frames of a busy WAL would queue behind
 * each other (journal/decisions/slowest-requests.md). A volume that is hardly written stays sparse.
 * Thread-safe.
 */
final class AllocationPlan {
  record Range(long position, long sizeBytes) {}

  static final int CHUNK_BYTES = 32 << 20;

  private final long capacityBytes;
  private final BitSet allocatedChunks = new BitSet();
  private long writtenBytes;

  AllocationPlan(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns the chunk to allocate after this write, if any. Each chunk is returned once. */
  synchronized @Nullable Range recordWrite(long position, int sizeBytes) {
    writtenBytes += sizeBytes;
    if (writtenBytes < CHUNK_BYTES) {
      return null;
    }
    long endPosition = position + sizeBytes;
    int chunkIndex = allocatedChunks.nextClearBit(Math.toIntExact(endPosition / CHUNK_BYTES));
    long chunkPosition = (long) chunkIndex * CHUNK_BYTES;
    if (chunkPosition >= Math.min(endPosition + CHUNK_BYTES / 2, capacityBytes)) {
      return null;
    }
    allocatedChunks.set(chunkIndex);
    return new Range(chunkPosition, Math.min(CHUNK_BYTES, capacityBytes - chunkPosition));
  }
}
