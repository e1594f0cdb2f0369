package io.tidelog.metadata.protocol;

import io.tidelog.common.codec.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Queries about the nodes' wall clocks, which the controller leader answers from its memory. */
public sealed interface ClockQuery<R> extends Query<R> {
  /** A report or an answer that may be older than this is ignored. */
  long MAX_DELAY_MS = 5000;

  /** A delay up to this long is not added to an upper bound. */
  long NEGLIGIBLE_DELAY_MS = 100;

  /**
   * Returns the present value of a clock that read {@code sentTimeMs} up to {@code maxDelayMs} ago.
   * Within that range it is {@code expectedTimeMs}, the previous estimate advanced by the monotonic
   * clock. If that is 0, it is late rather than early.
   */
  static long estimateUpperTimeMs(long sentTimeMs, long maxDelayMs, long expectedTimeMs) {
    return expectedTimeMs == 0 || expectedTimeMs < sentTimeMs - NEGLIGIBLE_DELAY_MS
        ? sentTimeMs + Math.max(0, maxDelayMs - NEGLIGIBLE_DELAY_MS)
        : Math.clamp(expectedTimeMs, sentTimeMs, sentTimeMs + maxDelayMs);
  }

  static int getControllerReporterId(int nodeId) {
    return -1 - nodeId;
  }

  record TimeBounds(long lowerMs, long upperMs) {
    public TimeBounds addElapsedTime(long elapsedMs) {
      return new TimeBounds(lowerMs + elapsedMs, upperMs + elapsedMs);
    }

    /** Returns the narrowest bounds that contain both. */
    public TimeBounds mergeBounds(TimeBounds other) {
      return new TimeBounds(Math.min(lowerMs, other.lowerMs), Math.max(upperMs, other.upperMs));
    }
  }

  /** A reading of the leader's monotonic clock. {@code termStartTimeNs} identifies its term. */
  record LeaderTime(long termStartTimeNs, long termAgeMs) {}

  /** A period in which a node had no lower bound, and the time since its end. */
  record Outage(long durationMs, long ageMs) {}

  /**
   * The brokers' outages that a leader knows. The nodes pass them on to its successor.
   *
   * @param ageMs an outage that started within this time may be missing
   */
  record OutageHistory(List<Outage> outages, long ageMs) {
    public OutageHistory addElapsedTime(long elapsedMs) {
      return new OutageHistory(
          outages.stream()
              .map(outage -> new Outage(outage.durationMs(), outage.ageMs() + elapsedMs))
              .toList(),
          ageMs + elapsedMs);
    }
  }

  /**
   * Reports a node's wall time, and returns the cluster's. A broker of an earlier release sends
   * only the first three components.
   *
   * @param reporterId a broker's node.id, or {@link #getControllerReporterId}
   * @param steadyTimeMs the upper bound without its recent forward steps, or 0 until the process
   *     has received an {@code expiryTimeMs}
   * @param leaderTime that of the previous answer, advanced by the monotonic clock. It limits the
   *     age of this report
   * @param reference the last confirmed bounds, advanced by the monotonic clock
   * @param bootId that of the node's kernel, or one of the constants of BootId
   * @param bootTimeMs {@code wallTimeMs} less the monotonic clock
   * @param outages the present and the latest ones, which this leader may not have observed
   * @param outageHistory the latest one received, unless it is of the term of {@code leaderTime}
   */
  @Tag(301)
  record ExchangeTime(
      int reporterId,
      long wallTimeMs,
      long steadyTimeMs,
      String hostId,
      @Nullable LeaderTime leaderTime,
      @Nullable TimeBounds reference,
      String bootId,
      long bootTimeMs,
      List<Outage> outages,
      @Nullable OutageHistory outageHistory)
      implements ClockQuery<AgreedTime> {
    @Override
    public Class<AgreedTime> getResultType() {
      return AgreedTime.class;
    }
  }

  /**
   * A leader of an earlier release sends only the first two components.
   *
   * @param timeMs the upper bound, or 0 if {@code expiryTimeMs} is 0
   * @param expiryTimeMs the lower bound, less a forward step that no steady clock confirms. It is 0
   *     while nothing may expire
   * @param bounds null while too few nodes have reported to this leader
   * @param confirmed whether {@code bounds} follow from two or more wall clocks alone
   * @param outageHistory includes the request's. It is null if the request's delay has no known
   *     limit
   */
  record AgreedTime(
      long timeMs,
      long expiryTimeMs,
      @Nullable LeaderTime leaderTime,
      @Nullable TimeBounds bounds,
      boolean confirmed,
      @Nullable OutageHistory outageHistory) {
    public AgreedTime(long timeMs, long expiryTimeMs) {
      this(timeMs, expiryTimeMs, null, null, false, null);
    }
  }

  /** Describes each clock that disagrees with the cluster's time. */
  @Tag(302)
  record ListClockProblems() implements ClockQuery<ClockProblems> {
    @Override
    public Class<ClockProblems> getResultType() {
      return ClockProblems.class;
    }
  }

  record ClockProblems(List<String> problems) {}
}
