package io.tidelog.controller.supervisor;

import io.tidelog.cloud.volume.ServiceDisk;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.state.FleetTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Moves WAL replicas to the volume services that an operator has added, by replacing one WAL at a
 * time. A WAL lasts as long as its broker, so a new service would otherwise stay empty. Confined to
 * the supervisor's scheduler.
 */
final class ReplicaBalancer {
  /** Moving a replica between services that differ by less would only swap them. */
  private static final int MIN_COUNT_DIFFERENCE = 2;

  private static final long MOVE_TIMEOUT_MS = 60_000;
  private static final long FAILURE_BACKOFF_MS = 600_000;

  /** The WAL's successor should be on {@code serviceIds}, of which {@code targetId} is new. */
  private record Move(
      long walEpoch, String hostId, List<String> serviceIds, String targetId, long startTimeMs) {}

  private final LeaderContext context;
  private final VolumeManager manager;
  private final SlowVolumeServices services;
  private @Nullable Move move;
  private long nextMoveTimeMs = Long.MIN_VALUE;

  ReplicaBalancer(LeaderContext context, VolumeManager manager, SlowVolumeServices services) {
    this.context = context;
    this.manager = manager;
    this.services = services;
  }

  boolean isMoving(Wal wal) {
    return move != null && move.walEpoch() == wal.walEpoch();
  }

  /** Returns the services that the host's next WAL should use, or none if any will do. */
  List<String> listPreferredServiceIds(String hostId) {
    return move != null && move.hostId().equals(hostId) ? move.serviceIds() : List.of();
  }

  /** {@code availableIds} are the services that may receive new volumes. */
  void reconcileReplicas(List<String> availableIds, int replicaCount) {
    if (move != null) {
      checkMove(move);
    } else if (replicaCount > 1
        && manager.getServices().changeCount() > 0
        && manager.getDrainingServiceIds().isEmpty()
        && context.getTimeMs() >= nextMoveTimeMs
        && context.getFleet().getWals().stream().allMatch(wal -> isStable(wal, replicaCount))) {
      move = findMove(availableIds);
    }
  }

  private boolean isStable(Wal wal, int replicaCount) {
    return wal.phase() == Wal.Phase.OPEN
        && context.getFleet().findSuccessor(wal) == null
        && services.listWorkingVolumeIds(wal).size() == replicaCount;
  }

  private void checkMove(Move current) {
    FleetTable fleet = context.getFleet();
    Wal wal = fleet.findWal(current.walEpoch());
    if (wal != null
        && wal.isWritable()
        && context.getTimeMs() - current.startTimeMs() < MOVE_TIMEOUT_MS) {
      return;
    }
    move = null;
    if (fleet.getTargetWals().stream()
        .noneMatch(
            other ->
                fleet.getHolder(other).hostId().equals(current.hostId())
                    && listServiceIds(other).contains(current.targetId()))) {
      nextMoveTimeMs = context.getTimeMs() + FAILURE_BACKOFF_MS;
    }
  }

  private @Nullable Move findMove(List<String> availableIds) {
    List<Wal> wals = context.getFleet().getTargetWals();
    Map<String, Integer> counts = new TreeMap<>();
    wals.forEach(wal -> listServiceIds(wal).forEach(id -> counts.merge(id, 1, Integer::sum)));
    Comparator<String> leastUsedFirst = Comparator.comparingInt(id -> counts.getOrDefault(id, 0));
    var domains = manager.getFailureDomains();
    List<String> targetIds =
        availableIds.stream().filter(this::acceptsReplicas).sorted(leastUsedFirst).toList();
    for (String targetId : targetIds) {
      for (Wal wal : wals) {
        List<String> sourceIds = listServiceIds(wal);
        for (String sourceId : sourceIds.stream().sorted(leastUsedFirst.reversed()).toList()) {
          if (counts.getOrDefault(sourceId, 0) - counts.getOrDefault(targetId, 0)
              < MIN_COUNT_DIFFERENCE) {
            break;
          }
          List<String> nextIds = new ArrayList<>(sourceIds);
          nextIds.set(nextIds.indexOf(sourceId), targetId);
          var holder = context.getFleet().getHolder(wal);
          if (!holder.isEvacuated()
              && domains.countDomains(nextIds) == nextIds.size()
              && domains.countZones(nextIds) >= domains.countZones(sourceIds)) {
            return new Move(
                wal.walEpoch(), holder.hostId(), nextIds, targetId, context.getTimeMs());
          }
        }
      }
    }
    return null;
  }

  private boolean acceptsReplicas(String serviceId) {
    ServiceDisk disk = manager.getDiskByServiceId().get(serviceId);
    return !services.getAvoidedServiceIds().contains(serviceId)
        && (disk == null || disk.problem().isEmpty());
  }

  private List<String> listServiceIds(Wal wal) {
    return wal.getVolumeIds().stream().map(manager::getServiceId).toList();
  }
}
