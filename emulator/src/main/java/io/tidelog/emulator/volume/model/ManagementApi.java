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
import io.tidelog.volumeservice.VolumeService;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Applies the cloud's rate limits and delays to management calls. Confined to the scheduler. */
final class ManagementApi {
  private static final int BURST_SECONDS = 10;
  private static final long HANG_DURATION_MS = 90_000;

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final VolumeService service;
  private final LatencyModel latencyModel;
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
      Settings settings,
      Scheduler scheduler,
      RandomGenerator random,
      VolumeService service,
      LatencyModel latencyModel) {
    this.scheduler = scheduler;
    this.random = random;
    this.service = service;
    this.latencyModel = latencyModel;
    callsPerSecond = settings.getValue(VolumeModelSettings.API_CALLS_PER_SECOND);
    createMs = settings.getValue(VolumeModelSettings.CREATE_MS);
    attachMinMs = settings.getValue(VolumeModelSettings.ATTACH_MIN_MS);
    attachMaxMs = settings.getValue(VolumeModelSettings.ATTACH_MAX_MS);
    attachHangsPerThousand = settings.getValue(VolumeModelSettings.ATTACH_HANGS_PER_THOUSAND);
    detachHangsPerThousand = settings.getValue(VolumeModelSettings.DETACH_HANGS_PER_THOUSAND);
    listingDelayMs = settings.getValue(VolumeModelSettings.LISTING_DELAY_MS);
    service.listVolumes().forEach(volume -> listedVolumes.put(volume.volumeId(), volume));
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
    service.executeRequest(
        call,
        response -> {
          if (response instanceof VolumeResponse.Listed listed) {
            reply.accept(delayListing(listed));
            return;
          }
          if (response instanceof VolumeResponse.Created(String volumeId)) {
            scheduleListingUpdate(volumeId);
          } else if (response instanceof VolumeResponse.Completed) {
            onCallCompleted(call);
          }
          reply.accept(response);
        });
  }

  private void onCallCompleted(ManagementCall call) {
    switch (call) {
      case AttachVolume(String volumeId, _) -> scheduleListingUpdate(volumeId);
      case DetachVolume(String volumeId, String hostId, _) -> {
        hungDetachments.remove(new DetachVolume(volumeId, hostId, false));
        scheduleListingUpdate(volumeId);
        if (service.listVolumes().stream()
            .noneMatch(volume -> volume.attachedHostIds().contains(hostId))) {
          latencyModel.removeHost(hostId);
        }
      }
      case DeleteVolume(String volumeId) -> latencyModel.removeVolume(volumeId);
      case CreateVolume _, ListVolumes _ -> {}
    }
  }

  /** Omits deleted volumes at once, and all other changes of the last volume.listing.delay.ms. */
  private VolumeResponse delayListing(VolumeResponse.Listed current) {
    listedVolumes
        .keySet()
        .retainAll(
            current.volumes().stream()
                .map(VolumeManager.VolumeDescription::volumeId)
                .collect(Collectors.toSet()));
    return new VolumeResponse.Listed(List.copyOf(listedVolumes.values()), current.disk());
  }

  private void scheduleListingUpdate(String volumeId) {
    for (VolumeManager.VolumeDescription description : service.listVolumes()) {
      if (description.volumeId().equals(volumeId)) {
        scheduler.scheduleMs(listingDelayMs, () -> listedVolumes.put(volumeId, description));
      }
    }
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
