package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.state.FleetTable;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Restores redundancy, resizes WALs and replaces slow ones. A replica is never repaired: the broker
 * gets a successor WAL on better volumes, and both stay writable while the partitions move in
 * rounds. Confined to the supervisor's scheduler.
 */
final class WalReplacer {
  /**
   * A predecessor that hands off nothing for this time is retired, so that any WAL can take its
   * partitions.
   */
  private static final long PROGRESS_TIMEOUT_MS = 30_000;

  /** An earlier retirement would fail the last dual writes, whose producers would have to retry. */
  private static final long RETIREMENT_DELAY_MS = 250;

  /** A successor that keeps all replicas for this time ends the backoff of its broker. */
  private static final long STABLE_DURATION_MS = 20_000;

  private static final long MIN_BACKOFF_MS = 2_000;
  private static final long MAX_BACKOFF_MS = 600_000;

  /** Delays the next successor: a service may accept new volumes and then fail their writes. */
  private record Backoff(long startTimeMs, long delayMs) {}

  private record Progress(int ownedCount, long timeMs) {}

  private final LeaderContext context;
  private final ReplicaPlacement placement;
  private final WalSizing sizing;
  private final SlowWalPolicy slowWals;
  private final MoveQueue moveQueue;
  private final StallReports stalls;
  private final Comparator<Long> leastLoadedFirst;
  private final Map<Long, Backoff> backoffByBrokerEpoch = new HashMap<>();
  private final Map<Long, Progress> progressByWalEpoch = new HashMap<>();
  private List<String> availableServiceIds = List.of();

  WalReplacer(
      LeaderContext context,
      ReplicaPlacement placement,
      WalSizing sizing,
      SlowWalPolicy slowWals,
      MoveQueue moveQueue,
      StallReports stalls,
      LoadTracker loads) {
    leastLoadedFirst =
        Comparator.comparingDouble(partitionId -> loads.getPartitionLoad(partitionId).bytesIn());
    this.context = context;
    this.placement = placement;
    this.sizing = sizing;
    this.slowWals = slowWals;
    this.moveQueue = moveQueue;
    this.stalls = stalls;
  }

  /** Returns the broker's only writable WAL if it should get a successor now. */
  @Nullable Wal findReplaceableWal(Broker broker) {
    if (broker.isEvacuated()) {
      return null;
    }
    List<Wal> wals = context.getFleet().getWritableWals(broker.brokerId());
    Backoff backoff = backoffByBrokerEpoch.get(broker.brokerEpoch());
    return wals.size() == 1
            && wals.getFirst().phase() == Wal.Phase.OPEN
            && (backoff == null || context.getTimeMs() - backoff.startTimeMs() >= backoff.delayMs())
            && ((placement.hasBetterPlacement(wals.getFirst())
                    && sizing.hasRoomForReplacement(wals.getFirst()))
                || sizing.needsResize(wals.getFirst())
                || slowWals.needsSuccessor(wals.getFirst()))
        ? wals.getFirst()
        : null;
  }

  boolean needsWal(Broker broker) {
    return !context.getFleet().hasWritableWal(broker.brokerId())
        || findReplaceableWal(broker) != null;
  }

  void onSuccessorAssigned(long brokerEpoch) {
    Backoff previous = backoffByBrokerEpoch.get(brokerEpoch);
    long delayMs =
        previous == null ? MIN_BACKOFF_MS : Math.min(MAX_BACKOFF_MS, 2 * previous.delayMs());
    backoffByBrokerEpoch.put(brokerEpoch, new Backoff(context.getTimeMs(), delayMs));
  }

  /** Ends the backoffs of stable WALs, and all backoffs if a service has returned. */
  void expireBackoffs() {
    List<String> previousIds = availableServiceIds;
    availableServiceIds = placement.listAvailableServiceIds();
    if (!previousIds.containsAll(availableServiceIds)) {
      backoffByBrokerEpoch.clear();
    }
    backoffByBrokerEpoch
        .keySet()
        .retainAll(
            context.getFleet().getActiveBrokers().stream()
                .filter(this::needsBackoff)
                .map(Broker::brokerEpoch)
                .collect(Collectors.toSet()));
  }

  /**
   * Queues the moves from each predecessor to its successor, and retires a predecessor that is
   * empty or stuck, or a successor that has stalled before it owns a partition.
   */
  void reconcilePredecessors() {
    FleetTable fleet = context.getFleet();
    Set<Long> predecessorEpochs = new HashSet<>();
    for (Wal wal : fleet.getWals()) {
      Wal successor = fleet.findSuccessor(wal);
      if (successor == null || !fleet.isHolderInPhase(wal, Broker.Phase.ACTIVE)) {
        continue;
      }
      long walEpoch = wal.walEpoch();
      predecessorEpochs.add(walEpoch);
      boolean empty =
          context.getOwnedCount(wal) == 0
              && context.getPartitions().getIncomingIds(walEpoch).isEmpty();
      if (measureIdleMs(wal) > (empty ? RETIREMENT_DELAY_MS : PROGRESS_TIMEOUT_MS)
          || stalls.hasRecentReport(walEpoch)
          || slowWals.isReplacedForSlowness(wal)) {
        context.submitCommand(new BrokerCommand.RetireWal(walEpoch, true));
      } else if (context.isEmptySuccessor(successor)
          && stalls.hasRecentReport(successor.walEpoch())) {
        // The broker's commits resolve in one order, so it holds back those of the predecessor.
        context.submitCommand(new BrokerCommand.RetireWal(successor.walEpoch(), true));
      } else if (!empty) {
        moveQueue.queueSuccessorMoves(walEpoch, successor.walEpoch(), leastLoadedFirst);
      }
    }
    progressByWalEpoch.keySet().retainAll(predecessorEpochs);
  }

  private boolean needsBackoff(Broker broker) {
    Backoff backoff = backoffByBrokerEpoch.get(broker.brokerEpoch());
    Wal wal = context.getFleet().findOpenWal(broker.brokerId());
    return backoff != null
        && (context.getTimeMs() - backoff.startTimeMs() < STABLE_DURATION_MS
            || (wal != null && placement.mayHaveBetterPlacement(wal)));
  }

  /** Returns the time since the number of the WAL's partitions last changed. */
  private long measureIdleMs(Wal wal) {
    var current = new Progress(context.getOwnedCount(wal), context.getTimeMs());
    Progress last =
        progressByWalEpoch.merge(
            wal.walEpoch(),
            current,
            (previous, _) -> previous.ownedCount() == current.ownedCount() ? previous : current);
    return current.timeMs() - last.timeMs();
  }
}
