package io.tidelog.controller.supervisor;

import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.SupervisorCommand;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a spare volume on each service of a host's next replicated WAL. Confined to the
 * supervisor's scheduler.
 */
final class ReplicaSpares {
  private final LeaderContext context;
  private final ReplicaPlacement placement;
  private final VolumeDriver driver;
  private final WalSizing sizing;

  /** Includes the requests of the current reconciliation, so that they spread over the services. */
  private final Map<String, Long> volumeBytesByServiceId = new HashMap<>();

  ReplicaSpares(
      LeaderContext context, ReplicaPlacement placement, VolumeDriver driver, WalSizing sizing) {
    this.context = context;
    this.placement = placement;
    this.driver = driver;
    this.sizing = sizing;
  }

  /**
   * Releases the spares of all but {@code brokers}, and requests those that a broker with {@code
   * mayRequest} lacks.
   */
  void reconcileSpares(List<Broker> brokers, Predicate<Broker> mayRequest) {
    Set<String> hostIds = brokers.stream().map(Broker::hostId).collect(Collectors.toSet());
    volumeBytesByServiceId.clear();
    for (Volume volume : context.getFleet().getVolumes()) {
      if (volume.phase() == Volume.Phase.SPARE
          && !(hostIds.contains(volume.writerHostId()) && isUsable(volume))) {
        context.submitCommand(new SupervisorCommand.ReleaseVolume(volume.volumeNumber()));
      } else if (volume.phase() != Volume.Phase.RELEASED && volume.location() != null) {
        volumeBytesByServiceId.merge(
            volume.location().serviceId(), volume.capacityBytes(), Long::sum);
      }
    }
    brokers.stream().filter(mayRequest).map(Broker::hostId).distinct().forEach(this::reconcileHost);
  }

  /**
   * Returns the spares of the host's next WAL, or none while one of them has yet to be requested.
   */
  List<Volume> listSelectedSpares(String hostId) {
    Map<String, Volume> spares = getSparesByServiceId(hostId);
    List<String> serviceIds = selectServiceIds(hostId, spares);
    return spares.keySet().containsAll(serviceIds)
        ? serviceIds.stream()
            .map(id -> requireNonNull(spares.get(id)))
            .sorted(Comparator.comparingLong(Volume::volumeNumber))
            .toList()
        : List.of();
  }

  /**
   * Returns whether the spare's creation, or its attachment to the writer, has failed or is
   * overdue.
   */
  boolean isDelayed(Volume spare) {
    return driver.isProvisioningDelayed(spare);
  }

  private void reconcileHost(String hostId) {
    Map<String, Volume> spares = getSparesByServiceId(hostId);
    List<String> serviceIds = selectServiceIds(hostId, spares);
    spares.forEach(
        (serviceId, spare) -> {
          if (!serviceIds.contains(serviceId)) {
            context.submitCommand(new SupervisorCommand.ReleaseVolume(spare.volumeNumber()));
          }
        });
    for (String serviceId : serviceIds) {
      if (!spares.containsKey(serviceId)) {
        volumeBytesByServiceId.merge(serviceId, sizing.selectCapacityBytes(hostId), Long::sum);
        context.submitCommand(createRequest(hostId, serviceId));
      }
    }
  }

  private List<String> selectServiceIds(String hostId, Map<String, Volume> spares) {
    return placement.selectServiceIds(
        hostId,
        Comparator.<String>comparingInt(
                serviceId -> computeRank(hostId, serviceId, spares.get(serviceId)))
            .thenComparingLong(serviceId -> volumeBytesByServiceId.getOrDefault(serviceId, 0L)));
  }

  /**
   * A service that has the host's spare is preferred, unless that spare is delayed. A full one is
   * last.
   */
  private int computeRank(String hostId, String serviceId, @Nullable Volume spare) {
    if (spare == null) {
      return context.isPending(createRequest(hostId, serviceId))
          ? 0
          : sizing.hasRoomForSpare(hostId, serviceId) ? 1 : 3;
    }
    return isDelayed(spare) ? 2 : 0;
  }

  private Command createRequest(String hostId, String serviceId) {
    return new SupervisorCommand.RequestReplicaVolume(
        hostId, sizing.selectCapacityBytes(hostId), serviceId);
  }

  private Map<String, Volume> getSparesByServiceId(String hostId) {
    Map<String, Volume> spares = new TreeMap<>();
    for (Volume spare : context.getFleet().getSpareVolumes(hostId)) {
      if (isUsable(spare)) {
        spares.put(requireNonNull(spare.location()).serviceId(), spare);
      }
    }
    return spares;
  }

  private boolean isUsable(Volume spare) {
    return spare.location() != null
        && placement.isActive(spare.location().serviceId())
        && spare.capacityBytes() == sizing.selectCapacityBytes(spare.writerHostId())
        && !driver.isCreationFailing(spare);
  }
}
