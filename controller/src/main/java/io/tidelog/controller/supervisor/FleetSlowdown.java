package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Broker;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Recognizes that over two thirds of the brokers write slowly. The cause is then an overload or the
 * storage as a whole, and replacing WALs would only add handoffs to it. Confined to the
 * supervisor's scheduler.
 */
final class FleetSlowdown {
  private static final int SLOW_LATENCY_MS = 250;

  /** How long an observation of slowness or of progress counts. */
  private static final long WINDOW_MS = 10_000;

  private final LeaderContext context;
  private final LoadTracker loads;
  private final Map<Integer, Long> slowTimeMsByBrokerId = new HashMap<>();
  private final Map<Integer, Long> progressTimeMsByBrokerId = new HashMap<>();

  FleetSlowdown(LeaderContext context, LoadTracker loads) {
    this.context = context;
    this.loads = loads;
  }

  /** Must be called on every tick. */
  void updateObservations() {
    for (Broker broker : context.getFleet().getActiveBrokers()) {
      LoadTracker.Report report = loads.findReport(broker);
      if (report != null && report.health().produceRequestsPerSecond() > 0) {
        progressTimeMsByBrokerId.put(broker.brokerId(), report.timeMs());
        if (report.health().meanProduceLatencyMs() >= SLOW_LATENCY_MS) {
          slowTimeMsByBrokerId.merge(broker.brokerId(), report.timeMs(), Math::max);
        }
      }
    }
    long minTimeMs = context.getTimeMs() - WINDOW_MS;
    slowTimeMsByBrokerId.values().removeIf(timeMs -> timeMs < minTimeMs);
    progressTimeMsByBrokerId.values().removeIf(timeMs -> timeMs < minTimeMs);
  }

  boolean isFleetSlow() {
    List<Broker> brokers = context.getFleet().getActiveBrokers();
    return slowTimeMsByBrokerId.size() > 1
        && 3
                * brokers.stream()
                    .filter(broker -> slowTimeMsByBrokerId.containsKey(broker.brokerId()))
                    .count()
            > 2L * brokers.size();
  }

  /**
   * Records that a writer reports a stall, and returns whether its WAL may be retired. In a slow
   * fleet, that requires that it has completed no request for WINDOW_MS while another broker does.
   */
  boolean admitRetirement(int brokerId) {
    long nowMs = context.getTimeMs();
    slowTimeMsByBrokerId.put(brokerId, nowMs);
    return !isFleetSlow()
        || (!progressTimeMsByBrokerId.containsKey(brokerId)
            && progressTimeMsByBrokerId.values().stream()
                .anyMatch(timeMs -> nowMs - timeMs < WINDOW_MS / 2));
  }
}
