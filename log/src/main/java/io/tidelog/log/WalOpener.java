package io.tidelog.log;

import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.metadata.model.Wal;
import io.tidelog.wal.WalOpenException;
import io.tidelog.wal.WalStore;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats the steps that open a WAL, and owns its store. Confined to the log's thread. */
final class WalOpener {
  /** Receives the failures that need more than a retry, unless the opener has been closed. */
  interface Listener {
    void onSuperseded();

    /** Too few replicas exist or accept writes. The retries continue. */
    void onVolumeMissing();
  }

  private static final Logger LOG = LoggerFactory.getLogger(WalOpener.class);
  private static final long MIN_RETRY_DELAY_MS = 20;
  private static final long MAX_RETRY_DELAY_MS = 1_000;

  private final LogContext context;
  private final Wal wal;
  private final WalStore store;
  private final Listener listener;
  private long retryDelayMs = MIN_RETRY_DELAY_MS;
  private boolean closed;

  WalOpener(LogContext context, Wal wal, WalStore store, Listener listener) {
    this.context = context;
    this.wal = wal;
    this.store = store;
    this.listener = listener;
  }

  /** Repeats {@code step} until it succeeds, the holder is superseded, or the opener is closed. */
  <T> void runStep(Supplier<CompletableFuture<? extends T>> step, Consumer<T> onSuccess) {
    context.scheduler.onCompletion(
        step.get(),
        result -> {
          if (!closed) {
            onSuccess.accept(result);
          }
        },
        error -> retryStep(() -> runStep(step, onSuccess), error));
  }

  boolean isClosed() {
    return closed;
  }

  /** Stops the retries and closes the store. */
  void close() {
    closed = true;
    store.close();
  }

  /** Reports {@code error}, and runs {@code step} after a growing delay. */
  void retryStep(Runnable step, Throwable error) {
    if (closed) {
      return;
    }
    if (hasReason(error, WalOpenException.Reason.SUPERSEDED)) {
      listener.onSuperseded();
      return;
    }
    if (error instanceof VolumeException || error instanceof WalOpenException) {
      LOG.warn(
          "Cannot open walEpoch={} on volumeIds={}: {}",
          wal.walEpoch(),
          wal.getVolumeIds(),
          error.getMessage());
    } else {
      reportCorruption(error);
    }
    if (VolumeException.hasKind(error, VolumeException.Kind.NOT_FOUND)
        || hasReason(error, WalOpenException.Reason.UNWRITABLE)) {
      listener.onVolumeMissing();
    }
    context.scheduler.scheduleMs(
        retryDelayMs,
        () -> {
          if (!closed) {
            step.run();
          }
        });
    retryDelayMs = Math.min(retryDelayMs * 2, MAX_RETRY_DELAY_MS);
  }

  void reportCorruption(Throwable error) {
    // An operator would abandon a WAL that is reported as corrupt.
    if (!(error instanceof OutOfMemoryError)) {
      context.reportCorruptWal(wal.walEpoch());
    }
    LOG.error(
        "Cannot recover walEpoch={} on volumeIds={}; its partitions stay offline",
        wal.walEpoch(),
        wal.getVolumeIds(),
        error);
  }

  private static boolean hasReason(Throwable error, WalOpenException.Reason reason) {
    return error instanceof WalOpenException openError && openError.getReason() == reason;
  }
}
