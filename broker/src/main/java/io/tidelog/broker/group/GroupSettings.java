package io.tidelog.broker.group;

import io.tidelog.broker.control.ControlSettings;
import io.tidelog.broker.control.StartOffsetMode;
import io.tidelog.broker.limits.HeapShare;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.ClusterView;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.group.GroupCoordinatorConfig;
import org.apache.kafka.coordinator.group.RetentionMarginConfig;
import org.apache.kafka.coordinator.group.modern.share.ShareGroupConfig;

/** The configuration of Kafka's group coordinator, derived from the node's settings. */
public final class GroupSettings {
  private final Map<String, String> values = new TreeMap<>();
  private final AbstractConfig parsed;
  private final GroupCoordinatorConfig coordinatorConfig;
  private final ShareGroupConfig shareGroupConfig;

  private final long maxStateBytes;
  private final StartOffsetMode startOffsetMode;

  public GroupSettings(Settings settings) {
    long configuredBytes = settings.getValue(ControlSettings.OFFSETS_STATE_MAX_BYTES);
    maxStateBytes = configuredBytes == 0 ? getDefaultStateBytes() : configuredBytes;
    startOffsetMode =
        settings.getValue(ControlSettings.START_OFFSETS_ENABLED)
            ? StartOffsetMode.EMPTY
            : StartOffsetMode.NONE;
    Map<String, Object> properties = new HashMap<>();
    for (Setting<Integer> setting :
        List.of(
            ControlSettings.GROUP_THREAD_COUNT,
            ControlSettings.INITIAL_REBALANCE_DELAY_MS,
            ControlSettings.MIN_SESSION_TIMEOUT_MS,
            ControlSettings.MAX_SESSION_TIMEOUT_MS,
            ControlSettings.CONSUMER_HEARTBEAT_INTERVAL_MS,
            ControlSettings.CONSUMER_SESSION_TIMEOUT_MS,
            ControlSettings.SHARE_HEARTBEAT_INTERVAL_MS,
            ControlSettings.SHARE_SESSION_TIMEOUT_MS,
            ControlSettings.SHARE_LOCK_DURATION_MS,
            ControlSettings.SHARE_DELIVERY_LIMIT,
            ControlSettings.SHARE_MAX_LOCK_COUNT,
            ControlSettings.SHARE_MAX_MEMBER_COUNT,
            ControlSettings.SHARE_MAX_SESSION_COUNT,
            ControlSettings.OFFSETS_RETENTION_MINUTES)) {
      properties.put(setting.key(), settings.getValue(setting));
    }
    // The bounds for a group's overrides are those of the node's settings.
    properties.put(GroupCoordinatorConfig.CONSUMER_GROUP_MIN_HEARTBEAT_INTERVAL_MS_CONFIG, 100);
    properties.put(GroupCoordinatorConfig.CONSUMER_GROUP_MIN_SESSION_TIMEOUT_MS_CONFIG, 1000);
    properties.put(GroupCoordinatorConfig.CONSUMER_GROUP_MAX_SESSION_TIMEOUT_MS_CONFIG, 1_800_000);
    properties.put(GroupCoordinatorConfig.STREAMS_GROUP_MIN_HEARTBEAT_INTERVAL_MS_CONFIG, 100);
    properties.put(GroupCoordinatorConfig.STREAMS_GROUP_MIN_SESSION_TIMEOUT_MS_CONFIG, 1000);
    properties.put(GroupCoordinatorConfig.STREAMS_GROUP_MAX_SESSION_TIMEOUT_MS_CONFIG, 1_800_000);
    properties.put(GroupCoordinatorConfig.SHARE_GROUP_MIN_HEARTBEAT_INTERVAL_MS_CONFIG, 100);
    properties.put(GroupCoordinatorConfig.SHARE_GROUP_MIN_SESSION_TIMEOUT_MS_CONFIG, 1000);
    properties.put(GroupCoordinatorConfig.SHARE_GROUP_MAX_SESSION_TIMEOUT_MS_CONFIG, 1_800_000);
    properties.put(ShareGroupConfig.SHARE_GROUP_MIN_RECORD_LOCK_DURATION_MS_CONFIG, 1000);
    properties.put(ShareGroupConfig.SHARE_GROUP_MAX_RECORD_LOCK_DURATION_MS_CONFIG, 3_600_000);
    properties.put(ShareGroupConfig.SHARE_GROUP_MAX_DELIVERY_COUNT_LIMIT_CONFIG, 25);
    properties.put(ShareGroupConfig.SHARE_GROUP_MAX_PARTITION_MAX_RECORD_LOCKS_CONFIG, 10_000);
    properties.put(GroupCoordinatorConfig.OFFSETS_TOPIC_REPLICATION_FACTOR_CONFIG, (short) 1);
    // Each move restarts this timer, so it keeps its default share of a shorter retention.
    properties.put(
        GroupCoordinatorConfig.OFFSETS_RETENTION_CHECK_INTERVAL_MS_CONFIG,
        Math.clamp(
            TimeUnit.MINUTES.toMillis(settings.getValue(ControlSettings.OFFSETS_RETENTION_MINUTES))
                / 1000,
            1000L,
            GroupCoordinatorConfig.OFFSETS_RETENTION_CHECK_INTERVAL_MS_DEFAULT));
    ConfigDef definitions =
        Utils.mergeConfigs(List.of(GroupCoordinatorConfig.CONFIG_DEF, ShareGroupConfig.CONFIG_DEF));
    parsed = new AbstractConfig(definitions, properties, false);
    shareGroupConfig = new ShareGroupConfig(parsed);
    try {
      coordinatorConfig = new GroupCoordinatorConfig(parsed);
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException("Invalid group settings: " + e.getMessage());
    }
    definitions
        .configKeys()
        .forEach(
            (key, definition) -> {
              if (key.matches("(group|offsets?)\\..*") && !key.endsWith(".class.name")) {
                values.put(
                    key, ConfigDef.convertToString(parsed.values().get(key), definition.type));
              }
            });
    values.compute(
        GroupCoordinatorConfig.CONSUMER_GROUP_ASSIGNORS_CONFIG,
        (_, names) -> LocalityAssignor.NAME + "," + names);
  }

  private GroupSettings(
      GroupSettings original, LongSupplier retentionMarginMs, Supplier<ClusterView> viewSupplier) {
    values.putAll(original.values);
    maxStateBytes = original.maxStateBytes;
    startOffsetMode = original.startOffsetMode;
    parsed = original.parsed;
    shareGroupConfig = original.shareGroupConfig;
    coordinatorConfig =
        new RetentionMarginConfig(parsed, retentionMarginMs, new LocalityAssignor(viewSupplier));
  }

  /**
   * Returns a copy that adds the supplied margin to the offsets' retention in each check, and
   * assigns partitions by their leaders in the supplied view.
   */
  public GroupSettings withClusterState(
      LongSupplier retentionMarginMs, Supplier<ClusterView> viewSupplier) {
    return new GroupSettings(this, retentionMarginMs, viewSupplier);
  }

  /** Returns the effective settings under Kafka's broker config names. */
  public Map<String, String> getValues() {
    return Collections.unmodifiableMap(values);
  }

  public static long getDefaultStateBytes() {
    return HeapShare.OFFSETS.getBytes();
  }

  /** Returns the heap for the groups that moves and takeovers bring: half of it by default. */
  public long getHeapCapacityBytes() {
    return 4 * Math.max(maxStateBytes, getDefaultStateBytes());
  }

  /** Returns the mode of a group that does not override it. */
  public StartOffsetMode getStartOffsetMode() {
    return startOffsetMode;
  }

  public long getMaxStateBytes() {
    return maxStateBytes;
  }

  public GroupCoordinatorConfig getCoordinatorConfig() {
    return coordinatorConfig;
  }

  public ShareGroupConfig getShareGroupConfig() {
    return shareGroupConfig;
  }
}
