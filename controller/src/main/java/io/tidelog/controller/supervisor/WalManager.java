package io.tidelog.controller.supervisor;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.SupervisorCommand.AssignReplicatedWal;
import io.tidelog.metadata.state.FleetTable;
import io.tidelog.metadata.state.PartitionTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Assigns WALs to brokers, retires and removes finished ones, and completes drains. Confined to the
 * supervisor's scheduler.
 */
final class WalManager {
  private static final long OPEN_TIMEOUT_MS = 15_000;
  private static final long WARM_UP_TIMEOUT_MS = 30_000;
  private static final long STANDBY_TIMEOUT_MS = 15_000;

  private final LeaderContext context;
  private final FailureDetector detector;
  private final LoadTracker loads;
  private final TakeoverPlanner takeovers;
  private final SlowVolumeServices slowServices;
  private final StallReports stalls;
  private final ReplicaPlacement placement;
  private final ReplicaSpares replicaSpares;
  private final WalReplacer replacer;
  private final WalSizing sizing;
  private final Map<Long, Long> attachTimeMsByVolumeNumber = new HashMap<>();
  private final Map<Long, Long> assignmentTimeMsByWalEpoch = new HashMap<>();

  WalManager(
      LeaderContext context,
      FailureDetector detector,
      LoadTracker loads,
      TakeoverPlanner takeovers,
      SlowVolumeServices slowServices,
      StallReports stalls,
      ReplicaPlacement placement,
      ReplicaSpares replicaSpares,
      WalReplacer replacer,
      WalSizing sizing) {
    this.placement = placement;
    this.replicaSpares = replicaSpares;
    this.replacer = replacer;
    this.stalls = stalls;
    this.loads = loads;
    this.takeovers = takeovers;
    this.slowServices = slowServices;
    this.context = context;
    this.detector = detector;
    this.sizing = sizing;
  }

  /**
   * Must be called for RetireWal with failed=true, which also ends a replaced WAL and that of a
   * drained broker.
   */
  void onWalFailed(long walEpoch) {
    Wal wal = context.getFleet().findWal(walEpoch);
    if (wal != null
        && context.getFleet().isHolderInPhase(wal, Broker.Phase.ACTIVE)
        && !context.getFleet().hasWritableWal(wal.holderBrokerId())) {
      slowServices.recordSlowWal(wal);
    }
  }

  void reconcileWals() {
    FleetTable fleet = context.getFleet();
    assignmentTimeMsByWalEpoch.keySet().removeIf(walEpoch -> fleet.findWal(walEpoch) == null);
    attachTimeMsByVolumeNumber.keySet().removeIf(number -> fleet.findVolume(number) == null);
    Set<Long> releasedVolumeNumbers = slowServices.releaseSlowSpares();
    fleet.getWals().forEach(this::reconcileWal);
    for (Broker broker : fleet.getBrokers()) {
      if (broker.phase() == Broker.Phase.DRAINING
          && fleet.getHeldWals(broker.brokerId()).isEmpty()
          && !isStandby(broker)) {
        context.submitCommand(
            new SupervisorCommand.CompleteDrain(broker.brokerId(), broker.brokerEpoch()));
      } else if (broker.phase() == Broker.Phase.ACTIVE
          && detector.isResponsive(broker)
          && !broker.isEvacuated()
          && replacer.needsWal(broker)) {
        Wal predecessor = replacer.findReplaceableWal(broker);
        if (placement.isReplicated()) {
          assignReplicatedWal(broker, predecessor);
        } else {
          Volume spare = fleet.findSpareVolume(broker.hostId());
          if (spare != null
              && spare.isAttached(broker.hostId())
              && spare.capacityBytes() == sizing.selectCapacityBytes(broker.hostId())
              && !releasedVolumeNumbers.contains(spare.volumeNumber())) {
            assignWal(broker, List.of(spare), predecessor);
          }
        }
      }
    }
  }

  /** Waits for all selected spares except the delayed ones, whose replicas a successor adds. */
  private void assignReplicatedWal(Broker broker, @Nullable Wal predecessor) {
    List<Volume> spares =
        replicaSpares.listSelectedSpares(broker.hostId()).stream()
            .filter(spare -> !replicaSpares.isDelayed(spare))
            .toList();
    int minCount =
        predecessor == null
            ? ReplicaPlacement.MIN_REPLICA_COUNT
            : placement.getRequiredSuccessorReplicaCount(predecessor);
    if (spares.size() >= minCount && isAttached(spares, broker.hostId())) {
      assignWal(broker, spares, predecessor);
    }
  }

  private void assignWal(Broker broker, List<Volume> spares, @Nullable Wal predecessor) {
    if (awaitsStandby(spares) || awaitsWarmUp(broker, spares.getLast())) {
      return;
    }
    long predecessorWalEpoch =
        predecessor == null ? AssignReplicatedWal.NO_PREDECESSOR : predecessor.walEpoch();
    List<Long> volumeNumbers = spares.stream().map(Volume::volumeNumber).toList();
    context.submitCommand(
        context.getFeatureLevel() >= FeatureLevel.REPLICATED_WAL
            ? new AssignReplicatedWal(
                broker.brokerId(), broker.brokerEpoch(), volumeNumbers, predecessorWalEpoch)
            : new SupervisorCommand.AssignWal(
                broker.brokerId(), broker.brokerEpoch(), volumeNumbers.getFirst()));
  }

  private static boolean isAttached(List<Volume> volumes, String hostId) {
    return volumes.stream().allMatch(volume -> volume.isAttached(hostId));
  }

  /**
   * An OPEN WAL makes its broker ready and a target of moves, so its volumes need a standby first,
   * unless the cluster has no partitions or they have no other WAL.
   */
  private boolean awaitsStandby(List<Volume> spares) {
    Volume first = spares.getFirst();
    return getWaitDurationMs(spares.getLast()) < STANDBY_TIMEOUT_MS
        && first.attachments().keySet().stream()
                .filter(hostId -> isAttached(spares, hostId))
                .count()
            == 1
        && spares.stream()
            .anyMatch(spare -> spare.attachments().containsValue(Volume.Attachment.ATTACHING))
        && canPartitionsWait();
  }

  /** The first report of a registration shows whether the broker is warming up. */
  private boolean awaitsWarmUp(Broker broker, Volume spare) {
    LoadTracker.Report report = loads.findReport(broker);
    return (report == null || report.health().warmingUp())
        && getWaitDurationMs(spare) < WARM_UP_TIMEOUT_MS
        && canPartitionsWait();
  }

  private long getWaitDurationMs(Volume spare) {
    long nowMs = context.getTimeMs();
    return nowMs - attachTimeMsByVolumeNumber.computeIfAbsent(spare.volumeNumber(), _ -> nowMs);
  }

  private boolean canPartitionsWait() {
    return context.getPartitions().getPartitionCount() > 0 && !takeovers.hasUnplacedPartitions();
  }

  private void reconcileWal(Wal wal) {
    long walEpoch = wal.walEpoch();
    PartitionTable partitions = context.getPartitions();
    if (!wal.isWritable()) {
      if (partitions.getTailIds(walEpoch).isEmpty()) {
        context.submitCommand(new SupervisorCommand.RemoveWal(walEpoch));
      }
      return;
    }
    long nowMs = context.getTimeMs();
    boolean timedOut =
        wal.phase() == Wal.Phase.ASSIGNED
            && nowMs - assignmentTimeMsByWalEpoch.computeIfAbsent(walEpoch, _ -> nowMs)
                > OPEN_TIMEOUT_MS;
    boolean drained =
        context.getFleet().isHolderInPhase(wal, Broker.Phase.DRAINING)
            && partitions.getOwnedIds(walEpoch).isEmpty()
            && !takeovers.isAwaitedAsTarget(walEpoch);
    // The leader alone may have lost the service, so an OPEN WAL also needs its writer's report.
    boolean unreachable =
        (wal.phase() == Wal.Phase.ASSIGNED || stalls.hasRecentReport(walEpoch))
            && slowServices.listWorkingVolumeIds(wal).size() < wal.getWriteQuorum();
    if (timedOut || drained || unreachable) {
      context.submitCommand(new BrokerCommand.RetireWal(walEpoch, true));
    }
  }

  /** A host that also runs an ACTIVE broker stays a standby through that broker. */
  private boolean isStandby(Broker broker) {
    FleetTable fleet = context.getFleet();
    return fleet.getHostBrokers(broker.hostId()).stream()
            .noneMatch(other -> other.phase() == Broker.Phase.ACTIVE)
        && fleet.getWals().stream()
            .anyMatch(wal -> !wal.isLost() && fleet.isQuorumAttached(wal, broker.hostId()));
  }
}
