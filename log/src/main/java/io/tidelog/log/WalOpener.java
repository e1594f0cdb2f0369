package io.tidelog.log;

import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.metadata.model.Wal;
import io.tidelog.wal.ReopeningVolume;
import io.tidelog.wal.Version1Probe;
import io.tidelog.wal.WalLayout;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens and reserves the volume of a WAL, with retries, and owns its handle. For a recoverer it
 * then writes the fence block, even if an earlier recoverer has. Confined to the log's thread.
 */
final class WalOpener {
  /** Receives the outcome, unless the opener has been closed. */
  interface Listener {
    void onReserved(BlockVolume volume);

    void onSuperseded();

    void onVolumeMissing();
  }

  private static final Logger LOG = LoggerFactory.getLogger(WalOpener.class);
  private static final long MIN_RETRY_DELAY_MS = 20;
  private static final long MAX_RETRY_DELAY_MS = 1_000;

  private final LogContext context;
  private final Wal wal;
  private final Listener listener;
  private @Nullable BlockVolume openedVolume;
  private long retryDelayMs = MIN_RETRY_DELAY_MS;
  private boolean closed;

  WalOpener(LogContext context, Wal wal, Listener listener) {
    this.context = context;
    this.wal = wal;
    this.listener = listener;
  }

  void openVolume() {
    VolumeHost host = context.dependencies.volumeHost();
    context.scheduler.onCompletion(
        host.openVolume(wal.volumeId()),
        handle -> {
          if (closed) {
            handle.close();
          } else {
            adoptVolume(new ReopeningVolume(host, wal.volumeId(), handle, context.scheduler));
          }
        },
        error -> retryStep(this::openVolume, error));
  }

  /** Reserves a volume that is already open, instead of {@link #openVolume}. */
  void adoptVolume(BlockVolume volume) {
    openedVolume = volume;
    reserveVolume(volume);
  }

  boolean isClosed() {
    return closed;
  }

  /** Stops the retries and closes the volume. The reservation remains. */
  void close() {
    closed = true;
    if (openedVolume != null) {
      openedVolume.close();
    }
  }

  /** Reports {@code error}, and runs {@code step} after a growing delay. */
  void retryStep(Runnable step, Throwable error) {
    if (closed) {
      return;
    }
    if (error instanceof VolumeException) {
      LOG.warn(
          "Cannot open walEpoch={} on volumeId={}: {}",
          wal.walEpoch(),
          wal.volumeId(),
          error.getMessage());
    } else {
      reportCorruption(error);
    }
    if (VolumeException.hasKind(error, VolumeException.Kind.NOT_FOUND)) {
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
        "Cannot recover walEpoch={} on volumeId={}; its partitions stay offline",
        wal.walEpoch(),
        wal.volumeId(),
        error);
  }

  private void reserveVolume(BlockVolume volume) {
    context.scheduler.onCompletion(
        wal.phase() == Wal.Phase.REVOKED
            ? fenceVolume(volume)
            : volume.reserveVolume(wal.holderEpoch()),
        outcome -> {
          if (closed) {
            return;
          }
          switch (outcome) {
            case RESERVED -> listener.onReserved(volume);
            case SUPERSEDED -> listener.onSuperseded();
          }
        },
        error -> retryStep(() -> reserveVolume(volume), error));
  }

  private CompletableFuture<BlockVolume.ReservationOutcome> fenceVolume(BlockVolume volume) {
    var probeRead = Version1Probe.readProbe(volume, WalLayout.of(wal));
    return volume
        .reserveVolume(wal.holderEpoch())
        .thenCompose(
            outcome ->
                outcome == BlockVolume.ReservationOutcome.RESERVED
                    ? probeRead
                        .thenCompose(probe -> probe.copyToMarker(volume))
                        .thenCompose(_ -> WalLayout.of(wal).fence().writeFence(volume))
                        .thenApply(_ -> outcome)
                    : CompletableFuture.completedFuture(outcome));
  }
}
