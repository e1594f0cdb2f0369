package io.tidelog.cloud.service;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.CommitStream;
import io.tidelog.cloud.volume.ReservableVolume;
import io.tidelog.cloud.volume.ReservationReport;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.rpc.RpcException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** An open volume. Turns each operation into one request. */
final class VolumeHandle implements ReservableVolume {
  private final VolumeChannel channel;
  private final VolumeRequest.OpenVolume target;
  private final long handleId;
  private final Runnable lockReleaser;
  private final AtomicBoolean closed = new AtomicBoolean();

  private VolumeHandle(
      VolumeChannel channel,
      VolumeRequest.OpenVolume target,
      long handleId,
      Runnable lockReleaser) {
    this.channel = request -> closed.get() ? rejectRequest(request) : channel.sendRequest(request);
    this.target = target;
    this.handleId = handleId;
    this.lockReleaser = lockReleaser;
  }

  /** Opens a volume whose device lock is held; {@code lockReleaser} runs on failure or close. */
  static CompletableFuture<BlockVolume> openVolume(
      VolumeChannel channel, VolumeRequest.OpenVolume target, Runnable lockReleaser) {
    CompletableFuture<BlockVolume> result =
        channel.callService(
            target,
            VolumeResponse.Opened.class,
            opened -> new VolumeHandle(channel, target, opened.handleId(), lockReleaser));
    return result.whenComplete(
        (_, error) -> {
          if (error != null) {
            lockReleaser.run();
          }
        });
  }

  static CompletableFuture<BlockVolume> reportLockedVolume(String volumeId, String hostId) {
    return CompletableFuture.failedFuture(
        new VolumeException(
            VolumeException.Kind.LOCKED,
            "volumeId=%s is already open on hostId=%s".formatted(volumeId, hostId)));
  }

  @Override
  public CompletableFuture<Void> writeBlocks(long position, ByteBuf data) {
    return channel.callService(createRequest(new DeviceCommand.Write(position, data)));
  }

  @Override
  public CompletableFuture<ByteBuf> readBlocks(long position, int sizeBytes) {
    return channel.callService(
        createRequest(new DeviceCommand.Read(position, sizeBytes)),
        VolumeResponse.DataRead.class,
        VolumeResponse.DataRead::data);
  }

  @Override
  public CompletableFuture<Void> registerKey(long key) {
    return channel.callService(createRequest(new DeviceCommand.Register(key)));
  }

  @Override
  public CompletableFuture<Void> acquireReservation(long key) {
    return channel.callService(createRequest(new DeviceCommand.Acquire(key)));
  }

  @Override
  public CompletableFuture<Void> preemptReservation(long key, long victimKey) {
    return channel.callService(createRequest(new DeviceCommand.Preempt(key, victimKey)));
  }

  @Override
  public CompletableFuture<ReservationReport> reportReservation() {
    return channel.callService(
        createRequest(new DeviceCommand.ReportReservation()),
        VolumeResponse.Reported.class,
        VolumeResponse.Reported::report);
  }

  @Override
  public CompletableFuture<Optional<CommitStream>> openCommitStream() {
    return createStreamChannel(new VolumeResponse.StreamOpened(null))
        .callService(
            createRequest(new DeviceCommand.OpenStream()),
            VolumeResponse.StreamOpened.class,
            opened -> Optional.ofNullable(opened.streamId()).map(this::createStream));
  }

  @Override
  public CompletableFuture<Boolean> mayHaveReverted() {
    return createStreamChannel(new VolumeResponse.RestartChecked(true))
        .callService(
            createRequest(new DeviceCommand.CheckRestart()),
            VolumeResponse.RestartChecked.class,
            VolumeResponse.RestartChecked::restarted);
  }

  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      lockReleaser.run();
    }
  }

  private CommitStream createStream(long streamId) {
    var nextSequence = new AtomicLong();
    return (position, data, markerVariants) ->
        channel.callService(
            createRequest(
                new DeviceCommand.Commit(
                    streamId, nextSequence.getAndIncrement(), position, data, markerVariants)));
  }

  /** Returns a channel on which a service of 0.3.0, which has no streams, gives that response. */
  private VolumeChannel createStreamChannel(VolumeResponse previousReleaseResponse) {
    return request ->
        channel
            .sendRequest(request)
            .exceptionallyCompose(
                error ->
                    RpcException.isUnknownMethod(error)
                        ? CompletableFuture.completedFuture(previousReleaseResponse)
                        : CompletableFuture.failedFuture(error));
  }

  private VolumeRequest createRequest(DeviceCommand command) {
    return new VolumeRequest.SubmitCommand(target.volumeId(), target.hostId(), handleId, command);
  }

  private CompletableFuture<VolumeResponse> rejectRequest(VolumeRequest request) {
    request.releaseData();
    return CompletableFuture.completedFuture(
        new VolumeResponse.Failed(
            VolumeException.Kind.REJECTED, "volumeId=" + target.volumeId() + " is closed"));
  }
}
