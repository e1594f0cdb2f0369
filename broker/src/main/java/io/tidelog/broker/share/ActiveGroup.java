package io.tidelog.broker.share;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.coordinator.group.modern.share.ShareGroupConfig;

/** A share group that has sessions or open partitions on this broker. Guarded by the share lock. */
final class ActiveGroup {
  final String groupId;
  final StateWriter writer;
  final Map<PartitionKey, SharePartition> partitionsByKey = new HashMap<>();
  final Map<String, ShareSession> sessionsByMemberId = new HashMap<>();

  private final ShareGroupConfig defaults;
  private Map<String, String> overrides = Map.of();
  private ShareGroupPolicy policy;

  ActiveGroup(ShareContext context, String groupId, ShareGroupConfig defaults) {
    this.groupId = groupId;
    this.defaults = defaults;
    writer = new StateWriter(context, groupId);
    policy = ShareGroupPolicy.resolvePolicy(overrides, defaults);
  }

  ShareGroupPolicy getPolicy() {
    return policy;
  }

  void setOverrides(Map<String, String> newOverrides) {
    if (!newOverrides.equals(overrides)) {
      overrides = newOverrides;
      policy = ShareGroupPolicy.resolvePolicy(overrides, defaults);
    }
  }
}
