package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Volume;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The zone rules for standbys. A zonal volume stays in its zone. Any other volume is attached in
 * several zones, so that the loss of one needs no cloud call. Confined to the supervisor's
 * scheduler.
 */
final class StandbyZones {
  private final LeaderContext context;
  private final boolean zonalVolumes;
  private long zoneCount;

  StandbyZones(LeaderContext context, boolean zonalVolumes) {
    this.context = context;
    this.zonalVolumes = zonalVolumes;
  }

  /** Must be called before each reconciliation. */
  void countZones() {
    zoneCount = context.getFleet().getActiveBrokers().stream().map(Broker::zone).distinct().count();
  }

  /** Returns the ACTIVE brokers whose zone can attach the volume, in id order. */
  List<Broker> listCandidates(Volume volume) {
    List<Broker> brokers = context.getFleet().getActiveBrokers();
    Set<String> zones = zonalVolumes ? collectZones(volume, _ -> true) : Set.of();
    if (zones.size() == 1) {
      return context.getFleet().getActiveBrokers(zones.iterator().next());
    }
    return zones.isEmpty()
        ? brokers
        : brokers.stream().filter(broker -> zones.contains(broker.zone())).toList();
  }

  /** Returns the zones in which an ACTIVE broker has the volume or is attaching it. */
  Set<String> listCoveredZones(Volume volume) {
    return collectZones(
        volume,
        broker ->
            broker.phase() == Broker.Phase.ACTIVE
                && volume.attachments().get(broker.hostId()) != Volume.Attachment.DETACHING);
  }

  /** Returns whether the volume is in one zone only, as it is if the other zones started later. */
  boolean needsSecondZone(Volume volume) {
    return !zonalVolumes && zoneCount > 1 && listCoveredZones(volume).size() == 1;
  }

  private Set<String> collectZones(Volume volume, Predicate<Broker> filter) {
    return volume.attachments().keySet().stream()
        .flatMap(hostId -> context.getFleet().getHostBrokers(hostId).stream())
        .filter(filter)
        .map(Broker::zone)
        .collect(Collectors.toSet());
  }
}
