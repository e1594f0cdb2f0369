package io.tidelog.cloud.volume;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Groups the volume services into the units that may fail together. Each zone is one domain if
 * there are at least three zones. Otherwise each service is one, since no majority of replicas
 * survives the loss of either zone.
 */
public final class FailureDomains {
  private static final int MIN_ZONE_COUNT = 3;

  private final Map<String, String> zoneByServiceId;
  private final boolean zonal;

  /** Takes the result of {@link VolumeManager#getZoneByServiceId}. */
  public FailureDomains(Map<String, String> zoneByServiceId) {
    this.zoneByServiceId = zoneByServiceId;
    zonal = Set.copyOf(zoneByServiceId.values()).size() >= MIN_ZONE_COUNT;
  }

  public Set<String> getServiceIds() {
    return zoneByServiceId.keySet();
  }

  /** Returns the number of distinct domains that {@code serviceIds} are in. */
  public int countDomains(Collection<String> serviceIds) {
    return (int) serviceIds.stream().map(this::getDomain).distinct().count();
  }

  public int countZones(Collection<String> serviceIds) {
    return (int) serviceIds.stream().map(this::getZone).distinct().count();
  }

  /**
   * Returns up to {@code replicaCount} of {@code candidateIds}, no two in one domain, and in as
   * many zones as possible.
   *
   * @param candidateIds the most preferred first
   */
  public List<String> selectServiceIds(List<String> candidateIds, int replicaCount) {
    Set<String> selectedIds = new LinkedHashSet<>();
    Set<String> usedZones = new HashSet<>();
    for (String serviceId : candidateIds) {
      if (usedZones.add(getZone(serviceId))) {
        selectedIds.add(serviceId);
      }
    }
    if (!zonal) {
      selectedIds.addAll(candidateIds);
    }
    return selectedIds.stream().limit(replicaCount).toList();
  }

  private String getDomain(String serviceId) {
    return zonal ? getZone(serviceId) : serviceId;
  }

  private String getZone(String serviceId) {
    return zoneByServiceId.getOrDefault(serviceId, "");
  }
}
