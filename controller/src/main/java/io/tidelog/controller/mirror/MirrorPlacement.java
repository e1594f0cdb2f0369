package io.tidelog.controller.mirror;

import io.tidelog.cloud.volume.FailureDomains;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.VolumeServiceList;
import io.tidelog.common.codec.FeatureLevel;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the mirror's volumes to {@link FailureDomains}. Two domains get two volumes, since the
 * domain with two of three volumes would be needed for every decision.
 */
record MirrorPlacement(VolumeManager manager, int maxVolumeCount, boolean storesQuorum) {
  static MirrorPlacement of(MirrorContext context, MirroredState state) {
    boolean storesQuorum =
        state.getClusterState().getFeatureLevel() >= FeatureLevel.THREE_VOLUME_MIRROR;
    return new MirrorPlacement(
        context.volumeManager(),
        storesQuorum ? context.maxVolumeCount() : VolumeSet.READ_QUORUM,
        storesQuorum);
  }

  /**
   * Two volumes that replace three during the outage of a domain both confirm, as the replicas of a
   * WAL then do, so that one of them may still be lost.
   */
  VolumeSet.@Nullable Quorum selectQuorum(List<String> volumeIds) {
    boolean redundant =
        volumeIds.size() > VolumeSet.READ_QUORUM
            || (getTargetDomainCount() > VolumeSet.READ_QUORUM && countDomains(volumeIds) > 1);
    return storesQuorum ? new VolumeSet.Quorum(redundant ? 2 : 1) : null;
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

  /** Returns the services that may receive new volumes. */
  Set<String> getServiceIds() {
    return manager.getServices().listServiceIds(VolumeServiceList.Phase.ACTIVE);
  }

  /** Returns whether each of {@link #getServiceIds} has answered its last listing. */
  Map<String, Boolean> getAvailabilityByServiceId() {
    Map<String, Boolean> availability = new HashMap<>(manager.getAvailabilityByServiceId());
    availability.keySet().removeAll(manager.getDrainingServiceIds());
    return availability;
  }

  /** Returns the number of domains that the mirror spans while every service is available. */
  int getTargetDomainCount() {
    return Math.clamp(getDomains().countDomains(getServiceIds()), 1, maxVolumeCount);
  }

  int countDomains(List<String> volumeIds) {
    return getDomains().countDomains(volumeIds.stream().map(manager::getServiceId).toList());
  }

  /** Returns whether two of the volumes are on one disk, and a new set could avoid that. */
  boolean canLeaveSharedDisk(List<String> volumeIds) {
    return getDomains().hasSharedDisk(volumeIds.stream().map(manager::getServiceId).toList())
        && selectServiceIds(0, Set.of()).size() >= VolumeSet.READ_QUORUM;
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
    return manager.getFailureDomains();
  }
}
