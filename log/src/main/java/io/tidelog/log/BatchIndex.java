package io.tidelog.log;

import io.tidelog.log.state.TailRow;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;

/// Locates the newest batches of all partitions, in one off-heap ring of fixed size. Each entry
/// links to earlier entries of its tail, so the index needs no memory per partition and segment.
///
///     long  field
///        0  baseOffset
///        1  startPosition  the size of the tail's earlier batches
///        2  location       the id of the [HotSegment], then 28 bits of index in its buffer
///        3  sizeBytes and offsetCount
///        4  the distances to the tail's previous entry and to its skip entry, or 0 for none
///
/// The log's thread adds entries and overwrites the oldest. Any thread may read an entry whose id
/// was published to it, and must then call [#isIntact] before it trusts the values.
final class BatchIndex {
  // A tail's chain in its row. Entry ids are stored plus one, so that a new row has NO_ENTRY.
  private static final int CHAIN_END_POSITION = TailRow.CHAIN;
  private static final int CHAIN_ENTRY_COUNT = TailRow.CHAIN + 1;
  private static final int CHAIN_LAST_ENTRY = TailRow.CHAIN + 2;

  /** The newest entries whose number in the chain is a multiple of 16, 256 and 4,096. */
  private static final int CHAIN_SKIP_ENTRIES = TailRow.CHAIN + 3;

  private static final int SKIP_LEVEL_COUNT = 3;

  static final long NO_ENTRY = -1;

  // The fields that ascend along a chain, and so can be searched.
  static final int BASE_OFFSET = 0;
  static final int START_POSITION = 1;
  static final int LOCATION = 2;

  private static final int SIZES = 3;
  private static final int LINKS = 4;
  private static final int FIELD_COUNT = 5;
  private static final int BUFFER_INDEX_BITS = 28;

  /** With smaller batches, the oldest cached ones are found by scanning their segment. */
  private static final int CACHE_BYTES_PER_ENTRY = 512;

  private static final int MAX_ENTRY_COUNT = 1 << 25;
  private static final int PAGE_ENTRY_COUNT = 1 << 12;
  private static final int OVERWRITE_STEP_COUNT = 64;

  /**
   * A tail consumer needs only a few steps, and a skip entry is too old to be in the CPU's cache.
   */
  private static final int UNSKIPPED_STEP_COUNT = 8;

  /** Each page is allocated when the ring first reaches it, and is the first page until then. */
  private final LongBuffer[] pages;

  private final int capacity;
  private long nextEntryId;
  private volatile long firstIntactEntryId;
  private volatile long publishedEntryCount;

  BatchIndex(long hotCacheBytes) {
    capacity =
        Integer.highestOneBit(
            (int) Math.min(hotCacheBytes / CACHE_BYTES_PER_ENTRY, MAX_ENTRY_COUNT));
    pages = new LongBuffer[Math.ceilDiv(capacity, PAGE_ENTRY_COUNT)];
    Arrays.fill(pages, allocatePage());
  }

  static long computeMaxBytes(long hotCacheBytes) {
    return hotCacheBytes / CACHE_BYTES_PER_ENTRY * FIELD_COUNT * Long.BYTES;
  }

  static long toLocation(long segmentId, int bufferIndex) {
    return segmentId << BUFFER_INDEX_BITS | bufferIndex;
  }

  static long getLastEntryId(TailRow row) {
    return row.getField(CHAIN_LAST_ENTRY) - 1;
  }

  void addEntry(TailRow row, long baseOffset, int offsetCount, long location, int sizeBytes) {
    long entryId = nextEntryId++;
    if (entryId - firstIntactEntryId == capacity) {
      firstIntactEntryId = entryId - capacity + capacity / OVERWRITE_STEP_COUNT;
      VarHandle.storeStoreFence();
    }
    long previousDistance = getDistance(entryId, getLastEntryId(row));
    long skipDistance = getDistance(entryId, linkEntry(row, entryId));
    if (entryId % PAGE_ENTRY_COUNT == 0 && entryId > 0 && entryId < capacity) {
      pages[getSlot(entryId) / PAGE_ENTRY_COUNT] = allocatePage();
    }
    LongBuffer fields = pages[getSlot(entryId) / PAGE_ENTRY_COUNT];
    int start = getSlot(entryId) % PAGE_ENTRY_COUNT * FIELD_COUNT;
    fields.put(start + BASE_OFFSET, baseOffset);
    fields.put(start + START_POSITION, row.getField(CHAIN_END_POSITION));
    fields.put(start + LOCATION, location);
    fields.put(start + SIZES, (long) sizeBytes << Integer.SIZE | offsetCount);
    fields.put(start + LINKS, previousDistance << Integer.SIZE | skipDistance);
    row.addToField(CHAIN_END_POSITION, sizeBytes);
  }

  /** Makes {@code entryId} the chain's last entry, and returns its skip entry. */
  private static long linkEntry(TailRow row, long entryId) {
    int level = Integer.numberOfTrailingZeros((int) row.getField(CHAIN_ENTRY_COUNT)) / 4;
    row.addToField(CHAIN_ENTRY_COUNT, 1);
    long skipEntryId = row.getField(CHAIN_SKIP_ENTRIES + Math.min(level, SKIP_LEVEL_COUNT - 1)) - 1;
    for (int index = 0; index < Math.min(level, SKIP_LEVEL_COUNT); index++) {
      row.setField(CHAIN_SKIP_ENTRIES + index, entryId + 1);
    }
    row.setField(CHAIN_LAST_ENTRY, entryId + 1);
    return skipEntryId;
  }

  /** Makes {@link #getPublishedEntryCount} include all entries so far. */
  void publishEntries() {
    publishedEntryCount = nextEntryId;
  }

  long getPublishedEntryCount() {
    return publishedEntryCount;
  }

  /**
   * Returns the newest entry up to {@code lastEntryId} whose {@code field} is at most {@code
   * value}, or the chain's oldest entry if there is none.
   */
  long findEntry(long lastEntryId, int field, long value) {
    long minEntryId = firstIntactEntryId;
    long entryId = lastEntryId;
    for (int stepCount = 0; getField(entryId, field) > value; stepCount++) {
      long nextId =
          stepCount < UNSKIPPED_STEP_COUNT
              ? NO_ENTRY
              : followLink(entryId, (int) getField(entryId, LINKS));
      if (nextId < minEntryId || getField(nextId, field) <= value || !isIntact(nextId)) {
        nextId = getPreviousEntryId(entryId);
      }
      if (nextId < minEntryId) {
        break;
      }
      entryId = nextId;
    }
    return entryId;
  }

  /** Returns whether all that this thread has read of this entry and of later ones is valid. */
  boolean isIntact(long entryId) {
    VarHandle.loadLoadFence();
    return entryId >= firstIntactEntryId;
  }

  long getField(long entryId, int field) {
    int slot = getSlot(entryId);
    return pages[slot / PAGE_ENTRY_COUNT].get(slot % PAGE_ENTRY_COUNT * FIELD_COUNT + field);
  }

  long getEndOffset(long entryId) {
    return getField(entryId, BASE_OFFSET) + (int) getField(entryId, SIZES);
  }

  long getEndPosition(long entryId) {
    return getField(entryId, START_POSITION) + getSizeBytes(entryId);
  }

  int getSizeBytes(long entryId) {
    return (int) (getField(entryId, SIZES) >>> Integer.SIZE);
  }

  long getSegmentId(long entryId) {
    return getField(entryId, LOCATION) >>> BUFFER_INDEX_BITS;
  }

  int getBufferIndex(long entryId) {
    return (int) getField(entryId, LOCATION) & ((1 << BUFFER_INDEX_BITS) - 1);
  }

  long getPreviousEntryId(long entryId) {
    return followLink(entryId, (int) (getField(entryId, LINKS) >>> Integer.SIZE));
  }

  private int getSlot(long entryId) {
    return (int) entryId & (capacity - 1);
  }

  private LongBuffer allocatePage() {
    return ByteBuffer.allocateDirect(
            Math.min(capacity, PAGE_ENTRY_COUNT) * FIELD_COUNT * Long.BYTES)
        .order(ByteOrder.nativeOrder())
        .asLongBuffer();
  }

  private long getDistance(long entryId, long earlierEntryId) {
    return earlierEntryId == NO_ENTRY || entryId - earlierEntryId > capacity
        ? 0
        : entryId - earlierEntryId;
  }

  private static long followLink(long entryId, int distance) {
    return distance <= 0 ? NO_ENTRY : entryId - distance;
  }
}
