package io.tidelog.link.copy;

import io.netty.buffer.ByteBuf;
import io.netty.util.ReferenceCounted;
import org.agrona.collections.IntArrayList;

/**
 * The source's offsets [startOffset, endOffset) of one partition. Those without a batch are gaps.
 *
 * @param batchIndexes where the valid batches start in {@code batches}
 * @param endEpoch a leader epoch that the source ends at {@code endOffset} or later
 * @param sourceStartOffset the copy's log will start there, so the gaps below it may have had any
 *     records
 * @param reachesEnd whether the source had no later batch
 * @param tombstoneRetentionMs what the source has just reported, or else Long.MAX_VALUE
 * @param memory holds {@code batches}. The receiver releases it
 */
record Chunk(
    CopyTask task,
    long startOffset,
    long endOffset,
    ByteBuf batches,
    IntArrayList batchIndexes,
    int endEpoch,
    long sourceStartOffset,
    boolean reachesEnd,
    long receiveTimeNs,
    long tombstoneRetentionMs,
    ReferenceCounted memory) {
  /** Returns whether the copy keeps no earlier record, which a missed tombstone could delete. */
  boolean startsLog() {
    return startOffset <= sourceStartOffset;
  }
}
