package io.tidelog.log;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/// What tail consumers need of each owned partition, in one cache line at the partition's slot,
/// and a ring of the slots that changed. The log's thread writes, and never waits for a reader.
///
///     long  field
///        0  version           changes with all else that a reader checks, and when the slot is freed
///        1  lastEntryId       an entry of the [BatchIndex] from which every confirmed batch is linked
///        2  highWatermark
///        3  lastStableOffset  may be below the log start offset
///        4  minHotOffset      earlier offsets must not be read from the hot cache
///        5  fetchedBytes      any thread adds to it
///
/// Slots are reused. Any thread may read fields 3 to 1, in that order, and must then verify that
/// the slot still has its partition.
final class PublishedOffsets {
  private record Page(ByteBuffer rows, @Nullable HotCache[] caches) {}

  static final int VERSION = 0;
  static final int LAST_ENTRY_ID = 1;
  static final int HIGH_WATERMARK = 2;
  static final int LAST_STABLE_OFFSET = 3;
  static final int MIN_HOT_OFFSET = 4;
  static final int RING_CAPACITY = 1 << 14;

  private static final int FETCHED_BYTES = 5;
  private static final int ROW_BYTES = 64;
  private static final int PAGE_ROW_COUNT = 512;

  /** In a cache line that only the ring's count uses. */
  private static final int COUNT_INDEX = 8;

  private static final VarHandle FIELDS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final VarHandle INTS = MethodHandles.arrayElementVarHandle(int[].class);
  private static final VarHandle LONGS = MethodHandles.arrayElementVarHandle(long[].class);

  private final int[] changedSlots = new int[RING_CAPACITY];
  private final long[] changeCount = new long[2 * COUNT_INDEX];
  private final IntArrayList freeSlots = new IntArrayList();
  private volatile Page[] pages = new Page[0];
  private int slotCount;
  private long lastVersion;

  /** Returns the slot of a partition whose batches are in {@code cache}. */
  int allocateSlot(HotCache cache) {
    if (freeSlots.isEmpty() && slotCount % PAGE_ROW_COUNT == 0) {
      Page[] grown = Arrays.copyOf(pages, pages.length + 1);
      grown[pages.length] =
          new Page(
              ByteBuffer.allocateDirect((PAGE_ROW_COUNT + 1) * ROW_BYTES).alignedSlice(ROW_BYTES),
              new HotCache[PAGE_ROW_COUNT]);
      pages = grown;
    }
    int slot = freeSlots.isEmpty() ? slotCount++ : freeSlots.popInt();
    getPage(slot).caches()[slot % PAGE_ROW_COUNT] = cache;
    setField(slot, MIN_HOT_OFFSET, 0);
    setField(slot, FETCHED_BYTES, 0);
    return slot;
  }

  void releaseSlot(int slot) {
    var _ = advanceVersion(slot);
    VarHandle.storeStoreFence();
    getPage(slot).caches()[slot % PAGE_ROW_COUNT] = null;
    freeSlots.addInt(slot);
  }

  /** Follows a confirmation. The slot must not have been released. */
  void publishOffsets(int slot, long lastEntryId, long highWatermark, long lastStableOffset) {
    setField(slot, LAST_ENTRY_ID, lastEntryId);
    setField(slot, HIGH_WATERMARK, highWatermark);
    setField(slot, LAST_STABLE_OFFSET, lastStableOffset);
    addChange(slot);
  }

  void setMinHotOffset(int slot, long offset) {
    setField(slot, MIN_HOT_OFFSET, offset);
    VarHandle.fullFence();
  }

  /** Follows the change that it announces. Returns a positive version that no slot has had. */
  long advanceVersion(int slot) {
    setField(slot, VERSION, ++lastVersion);
    addChange(slot);
    return lastVersion;
  }

  /** Thread-safe. */
  long getField(int slot, int field) {
    return (long) FIELDS.getAcquire(getPage(slot).rows(), getIndex(slot, field));
  }

  /** Thread-safe, if it precedes the read of a field. */
  @Nullable HotCache findCache(int slot) {
    HotCache cache = getPage(slot).caches()[slot % PAGE_ROW_COUNT];
    VarHandle.loadLoadFence();
    return cache;
  }

  /** Thread-safe. */
  void addFetchedBytes(int slot, long sizeBytes) {
    var _ = (long) FIELDS.getAndAdd(getPage(slot).rows(), getIndex(slot, FETCHED_BYTES), sizeBytes);
  }

  /** Returns the bytes since the previous call. Thread-safe. */
  long takeFetchedBytes(int slot) {
    // An atomic write would make a pass over idle slots wait for each cache miss.
    return getField(slot, FETCHED_BYTES) == 0
        ? 0
        : (long) FIELDS.getAndSet(getPage(slot).rows(), getIndex(slot, FETCHED_BYTES), 0L);
  }

  /** Returns the position after the ring's newest change. Thread-safe. */
  long getChangeCount() {
    return (long) LONGS.getAcquire(changeCount, COUNT_INDEX);
  }

  /**
   * Passes the slots in [startPosition, endPosition) of the ring. Returns false if some were
   * overwritten, so that any slot may have changed. Thread-safe.
   */
  boolean readChanges(long startPosition, long endPosition, IntConsumer consumer) {
    if (endPosition - startPosition >= RING_CAPACITY) {
      return false;
    }
    for (long position = startPosition; position < endPosition; position++) {
      consumer.accept(changedSlots[(int) position & (RING_CAPACITY - 1)]);
    }
    VarHandle.loadLoadFence();
    return getChangeCount() - startPosition < RING_CAPACITY;
  }

  private void addChange(int slot) {
    long count = changeCount[COUNT_INDEX];
    INTS.setRelease(changedSlots, (int) count & (RING_CAPACITY - 1), slot);
    LONGS.setRelease(changeCount, COUNT_INDEX, count + 1);
  }

  private void setField(int slot, int field, long value) {
    FIELDS.setRelease(getPage(slot).rows(), getIndex(slot, field), value);
  }

  private Page getPage(int slot) {
    return pages[slot / PAGE_ROW_COUNT];
  }

  private static int getIndex(int slot, int field) {
    return slot % PAGE_ROW_COUNT * ROW_BYTES + field * Long.BYTES;
  }
}
