package io.tidelog.cloud.volume;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where a new volume should be.
 *
 * @param hostId the writer's host, which must be able to attach the volume
 * @param zone that host's node.zone, or empty if unknown
 * @param avoidedServiceIds values of {@link VolumeManager#getServiceId} that were recently slow
 * @param requiredServiceId the only service that may create the volume, or null to let the back end
 *     choose
 */
public record VolumePlacement(
    String hostId, String zone, Set<String> avoidedServiceIds, @Nullable String requiredServiceId) {
  /** Creates a placement whose service the back end chooses. */
  public VolumePlacement(String hostId, String zone, Set<String> avoidedServiceIds) {
    this(hostId, zone, avoidedServiceIds, null);
  }

  /** Creates a placement without preferences. */
  public VolumePlacement(String hostId) {
    this(hostId, "", Set.of());
  }

  /** Returns a placement on {@code serviceId}, without a fallback. */
  public static VolumePlacement requireService(String hostId, String serviceId) {
    return new VolumePlacement(hostId, "", Set.of(), serviceId);
  }
}
