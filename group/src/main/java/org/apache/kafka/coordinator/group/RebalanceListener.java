package org.apache.kafka.coordinator.group;

/** Learns of each rebalance, on the thread of the group's shard. */
@FunctionalInterface
public interface RebalanceListener {
  /** {@code reason} may contain a client's text. */
  void onRebalance(String groupId, String reason);
}
