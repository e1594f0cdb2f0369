package io.tidelog.emulator.volume.model;

import io.tidelog.cloud.service.VolumeModelSettings;
import io.tidelog.cloud.service.VolumeRequest.AttachVolume;
import io.tidelog.cloud.service.VolumeRequest.CreateVolume;
import io.tidelog.cloud.service.VolumeRequest.DeleteVolume;
import io.tidelog.cloud.service.VolumeRequest.DetachVolume;
import io.tidelog.cloud.service.VolumeRequest.ListVolumes;
import io.tidelog.cloud.service.VolumeRequest.ManagementCall;
import io.tidelog.cloud.service.VolumeResponse;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.Scheduler;
import io.tidelog.common.TokenBucket;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Applies the cloud's rate limits and delays to management calls. Confined to the scheduler. */
final class ManagementApi {
  private static final int BURST_SECONDS = 10;
  private static final long HANG_DURATION_MS = 90_000;

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final VolumeCatalog catalog;
  private final Map<Class<?>, TokenBucket> bucketsByAction = new HashMap<>();
  private final int callsPerSecond;
  private final int createMs;
  private final int attachMinMs;
  private final int attachMaxMs;
  private final int attachHangsPerThousand;
  private final int detachHangsPerThousand;
  private final int listingDelayMs;
  private final Set<DetachVolume> hungDetachments = new HashSet<>();
  private final Map<String, VolumeManager.VolumeDescription> listedVolumes = new TreeMap<>();

  ManagementApi(
      Settings settings, Scheduler scheduler, RandomGenerator random, VolumeCatalog catalog) {
    this.scheduler = scheduler;
    this.random = random;
    this.catalog = catalog;
    callsPerSecond = settings.getValue(VolumeModelSettings.API_CALLS_PER_SECOND);
    createMs = settings.getValue(VolumeModelSettings.CREATE_MS);
    attachMinMs = settings.getValue(VolumeModelSettings.ATTACH_MIN_MS);
    attachMaxMs = settings.getValue(VolumeModelSettings.ATTACH_MAX_MS);
    attachHangsPerThousand = settings.getValue(VolumeModelSettings.ATTACH_HANGS_PER_THOUSAND);
    detachHangsPerThousand = settings.getValue(VolumeModelSettings.DETACH_HANGS_PER_THOUSAND);
    listingDelayMs = settings.getValue(VolumeModelSettings.LISTING_DELAY_MS);
    catalog.listVolumes().forEach(volume -> listedVolumes.put(volume.volumeId(), volume));
    if (attachMinMs > attachMaxMs) {
      throw new ConfigurationException(
          "volume.attach.min.ms=%d exceeds volume.attach.max.ms=%d"
              .formatted(attachMinMs, attachMaxMs));
    }
  }

  void handleCall(ManagementCall call, Consumer<VolumeResponse> reply) {
    long timeNs = scheduler.getTimeNs();
    TokenBucket bucket =
        bucketsByAction.computeIfAbsent(
            call.getClass(),
            _ -> new TokenBucket(callsPerSecond, (double) callsPerSecond * BURST_SECONDS, timeNs));
    if (!bucket.tryTakeToken(timeNs)) {
      reply.accept(
          new VolumeResponse.Failed(
              Kind.THROTTLED,
              call.getClass().getSimpleName()
                  + " exceeded volume.api.calls.per.second="
                  + callsPerSecond));
    } else if (drawHang(call)) {
      scheduler.scheduleMs(
          HANG_DURATION_MS,
          () -> reply.accept(new VolumeResponse.Failed(Kind.UNAVAILABLE, call + " timed out")));
    } else {
      scheduler.scheduleMs(drawDelayMs(call), () -> executeCall(call, reply));
    }
  }

  private void executeCall(ManagementCall call, Consumer<VolumeResponse> reply) {
    Runnable complete = () -> reply.accept(new VolumeResponse.Completed());
    VolumeService.reportFailure(
        reply,
        () -> {
          switch (call) {
            case CreateVolume request -> {
              String volumeId = catalog.createVolume(request);
              scheduleListingUpdate(volumeId);
              reply.accept(new VolumeResponse.Created(volumeId));
            }
            case ListVolumes _ -> {
              listedVolumes.keySet().removeIf(volumeId -> !catalog.hasVolume(volumeId));
              reply.accept(new VolumeResponse.Listed(List.copyOf(listedVolumes.values())));
            }
            case AttachVolume(String volumeId, String hostId) -> {
              catalog.attachVolume(volumeId, hostId);
              scheduleListingUpdate(volumeId);
              complete.run();
            }
            case DetachVolume(String volumeId, String hostId, _) -> {
              catalog.detachVolume(volumeId, hostId);
              hungDetachments.remove(new DetachVolume(volumeId, hostId, false));
              scheduleListingUpdate(volumeId);
              catalog.getDevice(volumeId).drainWrites(hostId::equals, complete);
            }
            case DeleteVolume(String volumeId) -> {
              catalog.deleteVolume(volumeId);
              complete.run();
            }
          }
        });
  }

  private void scheduleListingUpdate(String volumeId) {
    VolumeManager.VolumeDescription description =
        catalog.getDevice(volumeId).getState().createDescription();
    scheduler.scheduleMs(listingDelayMs, () -> listedVolumes.put(volumeId, description));
  }

  private boolean drawHang(ManagementCall call) {
    if (call instanceof DetachVolume detachment && !detachment.forced()) {
      if (random.nextInt(1000) < detachHangsPerThousand) {
        hungDetachments.add(detachment);
      }
      return hungDetachments.contains(detachment);
    }
    return call instanceof AttachVolume && random.nextInt(1000) < attachHangsPerThousand;
  }

  private long drawDelayMs(ManagementCall call) {
    return switch (call) {
      case CreateVolume _ -> createMs;
      case AttachVolume _, DetachVolume _ -> random.nextInt(attachMinMs, attachMaxMs + 1);
      case DeleteVolume _, ListVolumes _ -> 0;
    };
  }
}
