package io.tidelog.controller;

import static io.tidelog.common.ClusterClock.MAX_UNCONFIRMED_STEP_MS;
import static io.tidelog.controller.ClockReadings.getLowerMedian;
import static io.tidelog.controller.ClockReadings.getUpperMedian;

import io.tidelog.metadata.model.StoredTime;
import io.tidelog.metadata.protocol.ClockQuery.TimeBounds;
import java.util.List;

/**
 * Continues a {@link StoredTime} during one term. It advances with monotonic time, and the wall
 * clocks change only its rate, so their number and their errors do not matter for its safety. If
 * the first clocks disagreed, it is an interval, whose start expires data and whose end stamps it.
 * Free of I/O, and not thread-safe.
 */
final class ExpiryClock {
  /** Two host ids may be the default ones of a controller and a broker that share a clock. */
  static final int MIN_INDEPENDENT_CLOCK_COUNT = 3;

  /** The rate differs from that of monotonic time by at most the inverse of this. */
  private static final int SLEW_DIVISOR = 10;

  private final BrokerOutages outages;
  private final int initialClockCount;
  private long timeMs;
  private long uncertaintyMs;
  private int agreedClockCount;

  /** Whether most clocks have agreed in this term, which rules out a stop of all nodes since. */
  private boolean agreedInTerm;

  private long slewRemainderMs;

  ExpiryClock(StoredTime stored) {
    timeMs = stored.expiryTimeMs();
    uncertaintyMs = stored.uncertaintyMs();
    initialClockCount = stored.initialClockCount();
    agreedClockCount = stored.agreedClockCount();
    outages = new BrokerOutages(stored.outages(), timeMs);
  }

  StoredTime createStoredTime() {
    return new StoredTime(
        timeMs, uncertaintyMs, initialClockCount, agreedClockCount, outages.listOutages());
  }

  long getTimeMs() {
    return timeMs;
  }

  long getUncertaintyMs() {
    return uncertaintyMs;
  }

  /**
   * Adds {@code elapsedMs} of monotonic time.
   *
   * @param allNodesReported false prevents a change of the rate, because a missing node may have
   *     the only right clock
   */
  void advanceTime(long elapsedMs, ClockReadings clocks, boolean allNodesReported) {
    timeMs += elapsedMs;
    List<Long> plausibleTimesMs = clocks.listPlausibleTimesMs(timeMs);
    long targetTimeMs =
        plausibleTimesMs.isEmpty()
            ? clocks.getWallTimesMs().getLast()
            : plausibleTimesMs.getFirst();
    boolean slews = allNodesReported && Math.abs(targetTimeMs - timeMs) <= MAX_UNCONFIRMED_STEP_MS;
    // Other nodes have measured the time in which no controller led, or this one was paused. They
    // must not undo a backward correction that they have yet to receive.
    long limitMs =
        plausibleTimesMs.isEmpty() && !slews ? Long.MAX_VALUE : selectTimestampMs(clocks);
    timeMs = Math.clamp(clocks.getSteadyTimeMs(), timeMs, limitMs);
    if (uncertaintyMs > 0 && includesRightClock(clocks, allNodesReported)) {
      narrowInterval(clocks);
    }

    long maxSlewMs = (slewRemainderMs + elapsedMs) / SLEW_DIVISOR;
    slewRemainderMs = (slewRemainderMs + elapsedMs) % SLEW_DIVISOR;
    if (slews) {
      long nearestTimeMs = Math.clamp(timeMs, targetTimeMs - clocks.getMaxErrorMs(), targetTimeMs);
      stepTime(Math.clamp(nearestTimeMs, timeMs - maxSlewMs, timeMs + maxSlewMs));
    }

    int agreeingCount = clocks.listAgreeingTimesMs(timeMs).size();
    if (2 * agreeingCount > clocks.getWallTimesMs().size()) {
      agreedClockCount = Math.max(agreedClockCount, agreeingCount);
      agreedInTerm |= allNodesReported;
    }
  }

  /** With fewer clocks than at first, the only right host may have left. */
  private boolean includesRightClock(ClockReadings clocks, boolean allNodesReported) {
    int clockCount = clocks.getWallTimesMs().size();
    return clockCount >= clocks.getIndependentCount()
        || (allNodesReported && clockCount >= initialClockCount);
  }

  /** Intersects the interval with the bounds of {@code clocks}, unless all of them have stepped. */
  private void narrowInterval(ClockReadings clocks) {
    TimeBounds bounds = clocks.computeBounds();
    long upperTimeMs = timeMs + uncertaintyMs;
    if (bounds.lowerMs() > upperTimeMs + MAX_UNCONFIRMED_STEP_MS
        || bounds.upperMs() < timeMs - MAX_UNCONFIRMED_STEP_MS) {
      return;
    }
    stepTime(Math.clamp(bounds.lowerMs() - clocks.getMaxErrorMs(), timeMs, upperTimeMs));
    uncertaintyMs = Math.clamp(bounds.upperMs() - timeMs, 0, upperTimeMs - timeMs);
  }

  /** Returns whether enough clocks have agreed with this time to overrule one that does not. */
  private boolean isVerified(ClockReadings clocks) {
    return agreedClockCount
        >= Math.min(clocks.getWallTimesMs().size(), clocks.getIndependentCount());
  }

  /** Replaces the interval with {@code confirmedTimeMs}, which may be earlier or later. */
  void confirmTime(long confirmedTimeMs) {
    stepTime(confirmedTimeMs);
    uncertaintyMs = 0;
  }

  private void stepTime(long newTimeMs) {
    outages.applyStep(newTimeMs - timeMs);
    timeMs = newTimeMs;
  }

  /**
   * Returns the time by which data expires now. Clocks that are behind lower it, because the first
   * stored time or a confirmed one may have been wrong.
   */
  long selectExpiryTimeMs(ClockReadings clocks) {
    List<Long> wallTimesMs = clocks.getWallTimesMs();
    if (!isVerified(clocks)) {
      return Math.min(timeMs, wallTimesMs.getFirst());
    }
    return Math.min(timeMs, agreedInTerm ? wallTimesMs.getLast() : getUpperMedian(wallTimesMs));
  }

  /**
   * Returns the time for timestamps that protect data, which is never before the interval's end.
   */
  long selectTimestampMs(ClockReadings clocks) {
    List<Long> plausibleTimesMs = clocks.listPlausibleTimesMs(timeMs);
    if (plausibleTimesMs.isEmpty()) {
      return timeMs + uncertaintyMs;
    }
    List<Long> agreeingTimesMs = clocks.listAgreeingTimesMs(timeMs);
    int requiredCount = agreedInTerm ? 1 : Math.ceilDiv(plausibleTimesMs.size(), 2);
    return Math.max(
        timeMs + uncertaintyMs,
        isVerified(clocks) && agreeingTimesMs.size() >= requiredCount
            ? getLowerMedian(agreeingTimesMs)
            : getUpperMedian(plausibleTimesMs));
  }

  /** See {@link BrokerOutages#addObservation}. */
  void observeBrokers(boolean allReported) {
    outages.addObservation(timeMs, allReported);
  }

  /** See {@link BrokerOutages#computeDurationMs}. */
  long computeOutageDurationMs(long windowMs, long marginMs) {
    return outages.computeDurationMs(timeMs, windowMs, marginMs);
  }
}
