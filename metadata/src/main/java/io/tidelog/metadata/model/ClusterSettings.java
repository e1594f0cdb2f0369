package io.tidelog.metadata.model;

import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Setting;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The settings of the controller leader that {@link DynamicSettings} can override. */
public final class ClusterSettings {
  public static final Setting<Integer> AUTOSCALE_MIN_BROKERS =
      Setting.ofInt(
          "autoscale.min.brokers", 3, 1, 5_000, "The lower bound of the desired broker count.");
  public static final Setting<Integer> AUTOSCALE_MAX_BROKERS =
      Setting.ofInt(
          "autoscale.max.brokers", 120, 1, 5_000, "The upper bound of the desired broker count.");
  public static final Setting<Boolean> BALANCER_ENABLED =
      Setting.ofBoolean(
          "balancer.enabled",
          true,
          "Whether partitions move to even out load. Takeovers, drains and reassignments always run.");
  public static final Setting<Integer> MOVES_PER_BROKER =
      Setting.ofInt(
          "balancer.moves.per.broker",
          256,
          1,
          10_000,
          "The most planned moves in progress from one broker, and to one broker. Within that, a healthy broker moves 32 partitions at a time, or 1/64 of its partitions if that is more.");
  public static final Setting<Long> UNDELETE_GRACE_MS =
      Setting.ofLong(
          "undelete.grace.ms",
          TimeUnit.HOURS.toMillis(6),
          0,
          TimeUnit.DAYS.toMillis(1000),
          "How long tidelog undelete can restore a deleted topic, deleted records and those that a shortened retention removed. At most a quarter of history.erase.deadline.ms applies. With 0, every deletion is final at once.");

  public static final List<Setting<?>> ALL =
      List.of(
          AUTOSCALE_MIN_BROKERS,
          AUTOSCALE_MAX_BROKERS,
          BALANCER_ENABLED,
          MOVES_PER_BROKER,
          UNDELETE_GRACE_MS);

  private ClusterSettings() {}

  /** Throws ConfigurationException if the bounds are in the wrong order. */
  public static void validateBounds(int minBrokerCount, int maxBrokerCount) {
    if (minBrokerCount > maxBrokerCount) {
      throw new ConfigurationException(
          "%s=%d must not exceed %s=%d"
              .formatted(
                  AUTOSCALE_MIN_BROKERS.key(),
                  minBrokerCount,
                  AUTOSCALE_MAX_BROKERS.key(),
                  maxBrokerCount));
    }
  }
}
