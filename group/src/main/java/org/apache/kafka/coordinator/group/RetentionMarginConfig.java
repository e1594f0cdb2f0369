package org.apache.kafka.coordinator.group;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.coordinator.group.api.assignor.ConsumerGroupPartitionAssignor;

/**
 * Adds a varying margin to the retention by which offsets expire, a default assignor, and the
 * {@link AssignmentLimit}.
 */
public final class RetentionMarginConfig extends GroupCoordinatorConfig {
  private final LongSupplier marginMs;
  private final ConsumerGroupPartitionAssignor defaultAssignor;

  public RetentionMarginConfig(
      AbstractConfig config,
      LongSupplier marginMs,
      ConsumerGroupPartitionAssignor defaultAssignor) {
    super(config);
    this.defaultAssignor = defaultAssignor;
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
    return Stream.concat(Stream.of(defaultAssignor), super.consumerGroupAssignors().stream())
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
