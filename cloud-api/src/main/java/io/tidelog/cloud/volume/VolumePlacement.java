package io.tidelog.cloud.volume;

import java.util.Set;

/**
 * Where a new volume should be.
 *
 * @param hostId the writer's host, which must be able to attach the volume
 * @param zone that host's node.zone, or empty if unknown
 * @param avoidedServiceIds values of {@link VolumeManager#getServiceId} that were recently slow
 */
public record VolumePlacement(String hostId, String zone, Set<String> avoidedServiceIds) {
  /** Creates a placement without preferences. */
  public VolumePlacement(String hostId) {
    this(hostId, "", Set.of());
  }
}
