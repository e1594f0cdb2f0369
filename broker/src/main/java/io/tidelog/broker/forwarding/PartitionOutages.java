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

  /**
   * After this time without a failure, the owner may have been available in between. It exceeds the
   * time that an attempt to open a tunnel takes.
   */
  private static final long MAX_FAILURE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(6);

  private static final long RETENTION_NS = TimeUnit.SECONDS.toNanos(30);

  private record Outage(int leaderEpoch, boolean ownerless, long startNs, long lastFailureNs) {
    /** A partition that had no owner at both failures of one leader epoch had none in between. */
    boolean isContinuedBy(Outage failure) {
      return failure.leaderEpoch == leaderEpoch
          && ((ownerless && failure.ownerless)
              || failure.startNs - lastFailureNs <= MAX_FAILURE_INTERVAL_NS);
    }
  }

  private final Map<Long, Outage> outagesByPartitionId = new ConcurrentHashMap<>();

  /** Returns whether requests for the partition should still be held. */
  boolean recordFailure(long partitionId, int leaderEpoch, long nowNs) {
    return extendOutage(partitionId, new Outage(leaderEpoch, false, nowNs, nowNs));
  }

  /** As {@link #recordFailure}, for a partition that has no owner in the view. */
  boolean recordMissingOwner(long partitionId, int leaderEpoch, long nowNs) {
    return extendOutage(partitionId, new Outage(leaderEpoch, true, nowNs, nowNs));
  }

  void recordSuccess(long partitionId) {
    if (!outagesByPartitionId.isEmpty()) {
      outagesByPartitionId.remove(partitionId);
    }
  }

  void removeOldOutages(long nowNs) {
    outagesByPartitionId.values().removeIf(outage -> nowNs - outage.lastFailureNs() > RETENTION_NS);
  }

  private boolean extendOutage(long partitionId, Outage failure) {
    Outage outage =
        outagesByPartitionId.compute(
            partitionId,
            (_, previous) ->
                previous != null && previous.isContinuedBy(failure)
                    ? new Outage(
                        failure.leaderEpoch(),
                        failure.ownerless(),
                        previous.startNs(),
                        failure.lastFailureNs())
                    : failure);
    return outage.lastFailureNs() - outage.startNs() < MAX_HOLD_NS;
  }
}
