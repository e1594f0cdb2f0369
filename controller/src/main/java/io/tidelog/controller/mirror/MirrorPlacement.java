package io.tidelog.controller.mirror;

import io.tidelog.cloud.volume.FailureDomains;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.codec.FeatureLevel;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Assigns the mirror's volumes to {@link FailureDomains}. Two domains get two volumes, since the
 * domain with two of three volumes would be needed for every decision.
 */
record MirrorPlacement(VolumeManager manager, int maxVolumeCount) {
  static MirrorPlacement of(MirrorContext context, MirroredState state) {
    return new MirrorPlacement(
        context.volumeManager(),
        state.getClusterState().getFeatureLevel() >= FeatureLevel.THREE_VOLUME_MIRROR
            ? context.maxVolumeCount()
            : VolumeSet.READ_QUORUM);
  }

  /**
   * Returns available services in distinct domains. Successive numbers use all services in turn.
   */
  List<String> selectServiceIds(long number, Set<String> avoidedServiceIds) {
    List<String> serviceIds = new ArrayList<>(getServiceIds());
    Collections.rotate(serviceIds, (int) -number);
    Map<String, Boolean> availability = manager.getAvailabilityByServiceId();
    serviceIds.removeIf(
        id -> !availability.getOrDefault(id, true) || avoidedServiceIds.contains(id));
    return getDomains().selectServiceIds(serviceIds, maxVolumeCount);
  }

  Set<String> getServiceIds() {
    return new TreeSet<>(manager.getZoneByServiceId().keySet());
  }

  /** Returns the number of domains that the mirror spans while every service is available. */
  int getTargetDomainCount() {
    return Math.clamp(getDomains().countDomains(getServiceIds()), 1, maxVolumeCount);
  }

  int countDomains(VolumeSet volumeSet) {
    return getDomains()
        .countDomains(volumeSet.volumeIds().stream().map(manager::getServiceId).toList());
  }

  /** Returns the services that share a domain with any of {@code volumeIds}. */
  Set<String> listServicesInDomainsOf(Collection<String> volumeIds) {
    FailureDomains domains = getDomains();
    Set<String> serviceIds = getServiceIds();
    serviceIds.removeIf(
        serviceId ->
            volumeIds.stream()
                .allMatch(
                    id -> domains.countDomains(List.of(serviceId, manager.getServiceId(id))) > 1));
    return serviceIds;
  }

  private FailureDomains getDomains() {
    return new FailureDomains(manager.getZoneByServiceId());
  }
}
