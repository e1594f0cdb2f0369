package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Wal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tracks which WALs write slowly. If over two thirds do, the cause is an overload or the storage as
 * a whole, and replacing WALs would only add handoffs to it. Confined to the supervisor's
 * scheduler.
 */
final class FleetSlowdown {
  private static final int SLOW_LATENCY_MS = 250;

  private static final double MAX_SHARE_RATIO = 1.3;

  /** How long an observation of slowness or of progress counts. */
  private static final long WINDOW_MS = 10_000;

  private final LeaderContext context;
  private final FailureDetector failures;
  private final LoadTracker loads;
  private final Map<Long, Long> slowTimeMsByWalEpoch = new HashMap<>();
  private final Map<Long, Long> progressTimeMsByWalEpoch = new HashMap<>();

  /** Since when some WAL has completed a request in every WINDOW_MS. */
  private long fleetProgressStartMs;

  FleetSlowdown(LeaderContext context, FailureDetector failures, LoadTracker loads) {
    this.context = context;
    this.failures = failures;
    this.loads = loads;
    fleetProgressStartMs = context.getTimeMs();
  }

  /** Must be called on every tick. */
  void updateObservations() {
    for (Wal wal : context.getFleet().getTargetWals()) {
      LoadTracker.Report report = loads.findReport(context.getFleet().getHolder(wal));
      if (report != null
          && report.health().produceRequestsPerSecond() > 0
          && context.getOwnedCount(wal) > 0) {
        progressTimeMsByWalEpoch.put(wal.walEpoch(), report.timeMs());
        if (report.health().meanProduceLatencyMs() >= SLOW_LATENCY_MS) {
          slowTimeMsByWalEpoch.merge(wal.walEpoch(), report.timeMs(), Math::max);
        }
      }
    }
    long minTimeMs = context.getTimeMs() - WINDOW_MS;
    slowTimeMsByWalEpoch.values().removeIf(timeMs -> timeMs < minTimeMs);
    progressTimeMsByWalEpoch.values().removeIf(timeMs -> timeMs < minTimeMs);
    if (progressTimeMsByWalEpoch.isEmpty()) {
      fleetProgressStartMs = context.getTimeMs();
    }
  }

  void recordStall(long walEpoch) {
    slowTimeMsByWalEpoch.put(walEpoch, context.getTimeMs());
  }

  boolean isSlow(Wal wal) {
    return slowTimeMsByWalEpoch.containsKey(wal.walEpoch());
  }

  /** Returns whether a WAL, which may be draining, is slow, silent or has lost weight. */
  boolean isImpaired(Wal wal) {
    if (!failures.isHolderResponsive(wal)) {
      return true;
    }
    LoadTracker.Report report = loads.findReport(context.getFleet().getHolder(wal));
    return isSlow(wal)
        || (report != null && report.health().meanProduceLatencyMs() >= SLOW_LATENCY_MS)
        || context.getFleet().getHolder(wal).getWeight() < 1;
  }

  /** Returns whether the WAL has far more traffic than its share, which explains its latency. */
  boolean exceedsShare(Wal wal) {
    List<Wal> wals = context.getFleet().getTargetWals();
    double totalWeight =
        wals.stream().mapToDouble(other -> context.getFleet().getHolder(other).getWeight()).sum();
    double rate =
        loads.getWalLoad(wal.walEpoch()).divideByUnit(loads.computeUnit(1)).computeMaxRate();
    return rate * totalWeight > MAX_SHARE_RATIO * context.getFleet().getHolder(wal).getWeight();
  }

  boolean hasProgress(Wal wal) {
    return progressTimeMsByWalEpoch.containsKey(wal.walEpoch());
  }

  boolean hasProgressWithin(Wal wal, long durationMs) {
    Long timeMs = progressTimeMsByWalEpoch.get(wal.walEpoch());
    return timeMs != null && context.getTimeMs() - timeMs < durationMs;
  }

  /** Returns whether the writer's latest report has no completed Produce request. */
  boolean isLastReportEmpty(Wal wal) {
    LoadTracker.Report report = loads.findReport(context.getFleet().getHolder(wal));
    return report == null || report.health().produceRequestsPerSecond() == 0;
  }

  /** Returns whether the WAL completes requests and is not slow. */
  boolean isFast(Wal wal) {
    return hasProgress(wal) && !isSlow(wal);
  }

  /** Returns whether a third of the other WALs have reported fast writes after {@code timeMs}. */
  boolean areOthersFastSince(long timeMs) {
    List<Wal> wals = context.getFleet().getTargetWals();
    long fastCount =
        wals.stream()
            .filter(
                wal ->
                    !isSlow(wal)
                        && progressTimeMsByWalEpoch.getOrDefault(wal.walEpoch(), timeMs) > timeMs)
            .count();
    return 3 * fastCount >= wals.size() - 1;
  }

  /** Ignores silent brokers, whose fences may be waiting for a stalled mirror. */
  boolean isFleetSlow() {
    List<Wal> wals =
        context.getFleet().getTargetWals().stream().filter(failures::isHolderResponsive).toList();
    long slowCount = wals.stream().filter(this::isSlow).count();
    return slowCount > 1 && 3 * slowCount > 2L * wals.size();
  }

  /** Returns whether the WAL has completed no request for WINDOW_MS, while other WALs have. */
  boolean isStuck(Wal wal) {
    long nowMs = context.getTimeMs();
    return !hasProgress(wal)
        && nowMs - fleetProgressStartMs >= WINDOW_MS / 2
        && progressTimeMsByWalEpoch.values().stream()
            .anyMatch(timeMs -> nowMs - timeMs < WINDOW_MS / 2);
  }
}
