package io.tidelog.broker.fetch;

import io.tidelog.broker.network.Connection;
import io.tidelog.broker.network.MemoryBudget;
import io.tidelog.cloud.object.ObjectStoreException;
import io.tidelog.history.api.ReadResult;
import io.tidelog.metadata.history.CorruptDataException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A read of data that is not in the hot cache. It runs beside the session's requests, so it never
 * delays other partitions, and a later request picks up its result. Confined to the connection's
 * network loop.
 */
final class ColdRead {
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final FetchSession session;
  private final MemoryBudget memory;
  private final CompletableFuture<ReadResult> read;
  private final long limitOffset;
  private final int maxBytes;
  private final long retryTimeNs;

  /** Completes with the memory that remains charged once the read has ended. */
  private final CompletableFuture<Integer> chargedBytes;

  /** {@code reservedBytes} bounds the result, whose first batch may exceed {@code maxBytes}. */
  ColdRead(
      FetchSession session,
      Connection connection,
      CompletableFuture<ReadResult> read,
      long limitOffset,
      int maxBytes,
      int reservedBytes) {
    this.session = session;
    this.read = read;
    this.limitOffset = limitOffset;
    this.maxBytes = maxBytes;
    memory = connection.getResources().coldReadMemory();
    retryTimeNs = connection.getTimeNs() + RETRY_DELAY_NS;
    session.coldBytes += maxBytes;
    memory.addUsage(reservedBytes);
    chargedBytes =
        read.handle(
            (result, _) -> {
              int sizeBytes = result == null ? 0 : result.batches().readableBytes();
              memory.addUsage(sizeBytes - reservedBytes);
              connection.wakeUp();
              return sizeBytes;
            });
  }

  /** Returns the batches, or null while the read runs or if it failed. */
  @Nullable ReadResult getResult() {
    return read.state() == Future.State.SUCCESS ? read.resultNow() : null;
  }

  /** Returns the offset below which all batches of the result lie. */
  long getLimitOffset() {
    return limitOffset;
  }

  boolean hasFailed() {
    return read.isCompletedExceptionally();
  }

  /** Returns whether the read failed for a reason that only an operator can remove. */
  boolean hasFailedPermanently() {
    return hasFailed()
        && !read.isCancelled()
        && switch (read.exceptionNow()) {
          case ObjectStoreException error -> error.getKind() == ObjectStoreException.Kind.DENIED;
          case CorruptDataException _ -> true;
          default -> false;
        };
  }

  long getRetryTimeNs() {
    return retryTimeNs;
  }

  /** Cancels the read or releases its result. */
  void discardResult() {
    read.cancel(false);
    ReadResult result = getResult();
    if (result != null) {
      result.batches().release();
    }
    session.coldBytes -= maxBytes;
    var _ = chargedBytes.thenAccept(sizeBytes -> memory.addUsage(-sizeBytes));
  }
}
