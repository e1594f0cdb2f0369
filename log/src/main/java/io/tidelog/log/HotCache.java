package io.tidelog.log;

import static io.tidelog.common.Invariants.checkState;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * The newest segments of one WAL in off-heap memory, exactly as they are on the volume. It evicts
 * the oldest first, and reuses a segment's memory once no write, upload or reader retains it. Those
 * pinned segments, and the caches of the broker's earlier WALs, count against the same budget.
 *
 * <p>Confined to the log's thread, except where a method says otherwise.
 */
final class HotCache {
  /** More than the segments that can be unconfirmed, which are cached beyond the budget. */
  private static final int SPARE_SLOT_COUNT = 8;

  private final LogContext context;
  private final int segmentSizeBytes;
  private final long budgetBytes;
  private final long maxPinnedBytes;
  private final TreeMap<Long, HotSegment> segmentsByNumber = new TreeMap<>();
  private final AtomicReferenceArray<@Nullable HotSegment> segmentsBySlot;
  private final List<ByteBuf> pinnedBuffers = new ArrayList<>();
  private long nextSegmentId;
  private long cachedBytes;
  private long pinnedBytes;

  /** The start of the newer half of the segments. */
  private volatile long firstRecentId;

  private @Nullable ByteBuf spareBuffer;
  private boolean allocatingSpare;
  private boolean stopped;

  /** Of a stopped cache. At Long.MAX_VALUE, it may get no further call. */
  private long firstNeededNumber;

  HotCache(LogContext context, int segmentSizeBytes, int maxEntrySizeBytes) {
    this.context = context;
    this.segmentSizeBytes = segmentSizeBytes;
    budgetBytes = Math.max(2L * segmentSizeBytes, context.hotCacheBytes);
    // A flush pins at most half of the budget and one more entry, so only readers reach this.
    maxPinnedBytes = budgetBytes * 3 / 4 + 2L * maxEntrySizeBytes;
    segmentsBySlot =
        new AtomicReferenceArray<>(
            BitUtil.findNextPositivePowerOfTwo(
                (int) (budgetBytes / segmentSizeBytes) + SPARE_SLOT_COUNT));
    allocateSpare();
  }

  /**
   * Obtains the memory for {@link #openSegment}, and returns false if there is none. While the
   * process lacks memory, the cache reuses its oldest segment instead of growing.
   */
  boolean tryReserveSegment(int sizeBytes, long firstUnconfirmedNumber) {
    evictSegments(sizeBytes, firstUnconfirmedNumber);
    if (hasSpare(sizeBytes)) {
      return true;
    }
    freeSpare();
    try {
      spareBuffer = allocateBuffer(sizeBytes);
    } catch (OutOfMemoryError _) {
      long remainingBytes = cachedBytes - sizeBytes;
      while (cachedBytes > remainingBytes && canEvict(firstUnconfirmedNumber)) {
        evictOldestSegment();
      }
    }
    return hasSpare(sizeBytes);
  }

  /** Adds a segment of {@code sizeBytes}. Those from {@code firstUnconfirmedNumber} stay cached. */
  HotSegment openSegment(long number, int sizeBytes, long firstUnconfirmedNumber) {
    checkState(
        tryReserveSegment(sizeBytes, firstUnconfirmedNumber),
        "No memory is reserved for a segment of sizeBytes=%d",
        sizeBytes);
    ByteBuf buffer = requireNonNull(spareBuffer);
    spareBuffer = null;
    var segment = new HotSegment(this, nextSegmentId++, number, buffer);
    segmentsByNumber.put(number, segment);
    segmentsBySlot.set(getSlot(segment.id), segment);
    firstRecentId = nextSegmentId - Math.max(2, segmentsByNumber.size() / 2);
    cachedBytes += sizeBytes;
    context.addSegmentBytes(sizeBytes);
    if (!needsEviction(segmentSizeBytes)
        || segmentsByNumber.firstEntry().getValue().getBuffer().refCnt() > 1) {
      allocateSpare();
    }
    return segment;
  }

  /** Makes room for {@code sizeBytes}, and for what flushes have borrowed. */
  void evictSegments(int sizeBytes, long firstUnconfirmedNumber) {
    if (stopped) {
      return;
    }
    reclaimBuffers();
    while (canEvict(firstUnconfirmedNumber) && needsEviction(sizeBytes)) {
      evictOldestSegment();
    }
    evictStoppedCaches(sizeBytes);
  }

  @Nullable HotSegment findByNumber(long number) {
    return segmentsByNumber.get(number);
  }

  /** Any thread may call this. */
  @Nullable HotSegment findById(long id) {
    HotSegment segment = segmentsBySlot.get(getSlot(id));
    return segment != null && segment.id == id ? segment : null;
  }

  /** Any thread may call this. */
  long getFirstRecentId() {
    return firstRecentId;
  }

  /** Returns whether appends must wait until readers release evicted segments. */
  boolean isExhausted() {
    return pinnedBytes > maxPinnedBytes;
  }

  /** Returns an offset below which {@link HotCacheReader} finds no batch of a tail. */
  long getFirstCachedOffset(long lastEntryId) {
    BatchIndex index = context.batchIndex;
    if (!index.isIntact(lastEntryId)) {
      return Long.MAX_VALUE;
    }
    long firstLocation = BatchIndex.toLocation(nextSegmentId - segmentsByNumber.size(), 0);
    long entryId = index.findEntry(lastEntryId, BatchIndex.LOCATION, firstLocation);
    return index.getField(entryId, BatchIndex.LOCATION) < firstLocation
        ? index.getEndOffset(entryId)
        : index.getField(entryId, BatchIndex.BASE_OFFSET);
  }

  /** Frees the segments below {@code number}, of a WAL that gets no more. */
  void releaseSegments(long number) {
    stopped = true;
    firstNeededNumber = number;
    while (!segmentsByNumber.isEmpty() && segmentsByNumber.firstKey() < number) {
      evictOldestSegment();
    }
    if (segmentsByNumber.isEmpty()) {
      context.stoppedCaches.remove(this);
    } else {
      context.stoppedCaches.add(this);
    }
    reclaimBuffers();
    freeSpare();
  }

  /** Reuses or frees the evicted segments that are no longer pinned. */
  void reclaimBuffers() {
    for (var buffers = pinnedBuffers.iterator(); buffers.hasNext(); ) {
      ByteBuf buffer = buffers.next();
      if (firstNeededNumber == Long.MAX_VALUE || buffer.refCnt() == 1) {
        buffers.remove();
        pinnedBytes -= buffer.capacity();
        context.addSegmentBytes(-buffer.capacity());
        offerSpare(buffer);
      }
    }
  }

  /**
   * Tail consumers keep two segments, and a quarter of the budget unless earlier WALs already
   * exceed the budget by that much. One pinned segment does not count: a response on another thread
   * pins many for a moment, and evicting all of them would free nothing.
   */
  private boolean needsEviction(int additionalBytes) {
    long earlierWalBytes = context.getSegmentBytes() - cachedBytes - pinnedBytes;
    long guaranteedBytes = budgetBytes / 4 - Math.max(0, earlierWalBytes - budgetBytes);
    return context.getSegmentBytes() - Math.min(pinnedBytes, segmentSizeBytes) + additionalBytes
            > budgetBytes
        && cachedBytes + additionalBytes > Math.max(2L * segmentSizeBytes, guaranteedBytes);
  }

  /**
   * A WAL usually stops because its volume failed, so its cache may be the only readable copy. It
   * is evicted only at a hard limit, starting with the WALs whose upload needs their volume anyway.
   */
  private void evictStoppedCaches(int additionalBytes) {
    while (context.getOffHeapSegmentBytes() + additionalBytes > budgetBytes * 3 / 2) {
      HotCache cache =
          context.stoppedCaches.stream()
              .filter(HotCache::hasUnpinnedSegment)
              .max(
                  Comparator.<HotCache, Boolean>comparing(
                          other -> other.segmentsByNumber.firstKey() > other.firstNeededNumber)
                      .thenComparingLong(other -> other.cachedBytes))
              .orElse(null);
      if (cache == null) {
        return;
      }
      cache.evictOldestSegment();
    }
  }

  private boolean canEvict(long firstUnconfirmedNumber) {
    return !segmentsByNumber.isEmpty() && segmentsByNumber.firstKey() < firstUnconfirmedNumber;
  }

  private boolean hasSpare(int sizeBytes) {
    return spareBuffer != null && spareBuffer.capacity() == sizeBytes;
  }

  private void freeSpare() {
    if (spareBuffer != null) {
      spareBuffer.release();
      spareBuffer = null;
    }
  }

  private boolean hasUnpinnedSegment() {
    return segmentsByNumber.values().stream()
        .anyMatch(segment -> segment.getBuffer().refCnt() == 1);
  }

  private void evictOldestSegment() {
    HotSegment segment = segmentsByNumber.pollFirstEntry().getValue();
    segment.markAsEvicted();
    segmentsBySlot.set(getSlot(segment.id), null);
    cachedBytes -= segment.getBuffer().capacity();
    pinnedBytes += segment.getBuffer().capacity();
    pinnedBuffers.add(segment.getBuffer());
    reclaimBuffers();
  }

  private int getSlot(long segmentId) {
    return (int) segmentId & (segmentsBySlot.length() - 1);
  }

  // The page faults of new memory take milliseconds, so the worker causes them ahead of time.
  private void allocateSpare() {
    if (!allocatingSpare && spareBuffer == null) {
      allocatingSpare = true;
      context.scheduler.onCompletion(
          CompletableFuture.supplyAsync(
              () -> allocateBuffer(segmentSizeBytes).setZero(0, segmentSizeBytes),
              context.dependencies.worker()),
          buffer -> {
            allocatingSpare = false;
            offerSpare(buffer);
          },
          error -> {
            allocatingSpare = false;
            if (!(error instanceof OutOfMemoryError)) {
              throw new IllegalStateException(
                  "Cannot allocate segmentSizeBytes=" + segmentSizeBytes + " for the hot cache",
                  error);
            }
          });
    }
  }

  private void offerSpare(ByteBuf buffer) {
    if (spareBuffer == null && !stopped && buffer.capacity() == segmentSizeBytes) {
      spareBuffer = buffer;
    } else {
      context.freeBuffer(buffer);
    }
  }

  private ByteBuf allocateBuffer(int sizeBytes) {
    return context.dependencies.allocateSegment().apply(sizeBytes).writerIndex(sizeBytes);
  }
}
