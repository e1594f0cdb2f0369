package io.tidelog.broker.security;

import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;

/** Spaces the new connections of each source, after a burst of one second's quota. Thread-safe. */
final class ConnectionRateLimit {
  static final long REFUSED = Long.MAX_VALUE;

  private static final long BURST_NS = TimeUnit.SECONDS.toNanos(1);

  private final long maxDelayNs;

  /** When each source's quota will be unused again, in the order of the last connection. */
  private final LinkedHashMap<Object, Long> idleTimeNsBySource = new LinkedHashMap<>();

  ConnectionRateLimit(long maxDelayNs) {
    this.maxDelayNs = maxDelayNs;
  }

  /** Returns how long the connection must wait, or {@link #REFUSED}, which uses no quota. */
  synchronized long reserveConnection(Object source, double connectionsPerSecond, long nowNs) {
    while (!idleTimeNsBySource.isEmpty()
        && idleTimeNsBySource.firstEntry().getValue() - nowNs <= 0) {
      idleTimeNsBySource.pollFirstEntry();
    }
    double usedNs =
        (double) Math.max(0, idleTimeNsBySource.getOrDefault(source, nowNs) - nowNs)
            + (double) BURST_NS / connectionsPerSecond;
    if (usedNs > (double) (BURST_NS + maxDelayNs)) {
      return REFUSED;
    }
    idleTimeNsBySource.putLast(source, nowNs + (long) usedNs);
    return Math.max(0, (long) usedNs - BURST_NS);
  }
}
