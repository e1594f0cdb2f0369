package io.tidelog.tools.workload;

import io.tidelog.tools.checker.Event;
import io.tidelog.tools.checker.Event.Outcome;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** Deletes a topic of one partition and creates it again, while groups have offsets in it. */
final class RecreatedTopic {
  /** Enough that most brokers coordinate one of them. */
  private static final int GROUP_COUNT = 6;

  private final WorkloadContext context;
  private final AdminOperations admin;
  private final TopicPartition partition;
  private final IntConsumer deletionListener;
  private final List<String> groups;
  private final Set<Uuid> deletedTopicIds = new HashSet<>();

  RecreatedTopic(
      WorkloadContext context,
      AdminOperations admin,
      TopicPartition partition,
      IntConsumer deletionListener) {
    this.deletionListener = deletionListener;
    this.context = context;
    this.admin = admin;
    this.partition = partition;
    groups =
        IntStream.range(0, GROUP_COUNT)
            .mapToObj(index -> partition.topic() + "-group-" + index)
            .toList();
    context.getTrace().addEvent(new Event.TopicDeletion(partition, 0));
  }

  void recreateTopic() throws InterruptedException {
    List<TopicPartition> partitions = List.of(partition);
    Uuid topicId = context.waitForValue(partition + " is described", this::findTopicId);
    for (String group : groups) {
      var _ = admin.commitOffset(group, partitions, context.allocateValueId());
    }
    context
        .getTrace()
        .addEvent(new PartitionReader(context, admin, partition).scanRecords(Long.MAX_VALUE));
    // The scan needs a healthy owner. This delay lets a fault begin before the deletion.
    Thread.sleep(1000);
    admin
        .groupByLeader(partitions)
        .keySet()
        .forEach(leader -> deletionListener.accept(leader.id()));
    // This change answers the leader's pending metadata poll, so the deletion needs another poll.
    admin.setTopicConfig(partition.topic(), "retention.bytes", String.valueOf(Long.MAX_VALUE));

    long startNs = context.getTimeNs();
    context.waitUntil(partition + " is deleted", () -> admin.deleteTopic(topicId));
    deletedTopicIds.add(topicId);
    context.getTrace().addEvent(new Event.TopicDeletion(partition, context.getTimeNs()));
    for (String group : groups) {
      context.addOffsetCommit(
          group, Map.of(partition, -1L), Event.NO_TRANSACTION, startNs, Outcome.SUCCEEDED);
    }
    context.waitUntil(
        partition + " is created",
        () -> admin.createTopic(partitions, Map.of()) && findTopicId().isPresent());
    context.reportLimit(AgedWorkload.Limit.TOPIC_RECREATION);
    for (String group : groups) {
      admin.fetchCommittedOffsets(group, partitions);
    }
  }

  /** A broker may still describe a deleted topic. */
  private Optional<Uuid> findTopicId() throws InterruptedException {
    return admin
        .describeTopic(partition.topic())
        .map(TopicDescription::topicId)
        .filter(topicId -> !deletedTopicIds.contains(topicId));
  }
}
