package io.tidelog.wal;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.ReservationReport;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.common.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A volume that is opened again after an operation finds its handle invalid, as a new attachment or
 * a dead process's delayed open leaves it. The failed operation is not repeated.
 *
 * <p>Writes use only the first handle. The device lock is released in between, so another process
 * of this host may have recovered the WAL, and the reservation does not tell the two apart.
 *
 * <p>Operations may start on any thread. Only the scheduler changes the state.
 */
public final class ReopeningVolume implements BlockVolume {
  private final VolumeHost host;
  private final String volumeId;
  private final Scheduler scheduler;
  private final BlockVolume firstHandle;
  private volatile BlockVolume handle;
  private boolean invalid;
  private boolean opening;
  private boolean closed;

  public ReopeningVolume(
      VolumeHost host, String volumeId, BlockVolume firstHandle, Scheduler scheduler) {
    this.host = host;
    this.volumeId = volumeId;
    this.scheduler = scheduler;
    this.firstHandle = firstHandle;
    handle = firstHandle;
  }

  @Override
  public CompletableFuture<Void> writeBlocks(long position, ByteBuf data) {
    return firstHandle.writeBlocks(position, data);
  }

  @Override
  public CompletableFuture<ByteBuf> readBlocks(long position, int sizeBytes) {
    return callHandle(volume -> volume.readBlocks(position, sizeBytes));
  }

  @Override
  public CompletableFuture<Void> registerKey(long key) {
    return callHandle(volume -> volume.registerKey(key));
  }

  @Override
  public CompletableFuture<Void> replaceKey(long currentKey, long newKey) {
    return callHandle(volume -> volume.replaceKey(currentKey, newKey));
  }

  @Override
  public CompletableFuture<Void> acquireReservation(long key) {
    return callHandle(volume -> volume.acquireReservation(key));
  }

  @Override
  public CompletableFuture<Void> preemptReservation(long key, long victimKey) {
    return callHandle(volume -> volume.preemptReservation(key, victimKey));
  }

  @Override
  public CompletableFuture<ReservationReport> reportReservation() {
    return callHandle(BlockVolume::reportReservation);
  }

  /** Call it on the scheduler. */
  @Override
  public void close() {
    closed = true;
    handle.close();
  }

  private <T> CompletableFuture<T> callHandle(
      Function<BlockVolume, CompletableFuture<T>> operation) {
    BlockVolume usedHandle = handle;
    CompletableFuture<T> result = operation.apply(usedHandle);
    scheduler.onCompletion(result, _ -> {}, error -> reopenIfInvalid(usedHandle, error));
    return result;
  }

  @SuppressWarnings("ReferenceEquality") // Each open returns a new handle.
  private void reopenIfInvalid(BlockVolume failedHandle, Throwable error) {
    if (failedHandle != handle || opening || closed) {
      return;
    }
    invalid |=
        VolumeException.hasKind(error, VolumeException.Kind.LOCKED)
            || VolumeException.hasKind(error, VolumeException.Kind.NOT_ATTACHED);
    if (invalid) {
      opening = true;
      handle.close();
      scheduler.onCompletion(host.openVolume(volumeId), this::replaceHandle, _ -> opening = false);
    }
  }

  private void replaceHandle(BlockVolume opened) {
    handle = opened;
    invalid = false;
    opening = false;
    if (closed) {
      opened.close();
    }
  }
}
