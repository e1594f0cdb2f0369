package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Wal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the WALs that stay stalled. Confined to the supervisor's scheduler. */
final class StallReports {
  /** A broker reports its stall every second, and a replacement normally ends it at once. */
  private static final long WINDOW_MS = 3000;

  private record Stall(long firstReportMs, long lastReportMs) {}

  private final LeaderContext context;
  private final Map<Long, Stall> stallsByWalEpoch = new HashMap<>();

  StallReports(LeaderContext context) {
    this.context = context;
  }

  void recordReport(long walEpoch) {
    removeEndedStalls();
    long nowMs = context.getTimeMs();
    stallsByWalEpoch.merge(
        walEpoch, new Stall(nowMs, nowMs), (stall, _) -> new Stall(stall.firstReportMs(), nowMs));
  }

  boolean hasRecentReport(long walEpoch) {
    Stall stall = stallsByWalEpoch.get(walEpoch);
    return stall != null && context.getTimeMs() - stall.lastReportMs() <= WINDOW_MS;
  }

  List<Integer> listStalledBrokerIds() {
    removeEndedStalls();
    return context.getFleet().getWals().stream()
        .filter(
            wal ->
                wal.isWritable()
                    && stallsByWalEpoch.get(wal.walEpoch())
                        instanceof Stall(long firstMs, long lastMs)
                    && lastMs - firstMs >= WINDOW_MS)
        .map(Wal::holderBrokerId)
        .sorted()
        .toList();
  }

  private void removeEndedStalls() {
    stallsByWalEpoch
        .values()
        .removeIf(stall -> context.getTimeMs() - stall.lastReportMs() > WINDOW_MS);
  }
}
