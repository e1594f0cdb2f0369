package io.tidelog.broker.share;

import java.time.DateTimeException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.coordinator.group.GroupConfig;
import org.apache.kafka.coordinator.group.ShareGroupAutoOffsetResetStrategy;
import org.apache.kafka.coordinator.group.modern.share.ShareGroupConfig;

/** The effective settings of one share group that a partition's owner applies. */
record ShareGroupPolicy(
    int lockDurationMs,
    int deliveryLimit,
    int maxLockCount,
    boolean readCommitted,
    boolean allowsRenewal,
    ShareGroupAutoOffsetResetStrategy offsetReset) {
  /** {@code overrides} are the group's configs, which were validated before they were stored. */
  static ShareGroupPolicy resolvePolicy(Map<String, String> overrides, ShareGroupConfig defaults) {
    Map<String, String> shareOverrides = new HashMap<>(overrides);
    shareOverrides.keySet().removeIf(key -> !key.startsWith("share."));
    shareOverrides.replaceAll((_, value) -> value.trim());
    var config = new GroupConfig(shareOverrides);
    return new ShareGroupPolicy(
        config.shareRecordLockDurationMs().orElse(defaults.shareGroupRecordLockDurationMs()),
        config.shareDeliveryCountLimit().orElse(defaults.shareGroupDeliveryCountLimit()),
        config.sharePartitionMaxRecordLocks().orElse(defaults.shareGroupPartitionMaxRecordLocks()),
        config.shareIsolationLevel().orElse(IsolationLevel.READ_UNCOMMITTED)
            == IsolationLevel.READ_COMMITTED,
        config.shareRenewAcknowledgeEnable().orElse(true),
        config.shareAutoOffsetReset().orElse(ShareGroupAutoOffsetResetStrategy.latest()));
  }

  /** Returns the start of a {@code by_duration} reset. Kafka accepts durations that overflow it. */
  long computeResetTimestamp() {
    try {
      return offsetReset.timestamp();
    } catch (DateTimeException | ArithmeticException _) {
      return 0;
    }
  }

  long getLockDurationNs() {
    return TimeUnit.MILLISECONDS.toNanos(lockDurationMs);
  }

  /**
   * Returns whether records with {@code failureCount} are delivered apart from all others, so that
   * one record that stops its consumers does not use up the deliveries of its neighbors.
   */
  boolean isolatesRedelivery(int failureCount) {
    return failureCount >= getIsolationThreshold();
  }

  /** Returns how many of {@code setSize} records that began together one response may have. */
  long limitRedelivery(int failureCount, long setSize) {
    if (!isolatesRedelivery(failureCount)) {
      return setSize;
    }
    return failureCount >= deliveryLimit - 1
        ? 1
        : Math.max(1, setSize >> (failureCount - getIsolationThreshold() + 1));
  }

  private int getIsolationThreshold() {
    return Math.max(2, Math.ceilDiv(deliveryLimit, 2));
  }
}
