package io.tidelog.metadata.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares two views by identity, in time proportional to the topics and to those that changed. */
public final class ViewComparison {
  /** Receives a partition's two versions. At most one is null. */
  public interface Visitor {
    void visitPartition(long partitionId, @Nullable Partition before, @Nullable Partition after);
  }

  private ViewComparison() {}

  /** Visits each partition that was added, replaced or removed, or whose topic was replaced. */
  @SuppressWarnings("ReferenceEquality") // An unchanged component of a view keeps its identity.
  public static void visitChangedPartitions(
      ClusterView previous, ClusterView current, Visitor visitor) {
    if (previous.topicsByNumber() == current.topicsByNumber()) {
      return;
    }
    int remainingCount = 0;
    for (TopicView after : current.topicsByNumber().values()) {
      TopicView before = previous.topicsByNumber().get(after.topic().topicNumber());
      remainingCount += before == null ? 0 : 1;
      if (before != after) {
        visitTopic(
            after.topic(),
            before == null ? List.of() : before.partitions(),
            after.partitions(),
            before == null || before.topic() != after.topic(),
            visitor);
      }
    }
    if (remainingCount < previous.topicsByNumber().size()) {
      for (TopicView before : previous.topicsByNumber().values()) {
        if (!current.topicsByNumber().containsKey(before.topic().topicNumber())) {
          visitTopic(before.topic(), before.partitions(), List.of(), true, visitor);
        }
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private static void visitTopic(
      Topic topic, List<Partition> before, List<Partition> after, boolean all, Visitor visitor) {
    for (int index = 0; index < Math.max(before.size(), after.size()); index++) {
      Partition previous = index < before.size() ? before.get(index) : null;
      Partition current = index < after.size() ? after.get(index) : null;
      if (all || previous != current) {
        visitor.visitPartition(PartitionIds.of(topic.topicNumber(), index), previous, current);
      }
    }
  }
}
