package io.tidelog.emulator.volume.model;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cloud.service.DeviceCommand;
import io.tidelog.cloud.service.VolumeModelSettings;
import io.tidelog.cloud.service.VolumeRequest;
import io.tidelog.cloud.service.VolumeRequest.ManagementCall;
import io.tidelog.cloud.service.VolumeRequest.OpenVolume;
import io.tidelog.cloud.service.VolumeRequest.SubmitCommand;
import io.tidelog.cloud.service.VolumeResponse;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.Scheduler;
import io.tidelog.common.settings.Settings;
import io.tidelog.emulator.volume.model.FaultInjector.Target;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The behavior of one volume service node, confined to its scheduler. The real node runs it on
 * files and the simulation on memory. Like a cloud disk it knows nothing of epochs, and checks
 * access once, when it admits a write. Unlike one, it has commit streams.
 */
public final class VolumeService {
  /** A step that may be refused with a {@link VolumeException}, or fail on the storage. */
  interface Step {
    void run() throws IOException;
  }

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final LatencyModel latencyModel;
  private final FaultInjector faults;
  private final VolumeCatalog catalog;
  private final ManagementApi managementApi;
  private final IoExecutor ioExecutor;
  private final boolean hasCommitStreams;
  private final boolean reservationsEnforced;
  private final boolean preemptDrainsWrites;
  private final boolean unknownVictimConflicts;

  public VolumeService(
      Settings settings,
      Scheduler scheduler,
      RandomGenerator random,
      VolumeStorage storage,
      List<VolumeState> existingVolumes) {
    this(settings, scheduler, random, storage, existingVolumes, new FaultInjector(random));
  }

  /** Creates a node that may share {@code faults} with others on the same scheduler. */
  public VolumeService(
      Settings settings,
      Scheduler scheduler,
      RandomGenerator random,
      VolumeStorage storage,
      List<VolumeState> existingVolumes,
      FaultInjector faults) {
    this.scheduler = scheduler;
    this.random = random;
    latencyModel = new LatencyModel(settings, random);
    this.faults = faults;
    catalog = new VolumeCatalog(settings, random, storage, latencyModel, existingVolumes);
    managementApi = new ManagementApi(settings, scheduler, random, catalog);
    ioExecutor = new IoExecutor(scheduler, random, storage, faults, latencyModel);
    hasCommitStreams = settings.getValue(VolumeModelSettings.COMMIT_STREAMS);
    reservationsEnforced = settings.getValue(VolumeModelSettings.RESERVATIONS_ENFORCED);
    preemptDrainsWrites = settings.getValue(VolumeModelSettings.PREEMPT_DRAINS_WRITES);
    unknownVictimConflicts = settings.getValue(VolumeModelSettings.UNKNOWN_VICTIM_CONFLICTS);
  }

  public FaultInjector getFaults() {
    return faults;
  }

  /** Limits the operations per second of all volumes together. 0 removes the limit. */
  public void setIopsLimit(int iops) {
    latencyModel.setNodeIopsLimit(iops, scheduler.getTimeNs());
  }

  /** Takes over the request's data. The result never fails; a failure is a response. */
  public CompletableFuture<VolumeResponse> handleRequest(VolumeRequest request) {
    var result = new CompletableFuture<VolumeResponse>();
    Target target = getTarget(request);
    faults.runUnlessHeld(
        VolumeFault.STALL,
        target,
        () -> {
          if (faults.drawFault(VolumeFault.UNAVAILABLE, target)) {
            request.releaseData();
            result.complete(createFaultResponse(VolumeFault.UNAVAILABLE));
          } else if (faults.drawFault(VolumeFault.LOST_RESPONSE, target)) {
            result.complete(createFaultResponse(VolumeFault.LOST_RESPONSE));
            executeRequest(request, target, VolumeResponse::releaseData);
          } else {
            executeRequest(request, target, result::complete);
          }
        });
    return result;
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

  static VolumeResponse createFaultResponse(VolumeFault fault) {
    return new VolumeResponse.Failed(Kind.UNAVAILABLE, "Injected fault " + fault);
  }

  /** Runs {@code step}, and replies only if it throws. */
  static void reportFailure(Consumer<VolumeResponse> reply, Step step) {
    try {
      step.run();
    } catch (VolumeException e) {
      reply.accept(new VolumeResponse.Failed(e.getKind(), String.valueOf(e.getMessage())));
    } catch (IOException e) {
      reply.accept(
          new VolumeResponse.Failed(Kind.UNAVAILABLE, "Saving the volume's state failed: " + e));
    }
  }

  private static Target getTarget(VolumeRequest request) {
    return switch (request) {
      case SubmitCommand submission -> new Target(submission.volumeId(), submission.hostId());
      case OpenVolume(String volumeId, String hostId) -> new Target(volumeId, hostId);
      // A fault of one volume or host affects its I/O, not the management API.
      case ManagementCall _ -> new Target(FaultInjector.ALL_VOLUMES, FaultInjector.ALL_VOLUMES);
    };
  }

  private void executeRequest(
      VolumeRequest request, Target target, Consumer<VolumeResponse> reply) {
    Consumer<VolumeResponse> refuse =
        response -> {
          request.releaseData();
          reply.accept(response);
        };
    reportFailure(
        refuse,
        () -> {
          switch (request) {
            case ManagementCall call -> managementApi.handleCall(call, reply);
            case OpenVolume _ ->
                reply.accept(
                    new VolumeResponse.Opened(
                        catalog.getDevice(target.volumeId()).getHandleId(target.hostId())));
            case SubmitCommand submission -> executeCommand(submission, target, reply);
          }
        });
  }

  private void executeCommand(
      SubmitCommand submission, Target target, Consumer<VolumeResponse> reply) throws IOException {
    String hostId = target.hostId();
    VolumeDevice device = catalog.getDevice(target.volumeId());
    device.verifyHandle(hostId, submission.handleId());
    Reservation reservation = device.getState().reservation();
    switch (submission.command()) {
      case DeviceCommand.Write write -> {
        device.verifyRange(write.position(), write.data().readableBytes());
        if (reservationsEnforced) {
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
                hasCommitStreams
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
              reservation.preemptReservation(hostId, key, victimKey, unknownVictimConflicts),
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
      if (reservationsEnforced) {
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
            preemptDrainsWrites
                && previous.keysByHostId().containsKey(hostId)
                && !next.keysByHostId().containsKey(hostId),
        () -> reply.accept(new VolumeResponse.Completed()));
  }
}
