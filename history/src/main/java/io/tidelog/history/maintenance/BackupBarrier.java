package io.tidelog.history.maintenance;

import io.tidelog.history.context.AsyncLoops;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.metadata.protocol.HistoryQuery;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Waits until the controller's latest backup is at least as new as every index that one job has
 * read. No restore then needs a block that those indexes omit. Thread-safe.
 */
final class BackupBarrier {
  private static final long POLL_INTERVAL_MS = 250;
  private static final long TIMEOUT_MS = 180_000;

  /** The default interval between periodic backups. */
  private static final long MAX_REQUEST_DELAY_MS = 60_000;

  private final HistoryContext context;
  private final AtomicLong requiredVersion = new AtomicLong();
  private final AtomicLong backupVersion = new AtomicLong();

  BackupBarrier(HistoryContext context) {
    this.context = context;
  }

  void recordIndexes(HistoryQuery.Indexes indexes) {
    requiredVersion.accumulateAndGet(indexes.stateVersion(), Math::max);
    backupVersion.accumulateAndGet(indexes.backupVersion(), Math::max);
  }

  /** Requests a backup only after {@code requestDelayMs}, so that many jobs can share one. */
  CompletableFuture<Void> awaitBackup(long requestDelayMs) {
    var waitedMs = new AtomicLong();
    return AsyncLoops.repeatWhile(
        context.executor(),
        () -> {
          if (backupVersion.get() >= requiredVersion.get()) {
            return CompletableFuture.completedFuture(false);
          }
          if (waitedMs.addAndGet(POLL_INTERVAL_MS) > TIMEOUT_MS) {
            return CompletableFuture.failedFuture(
                new TimeoutException(
                    "The controller stored no backup of version=%d within %d ms"
                        .formatted(requiredVersion.get(), TIMEOUT_MS)));
          }
          boolean requestsBackup = waitedMs.get() >= Math.min(requestDelayMs, MAX_REQUEST_DELAY_MS);
          var query =
              new HistoryQuery.DescribeIndexes(
                  List.of(), requestsBackup ? requiredVersion.get() : 0);
          return context
              .awaitDelay(POLL_INTERVAL_MS)
              .thenCompose(_ -> context.controller().runQuery(query))
              .thenApply(
                  result -> {
                    backupVersion.set(result.backupVersion());
                    return true;
                  });
        });
  }
}
