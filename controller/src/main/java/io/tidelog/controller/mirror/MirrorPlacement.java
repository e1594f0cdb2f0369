package io.tidelog.controller.mirror;

import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.codec.FeatureLevel;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Assigns the mirror's volumes to failure domains: the volume services' zones if there are several,
 * and otherwise the services. Two domains get two volumes, since the domain with two of three
 * volumes would be needed for every decision.
 */
record MirrorPlacement(VolumeManager manager, int maxVolumeCount) {
  static MirrorPlacement of(MirrorContext context, MirroredState state) {
    return new MirrorPlacement(
        context.volumeManager(),
        state.getClusterState().getFeatureLevel() >= FeatureLevel.THREE_VOLUME_MIRROR
            ? context.maxVolumeCount()
            : MirrorPair.READ_QUORUM);
  }

  /** Returns available services in distinct domains. Successive numbers use all services in turn. */
  List<String> selectServiceIds(long number, Set<String> avoidedServiceIds) {
    List<String> serviceIds = new ArrayList<>(getServiceIds());
    Collections.rotate(serviceIds, (int) -number);
    Map<String, Boolean> availability = manager.getAvailabilityByServiceId();
    Set<String> usedDomains = new HashSet<>();
    return serviceIds.stream()
        .filter(id -> availability.getOrDefault(id, true) && !avoidedServiceIds.contains(id))
        .filter(id -> usedDomains.add(getDomain(id)))
        .limit(maxVolumeCount)
        .toList();
  }

  Set<String> getServiceIds() {
    return new TreeSet<>(manager.getZoneByServiceId().keySet());
  }

  /** Returns the number of domains that the mirror spans while every service is available. */
  int getTargetDomainCount() {
    return Math.clamp(countServiceDomains(getServiceIds()), 1, maxVolumeCount);
  }

  int countDomains(MirrorPair pair) {
    return countServiceDomains(pair.volumeIds().stream().map(manager::getServiceId).toList());
  }

  private int countServiceDomains(Collection<String> serviceIds) {
    return (int) serviceIds.stream().map(this::getDomain).distinct().count();
  }

  private String getDomain(String serviceId) {
    Map<String, String> zones = manager.getZoneByServiceId();
    return Set.copyOf(zones.values()).size() > 1 ? zones.getOrDefault(serviceId, "") : serviceId;
  }
}
