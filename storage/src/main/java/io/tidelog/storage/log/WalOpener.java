package io.tidelog.storage.log;

import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.storage.wal.ReopeningVolume;
import io.tidelog.storage.wal.VolumeFencer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reserves the volume of a WAL and, for a recoverer, recovers it and commits its end. */
final class WalOpener {
  /** Receives the outcome. */
  interface Listener {
    boolean isClosed();

    /** The listener must close {@code volume}. */
    void onVolumeOpened(BlockVolume volume);

    void onReservedForWriting(BlockVolume volume);

    /** The tails are complete for every view from {@code commitVersion}. */
    void onRecovered(BlockVolume volume, WalRecovery.Result result, long commitVersion);

    void onSuperseded();

    void onVolumeMissing();
  }

  private static final Logger LOG = LoggerFactory.getLogger(WalOpener.class);
  private static final long MIN_RETRY_DELAY_MS = 20;
  private static final long MAX_RETRY_DELAY_MS = 1_000;

  private final LogContext context;
  private final Wal wal;
  private final Listener listener;
  private long retryDelayMs = MIN_RETRY_DELAY_MS;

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
          var volume = new ReopeningVolume(host, wal.volumeId(), handle, context.scheduler);
          listener.onVolumeOpened(volume);
          reserveVolume(volume);
        },
        error -> retryStep(this::openVolume, error));
  }

  private void reserveVolume(BlockVolume volume) {
    if (listener.isClosed()) {
      return;
    }
    context.scheduler.onCompletion(
        VolumeFencer.reserveVolume(
            volume, context.dependencies.volumeHost().getHostId(), wal.holderEpoch()),
        reserved -> {
          if (listener.isClosed()) {
            return;
          }
          if (!reserved) {
            listener.onSuperseded();
          } else if (wal.phase() == Wal.Phase.REVOKED) {
            recoverWal(volume);
          } else {
            listener.onReservedForWriting(volume);
          }
        },
        error -> retryStep(() -> reserveVolume(volume), error));
  }

  private void recoverWal(BlockVolume volume) {
    context.scheduler.onCompletion(
        WalRecovery.recoverWal(volume, wal, context.dependencies.worker(), context.getView()),
        result -> {
          if (wal.endPosition() == Wal.UNKNOWN_END) {
            commitEnd(volume, result);
          } else if (!listener.isClosed()) {
            context.countEvent(LogEvent.WAL_RECOVERED_AT_COMMITTED_END);
            listener.onRecovered(volume, result, 0);
          }
        },
        error -> retryStep(() -> recoverWal(volume), error));
  }

  private void commitEnd(BlockVolume volume, WalRecovery.Result recovered) {
    context.submitUntilDecided(
        new BrokerCommand.CommitWalEnd(wal.walEpoch(), wal.holderEpoch(), recovered.endPosition()),
        () -> !listener.isClosed(),
        result -> {
          if (result.status() == CommandResult.Status.OK) {
            context.countEvent(LogEvent.WAL_RECOVERED);
            listener.onRecovered(volume, recovered, result.version());
          } else {
            listener.onSuperseded();
          }
        });
  }

  private void retryStep(Runnable step, Throwable error) {
    if (listener.isClosed()) {
      return;
    }
    if (error instanceof VolumeException) {
      LOG.warn(
          "Cannot open walEpoch={} on volumeId={}: {}",
          wal.walEpoch(),
          wal.volumeId(),
          error.getMessage());
    } else {
      context.countEvent(LogEvent.WAL_CORRUPT);
      LOG.error(
          "Cannot recover walEpoch={} on volumeId={}; its partitions stay offline",
          wal.walEpoch(),
          wal.volumeId(),
          error);
    }
    if (VolumeException.hasKind(error, VolumeException.Kind.NOT_FOUND)) {
      listener.onVolumeMissing();
    }
    context.scheduler.scheduleMs(
        retryDelayMs,
        () -> {
          if (!listener.isClosed()) {
            step.run();
          }
        });
    retryDelayMs = Math.min(retryDelayMs * 2, MAX_RETRY_DELAY_MS);
  }
}
