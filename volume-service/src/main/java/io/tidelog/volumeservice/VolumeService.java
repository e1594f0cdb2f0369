package io.tidelog.volumeservice;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cloud.service.DeviceCommand;
import io.tidelog.cloud.service.VolumeRequest;
import io.tidelog.cloud.service.VolumeRequest.ManagementCall;
import io.tidelog.cloud.service.VolumeRequest.OpenVolume;
import io.tidelog.cloud.service.VolumeRequest.SubmitCommand;
import io.tidelog.cloud.service.VolumeResponse;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.Completions;
import io.tidelog.common.Scheduler;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The behavior of one volume service node, confined to its scheduler. The real node runs it on
 * files and the simulation on memory. Like a cloud disk it knows nothing of epochs, and checks
 * access once, when it admits a write. Unlike one, it has commit streams.
 */
public final class VolumeService {
  private final DeviceRules rules;
  private final RandomGenerator random;
  private final VolumeStorage storage;
  private final VolumeCatalog catalog;
  private final IoExecutor ioExecutor;

  public VolumeService(
      DeviceRules rules,
      Scheduler scheduler,
      RandomGenerator random,
      VolumeStorage storage,
      List<VolumeState> existingVolumes,
      IoExecutor ioExecutor) {
    this.rules = rules;
    this.random = random;
    this.storage = storage;
    this.ioExecutor = ioExecutor;
    catalog = new VolumeCatalog(rules, scheduler, random, storage, existingVolumes);
  }

  /** Takes over the request's data, and calls {@code reply} once, also after a failure. */
  public void executeRequest(VolumeRequest request, Consumer<VolumeResponse> reply) {
    try {
      switch (request) {
        case ManagementCall call -> executeCall(call, reply);
        case OpenVolume(String volumeId, String hostId) ->
            reply.accept(
                new VolumeResponse.Opened(catalog.getDevice(volumeId).getHandleId(hostId)));
        case SubmitCommand submission ->
            executeCommand(
                submission, new IoTarget(submission.volumeId(), submission.hostId()), reply);
      }
    } catch (VolumeException e) {
      request.releaseData();
      reply.accept(new VolumeResponse.Failed(e.getKind(), String.valueOf(e.getMessage())));
    } catch (IOException e) {
      request.releaseData();
      reply.accept(createStorageFailure(e));
    }
  }

  /**
   * Removes a volume with its data, even if it is attached, as a hardware failure would. Returns
   * whether it existed.
   */
  @CanIgnoreReturnValue
  public boolean destroyVolume(String volumeId) throws IOException {
    return catalog.destroyVolume(volumeId);
  }

  public List<VolumeManager.VolumeDescription> listVolumes() {
    return catalog.listVolumes();
  }

  private static VolumeResponse createStorageFailure(Throwable error) {
    return new VolumeResponse.Failed(
        Kind.UNAVAILABLE,
        "Saving the volume's state failed: " + Completions.unwrapFailure(error).getMessage());
  }

  private void executeCall(ManagementCall call, Consumer<VolumeResponse> reply) throws IOException {
    Runnable complete = () -> reply.accept(new VolumeResponse.Completed());
    switch (call) {
      case VolumeRequest.CreateVolume request -> {
        var _ =
            catalog
                .createVolume(request)
                .<VolumeResponse>thenApply(VolumeResponse.Created::new)
                .exceptionally(VolumeService::createStorageFailure)
                .thenAccept(reply);
      }
      case VolumeRequest.ListVolumes _ ->
          reply.accept(new VolumeResponse.Listed(catalog.listVolumes(), storage.describeDisk()));
      case VolumeRequest.AttachVolume(String volumeId, String hostId) -> {
        catalog.attachVolume(volumeId, hostId);
        complete.run();
      }
      case VolumeRequest.DetachVolume(String volumeId, String hostId, _) -> {
        catalog.detachVolume(volumeId, hostId);
        catalog.getDevice(volumeId).drainWrites(hostId::equals, complete);
      }
      case VolumeRequest.DeleteVolume(String volumeId) -> {
        catalog.deleteVolume(volumeId);
        complete.run();
      }
    }
  }

  private void executeCommand(
      SubmitCommand submission, IoTarget target, Consumer<VolumeResponse> reply)
      throws IOException {
    String hostId = target.hostId();
    VolumeDevice device = catalog.getDevice(target.volumeId());
    device.verifyHandle(hostId, submission.handleId());
    Reservation reservation = device.getState().reservation();
    switch (submission.command()) {
      case DeviceCommand.Write write -> {
        device.verifyRange(write.position(), write.data().readableBytes());
        if (rules.reservationsEnforced()) {
          reservation.verifyWriteAccess(hostId);
        }
        Runnable endWrite = device.admitWrite(hostId);
        device.endStream(
            Kind.RESERVATION_CONFLICT,
            "Another write",
            () ->
                ioExecutor.executeWrite(
                    target,
                    write,
                    response -> {
                      reply.accept(response);
                      endWrite.run();
                    }));
      }
      case DeviceCommand.OpenStream _ -> {
        device.startWriter();
        reply.accept(
            new VolumeResponse.StreamOpened(
                rules.hasCommitStreams()
                    ? device.openStream(
                        target, () -> new StreamSequencer(random.nextLong(), target, ioExecutor))
                    : null));
      }
      case DeviceCommand.Commit commit -> executeCommit(device, hostId, commit, reply);
      case DeviceCommand.CheckRestart _ ->
          reply.accept(new VolumeResponse.RestartChecked(device.hasRestarted()));
      case DeviceCommand.Read read -> {
        device.verifyRange(read.position(), read.sizeBytes());
        ioExecutor.executeRead(target, read, reply);
      }
      case DeviceCommand.ReportReservation _ ->
          reply.accept(new VolumeResponse.Reported(reservation.createReport()));
      case DeviceCommand.Register(long key) ->
          changeReservation(device, reservation.registerKey(hostId, key), reply);
      case DeviceCommand.Acquire(long key) ->
          changeReservation(device, reservation.acquireReservation(hostId, key), reply);
      case DeviceCommand.Preempt(long key, long victimKey) ->
          changeReservation(
              device,
              reservation.preemptReservation(
                  hostId, key, victimKey, rules.unknownVictimConflicts()),
              reply);
    }
  }

  private void executeCommit(
      VolumeDevice device,
      String hostId,
      DeviceCommand.Commit commit,
      Consumer<VolumeResponse> reply) {
    StreamSequencer stream = device.getStream(commit.streamId());
    try {
      if (commit.data().isReadable()) {
        device.verifyRange(commit.position(), commit.data().readableBytes());
      }
      if (rules.reservationsEnforced()) {
        device.getState().reservation().verifyWriteAccess(hostId);
      }
      stream.executeCommit(commit, reply);
    } catch (VolumeException e) {
      stream.endStream(new VolumeResponse.Failed(e.getKind(), String.valueOf(e.getMessage())));
      throw e;
    }
  }

  /** Drains only the hosts that this change unregisters, so a repeated preempt drains nothing. */
  private void changeReservation(
      VolumeDevice device, Reservation next, Consumer<VolumeResponse> reply) throws IOException {
    Reservation previous = device.getState().reservation();
    device.saveState(device.getState().withReservation(next));
    device.drainWrites(
        hostId ->
            rules.preemptDrainsWrites()
                && previous.keysByHostId().containsKey(hostId)
                && !next.keysByHostId().containsKey(hostId),
        () -> reply.accept(new VolumeResponse.Completed()));
  }
}
