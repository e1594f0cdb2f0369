package io.tidelog.controller.supervisor;

import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.state.FleetTable;
import io.tidelog.metadata.state.PartitionTable;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each REVOKED WAL a recoverer, and replaces one that makes no progress. Confined to the
 * supervisor's scheduler.
 */
final class RecoveryManager {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryManager.class);

  /** Doubles with each replacement, so that a recovery that is merely slow completes. */
  private static final long INITIAL_TIMEOUT_MS = 3_000;

  /** Covers several attempts: when one fails, the cause is usually its target. */
  private static final long HANDOFF_TIMEOUT_MS = 12_000;

  /** Also the timeout of the upload, which an outage of the object store stops on any broker. */
  private static final long MAX_TIMEOUT_MS = 120_000;

  /** Extends the timeout of a large WAL, since a new recoverer would have to start again. */
  private static final int MIN_RECOVERED_PARTITIONS_PER_MS = 20;

  private record Progress(long holderEpoch, long endPosition, int ownedCount, int tailCount) {}

  private record RecovererKey(long walEpoch) {}

  private static final class Recovery {
    final Map<Integer, Integer> assignmentCountByBrokerId = new HashMap<>();
    @Nullable Progress progress;
    final ProgressTimer timer;
    long recoveredBytes;
    int recovererId = Broker.NO_BROKER;
    long timeoutMs = INITIAL_TIMEOUT_MS;

    Recovery(ProgressTimer timer) {
      this.timer = timer;
    }
  }

  private final LeaderContext context;
  private final FailureDetector detector;
  private final LoadTracker loads;
  private final TakeoverPlanner takeovers;
  private final SlowVolumeServices services;
  private final ProgressTimer.Clock clock;
  private final Map<Long, Recovery> recoveriesByWalEpoch = new HashMap<>();

  RecoveryManager(
      LeaderContext context,
      FailureDetector detector,
      LoadTracker loads,
      TakeoverPlanner takeovers,
      SlowVolumeServices services,
      ProgressTimer.Clock clock) {
    this.clock = clock;
    this.services = services;
    this.takeovers = takeovers;
    this.context = context;
    this.detector = detector;
    this.loads = loads;
  }

  /**
   * A lost WAL that owns partitions gets no recoverer until {@code mayRecoverLostWal}: a lossy
   * restore of an earlier backup would reopen them at the same offsets again.
   */
  void reconcileRecoveries(LongPredicate mayRecoverLostWal) {
    FleetTable fleet = context.getFleet();
    recoveriesByWalEpoch.keySet().removeIf(walEpoch -> fleet.findWal(walEpoch) == null);
    for (Wal wal : fleet.getWals()) {
      boolean awaitsBackup =
          wal.isLost() && context.getOwnedCount(wal) > 0 && !mayRecoverLostWal.test(wal.walEpoch());
      if (wal.phase() == Wal.Phase.REVOKED
          && !awaitsBackup
          && !context.getPartitions().getTailIds(wal.walEpoch()).isEmpty()
          && !context.isPending(new RecovererKey(wal.walEpoch()))) {
        Recovery recovery =
            recoveriesByWalEpoch.computeIfAbsent(
                wal.walEpoch(), _ -> new Recovery(new ProgressTimer(clock)));
        if (wal.holderBrokerId() != Broker.NO_BROKER) {
          // The fence may have promoted the follower.
          recovery.assignmentCountByBrokerId.putIfAbsent(wal.holderBrokerId(), 1);
        }
        if (wal.holderBrokerId() == Broker.NO_BROKER || isStuck(wal, recovery)) {
          assignRecoverer(wal, recovery);
        }
      }
    }
  }

  /** A recoverer that keeps reading is kept, since another would have to start again. */
  void recordRecoveredBytes(int brokerId, long recoveredBytes) {
    recoveriesByWalEpoch.forEach(
        (walEpoch, recovery) -> {
          Wal wal = context.getFleet().findWal(walEpoch);
          if (wal != null && wal.awaitsRecovery() && wal.holderBrokerId() == brokerId) {
            if (recoveredBytes > recovery.recoveredBytes) {
              recovery.timer.restartTimer();
            }
            recovery.recoveredBytes = recoveredBytes;
          }
        });
  }

  /** A long backlog keeps a tail of each partition until its last flushes. */
  void recordFlush(long walEpoch) {
    Recovery recovery = recoveriesByWalEpoch.get(walEpoch);
    if (recovery != null && recovery.progress != null && recovery.progress.ownedCount() == 0) {
      recovery.timer.restartTimer();
    }
  }

  private boolean isStuck(Wal wal, Recovery recovery) {
    PartitionTable partitions = context.getPartitions();
    var progress =
        new Progress(
            wal.holderEpoch(),
            wal.endPosition(),
            partitions.getOwnedIds(wal.walEpoch()).size(),
            partitions.getTailIds(wal.walEpoch()).size());
    boolean waitsForTarget =
        !wal.awaitsRecovery() && takeovers.hasUnplacedPartitions(wal.walEpoch());
    if (waitsForTarget || !progress.equals(recovery.progress)) {
      recovery.progress = progress;
      recovery.timer.restartTimer();
    }
    boolean delaysDrain =
        context.getFleet().isHolderInPhase(wal, Broker.Phase.DRAINING)
            && context.getFleet().getStandbys(wal).stream()
                .anyMatch(
                    broker ->
                        broker.phase() == Broker.Phase.ACTIVE
                            && detector.isResponsive(broker)
                            && canHoldRecovery(broker, wal));
    long timeoutMs =
        wal.awaitsRecovery()
            ? (delaysDrain ? INITIAL_TIMEOUT_MS : recovery.timeoutMs)
                + progress.ownedCount() / MIN_RECOVERED_PARTITIONS_PER_MS
            : progress.ownedCount() > 0
                ? Math.max(HANDOFF_TIMEOUT_MS, recovery.timeoutMs)
                : MAX_TIMEOUT_MS;
    return recovery.timer.measureElapsedMs(wal.holderBrokerId()) > timeoutMs;
  }

  private void assignRecoverer(Wal wal, Recovery recovery) {
    FleetTable fleet = context.getFleet();
    Broker recoverer =
        (wal.isLost() ? fleet.getBrokers() : fleet.getStandbys(wal))
            .stream()
                .filter(broker -> detector.isResponsive(broker) && canHoldRecovery(broker, wal))
                .min(
                    Comparator.<Broker>comparingInt(
                            broker ->
                                recovery.assignmentCountByBrokerId.getOrDefault(
                                    broker.brokerId(), 0))
                        .thenComparing(broker -> !canReachQuorum(broker, wal))
                        .thenComparing(Broker::isEvacuated)
                        .thenComparing(broker -> broker.brokerEpoch() != wal.followerEpoch())
                        .thenComparing(Broker::phase)
                        .thenComparingInt(this::countRecoveries))
                .orElse(null);
    if (recoverer == null) {
      return;
    }
    if (wal.holderBrokerId() != Broker.NO_BROKER) {
      LOG.warn(
          "brokerId={} made no progress with walEpoch={}", wal.holderBrokerId(), wal.walEpoch());
      recovery.timeoutMs = Math.min(MAX_TIMEOUT_MS, 2 * recovery.timeoutMs);
    }
    LOG.info(
        "Assigning walEpoch={} to recoverer brokerId={}", wal.walEpoch(), recoverer.brokerId());
    recovery.recovererId = recoverer.brokerId();
    recovery.assignmentCountByBrokerId.merge(recoverer.brokerId(), 1, Integer::sum);
    context.submitCommand(
        new RecovererKey(wal.walEpoch()),
        new SupervisorCommand.AssignRecoverer(
            wal.walEpoch(), wal.holderEpoch(), recoverer.brokerId(), recoverer.brokerEpoch()));
  }

  /**
   * A broker recovers as many partitions as it may own, or one WAL of any size. A WAL whose volume
   * has been unreadable for MAX_TIMEOUT_MS takes no memory, and does not block another. One that
   * the broker has unloaded does not block a WAL with coordinators.
   */
  private boolean canHoldRecovery(Broker broker, Wal wal) {
    long heldCount = 0;
    for (Map.Entry<Long, Recovery> entry : recoveriesByWalEpoch.entrySet()) {
      Wal other = requireNonNull(context.getFleet().findWal(entry.getKey()));
      Recovery recovery = entry.getValue();
      int holderId =
          context.isPending(new RecovererKey(other.walEpoch()))
              ? recovery.recovererId
              : other.holderBrokerId();
      boolean unreadable = other.awaitsRecovery() && recovery.timeoutMs == MAX_TIMEOUT_MS;
      boolean unloaded = loads.isWalUnloaded(broker, other) && hasCoordinators(wal);
      if (holderId == broker.brokerId()
          && other.walEpoch() != wal.walEpoch()
          && !unreadable
          && !unloaded) {
        heldCount += context.getOwnedCount(other);
      }
    }
    return heldCount == 0
        || context.getOwnedCount(wal) == 0
        || heldCount + context.getOwnedCount(wal) <= broker.getMaxPartitionCount();
  }

  private boolean canReachQuorum(Broker broker, Wal wal) {
    return wal.isLost()
        || context.getFleet().getWalVolumes(wal).stream()
                .filter(
                    volume -> volume.isAttached(broker.hostId()) && !services.isUnavailable(volume))
                .count()
            >= wal.getWriteQuorum();
  }

  private boolean hasCoordinators(Wal wal) {
    Set<Long> ownedIds = context.getPartitions().getOwnedIds(wal.walEpoch());
    return context.listInternalTopics().stream()
        .anyMatch(
            topic ->
                IntStream.range(0, topic.partitionCount())
                    .anyMatch(
                        index -> ownedIds.contains(PartitionIds.of(topic.topicNumber(), index))));
  }

  /** Counts submitted assignments too, so that simultaneous takeovers use different standbys. */
  private int countRecoveries(Broker broker) {
    return (int)
        recoveriesByWalEpoch.values().stream()
            .filter(recovery -> recovery.assignmentCountByBrokerId.containsKey(broker.brokerId()))
            .count();
  }
}
