package io.tidelog.broker.fetch;

import io.tidelog.broker.network.MemoryBudget;
import io.tidelog.history.api.ReadResult;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A read of data that is not in the hot cache. It runs beside the session's requests, so it never
 * delays other partitions, and a later request picks up its result. Guarded by the log's lock.
 */
final class ColdRead {
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final Logger LOGGER = LoggerFactory.getLogger(ColdRead.class);

  private final FetchEntry entry;
  private final MemoryBudget memory;
  private int reservedBytes;
  private @Nullable ReadResult result;
  private boolean completed;
  private boolean discarded;
  private long completionTimeNs;

  /** Reserves {@code maxBytes} of {@code memory} until the result is discarded. */
  ColdRead(
      FetchEntry entry,
      MemoryBudget memory,
      Object lock,
      CompletableFuture<ReadResult> read,
      int maxBytes) {
    this.entry = entry;
    this.memory = memory;
    setReservedBytes(maxBytes);
    var _ =
        read.whenComplete(
            (value, error) -> {
              synchronized (lock) {
                onCompletion(value, error);
              }
            });
  }

  /** Returns the batches, or null while the read runs or if it failed or found none. */
  @Nullable ReadResult getResult() {
    return result;
  }

  boolean hasFailed() {
    return completed && result == null;
  }

  long getRetryTimeNs() {
    return completionTimeNs + RETRY_DELAY_NS;
  }

  void discardResult() {
    discarded = true;
    if (result != null) {
      result.batches().release();
      result = null;
    }
    if (completed) {
      setReservedBytes(0);
    }
  }

  private void onCompletion(@Nullable ReadResult value, @Nullable Throwable error) {
    completed = true;
    completionTimeNs = System.nanoTime();
    if (value == null) {
      LOGGER.debug(
          "A cold read of partitionId={} failed and will be retried", entry.partitionId, error);
    } else if (discarded || !value.batches().isReadable()) {
      value.batches().release();
    } else {
      result = value;
    }
    setReservedBytes(result == null ? 0 : result.batches().readableBytes());
    entry.session.signalChange();
  }

  private void setReservedBytes(int sizeBytes) {
    memory.addUsage(sizeBytes - reservedBytes);
    entry.session.coldBytes += sizeBytes - reservedBytes;
    reservedBytes = sizeBytes;
  }
}
