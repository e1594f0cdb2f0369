package io.tidelog.log;

import static io.tidelog.log.BatchIndex.BASE_OFFSET;
import static io.tidelog.log.BatchIndex.START_POSITION;

import io.tidelog.log.api.BatchRange;
import io.tidelog.log.api.HotReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.agrona.BitUtil;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** The {@link HotReader} of a broker's log. Confined to one thread, which need not be the log's. */
final class HotCacheReader implements HotReader {
  /** About what a core's share of the CPU's caches holds. */
  private static final int MAX_PREFETCH_BYTES = 2 << 20;

  private static final int MAX_PREFETCH_ENTRY_COUNT = 4096;

  private final BatchIndex index;
  private final PublishedOffsets published;
  private final List<HotSegment> pinnedSegments = new ArrayList<>();

  /** For each batch, newest first: its index in pinnedSegments, its buffer index and its size. */
  private final IntArrayList batches = new IntArrayList();

  private @Nullable HotCache lastCache;
  private long prefetchedEntryCount;
  private long changePosition;

  HotCacheReader(LogContext context) {
    index = context.batchIndex;
    published = context.publishedOffsets;
  }

  @Override
  public boolean hasChanges() {
    return published.getChangeCount() != changePosition;
  }

  @Override
  public boolean readChanges(IntConsumer consumer) {
    long startPosition = changePosition;
    skipChanges();
    return published.readChanges(startPosition, changePosition, consumer);
  }

  @Override
  public void skipChanges() {
    changePosition = published.getChangeCount();
  }

  @Override
  public long getLastStableOffset(int slot) {
    return published.getField(slot, PublishedOffsets.LAST_STABLE_OFFSET);
  }

  @Override
  public long getHighWatermark(int slot) {
    return published.getField(slot, PublishedOffsets.HIGH_WATERMARK);
  }

  @Override
  public boolean hasVersion(int slot, long version) {
    return published.getField(slot, PublishedOffsets.VERSION) == version;
  }

  @Override
  public boolean locateBatches(
      int slot,
      long version,
      long offset,
      long endOffset,
      int maxBytes,
      boolean allowOversize,
      BatchRange range) {
    HotCache cache = published.findCache(slot);
    long lastEntryId = published.getField(slot, PublishedOffsets.LAST_ENTRY_ID);
    long minOffset = published.getField(slot, PublishedOffsets.MIN_HOT_OFFSET);
    if (cache == null || !hasVersion(slot, version)) {
      range.setBounds(BatchIndex.NO_ENTRY, 0, offset);
      return true;
    }
    return offset >= minOffset
        && locateInChain(cache, lastEntryId, offset, endOffset, maxBytes, allowOversize, range);
  }

  @Override
  public long prefetchState(int slot) {
    return index.getField(published.getField(slot, PublishedOffsets.LAST_ENTRY_ID), BASE_OFFSET);
  }

  @Override
  public long prefetchNewBatches() {
    long firstId = prefetchedEntryCount;
    prefetchedEntryCount = index.getPublishedEntryCount();
    long lastId = prefetchedEntryCount - 1;
    if (lastCache == null || lastId < firstId || lastId - firstId > MAX_PREFETCH_ENTRY_COUNT) {
      return 0;
    }
    long sum = 0;
    for (long entryId = firstId; entryId <= lastId; entryId++) {
      sum += index.getField(entryId, BASE_OFFSET);
    }
    long segmentId = index.getSegmentId(lastId);
    int startIndex = index.getSegmentId(firstId) == segmentId ? index.getBufferIndex(firstId) : 0;
    int endIndex = index.getBufferIndex(lastId);
    int pinIndex =
        endIndex - startIndex <= MAX_PREFETCH_BYTES ? pinSegment(lastCache, segmentId) : -1;
    if (pinIndex >= 0) {
      // The entries may belong to the cache of a later WAL.
      ByteBuffer bytes = pinnedSegments.get(pinIndex).getBuffer().nioBuffer();
      int limit = Math.min(endIndex, bytes.limit());
      for (int position = startIndex; position < limit; position += BitUtil.CACHE_LINE_LENGTH) {
        sum += bytes.get(position);
      }
    }
    return sum;
  }

  @Override
  public boolean readBatches(
      int slot, long version, long offset, BatchRange range, BatchConsumer consumer) {
    HotCache cache = published.findCache(slot);
    return cache != null
        && offset >= published.getField(slot, PublishedOffsets.MIN_HOT_OFFSET)
        && hasVersion(slot, version)
        && readRange(cache, range, consumer);
  }

  @Override
  public void recordFetch(int slot, int sizeBytes) {
    published.addFetchedBytes(slot, sizeBytes);
  }

  @Override
  public void unpinSegments() {
    while (!pinnedSegments.isEmpty()) {
      pinnedSegments.removeLast().getBuffer().release();
    }
  }

  /** As {@link #locateBatches}, for the tail whose newest entry is {@code chainEndId}. */
  boolean locateInChain(
      HotCache cache,
      long chainEndId,
      long offset,
      long endOffset,
      int maxBytes,
      boolean allowOversize,
      BatchRange range) {
    long lastId = index.findEntry(chainEndId, BASE_OFFSET, endOffset - 1);
    long firstId = index.findEntry(lastId, BASE_OFFSET, offset);
    long startPosition = index.getField(firstId, START_POSITION);
    if (index.getEndOffset(lastId) > endOffset) {
      lastId = index.getPreviousEntryId(lastId);
    }
    if (lastId >= firstId && index.getEndPosition(lastId) - startPosition > maxBytes) {
      lastId = index.findEntry(lastId, START_POSITION, startPosition + maxBytes);
      if (lastId != firstId || !allowOversize) {
        lastId = index.getPreviousEntryId(lastId);
      }
    }
    if (lastId < firstId) {
      range.setBounds(BatchIndex.NO_ENTRY, 0, offset);
    } else {
      range.setBounds(
          lastId, (int) (index.getEndPosition(lastId) - startPosition), index.getEndOffset(lastId));
    }
    return index.getField(firstId, BASE_OFFSET) <= offset
        && cache.findById(index.getSegmentId(firstId)) != null
        && index.isIntact(firstId);
  }

  /** As {@link #readBatches}, for a range in {@code cache}. */
  boolean readRange(HotCache cache, BatchRange range, BatchConsumer consumer) {
    batches.clear();
    lastCache = cache;
    long entryId = range.getLastEntryId();
    for (int remainingBytes = range.getSizeBytes(); remainingBytes > 0; ) {
      long segmentId = index.getSegmentId(entryId);
      int bufferIndex = index.getBufferIndex(entryId);
      int sizeBytes = index.getSizeBytes(entryId);
      long previousEntryId = index.getPreviousEntryId(entryId);
      int pinIndex = index.isIntact(entryId) ? pinSegment(cache, segmentId) : -1;
      if (pinIndex < 0) {
        return false;
      }
      batches.addInt(pinIndex);
      batches.addInt(bufferIndex);
      batches.addInt(sizeBytes);
      remainingBytes -= sizeBytes;
      entryId = previousEntryId;
    }
    for (int start = batches.size() - 3; start >= 0; start -= 3) {
      consumer.acceptBatch(
          pinnedSegments.get(batches.getInt(start)),
          batches.getInt(start + 1),
          batches.getInt(start + 2));
    }
    return true;
  }

  /** Returns the segment's index in pinnedSegments, or -1 if it has been evicted. */
  private int pinSegment(HotCache cache, long segmentId) {
    HotSegment segment = cache.findById(segmentId);
    int pinIndex = pinnedSegments.lastIndexOf(segment);
    if (pinIndex >= 0 || segment == null || !segment.tryPin()) {
      return pinIndex;
    }
    pinnedSegments.add(segment);
    return pinnedSegments.size() - 1;
  }
}
