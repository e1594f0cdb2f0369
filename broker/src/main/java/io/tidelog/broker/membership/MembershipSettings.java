package io.tidelog.broker.membership;

import io.tidelog.common.settings.Setting;

/** Settings of a broker's membership in the fleet. */
public final class MembershipSettings {
  public static final Setting<Integer> DRAINED_GRACE_MS =
      Setting.ofInt(
          "broker.drained.grace.ms",
          3_000,
          0,
          3_600_000,
          "How long a drained broker keeps answering Metadata before it exits, so that idle clients learn the remaining brokers.");

  private MembershipSettings() {}
}
