package io.tidelog.broker.fetch;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Finds a KafkaJS consumer whose coordinator has left. KafkaJS looks up a coordinator only when it
 * joins, and retries its heartbeats on the closed connection until it restarts itself. Each retry
 * pauses its fetches, and NOT_LEADER_OR_FOLLOWER in a Fetch response makes it join again with the
 * same member id. Confined to one connection's network loop.
 */
final class KafkaJsRejoinTrigger {
  /** KafkaJS's first backoff is 240 to 360 ms by default. */
  private static final long MIN_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(200);

  /** With default settings, the consumer has restarted itself after this time. */
  private static final long MAX_DEPARTURE_AGE_NS = TimeUnit.SECONDS.toNanos(60);

  private OptionalLong handledDepartureNs = OptionalLong.empty();

  /**
   * Returns true at most once per departure. {@code pauseNs} is the time since the last response.
   */
  boolean shouldRejoin(OptionalLong departureNs, long pauseNs, long nowNs) {
    if (pauseNs < MIN_PAUSE_NS
        || departureNs.equals(handledDepartureNs)
        || nowNs - departureNs.orElseThrow() > MAX_DEPARTURE_AGE_NS) {
      return false;
    }
    handledDepartureNs = departureNs;
    return true;
  }
}
