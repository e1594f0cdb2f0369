package io.tidelog.link.copy;

import io.netty.buffer.ByteBuf;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.link.PartitionProgress;
import io.tidelog.link.relay.RelayResult;
import io.tidelog.link.relay.RelayedBatch;
import io.tidelog.log.api.BatchDigests;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What one owner has relayed to a partition. Confined to the log's thread. */
final class RelayedWrites {
  /** The responses of different writers arrive in any order, and close the gaps between ranges. */
  private static final int MAX_RANGE_COUNT = 256;

  private static final int MAX_HEADER_COUNT = 4096;

  /** The idempotent batches without a result, oldest first. */
  private final Map<Long, List<RelayedBatch>> batchesByProducerId = new HashMap<>();

  /** The last maximal ranges of the offsets that the source has assigned to relayed batches. */
  private final TreeMap<Long, Long> endOffsetsByStart = new TreeMap<>();

  /** The source may recompress a batch, which changes its checksum. */
  private record Header(int offsetCount, long producerId, long sequenceOrTimestamp) {
    static Header readHeader(ByteBuf buffer, int index, long timestamp) {
      long producerId = RecordBatches.getProducerId(buffer, index);
      return new Header(
          RecordBatches.getOffsetCount(buffer, index),
          producerId,
          producerId < 0 ? timestamp : RecordBatches.getBaseSequence(buffer, index));
    }
  }

  /** By base offset: the batches that have been copied since the oldest one without a result. */
  private final TreeMap<Long, Header> copiedHeaders = new TreeMap<>();

  /** How many batches without a result were relayed at each end of the copy. */
  private final TreeMap<Long, Integer> batchCountsByCopyEnd = new TreeMap<>();

  /** When this broker became the owner, or last failed to learn a batch's offsets. */
  private long unknownTimeNs;

  RelayedWrites(long nowNs) {
    unknownTimeNs = nowNs;
  }

  void addBatch(long producerId, RelayedBatch batch, long copyEndOffset) {
    batchCountsByCopyEnd.merge(copyEndOffset, 1, Integer::sum);
    if (producerId >= 0) {
      batchesByProducerId.computeIfAbsent(producerId, _ -> new ArrayList<>(1)).add(batch);
    }
  }

  void removeBatch(long producerId, RelayedBatch batch, long copyEndOffset) {
    batchCountsByCopyEnd.computeIfPresent(
        copyEndOffset, (_, count) -> count == 1 ? null : count - 1);
    copiedHeaders
        .headMap(batchCountsByCopyEnd.isEmpty() ? Long.MAX_VALUE : batchCountsByCopyEnd.firstKey())
        .clear();

    List<RelayedBatch> batches = batchesByProducerId.get(producerId);
    if (batches != null && batches.remove(batch) && batches.isEmpty()) {
      batchesByProducerId.remove(producerId);
    }
  }

  /** Returns the newest batch without a result whose sequences end where this one's start. */
  @Nullable RelayedBatch findPredecessor(ByteBuf buffer, int index) {
    for (RelayedBatch candidate : listBatches(buffer, index).reversed()) {
      ByteBuf header = candidate.getBatch();
      int endSequence =
          (RecordBatches.getBaseSequence(header, 0) + RecordBatches.getOffsetCount(header, 0))
              & Integer.MAX_VALUE;
      if (endSequence == RecordBatches.getBaseSequence(buffer, index)
          && RecordBatches.getProducerEpoch(header, 0)
              == RecordBatches.getProducerEpoch(buffer, index)) {
        return candidate;
      }
    }
    return null;
  }

  /** Returns the digest of a batch without a result that has this one's base sequence, or NONE. */
  long findDigest(ByteBuf buffer, int index) {
    for (RelayedBatch candidate : listBatches(buffer, index)) {
      if (RecordBatches.getBaseSequence(candidate.getBatch(), 0)
          == RecordBatches.getBaseSequence(buffer, index)) {
        return candidate.getDigest();
      }
    }
    return BatchDigests.NONE;
  }

  void recordCopy(ByteBuf buffer, int index) {
    if (!batchCountsByCopyEnd.isEmpty()) {
      copiedHeaders.put(
          RecordBatches.getBaseOffset(buffer, index),
          Header.readHeader(buffer, index, RecordBatches.getMaxTimestamp(buffer, index)));
      if (copiedHeaders.size() > MAX_HEADER_COUNT) {
        copiedHeaders.pollFirstEntry();
      }
    }
  }

  /** Returns whether another batch has been copied to the offset in the source's response. */
  boolean hasOtherBatch(RelayedBatch batch, RelayResult response) {
    var copied = copiedHeaders.floorEntry(response.baseOffset());
    if (copied == null
        || copied.getKey() + copied.getValue().offsetCount() <= response.baseOffset()) {
      return false;
    }
    ByteBuf relayed = batch.getBatch();
    long timestamp =
        response.logAppendTimeMs() >= 0
            ? response.logAppendTimeMs()
            : RecordBatches.getMaxTimestamp(relayed, 0);
    return copied.getKey() != response.baseOffset()
        || !copied.getValue().equals(Header.readHeader(relayed, 0, timestamp));
  }

  void recordOffsets(long startOffset, long endOffset) {
    var previous = endOffsetsByStart.floorEntry(startOffset);
    long mergedStart =
        previous != null && previous.getValue() >= startOffset ? previous.getKey() : startOffset;
    var merged = endOffsetsByStart.subMap(mergedStart, true, endOffset, true);
    long mergedEnd =
        merged.isEmpty() ? endOffset : Math.max(endOffset, merged.lastEntry().getValue());
    merged.clear();
    endOffsetsByStart.put(mergedStart, mergedEnd);
    if (endOffsetsByStart.size() > MAX_RANGE_COUNT) {
      endOffsetsByStart.pollFirstEntry();
    }
  }

  void recordUnknownOffsets(long nowNs) {
    unknownTimeNs = nowNs;
  }

  /** Returns the end of the highest batch that the source has acknowledged, or -1. */
  long getEndOffset() {
    return endOffsetsByStart.isEmpty() ? -1 : endOffsetsByStart.lastEntry().getValue();
  }

  PartitionProgress.Evidence createEvidence(int verifiedEpoch, long logStartOffset, long nowNs) {
    return new PartitionProgress.Evidence(
        verifiedEpoch,
        endOffsetsByStart.isEmpty() ? -1 : endOffsetsByStart.lastKey(),
        getEndOffset(),
        TimeUnit.NANOSECONDS.toMillis(nowNs - unknownTimeNs),
        logStartOffset);
  }

  private List<RelayedBatch> listBatches(ByteBuf buffer, int index) {
    return batchesByProducerId.isEmpty()
        ? List.of()
        : batchesByProducerId.getOrDefault(RecordBatches.getProducerId(buffer, index), List.of());
  }
}
