package io.tidelog.history.upload;

import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.common.Completions;
import io.tidelog.history.AsyncLoops;
import io.tidelog.history.HistoryContext;
import io.tidelog.history.HistorySettings;
import io.tidelog.history.api.TailSlice;
import io.tidelog.history.io.ObjectWriter;
import io.tidelog.metadata.model.Wal;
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

  /** One connection carries about 55 MiB/s, and an object should take half a flush interval. */
  private static final long OBJECT_BYTES_PER_INTERVAL_MS = (55 << 20) / 1000 / 2;

  private final HistoryContext context;
  private final ObjectStore store;
  private final int objectBytes;
  private volatile long lastFlushStartTimeNs;
  private volatile boolean closed;

  public FlushUploader(HistoryContext context, ObjectStore store) {
    this.context = context;
    this.store = store;
    objectBytes = context.settings().getValue(HistorySettings.OBJECT_BYTES);
    lastFlushStartTimeNs =
        context.scheduler().getTimeNs() - TimeUnit.MILLISECONDS.toNanos(DEFAULT_FLUSH_INTERVAL_MS);
  }

  /** Implements {@link io.tidelog.history.api.History#uploadFlush}. */
  public CompletableFuture<Long> uploadFlush(
      long walEpoch, long holderEpoch, List<TailSlice> slices) {
    long nowNs = context.scheduler().getTimeNs();
    long intervalMs =
        Math.clamp(
            TimeUnit.NANOSECONDS.toMillis(nowNs - lastFlushStartTimeNs),
            1000,
            DEFAULT_FLUSH_INTERVAL_MS);
    lastFlushStartTimeNs = nowNs;
    var planner =
        new FlushPlanner(
            context,
            walEpoch,
            holderEpoch,
            intervalMs,
            (int) Math.min(objectBytes, intervalMs * OBJECT_BYTES_PER_INTERVAL_MS));
    var writer = new ObjectWriter(context, store, "upload", () -> isHolder(walEpoch, holderEpoch));
    var version = new AtomicLong(context.view().get().version());
    return CompletableFuture.supplyAsync(() -> planner.planFlush(slices), context.executor())
        .thenCompose(
            commits ->
                AsyncLoops.runForEach(
                    context.executor(),
                    commits,
                    commit ->
                        Completions.awaitAll(
                                commit.objects().stream().map(writer::writeObject).toList())
                            .thenCompose(_ -> writer.commitCommand(commit.command()))
                            .thenAccept(version::set)))
        .thenApply(_ -> version.get());
  }

  public void close() {
    closed = true;
  }

  private boolean isHolder(long walEpoch, long holderEpoch) {
    Wal wal = context.view().get().wals().get(walEpoch);
    return !closed && wal != null && wal.holderEpoch() <= holderEpoch;
  }
}
