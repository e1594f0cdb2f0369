package io.tidelog.tools.bench.control;

import io.tidelog.cli.admin.Polling;
import io.tidelog.tools.client.ClientLibrary;
import io.tidelog.tools.client.ConsumerClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** Times synchronous offset commits of many groups. */
final class OffsetScenario {
  /** A member's share at the target size: 3 groups read 40,000 partitions with 5,000 members. */
  private static final int PARTITION_COUNT = 24;

  private final String groupId;
  private final ConsumerClient consumer;
  private final List<TopicPartition> partitions;
  private Map<TopicPartition, Long> offsets = Map.of();
  private long commitCount;

  private OffsetScenario(ControlRun run, String groupId, List<TopicPartition> partitions) {
    this.partitions = partitions;
    this.groupId = groupId;
    consumer =
        ClientLibrary.JAVA.createConsumer(run.buildClientConfig(Map.of("group.id", groupId)));
  }

  static void measureCommits(ControlRun run) {
    String topicName = run.prefix() + "-offsets";
    run.cluster().createTopics(Map.of(topicName, PARTITION_COUNT), Map.of());
    List<TopicPartition> partitions =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(index -> new TopicPartition(topicName, index))
            .toList();
    List<OffsetScenario> groups =
        IntStream.range(0, run.options().committerCount)
            .mapToObj(index -> new OffsetScenario(run, topicName + "-" + index, partitions))
            .toList();
    try {
      ControlRun.runConcurrently(groups.size(), index -> groups.get(index).commitOffsets());
      run.measureOpenLoop(
          "Offset commit", groups, run.options().commitRate, OffsetScenario::commitOffsets);
      for (OffsetScenario group : groups) {
        ControlRun.verifyResult(
            "committed offsets",
            group.offsets,
            run.cluster().readCommittedOffsets(group.groupId, partitions));
      }
    } finally {
      groups.forEach(group -> group.consumer.close());
    }
    run.cluster().deleteTopics(List.of(topicName));
  }

  private void commitOffsets() {
    long offset = ++commitCount;
    offsets = partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> offset));
    Polling.waitUntil(
        "a commit succeeds", Duration.ofMinutes(1), () -> consumer.commitOffsets(offsets));
  }
}
