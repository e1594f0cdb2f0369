package io.tidelog.controller.supervisor;

import io.tidelog.cloud.volume.FailureDomains;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.Wal;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * Decides how many replicas a WAL should have, and on which volume services. Confined to the
 * supervisor's scheduler.
 */
final class ReplicaPlacement {
  /** A replicated WAL is never assigned with fewer volumes, however many services are down. */
  static final int MIN_REPLICA_COUNT = 2;

  private static final int DEFAULT_REPLICA_COUNT = 3;

  private final LeaderContext context;
  private final VolumeManager manager;
  private final SlowVolumeServices services;
  private final FailureDomains domains;
  private final int configuredReplicaCount;

  ReplicaPlacement(LeaderContext context, VolumeManager manager, SlowVolumeServices services) {
    this.context = context;
    this.manager = manager;
    this.services = services;
    domains = new FailureDomains(manager.getZoneByServiceId());
    int settingValue = context.settings.getValue(SupervisorSettings.WAL_REPLICAS);
    int defaultCount =
        domains.getServiceIds().size() >= DEFAULT_REPLICA_COUNT ? DEFAULT_REPLICA_COUNT : 1;
    configuredReplicaCount = settingValue == 0 ? defaultCount : settingValue;
  }

  int getReplicaCount() {
    return context.getFeatureLevel() >= FeatureLevel.REPLICATED_WAL ? configuredReplicaCount : 1;
  }

  boolean isReplicated() {
    return getReplicaCount() > 1;
  }

  /** Returns how many more failure domains should have a working replica of {@code wal}. */
  private int countMissingReplicas(Wal wal) {
    return isReplicated() && !wal.isLost()
        ? Math.max(0, getReplicaCount() - countWorkingDomains(wal))
        : 0;
  }

  ClusterStatus.WalStatus addRedundancy(ClusterStatus.WalStatus status) {
    Wal wal = status.wal();
    return new ClusterStatus.WalStatus(
        wal,
        status.partitionCount(),
        status.sealedPartitionCount(),
        status.standbyBrokerIds(),
        countMissingReplicas(wal),
        wal.getVolumeIds().stream().filter(services::isUnavailable).toList());
  }

  private int countWorkingDomains(Wal wal) {
    return domains.countDomains(
        services.listWorkingVolumeIds(wal).stream().map(manager::getServiceId).toList());
  }

  /** Returns how many volumes a successor needs to be better than {@code wal}. */
  int getMinSuccessorReplicaCount(Wal wal) {
    return Math.clamp(countWorkingDomains(wal) + 1L, MIN_REPLICA_COUNT, getReplicaCount());
  }

  /** A successor that only has another size need not wait for a service that is down. */
  int getRequiredSuccessorReplicaCount(Wal wal) {
    return hasBetterPlacement(wal)
        ? getMinSuccessorReplicaCount(wal)
        : Math.clamp(countWorkingDomains(wal), MIN_REPLICA_COUNT, getReplicaCount());
  }

  /**
   * Returns whether the available services allow a WAL that is closer to wal.replicas than {@code
   * wal}.
   */
  boolean hasBetterPlacement(Wal wal) {
    if (wal.getVolumeIds().size() > getReplicaCount()) {
      return true;
    }
    return countMissingReplicas(wal) > 0
        && domains.countDomains(listAvailableServiceIds()) >= getMinSuccessorReplicaCount(wal);
  }

  /**
   * Returns the services of a new WAL. {@code preference} orders those that have not failed
   * recently, and the others.
   */
  List<String> selectServiceIds(Comparator<String> preference) {
    Set<String> avoidedIds = services.getAvoidedServiceIds();
    return domains.selectServiceIds(
        listAvailableServiceIds().stream()
            .sorted(
                Comparator.<String, Boolean>comparing(avoidedIds::contains)
                    .thenComparing(preference))
            .toList(),
        getReplicaCount());
  }

  List<String> listAvailableServiceIds() {
    return domains.getServiceIds().stream()
        .filter(serviceId -> !services.isServiceUnavailable(serviceId))
        .toList();
  }
}
