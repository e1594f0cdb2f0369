package io.tidelog.broker.share;

import static java.util.Objects.requireNonNull;

import io.netty.util.ReferenceCounted;
import io.tidelog.broker.network.MemoryBudget;
import io.tidelog.broker.share.DeliveryWindow.AvailableRange;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.ShareFetchResponseData.AcquiredRecords;

/**
 * The records that one fetch has acquired, within its limits. It retains their batches until {@link
 * #releaseBatches}. Guarded by the share lock.
 */
final class Acquisition {
  private static final int SCARCE_RESPONSE_BYTES = 16 << 10;

  /** How far a fetch may exceed its count to finish a batch. This bounds a window's size. */
  private static final int MAX_EXCESS_COUNT = 10_000;

  /** The acquired offsets of one partition, and the whole batches that contain them. */
  static final class PartitionRecords {
    final List<AcquiredRecords> ranges = new ArrayList<>();
    final List<StoredBatch> batches = new ArrayList<>();
    int sizeBytes;
    private boolean isolated;
  }

  private final String memberId;
  private final boolean strictCount;
  private final Map<PartitionKey, PartitionRecords> recordsByKey = new LinkedHashMap<>();
  private final int maxCount;
  private int maxBytes;
  private int maxFirstBatchBytes = Integer.MAX_VALUE;
  private long recordCount;
  private int sizeBytes;
  private boolean full;

  private final List<ReferenceCounted> retainedOwners = new ArrayList<>();

  /** Without {@code strictCount}, a fetch exceeds {@code maxCount} to finish a batch. */
  Acquisition(String memberId, int maxCount, int maxBytes, boolean strictCount) {
    this.memberId = memberId;
    this.maxCount = maxCount;
    this.maxBytes = maxBytes;
    this.strictCount = strictCount;
  }

  Map<PartitionKey, PartitionRecords> getRecordsByKey() {
    return recordsByKey;
  }

  long getRecordCount() {
    return recordCount;
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  int getAvailableBytes() {
    return Math.max(1, maxBytes - sizeBytes);
  }

  /**
   * Precedes each attempt. Keeps the response out of the last sixteenth of {@code responseMemory},
   * which is for consumers that are known to read quickly. A first batch of any size fits while
   * half of it is free.
   */
  void limitSize(MemoryBudget responseMemory) {
    long limitBytes = responseMemory.getLimitBytes();
    long usedBytes = responseMemory.getUsedBytes();
    int freeBytes =
        Math.clamp(limitBytes / 16 * 15 - usedBytes, SCARCE_RESPONSE_BYTES, Integer.MAX_VALUE);
    maxBytes = Math.min(maxBytes, freeBytes);
    maxFirstBatchBytes = usedBytes < limitBytes / 2 ? Integer.MAX_VALUE : freeBytes;
    full &= sizeBytes > 0;
  }

  /** Returns whether the latest attempt had no memory for its first batch. */
  boolean isAwaitingMemory() {
    return full && sizeBytes == 0;
  }

  boolean isFull() {
    return full || recordCount >= maxCount;
  }

  boolean admitsRange(PartitionKey key, AvailableRange range, ShareGroupPolicy policy) {
    PartitionRecords records = recordsByKey.get(key);
    return !isFull()
        && (records == null
            || !(records.isolated || policy.isolatesRedelivery(range.failureCount())));
  }

  long getExpectedEndOffset(AvailableRange range) {
    return Math.min(range.endOffset(), range.startOffset() + getCountLimit(range));
  }

  /**
   * Acquires the records of {@code range} that {@code sequence} has and that fit, and skips the
   * offsets between them. Returns the offset at which it stopped.
   */
  long acquireRange(
      PartitionKey key,
      DeliveryWindow window,
      AvailableRange range,
      StoredBatch.Sequence sequence,
      long limitOffset,
      ShareGroupPolicy policy,
      long nowNs) {
    boolean isolated = policy.isolatesRedelivery(range.failureCount());
    long excessCount = strictCount || isolated ? 0 : MAX_EXCESS_COUNT;
    long endOffset = Math.min(Math.min(range.endOffset(), limitOffset), sequence.nextOffset());
    long remainingCount = getCountLimit(range);
    long offset = range.startOffset();
    // Adjacent batches are acquired together, from this offset.
    long runOffset = offset;
    Iterator<StoredBatch> batches = sequence.batches().iterator();
    while (offset < endOffset && remainingCount > 0) {
      StoredBatch batch = batches.hasNext() ? batches.next() : null;
      long firstOffset =
          Math.min(
              endOffset,
              batch == null
                  ? endOffset
                  : batch.deliverable() ? batch.baseOffset() : batch.endOffset());
      if (firstOffset > offset) {
        acquireRun(key, window, runOffset, offset, range, policy, nowNs);
        window.skipOffsets(offset, firstOffset);
        offset = firstOffset;
        runOffset = offset;
      }
      if (batch != null && batch.deliverable() && offset < endOffset) {
        if (!tryAddBatch(key, batch, isolated)) {
          break;
        }
        long count =
            Math.min(Math.min(endOffset, batch.endOffset()) - offset, remainingCount + excessCount);
        offset += count;
        remainingCount -= count;
      }
    }
    acquireRun(key, window, runOffset, offset, range, policy, nowNs);
    return offset;
  }

  void releaseBatches() {
    retainedOwners.forEach(ReferenceCounted::release);
    retainedOwners.clear();
  }

  private long getCountLimit(AvailableRange range) {
    return Math.min(range.maxCount(), maxCount - recordCount);
  }

  private void acquireRun(
      PartitionKey key,
      DeliveryWindow window,
      long startOffset,
      long endOffset,
      AvailableRange range,
      ShareGroupPolicy policy,
      long nowNs) {
    if (startOffset == endOffset) {
      return;
    }
    window.acquireOffsets(startOffset, endOffset, memberId, nowNs + policy.getLockDurationNs());
    recordCount += endOffset - startOffset;
    short deliveryCount = (short) (range.failureCount() + 1);
    List<AcquiredRecords> ranges = requireNonNull(recordsByKey.get(key)).ranges;
    if (!ranges.isEmpty()
        && ranges.getLast().lastOffset() == startOffset - 1
        && ranges.getLast().deliveryCount() == deliveryCount) {
      ranges.getLast().setLastOffset(endOffset - 1);
    } else {
      ranges.add(
          new AcquiredRecords()
              .setFirstOffset(startOffset)
              .setLastOffset(endOffset - 1)
              .setDeliveryCount(deliveryCount));
    }
  }

  /** The first batch of a response may exceed its size limit. */
  private boolean tryAddBatch(PartitionKey key, StoredBatch batch, boolean isolated) {
    PartitionRecords records = recordsByKey.get(key);
    if (records != null && records.batches.getLast().endOffset() > batch.baseOffset()) {
      return true;
    }
    if (batch.sizeBytes() > (sizeBytes == 0 ? maxFirstBatchBytes : maxBytes - sizeBytes)) {
      full = true;
      return false;
    }
    if (records == null) {
      records = new PartitionRecords();
      recordsByKey.put(key, records);
    }
    records.batches.add(batch);
    records.sizeBytes += batch.sizeBytes();
    records.isolated = isolated;
    sizeBytes += batch.sizeBytes();
    retainOwner(batch.owner());
    return true;
  }

  @SuppressWarnings("ReferenceEquality") // A ByteBuf's equals compares its content.
  private void retainOwner(ReferenceCounted owner) {
    if (retainedOwners.isEmpty() || retainedOwners.getLast() != owner) {
      retainedOwners.add(owner.retain());
    }
  }
}
