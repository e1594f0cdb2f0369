package io.tidelog.emulator.volume.model;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cloud.service.VolumeModelSettings;
import io.tidelog.cloud.service.VolumeRequest;
import io.tidelog.cloud.service.VolumeRequest.ManagementCall;
import io.tidelog.cloud.service.VolumeRequest.OpenVolume;
import io.tidelog.cloud.service.VolumeRequest.SubmitCommand;
import io.tidelog.cloud.service.VolumeResponse;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.Scheduler;
import io.tidelog.common.settings.Settings;
import io.tidelog.volumeservice.DeviceRules;
import io.tidelog.volumeservice.IoTarget;
import io.tidelog.volumeservice.VolumeService;
import io.tidelog.volumeservice.VolumeState;
import io.tidelog.volumeservice.VolumeStorage;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A {@link VolumeService} with a cloud's delays, limits and hangs, and with injected faults.
 * Confined to its scheduler.
 */
public final class EmulatedVolumeService {
  private final Scheduler scheduler;
  private final LatencyModel latencyModel;
  private final FaultInjector faults;
  private final VolumeService service;
  private final ManagementApi managementApi;

  /** Creates a node that may share {@code faults} with others on the same scheduler. */
  public EmulatedVolumeService(
      Settings settings,
      Scheduler scheduler,
      RandomGenerator random,
      VolumeStorage storage,
      List<VolumeState> existingVolumes,
      FaultInjector faults) {
    this.scheduler = scheduler;
    this.faults = faults;
    latencyModel = new LatencyModel(settings, random);
    service =
        new VolumeService(
            readRules(settings),
            scheduler,
            random,
            storage,
            existingVolumes,
            new CloudIoExecutor(scheduler, random, storage, faults, latencyModel));
    managementApi = new ManagementApi(settings, scheduler, random, service, latencyModel);
  }

  /** Limits the operations per second of all volumes together. 0 removes the limit. */
  public void setIopsLimit(int iops) {
    latencyModel.setNodeIopsLimit(iops, scheduler.getTimeNs());
  }

  /** Takes over the request's data. The result never fails; a failure is a response. */
  public CompletableFuture<VolumeResponse> handleRequest(VolumeRequest request) {
    var result = new CompletableFuture<VolumeResponse>();
    IoTarget target = getTarget(request);
    faults.runUnlessHeld(
        VolumeFault.STALL,
        target,
        () -> {
          if (faults.drawFault(VolumeFault.UNAVAILABLE, target)) {
            request.releaseData();
            result.complete(FaultInjector.createResponse(VolumeFault.UNAVAILABLE));
          } else if (faults.drawFault(VolumeFault.LOST_RESPONSE, target)) {
            result.complete(FaultInjector.createResponse(VolumeFault.LOST_RESPONSE));
            executeRequest(request, VolumeResponse::releaseData);
          } else {
            executeRequest(request, result::complete);
          }
        });
    return result;
  }

  /** See {@link VolumeService#destroyVolume}. */
  @CanIgnoreReturnValue
  public boolean destroyVolume(String volumeId) throws IOException {
    latencyModel.removeVolume(volumeId);
    return service.destroyVolume(volumeId);
  }

  /** Returns the volumes without the delay of a listing. */
  public List<VolumeManager.VolumeDescription> listVolumes() {
    return service.listVolumes();
  }

  private void executeRequest(VolumeRequest request, Consumer<VolumeResponse> reply) {
    if (request instanceof ManagementCall call) {
      managementApi.handleCall(call, reply);
    } else {
      service.executeRequest(request, reply);
    }
  }

  private static IoTarget getTarget(VolumeRequest request) {
    return switch (request) {
      case SubmitCommand submission -> new IoTarget(submission.volumeId(), submission.hostId());
      case OpenVolume(String volumeId, String hostId) -> new IoTarget(volumeId, hostId);
      // A fault of one volume or host affects its I/O, not the management API.
      case ManagementCall _ -> new IoTarget(FaultInjector.ALL_VOLUMES, FaultInjector.ALL_VOLUMES);
    };
  }

  private static DeviceRules readRules(Settings settings) {
    return new DeviceRules(
        settings.getValue(VolumeModelSettings.COMMIT_STREAMS),
        settings.getValue(VolumeModelSettings.RESERVATIONS_ENFORCED),
        settings.getValue(VolumeModelSettings.PREEMPT_DRAINS_WRITES),
        settings.getValue(VolumeModelSettings.UNKNOWN_VICTIM_CONFLICTS),
        settings.getValue(VolumeModelSettings.DETACH_UNREGISTERS),
        settings.getValue(VolumeModelSettings.MAX_HOSTS_PER_VOLUME),
        settings.getValue(VolumeModelSettings.MAX_VOLUMES_PER_HOST));
  }
}
