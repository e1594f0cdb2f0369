package io.tidelog.tools.workload;

import io.tidelog.tools.checker.Event;
import io.tidelog.tools.checker.Values;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** The topics from which the cluster removes records by itself: by key, by size and by age. */
final class CleanupTopics {
  static final Map<String, String> COMPACTION_CONFIG =
      Map.of(
          "cleanup.policy", "compact",
          "segment.ms", "2000",
          "min.cleanable.dirty.ratio", "0.01",
          "delete.retention.ms", "3000");

  private static final int RETENTION_BYTES = 50_000;

  /** Records expire this many value ids behind the writers. */
  private static final long RETAINED_ID_COUNT = 20_000;

  /** Exceeds the error of any node's clock plus the time for which a retention.ms stays in use. */
  private static final Duration MAX_CLOCK_ERROR = Duration.ofDays(4);

  private final WorkloadContext context;
  private final AdminOperations admin;
  private final List<TopicPartition> compactedPartitions;
  private final List<TopicPartition> sizeLimitedPartitions;
  private final List<TopicPartition> expiringPartitions;

  CleanupTopics(WorkloadContext context, AdminOperations admin) {
    this.context = context;
    this.admin = admin;
    compactedPartitions = context.createPartitions("compacted", 2);
    sizeLimitedPartitions = context.createPartitions("size-limited", 1);
    expiringPartitions = context.createPartitions("expiring", 1);
    compactedPartitions.forEach(
        partition -> context.getTrace().addEvent(new Event.KeyCompaction(partition)));
    sizeLimitedPartitions.forEach(
        partition -> context.getTrace().addEvent(new Event.SizeLimit(partition, RETENTION_BYTES)));
  }

  /** Returns whether all topics are known to exist. */
  boolean createTopics() throws InterruptedException {
    return admin.createTopic(compactedPartitions, COMPACTION_CONFIG)
        && admin.createTopic(
            sizeLimitedPartitions,
            Map.of("retention.ms", "-1", "retention.bytes", String.valueOf(RETENTION_BYTES)))
        && admin.createTopic(expiringPartitions, Map.of("retention.ms", "-1"));
  }

  List<TopicPartition> getCompactedPartitions() {
    return compactedPartitions;
  }

  List<TopicPartition> getRetentionPartitions() {
    return Stream.concat(sizeLimitedPartitions.stream(), expiringPartitions.stream()).toList();
  }

  List<TopicPartition> getAllPartitions() {
    return Stream.concat(compactedPartitions.stream(), getRetentionPartitions().stream()).toList();
  }

  /**
   * Shortens retention.ms. Timestamps advance by days in a few seconds of the run, so the check
   * stays tight although clocks jump.
   */
  void expireRecords() throws InterruptedException {
    long maxValueId = context.allocateValueId() - RETAINED_ID_COUNT;
    long marginIdCount = MAX_CLOCK_ERROR.dividedBy(Values.TIMESTAMP_STEP);
    expiringPartitions.forEach(
        partition ->
            context
                .getTrace()
                .addEvent(
                    new Event.Expiration(
                        partition, maxValueId + marginIdCount, context.getTimeNs())));
    admin.setTopicConfig(
        expiringPartitions.getFirst().topic(),
        "retention.ms",
        String.valueOf(System.currentTimeMillis() - Values.getTimestampMs(maxValueId)));
  }

  /** Returns whether records have been removed from every partition. */
  boolean isCleaned() throws InterruptedException {
    List<TopicPartition> partitions = getRetentionPartitions();
    if (admin.queryOffsets(partitions).stream().filter(query -> query.earliestOffset() > 0).count()
        < partitions.size()) {
      return false;
    }
    for (TopicPartition partition : compactedPartitions) {
      List<Event.Entry> entries =
          new PartitionReader(context, admin, partition).scanRecords(Long.MAX_VALUE).entries();
      long storedCount =
          context.getTrace().getEvents(Event.Send.class).stream()
              .filter(send -> send.partition().equals(partition) && send.offset() >= 0)
              .filter(send -> !entries.isEmpty() && send.offset() <= entries.getLast().offset())
              .count();
      if (entries.size() >= storedCount) {
        return false;
      }
    }
    return true;
  }
}
