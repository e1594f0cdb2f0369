package io.tidelog.history.upload;

import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.common.ClusterClock;
import io.tidelog.history.api.TailSlice;
import io.tidelog.history.context.AsyncLoops;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.context.HistorySettings;
import io.tidelog.history.io.ObjectWriter;
import io.tidelog.history.io.PutWatchdog;
import io.tidelog.metadata.history.CorruptDataException;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.HistoryCommand;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** Validates each flush, writes its objects and commits them. Thread-safe. */
public final class FlushUploader {
  private static final long MIN_UPLOAD_TIME_MS = 400;
  private static final long MIN_FLUSH_INTERVAL_MS = 1000;
  private static final long DEFAULT_FLUSH_INTERVAL_MS = 30_000;

  /** One connection carries about 55 MiB/s, and an object should take half a flush interval. */
  private static final long OBJECT_BYTES_PER_INTERVAL_MS = (55 << 20) / 1000 / 2;

  /** Flushes that follow each other more closely need the whole bandwidth. */
  private static final long MIN_PACED_INTERVAL_MS = 1000;

  private final HistoryContext context;
  private final ObjectStore store;
  private final ClusterClock clock;
  private final PutWatchdog watchdog;

  private final int objectBytes;
  private final Map<Long, FlushSchedule> schedulesByHolderEpoch = new ConcurrentHashMap<>();
  private volatile long lastFlushStartTimeNs;
  private volatile boolean closed;

  public FlushUploader(HistoryContext context, ObjectStore store, ClusterClock clock) {
    this.clock = clock;

    this.context = context;
    this.store = store;
    watchdog = new PutWatchdog(context);
    objectBytes = context.settings().getValue(HistorySettings.OBJECT_BYTES);
    lastFlushStartTimeNs =
        context.scheduler().getTimeNs() - TimeUnit.MILLISECONDS.toNanos(DEFAULT_FLUSH_INTERVAL_MS);
  }

  /** Implements {@link io.tidelog.history.api.History#uploadFlush}. */
  public CompletableFuture<Long> uploadFlush(
      long walEpoch, long holderEpoch, List<TailSlice> slices, long availableMs) {
    long nowNs = context.scheduler().getTimeNs();
    long intervalMs =
        Math.clamp(
            TimeUnit.NANOSECONDS.toMillis(nowNs - lastFlushStartTimeNs),
            MIN_FLUSH_INTERVAL_MS,
            DEFAULT_FLUSH_INTERVAL_MS);
    lastFlushStartTimeNs = nowNs;
    long upperTimeMs = clock.getTimeMs();
    // The commit's times only schedule jobs, which compare them with the lower bound.
    long lowerTimeMs = clock.getAgreedTimeMs();
    long timeMs = lowerTimeMs > 0 ? lowerTimeMs : upperTimeMs;
    // The last object of a paced flush starts by the same time.
    long compressionDeadlineNs = nowNs + TimeUnit.MILLISECONDS.toNanos(availableMs) * 2 / 3;
    long uploadTimeMs = Math.clamp(availableMs, MIN_UPLOAD_TIME_MS, intervalMs);
    var planner =
        new FlushPlanner(
            context,
            upperTimeMs,
            intervalMs,
            (int) Math.min(objectBytes, uploadTimeMs * OBJECT_BYTES_PER_INTERVAL_MS));
    var violation = new CompletableFuture<CorruptDataException>();
    if (holderEpoch == walEpoch) {
      // The writer's memory is damaged, so it halts and a standby uploads from the volume. The
      // flush of a recovered WAL only fails, since it would halt one recoverer after another.
      context
          .scheduler()
          .onCompletion(
              violation,
              error -> {
                throw error;
              },
              _ -> {});
    }
    var writer =
        new ObjectWriter(
            context, store, "upload", _ -> !violation.isDone() && isHolder(walEpoch, holderEpoch));
    var schedule =
        new FlushSchedule(
            context,
            slices.stream().mapToLong(TailSlice::getSizeBytes).sum(),
            Math.max(0, uploadTimeMs - MIN_PACED_INTERVAL_MS) * 2 / 3);
    schedulesByHolderEpoch.put(holderEpoch, schedule);
    var position = new AtomicLong();
    var version = new AtomicLong(context.view().get().version());
    Function<CommitWriter, HistoryCommand> createCommand =
        written ->
            new HistoryCommand.CommitFlush(
                walEpoch,
                holderEpoch,
                timeMs,
                written.listObjects(),
                written.listTails(),
                timeMs - intervalMs,
                context.settings().getValue(HistorySettings.SHARD_COUNT));
    return CompletableFuture.supplyAsync(
            () -> planner.planFlush(slices, violation::complete), context.executor())
        .thenCompose(
            commits ->
                AsyncLoops.runForEach(
                    context.executor(),
                    commits,
                    commit -> {
                      var commitWriter =
                          new CommitWriter(
                              context,
                              writer,
                              watchdog,
                              commit,
                              holderEpoch,
                              compressionDeadlineNs,
                              schedule,
                              position.getAndAdd(commit.computeSizeBytes()));
                      return commitWriter
                          .writeObjects()
                          .thenCompose(_ -> writer.commitCommand(createCommand.apply(commitWriter)))
                          .thenAccept(version::set);
                    }))
        .thenApply(_ -> version.get())
        .whenComplete((_, _) -> schedulesByHolderEpoch.remove(holderEpoch, schedule))
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(violation.isDone() ? violation.join() : failure));
  }

  /** Implements {@link io.tidelog.history.api.History#setFlushRate}. */
  public void setFlushRate(long holderEpoch, long bytesPerSecond) {
    FlushSchedule schedule = schedulesByHolderEpoch.get(holderEpoch);
    if (schedule != null) {
      schedule.setRate(bytesPerSecond);
    }
  }

  public void close() {
    closed = true;
  }

  private boolean isHolder(long walEpoch, long holderEpoch) {
    Wal wal = context.view().get().wals().get(walEpoch);
    return !closed && wal != null && wal.holderEpoch() <= holderEpoch;
  }
}
