package io.tidelog.broker.transaction;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.broker.control.ControllerAccess;
import io.tidelog.common.Scheduler;
import io.tidelog.metadata.protocol.BrokerCommand;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Producer ids that this broker has reserved from the controller. It keeps a block ahead, so that
 * producers can start during a controller outage. Guarded by the log's lock.
 */
final class ProducerIdPool {
  private static final int BLOCK_SIZE = 100_000;
  private static final int TIMEOUT_MS = 5000;

  private final ControllerAccess controller;
  private final Scheduler scheduler;
  private final Queue<Long> spareBlockStarts = new ArrayDeque<>();
  private long nextId;
  private long endId;
  private @Nullable CompletableFuture<Void> refill;

  ProducerIdPool(ControllerAccess controller, Scheduler scheduler) {
    this.controller = controller;
    this.scheduler = scheduler;
  }

  boolean isEmpty() {
    return nextId == endId && spareBlockStarts.isEmpty();
  }

  /** Returns an id that no producer has had. The pool must not be empty. */
  long takeId() {
    if (nextId == endId) {
      nextId = spareBlockStarts.remove();
      endId = nextId + BLOCK_SIZE;
    }
    if (spareBlockStarts.isEmpty() && endId - nextId <= BLOCK_SIZE / 2) {
      requestRefill();
    }
    return nextId++;
  }

  /** Requests a block. The future completes under the lock, or fails with a retriable error. */
  @CanIgnoreReturnValue
  CompletableFuture<Void> requestRefill() {
    if (refill == null) {
      var pending = new CompletableFuture<Void>();
      refill = pending;
      scheduler.onCompletion(
          controller.submitCommand(new BrokerCommand.AllocateProducerIds(BLOCK_SIZE), TIMEOUT_MS),
          result -> {
            refill = null;
            spareBlockStarts.add(result.value());
            pending.complete(null);
          },
          _ -> {
            refill = null;
            pending.completeExceptionally(Errors.COORDINATOR_LOAD_IN_PROGRESS.exception());
          });
    }
    return refill;
  }
}
