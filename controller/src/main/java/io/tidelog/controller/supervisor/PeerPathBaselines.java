package io.tidelog.controller.supervisor;

import io.tidelog.controller.supervisor.DegradationDetector.Sample;
import io.tidelog.metadata.model.BrokerHealth;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tracks the shortest round trip of each path between brokers in the last 30 to 60 s. Not
 * thread-safe.
 */
final class PeerPathBaselines {
  private static final long PERIOD_MS = 30_000;

  private record PeerPath(int brokerId, int peerId) {}

  private Map<PeerPath, Integer> currentMinMsByPath = new HashMap<>();
  private Map<PeerPath, Integer> previousMinMsByPath = new HashMap<>();
  private long periodEndMs = Long.MIN_VALUE;

  /** Must be called on every tick. */
  void updateBaselines(List<Sample> samples, long nowMs) {
    if (nowMs >= periodEndMs) {
      periodEndMs = nowMs + PERIOD_MS;
      previousMinMsByPath = currentMinMsByPath;
      currentMinMsByPath = new HashMap<>();
    }
    for (Sample sample : samples) {
      sample
          .report()
          .health()
          .roundTripMsByPeerId()
          .forEach(
              (peerId, timeMs) -> {
                if (timeMs < BrokerHealth.MAX_ROUND_TRIP_MS) {
                  currentMinMsByPath.merge(
                      new PeerPath(sample.broker().brokerId(), peerId), timeMs, Math::min);
                }
              });
    }
  }

  /** Returns 0 for a path that has delivered nothing. */
  int getBaselineMs(int brokerId, int peerId) {
    var path = new PeerPath(brokerId, peerId);
    int minMs =
        Math.min(
            currentMinMsByPath.getOrDefault(path, Integer.MAX_VALUE),
            previousMinMsByPath.getOrDefault(path, Integer.MAX_VALUE));
    return minMs == Integer.MAX_VALUE ? 0 : minMs;
  }
}
