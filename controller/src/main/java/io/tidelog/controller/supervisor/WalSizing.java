package io.tidelog.controller.supervisor;

import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Wal;
import java.util.List;

/**
 * Selects the capacity of each host's next WAL. It exceeds wal.capacity.bytes while a takeover
 * waits for room in that host's state ring, afterwards while its state needs that size, and for an
 * {@linkplain OverflowSizing overflow}. Confined to the supervisor's scheduler.
 */
final class WalSizing {
  static final int MAX_GROWTH_FACTOR = 4;
  private static final long MAX_CAPACITY_BYTES = 1L << 40;

  /** Lets a takeover try the other targets first. */
  private static final long TAKEOVER_TIMEOUT_MS = 1_000;

  private final LeaderContext context;
  private final LoadTracker loads;
  private final StateRingCapacity stateRings;
  private final OverflowSizing overflows;
  private final long minCapacityBytes;
  private final long maxCapacityBytes;

  /** Since when a recovered or retired WAL has owned partitions, or Long.MAX_VALUE. */
  private long takeoverStartTimeMs = Long.MAX_VALUE;

  private boolean takeoverOverdue;

  WalSizing(
      LeaderContext context,
      LoadTracker loads,
      StateRingCapacity stateRings,
      VolumeManager manager,
      ReplicaPlacement placement) {
    this.context = context;
    this.loads = loads;
    this.stateRings = stateRings;
    minCapacityBytes = context.settings.getValue(SupervisorSettings.WAL_CAPACITY_BYTES);
    boolean fixedPool = context.settings.getValue(VolumeSettings.BACKEND).equals("device");
    long maxVolumeBytes = fixedPool ? minCapacityBytes : MAX_CAPACITY_BYTES;
    maxCapacityBytes = Math.min(maxVolumeBytes, minCapacityBytes * MAX_GROWTH_FACTOR);
    overflows =
        new OverflowSizing(context, loads, manager, placement, maxCapacityBytes, maxVolumeBytes);
  }

  void trackDemand() {
    overflows.planOverflows();
    long nowMs = context.getTimeMs();
    boolean pending =
        context.getFleet().getWals().stream()
            .anyMatch(
                wal ->
                    !wal.isWritable() && !wal.awaitsRecovery() && context.getOwnedCount(wal) > 0);
    takeoverStartTimeMs = pending ? Math.min(takeoverStartTimeMs, nowMs) : Long.MAX_VALUE;
    takeoverOverdue = pending && nowMs - takeoverStartTimeMs >= TAKEOVER_TIMEOUT_MS;
  }

  List<String> listWarnings() {
    return overflows.listWarnings();
  }

  /** Returns whether the writable {@code wal} should get a successor of another size. */
  boolean needsResize(Wal wal) {
    return needsGrowth(wal)
        || overflows.getSuccessorBytes(wal) > 0
        || (overflows.isObsolete(wal)
            && !isStateUnknown(wal)
            && !takeoverOverdue
            && selectSuccessorBytes(wal) < wal.capacityBytes());
  }

  /** See {@link OverflowSizing#hasRoomForReplacement}. */
  boolean hasRoomForReplacement(Wal wal) {
    return overflows.hasRoomForReplacement(wal);
  }

  /** Returns false if the service's disk is known to lack the space for the host's next WAL. */
  boolean hasRoomForSpare(String hostId, String serviceId) {
    return overflows.getAvailableBytes(serviceId) >= selectCapacityBytes(hostId);
  }

  private boolean needsGrowth(Wal wal) {
    if (!takeoverOverdue
        || wal.capacityBytes() >= maxCapacityBytes
        || context.getFeatureLevel() < FeatureLevel.REPLICATED_WAL) {
      return false;
    }
    LoadTracker.Report report = loads.findReport(context.getFleet().getHolder(wal));
    return report != null && report.fullWalEpoch() == wal.walEpoch();
  }

  long selectCapacityBytes(String hostId) {
    long capacityBytes = minCapacityBytes;
    for (Broker broker : context.getFleet().getHostBrokers(hostId)) {
      List<Wal> wals = context.getFleet().getWritableWals(broker.brokerId());
      if (!wals.isEmpty()) {
        capacityBytes = Math.max(capacityBytes, selectSuccessorBytes(wals.getLast()));
      }
    }
    return capacityBytes;
  }

  private long selectSuccessorBytes(Wal wal) {
    if (overflows.getSuccessorBytes(wal) > 0) {
      return overflows.getSuccessorBytes(wal);
    }
    if (needsGrowth(wal)) {
      int brokerCount = Math.max(1, context.getFleet().getActiveBrokers().size());
      return Math.min(
          maxCapacityBytes,
          Math.max(
              2 * wal.capacityBytes(),
              computeRequiredBytes(stateRings.computeTotalBytes() / brokerCount)));
    }
    return isStateUnknown(wal)
        ? Math.min(wal.capacityBytes(), maxCapacityBytes)
        : Math.min(wal.capacityBytes(), computeRequiredBytes(stateRings.estimateStateBytes(wal)));
  }

  private boolean isStateUnknown(Wal wal) {
    return loads.getStateReport(wal.walEpoch()).partitionCount() == 0
        && context.getOwnedCount(wal) > 0;
  }

  /** Leaves an eighth for the error of the estimate {@code stateBytes}. */
  private long computeRequiredBytes(long stateBytes) {
    long capacityBytes = minCapacityBytes;
    while (capacityBytes < MAX_CAPACITY_BYTES
        && StateRingCapacity.getStateLimitBytes(capacityBytes) / 8 * 7 < stateBytes) {
      capacityBytes *= 2;
    }
    return capacityBytes;
  }
}
