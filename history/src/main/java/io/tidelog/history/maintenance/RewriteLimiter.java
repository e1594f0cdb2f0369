package io.tidelog.history.maintenance;

import io.tidelog.common.Scheduler;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.context.HistorySettings;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Bounds the rewrites that a broker's erasure jobs run at once. A single one has its own memory,
 * and several borrow theirs from the cold cache. Its state is confined to the scheduler.
 */
final class RewriteLimiter {
  static final int MAX_RUNNING_COUNT = 32;

  private record Waiter(long sizeBytes, CompletableFuture<Void> admission) {}

  private final Scheduler scheduler;
  private final long maxBytes;
  private final LongConsumer cacheReservation;
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private long runningBytes;
  private int runningCount;

  /** {@code cacheReservation} sets the bytes by which the cold cache shrinks. */
  RewriteLimiter(HistoryContext context, LongConsumer cacheReservation) {
    scheduler = context.scheduler();
    maxBytes = context.settings().getValue(HistorySettings.CACHE_COLD_BYTES) / 4 * 3;
    this.cacheReservation = cacheReservation;
  }

  /** Starts {@code rewrite} once {@code sizeBytes} are free. Any thread may call this. */
  CompletableFuture<Void> runRewrite(long sizeBytes, Supplier<CompletableFuture<Void>> rewrite) {
    var waiter = new Waiter(sizeBytes, new CompletableFuture<>());
    scheduler.execute(
        () -> {
          waiters.add(waiter);
          admitWaiters();
        });
    return waiter
        .admission()
        .thenCompose(_ -> rewrite.get())
        .whenCompleteAsync(
            (_, _) -> {
              runningCount--;
              runningBytes -= sizeBytes;
              admitWaiters();
            },
            scheduler);
  }

  private void admitWaiters() {
    while (!waiters.isEmpty()
        && runningCount < MAX_RUNNING_COUNT
        && (runningCount == 0 || runningBytes + waiters.getFirst().sizeBytes() <= maxBytes)) {
      Waiter waiter = waiters.removeFirst();
      runningCount++;
      runningBytes += waiter.sizeBytes();
      waiter.admission().complete(null);
    }
    cacheReservation.accept(runningCount > 1 ? runningBytes : 0);
  }
}
