package io.tidelog.metadata.model;

import java.util.List;

/**
 * The time that expires data, from which the next controller leader continues.
 *
 * @param uncertaintyMs by how much the true time may be later, because the first clocks disagreed
 * @param initialClockCount the number of those clocks
 * @param agreedClockCount the size of the largest majority of clocks that has agreed with it
 * @param outages the periods in which a running broker may not have reached a leader
 */
public record StoredTime(
    long expiryTimeMs,
    long uncertaintyMs,
    int initialClockCount,
    int agreedClockCount,
    List<Outage> outages) {
  /** Both components are expiry times. */
  public record Outage(long startTimeMs, long endTimeMs) {}
}
