package io.tidelog.broker.forwarding;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The partitions to which this broker currently fails to forward. A held request delays all later
 * responses of its connection, so requests are held only during the first seconds of an outage.
 * Thread-safe.
 */
final class PartitionOutages {
  /** Exceeds a takeover, and is below the shortest default request timeout of a client, 10 s. */
  static final long MAX_HOLD_NS = TimeUnit.SECONDS.toNanos(8);

  /** After this time without a failure, the partition may have been available in between. */
  private static final long MAX_FAILURE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(30);

  private record Outage(int leaderEpoch, long startNs, long lastFailureNs) {}

  private final Map<Long, Outage> outagesByPartitionId = new ConcurrentHashMap<>();

  /** Returns whether requests for the partition should still be held. */
  boolean recordFailure(long partitionId, int leaderEpoch, long nowNs) {
    Outage outage =
        outagesByPartitionId.compute(
            partitionId,
            (_, previous) ->
                new Outage(
                    leaderEpoch,
                    previous == null || previous.leaderEpoch() != leaderEpoch
                        ? nowNs
                        : previous.startNs(),
                    nowNs));
    return nowNs - outage.startNs() < MAX_HOLD_NS;
  }

  void recordSuccess(long partitionId) {
    if (!outagesByPartitionId.isEmpty()) {
      outagesByPartitionId.remove(partitionId);
    }
  }

  void removeOldOutages(long nowNs) {
    outagesByPartitionId
        .values()
        .removeIf(outage -> nowNs - outage.lastFailureNs() > MAX_FAILURE_INTERVAL_NS);
  }
}
