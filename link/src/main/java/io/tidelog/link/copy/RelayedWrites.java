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

  /** The idempotent batches without a result, oldest first. */
  private final Map<Long, List<RelayedBatch>> batchesByProducerId = new HashMap<>();

  /** The last maximal ranges of the offsets that the source has assigned to relayed batches. */
  private final TreeMap<Long, Long> endOffsetsByStart = new TreeMap<>();

  private record StoredBatch(RelayedBatch batch, long appendTimeMs) {}

  /** By base offset: the batches that the source has acknowledged, and that await their copy. */
  private final TreeMap<Long, List<StoredBatch>> expectedByOffset = new TreeMap<>();

  /** When this broker became the owner, or last failed to learn a batch's offsets. */
  private long unknownTimeNs;

  RelayedWrites(long nowNs) {
    unknownTimeNs = nowNs;
  }

  void addBatch(long producerId, RelayedBatch batch) {
    if (producerId >= 0) {
      batchesByProducerId.computeIfAbsent(producerId, _ -> new ArrayList<>(1)).add(batch);
    }
  }

  void removeBatch(long producerId, RelayedBatch batch, long baseOffset) {
    expectedByOffset.computeIfPresent(
        baseOffset,
        (_, expected) ->
            expected.removeIf(stored -> stored.batch() == batch) && expected.isEmpty()
                ? null
                : expected);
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

  void expectCopy(RelayedBatch batch, RelayResult response) {
    expectedByOffset
        .computeIfAbsent(response.baseOffset(), _ -> new ArrayList<>(1))
        .add(new StoredBatch(batch, response.logAppendTimeMs()));
  }

  /**
   * After an unclean election, the source assigns an acknowledged batch's offsets to another one.
   */
  void compareCopy(ByteBuf buffer, int index) {
    while (!expectedByOffset.isEmpty()
        && expectedByOffset.firstKey() < RecordBatches.getEndOffset(buffer, index)) {
      var expected = expectedByOffset.pollFirstEntry();
      long distance = expected.getKey() - RecordBatches.getBaseOffset(buffer, index);
      for (StoredBatch stored : expected.getValue()) {
        // A lower offset is in a gap, so the source has deleted it.
        if (distance > 0 || (distance == 0 && !hasSameHeader(stored, buffer, index))) {
          stored.batch().markAsReplaced();
        }
      }
    }
  }

  /** The source may recompress a batch, which changes its checksum. */
  private static boolean hasSameHeader(StoredBatch stored, ByteBuf buffer, int index) {
    ByteBuf relayed = stored.batch().getBatch();
    long producerId = RecordBatches.getProducerId(relayed, 0);
    long timestamp =
        stored.appendTimeMs() >= 0
            ? stored.appendTimeMs()
            : RecordBatches.getMaxTimestamp(relayed, 0);
    return producerId == RecordBatches.getProducerId(buffer, index)
        && RecordBatches.getOffsetCount(relayed, 0) == RecordBatches.getOffsetCount(buffer, index)
        && (producerId < 0
            ? timestamp == RecordBatches.getMaxTimestamp(buffer, index)
            : RecordBatches.getBaseSequence(relayed, 0)
                == RecordBatches.getBaseSequence(buffer, index));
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

  PartitionProgress.Evidence createEvidence(int verifiedEpoch, long nowNs) {
    return new PartitionProgress.Evidence(
        verifiedEpoch,
        endOffsetsByStart.isEmpty() ? -1 : endOffsetsByStart.lastKey(),
        getEndOffset(),
        TimeUnit.NANOSECONDS.toMillis(nowNs - unknownTimeNs));
  }

  private List<RelayedBatch> listBatches(ByteBuf buffer, int index) {
    return batchesByProducerId.isEmpty()
        ? List.of()
        : batchesByProducerId.getOrDefault(RecordBatches.getProducerId(buffer, index), List.of());
  }
}
