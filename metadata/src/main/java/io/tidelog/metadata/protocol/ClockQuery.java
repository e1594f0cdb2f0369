package io.tidelog.metadata.protocol;

import io.tidelog.common.codec.Tag;
import java.util.List;

/** Queries about the nodes' wall clocks, which the controller leader answers from its memory. */
public sealed interface ClockQuery<R> extends Query<R> {
  /** Reports a broker's wall time, and returns the cluster's. */
  @Tag(301)
  record ExchangeTime(int brokerId, long wallTimeMs, long steadyTimeMs)
      implements ClockQuery<AgreedTime> {
    @Override
    public Class<AgreedTime> getResultType() {
      return AgreedTime.class;
    }
  }

  /**
   * {@code timeMs} is 0 while too few brokers have reported to this leader. {@code expiryTimeMs} is
   * lower only after a forward step that no steady clock confirms.
   */
  record AgreedTime(long timeMs, long expiryTimeMs) {}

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
