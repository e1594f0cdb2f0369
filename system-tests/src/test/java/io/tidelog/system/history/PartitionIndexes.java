package io.tidelog.system.history;

import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.metadata.history.PartitionIndex;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.protocol.HistoryQuery;
import java.util.List;
import org.apache.kafka.common.TopicPartition;

/** Looks up a partition's index at the controller. */
public final class PartitionIndexes {
  private PartitionIndexes() {}

  static long getPartitionId(ClusterAdmin admin, TopicPartition partition) {
    return PartitionIds.of(
        admin.fetchView().topicsByName().get(partition.topic()).topicNumber(),
        partition.partition());
  }

  public static PartitionIndex describeIndex(ClusterAdmin admin, TopicPartition partition) {
    return admin
        .runQuery(new HistoryQuery.DescribeIndexes(List.of(getPartitionId(admin, partition))))
        .indexes()
        .getFirst();
  }
}
