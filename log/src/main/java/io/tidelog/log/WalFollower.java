package io.tidelog.log;

import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.metadata.model.Wal;
import io.tidelog.wal.WalStore;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a recovery of another broker's WAL up to date with its state ring, so that a takeover reads
 * only the last frames. It never writes or reserves a volume. Confined to the log's thread.
 */
final class WalFollower {
  /** An open store, and its recovery once the read in flight has ended. */
  record FollowedWal(WalStore store, CompletableFuture<WalRecovery> recovery) {}

  private static final Logger LOG = LoggerFactory.getLogger(WalFollower.class);

  // A poll costs more than its frames do, and the first read of a recovery takes 512 KiB of them.
  private static final long FIRST_POLL_INTERVAL_MS = 250;
  private static final long BUSY_POLL_INTERVAL_MS = 1_000;
  private static final long IDLE_POLL_INTERVAL_MS = 4_000;
  private static final int BUSY_POLL_BYTES = 256 << 10;

  private static final long VOLUME_RETRY_DELAY_MS = 2_000;

  /** After a corrupt record or an excess of memory, which only a later rotation can end. */
  private static final long STATE_RETRY_DELAY_MS = 300_000;

  private static final int MIN_WINDOW_BYTES = 32 << 10;
  private static final int MAX_WINDOW_BYTES = 2 << 20;

  /** A poll that has found more has probably read snapshots, which the next one will not. */
  private static final int MAX_EXPECTED_BYTES = 512 << 10;

  private final LogContext context;
  private final Wal wal;
  private final WalStore store;
  private final LongSupplier getMaxMemoryBytes;
  private @Nullable FollowedWal followed;
  private boolean stopped;
  private long pollIntervalMs = FIRST_POLL_INTERVAL_MS;
  private long expectedBytes;

  WalFollower(LogContext context, Wal wal, LongSupplier getMaxMemoryBytes) {
    this.context = context;
    this.wal = wal;
    store = context.createStore(wal);
    this.getMaxMemoryBytes = getMaxMemoryBytes;
  }

  /** Starts once enough replicas are attached to this host. */
  void startFollowing() {
    context.scheduler.onCompletion(
        store.pollMarkers(),
        _ -> {
          if (!stopped) {
            pollMarkers(createRecovery());
          }
        },
        _ -> scheduleStep(VOLUME_RETRY_DELAY_MS, this::startFollowing));
  }

  /** Stops following. The caller owns the result, which is null if nothing has been read. */
  @Nullable FollowedWal stopFollowing() {
    stopped = true;
    if (followed == null) {
      store.close();
    }
    return followed;
  }

  void close() {
    FollowedWal result = stopFollowing();
    if (result != null) {
      store.close();
      var _ =
          result
              .recovery()
              .thenAcceptAsync(WalRecovery::releaseTails, context.dependencies.worker());
    }
  }

  private void pollMarkers(WalRecovery recovery) {
    awaitStep(recovery, recovery.followMarkers(context.getView()), _ -> pollFrames(recovery, 0));
  }

  /** Reads as much as the last poll found, and then windows that grow with the excess. */
  private void pollFrames(WalRecovery recovery, long polledBytes) {
    int windowBytes =
        Math.clamp(Math.abs(expectedBytes - polledBytes), MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    long maxMemoryBytes = getMaxMemoryBytes.getAsLong();
    CompletableFuture<Long> step =
        recovery
            .followFrames(windowBytes, context.getView())
            .thenCompose(
                foundBytes ->
                    foundBytes > 0 && recovery.computeMemoryBytes() > maxMemoryBytes
                        ? CompletableFuture.failedFuture(
                            new IOException(
                                "The state exceeds its share of "
                                    + LogSettings.FOLLOWER_MEMORY_BYTES.key()
                                    + ", maxMemoryBytes="
                                    + maxMemoryBytes))
                        : CompletableFuture.completedFuture(foundBytes));
    awaitStep(
        recovery,
        step,
        foundBytes -> {
          if (foundBytes > 0) {
            pollFrames(recovery, polledBytes + foundBytes);
          } else {
            scheduleNextPoll(recovery, polledBytes);
          }
        });
  }

  private void scheduleNextPoll(WalRecovery recovery, long polledBytes) {
    expectedBytes = Math.min(polledBytes, MAX_EXPECTED_BYTES);
    if (polledBytes >= BUSY_POLL_BYTES) {
      pollIntervalMs = Math.min(pollIntervalMs, BUSY_POLL_INTERVAL_MS);
    }
    context.scheduler.scheduleTick(
        pollIntervalMs,
        () -> {
          if (!stopped) {
            pollMarkers(recovery);
          }
        });
    pollIntervalMs = Math.min(2 * pollIntervalMs, IDLE_POLL_INTERVAL_MS);
  }

  /** A failed {@code step} replaces {@code recovery} with an empty one. */
  private <T> void awaitStep(
      WalRecovery recovery, CompletableFuture<T> step, Consumer<T> onSuccess) {
    CompletableFuture<WalRecovery> nextRecovery =
        step.handle(
            (_, error) -> {
              if (error == null) {
                return recovery;
              }
              recovery.releaseTails();
              return createRecovery();
            });
    followed = new FollowedWal(store, nextRecovery);
    context.scheduler.onCompletion(
        nextRecovery.thenCompose(_ -> step),
        result -> {
          if (!stopped) {
            onSuccess.accept(result);
          }
        },
        error -> {
          if (!stopped) {
            LOG.warn(
                "Cannot follow walEpoch={}; its takeover would read all its state: {}",
                wal.walEpoch(),
                error.toString());
            scheduleStep(
                error instanceof VolumeException ? VOLUME_RETRY_DELAY_MS : STATE_RETRY_DELAY_MS,
                () -> pollMarkers(nextRecovery.join()));
          }
        });
  }

  private WalRecovery createRecovery() {
    return new WalRecovery(store, context.dependencies.worker());
  }

  private void scheduleStep(long delayMs, Runnable step) {
    context.scheduler.scheduleMs(
        delayMs,
        () -> {
          if (!stopped) {
            step.run();
          }
        });
  }
}
