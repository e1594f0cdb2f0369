package org.apache.kafka.coordinator.group;

import java.util.List;
import java.util.function.LongSupplier;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.coordinator.group.api.assignor.ConsumerGroupPartitionAssignor;

/**
 * Adds a varying margin to the retention by which offsets expire, and the {@link AssignmentLimit}.
 */
public final class RetentionMarginConfig extends GroupCoordinatorConfig {
  private final LongSupplier marginMs;

  public RetentionMarginConfig(AbstractConfig config, LongSupplier marginMs) {
    super(config);
    this.marginMs = marginMs;
  }

  /** Returns offsets.retention.minutes of {@code config} in milliseconds, without any margin. */
  static long getConfiguredRetentionMs(GroupCoordinatorConfig config) {
    return config instanceof RetentionMarginConfig extended
        ? extended.getBaseRetentionMs()
        : config.offsetsRetentionMs();
  }

  @Override
  public List<ConsumerGroupPartitionAssignor> consumerGroupAssignors() {
    return super.consumerGroupAssignors().stream()
        .<ConsumerGroupPartitionAssignor>map(AssignmentLimit.LimitedConsumerAssignor::new)
        .toList();
  }

  @Override
  public long offsetsRetentionMs() {
    return getBaseRetentionMs() + marginMs.getAsLong();
  }

  private long getBaseRetentionMs() {
    return super.offsetsRetentionMs();
  }
}
