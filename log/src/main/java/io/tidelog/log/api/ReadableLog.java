package io.tidelog.log.api;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that Fetch serves: those that a broker owns, or all of them on a reader.
 * Thread-safe.
 */
public interface ReadableLog {
  HotReader createHotReader();

  /** Returns the partition if its status is ACTIVE or PAUSED. */
  @Nullable ReadablePartition findReadablePartition(long partitionId);

  /**
   * Completes with true once the offsets of {@code partition}, if it is still ACTIVE, are known to
   * be at least as new as at this call.
   */
  CompletableFuture<Boolean> confirmOffsets(ReadablePartition partition);

  void addListener(Log.Listener listener);
}
