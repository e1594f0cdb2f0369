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
  }

  /** A reading of the leader's monotonic clock. {@code termStartTimeNs} identifies its term. */
  record LeaderTime(long termStartTimeNs, long termAgeMs) {}

  /**
   * Reports a node's wall time, and returns the cluster's. Release 0.3.0 sends five more
   * components, whose field numbers are reserved.
   *
   * @param reporterId a broker's node.id, or {@link #getControllerReporterId}
   * @param steadyTimeMs that of the latest answer, advanced by the time for which it has run since;
   *     or 0
   * @param leaderTime that of the previous answer, advanced by the monotonic clock. It limits the
   *     age of this report
   */
  @Tag(301)
  record ExchangeTime(
      int reporterId,
      long wallTimeMs,
      long steadyTimeMs,
      String hostId,
      @Nullable LeaderTime leaderTime)
      implements ClockQuery<AgreedTime> {
    @Override
    public Class<AgreedTime> getResultType() {
      return AgreedTime.class;
    }
  }

  /**
   * Release 0.3.0 sends two more components, whose field numbers are reserved.
   *
   * @param steadyTimeMs the time that the leader stores, or 0 if {@code expiryTimeMs} is 0
   * @param expiryTimeMs the time by which data expires, or 0 while nothing may expire. It is below
   *     {@code steadyTimeMs} only while clocks are
   * @param bounds those of the wall time, of which the upper one is for timestamps. Null if the
   *     report was ignored, or while too few nodes have reported to this leader
   */
  record AgreedTime(
      long steadyTimeMs, long expiryTimeMs, LeaderTime leaderTime, @Nullable TimeBounds bounds) {}

  /** Describes a lag of the expiry time, and each clock that disagrees with the cluster's time. */
  @Tag(302)
  record ListClockProblems() implements ClockQuery<ClockProblems> {
    @Override
    public Class<ClockProblems> getResultType() {
      return ClockProblems.class;
    }
  }

  record ClockProblems(List<String> problems) {}
}
