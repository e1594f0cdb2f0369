package io.tidelog.history.api;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The part of the log that is in objects. Called on network threads, so no method may block or copy
 * data on the calling thread. Futures complete on any thread.
 */
public interface History {
  /**
   * Writes one flush to objects and commits it, retrying without limit. The commit raises each
   * tail's startOffset to the slice's end if it lies in the slice; otherwise the slice is obsolete.
   * Completes with the state version of the last commit, and fails only if {@code holderEpoch} has
   * been replaced, or with CorruptDataException if a recovered slice has a gap or a wrong checksum.
   * Either way the slices are no longer read. A WAL has one flush at a time.
   *
   * @param availableMs the expected time until the next flush is full; 0 if it already is
   */
  CompletableFuture<Long> uploadFlush(
      long walEpoch, long holderEpoch, List<TailSlice> slices, long availableMs);

  /**
   * Changes the rate of the running flush of {@code holderEpoch}, if any. It is otherwise spread
   * over two thirds of its availableMs.
   *
   * @param bytesPerSecond before compression; Long.MAX_VALUE for no limit
   */
  void setFlushRate(long holderEpoch, long bytesPerSecond);

  /**
   * Reads at least one batch, from the one that contains {@code offset}, and none at or after
   * {@code endOffset}. The caller knows that [offset, endOffset) is in objects or deleted. A
   * failure is retriable. The result is empty if key compaction removed every batch of the range.
   *
   * @param uploadedOffset the start of the partition's first tail; the result includes every
   *     overlapping aborted transaction whose marker is below it
   */
  CompletableFuture<ReadResult> readBatches(
      long partitionId,
      long offset,
      long endOffset,
      int maxBytes,
      long uploadedOffset,
      ColdReadClient client);

  /** Finds the first record in [startOffset, endOffset) at or after {@code timestamp}. */
  CompletableFuture<Optional<TimestampedOffset>> findOffset(
      long partitionId, long timestamp, long startOffset, long endOffset);

  /** Finds the first record with the highest timestamp in [startOffset, endOffset). */
  CompletableFuture<Optional<TimestampedOffset>> findMaxTimestamp(
      long partitionId, long startOffset, long endOffset);
}
