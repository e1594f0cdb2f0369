package io.tidelog.storage.history.upload;

import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.metadata.model.Wal;
import io.tidelog.storage.api.TailSlice;
import io.tidelog.storage.history.AsyncLoops;
import io.tidelog.storage.history.HistoryContext;
import io.tidelog.storage.history.HistorySettings;
import io.tidelog.storage.history.io.ObjectWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes the objects of each flush in parallel, straight from its slices, and commits them.
 * Thread-safe.
 */
public final class FlushUploader {
  private static final long DEFAULT_FLUSH_INTERVAL_MS = 30_000;

  /**
   * A flush that starts this soon after the previous one ended is part of a backlog. It uses
   * smaller objects, because one connection carries only about 55 MiB/s.
   */
  private static final long BACKLOG_IDLE_TIME_MS = 200;

  private static final int BACKLOG_OBJECT_SIZE_DIVISOR = 4;

  private final HistoryContext context;
  private final ObjectStore store;
  private final int objectBytes;
  private volatile long lastFlushEndTimeNs;
  private volatile boolean closed;

  public FlushUploader(HistoryContext context, ObjectStore store) {
    this.context = context;
    this.store = store;
    objectBytes = context.settings().get(HistorySettings.OBJECT_BYTES);
    lastFlushEndTimeNs =
        context.scheduler().getTimeNs() - TimeUnit.MILLISECONDS.toNanos(DEFAULT_FLUSH_INTERVAL_MS);
  }

  /** Implements {@link io.tidelog.storage.api.History#uploadFlush}. */
  public CompletableFuture<Long> uploadFlush(
      long walEpoch, long holderEpoch, List<TailSlice> slices) {
    long idleTimeMs =
        TimeUnit.NANOSECONDS.toMillis(context.scheduler().getTimeNs() - lastFlushEndTimeNs);
    var planner =
        new FlushPlanner(
            context,
            walEpoch,
            holderEpoch,
            Math.clamp(idleTimeMs, 1000, DEFAULT_FLUSH_INTERVAL_MS),
            idleTimeMs < BACKLOG_IDLE_TIME_MS
                ? objectBytes / BACKLOG_OBJECT_SIZE_DIVISOR
                : objectBytes);
    var writer = new ObjectWriter(context, store, "upload", () -> isHolder(walEpoch, holderEpoch));
    var version = new AtomicLong(context.view().get().version());
    return CompletableFuture.supplyAsync(() -> planner.planFlush(slices), context.executor())
        .thenCompose(
            commits ->
                AsyncLoops.forEach(
                    context.executor(),
                    commits,
                    commit ->
                        AsyncLoops.awaitAll(
                                commit.objects().stream().map(writer::writeObject).toList())
                            .thenCompose(_ -> writer.commit(commit.command()))
                            .thenAccept(version::set)))
        .thenApply(
            _ -> {
              lastFlushEndTimeNs = context.scheduler().getTimeNs();
              return version.get();
            });
  }

  public void close() {
    closed = true;
  }

  private boolean isHolder(long walEpoch, long holderEpoch) {
    Wal wal = context.view().get().wals().get(walEpoch);
    return !closed && wal != null && wal.holderEpoch() <= holderEpoch;
  }
}
