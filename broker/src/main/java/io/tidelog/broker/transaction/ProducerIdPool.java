package io.tidelog.broker.transaction;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.common.Scheduler;
import io.tidelog.metadata.model.ProducerIdRanges;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Producer ids that this broker has reserved from the controller. The block is large, so that
 * producers can start during a controller outage. Confined to the log's scheduler.
 */
final class ProducerIdPool {
  private static final int BLOCK_SIZE = 100_000;
  private static final long MAX_BLOCK_AGE_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_REFRESH_WAIT_MS = 250;

  private final IntFunction<CompletableFuture<Long>> allocateBlock;
  private final Scheduler scheduler;
  private long nextId;
  private long endId;
  private long blockTimeNs;
  private @Nullable CompletableFuture<Void> refill;

  /** Completes with the latest refill, or MAX_REFRESH_WAIT_MS after its start. */
  private CompletableFuture<Void> boundedRefill = CompletableFuture.completedFuture(null);

  /** {@code allocateBlock} reserves a number of ids, and returns the first. */
  ProducerIdPool(IntFunction<CompletableFuture<Long>> allocateBlock, Scheduler scheduler) {
    this.allocateBlock = allocateBlock;
    this.scheduler = scheduler;
  }

  boolean isEmpty() {
    return nextId == endId;
  }

  /** Returns whether the block is from before the cluster's own {@link ProducerIdRanges range}. */
  boolean hasSharedIds() {
    return ProducerIdRanges.isShared(nextId);
  }

  /** Returns an id that no producer has had. The pool must not be empty. */
  long takeId() {
    if (endId - nextId <= BLOCK_SIZE / 2) {
      requestRefill();
    }
    return nextId++;
  }

  /**
   * Replaces an old block, unless the controller is slow. A new producer's id then exceeds those of
   * the expired producers, which tells a partition that it must start at sequence 0.
   */
  CompletableFuture<Void> refreshBlock() {
    if (scheduler.getTimeNs() - blockTimeNs > MAX_BLOCK_AGE_NS) {
      requestRefill();
    }
    return boundedRefill;
  }

  /** Requests a block. The future completes on the scheduler, or fails with a retriable error. */
  @CanIgnoreReturnValue
  CompletableFuture<Void> requestRefill() {
    if (refill == null) {
      var pending = new CompletableFuture<Void>();
      var bounded = new CompletableFuture<Void>();
      refill = pending;
      boundedRefill = bounded;
      scheduler.scheduleMs(MAX_REFRESH_WAIT_MS, () -> bounded.complete(null));
      scheduler.onCompletion(
          allocateBlock.apply(BLOCK_SIZE),
          firstId -> {
            refill = null;
            // A client without an identity may claim id 0, which must not make it that producer.
            nextId = Math.max(1, firstId);
            endId = firstId + BLOCK_SIZE;
            blockTimeNs = scheduler.getTimeNs();
            pending.complete(null);
            bounded.complete(null);
          },
          _ -> {
            refill = null;
            pending.completeExceptionally(Errors.COORDINATOR_LOAD_IN_PROGRESS.exception());
          });
    }
    return refill;
  }
}
