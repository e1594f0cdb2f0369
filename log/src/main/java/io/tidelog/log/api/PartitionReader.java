package io.tidelog.log.api;

import io.tidelog.history.api.ColdReadClient;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.TimestampedOffset;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads and searches a partition's objects and tails, wherever they are. It needs neither the hot
 * cache nor the log's thread. Any thread may call it, and its futures complete on any thread.
 */
public interface PartitionReader {
  /**
   * Reads at least one batch, from a WAL or from objects, and none at or after {@code endOffset}. A
   * failure never means that the offset is out of range. Cancelling the future ends the read.
   */
  CompletableFuture<ReadResult> readCold(
      long offset, long endOffset, int maxBytes, ColdReadClient client);

  /** Reads without a memory budget. */
  default CompletableFuture<ReadResult> readCold(long offset, long endOffset, int maxBytes) {
    return readCold(offset, endOffset, maxBytes, _ -> true);
  }

  /** Finds the first record in [logStartOffset, highWatermark) at or after {@code timestamp}. */
  CompletableFuture<Optional<TimestampedOffset>> findOffset(long timestamp);

  /** Finds the first record with the highest timestamp in [logStartOffset, highWatermark). */
  CompletableFuture<Optional<TimestampedOffset>> findMaxTimestamp();
}
