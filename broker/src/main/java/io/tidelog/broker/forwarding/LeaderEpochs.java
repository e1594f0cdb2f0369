package io.tidelog.broker.forwarding;

import io.tidelog.broker.control.TopicLookup;
import io.tidelog.metadata.model.ClusterView;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.protocol.ApiMessage;

/** Replaces the leader epochs in the offset lookups of clients that do not learn of moves. */
final class LeaderEpochs {
  private LeaderEpochs() {}

  /** Modifies {@code data} if its API names the current leader epoch. */
  static void updateLeaderEpochs(ClusterView view, ApiMessage data) {
    if (data instanceof ListOffsetsRequestData lookup) {
      for (var topic : lookup.topics()) {
        for (var partition : topic.partitions()) {
          partition.setCurrentLeaderEpoch(
              translateEpoch(
                  view, topic.name(), partition.partitionIndex(), partition.currentLeaderEpoch()));
        }
      }
    } else if (data instanceof OffsetForLeaderEpochRequestData lookup) {
      for (var topic : lookup.topics()) {
        for (var partition : topic.partitions()) {
          partition.setCurrentLeaderEpoch(
              translateEpoch(
                  view, topic.topic(), partition.partition(), partition.currentLeaderEpoch()));
        }
      }
    }
  }

  private static int translateEpoch(
      ClusterView view, String topicName, int partitionIndex, int leaderEpoch) {
    PartitionRoute route =
        PartitionRoute.findRoute(
            view, TopicLookup.findPartitionId(view, topicName, partitionIndex));
    return route == null ? leaderEpoch : route.translateLeaderEpoch(leaderEpoch);
  }
}
