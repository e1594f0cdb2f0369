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

  public static final Setting<Integer> WARMUP_MAX_MS =
      Setting.ofInt(
          "broker.warmup.max.ms",
          15_000,
          0,
          25_000,
          "The longest time for which a broker that joins a busy fleet serves synthetic traffic, so that its code is compiled before it gets partitions. 0 disables the warm-up.");

  private MembershipSettings() {}
}
