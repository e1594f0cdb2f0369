package io.tidelog.tools.failover;

import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.tools.bench.protocol.ProtocolClientPool;
import io.tidelog.tools.bench.traffic.Payload;
import io.tidelog.tools.bench.traffic.RecordSizes;
import io.tidelog.tools.bench.traffic.Traffic;
import io.tidelog.tools.client.ClusterClient;
import io.tidelog.tools.client.TopicLayout;
import io.tidelog.tools.harness.ClusterHarness;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** The partitions of {@code --idle-partitions}, to which the load does not write. */
record IdlePartitions(ScenarioOptions options) {
  private static final String TOPIC_PREFIX = "idle";
  private static final int TOPIC_PARTITION_COUNT = 1000;
  private static final int TOPICS_PER_WRITE = 50;

  void createPartitions(ClusterHarness harness) {
    for (int index = 0; index < options.idlePartitionCount; index += TOPIC_PARTITION_COUNT) {
      int count = Math.min(TOPIC_PARTITION_COUNT, options.idlePartitionCount - index);
      List<Integer> ownerIds = IntStream.range(0, count).map(this::getOwnerId).boxed().toList();
      var topic =
          new TopicCommand.NewTopic(
              UUID.randomUUID(),
              String.format(Locale.ROOT, "%s-%04d", TOPIC_PREFIX, index),
              count,
              Map.of(),
              ownerIds);
      harness.getAdmin().submitCommand(new TopicCommand.CreateTopics(List.of(topic)));
    }
    if (options.idleWithData) {
      writeBatches(harness);
    }
  }

  /** Returns the partitions that the previous run has moved to their first owners. */
  void restoreOwners(ClusterHarness harness) {
    if (!options.idleWithData) {
      return;
    }
    ClusterView view = harness.getAdmin().fetchView();
    Map<Long, Integer> ownerIds = new HashMap<>();
    view.streamVisibleTopics()
        .filter(topic -> topic.topic().name().startsWith(TOPIC_PREFIX))
        .flatMap(topic -> topic.partitions().stream())
        .filter(partition -> view.getLeaderId(partition) != getOwnerId(partition))
        .forEach(partition -> ownerIds.put(partition.partitionId(), getOwnerId(partition)));
    if (!ownerIds.isEmpty()) {
      harness.assignPartitions(ownerIds);
    }
  }

  private static void writeBatches(ClusterHarness harness) {
    try (var cluster =
        new ClusterClient(
            Map.of("bootstrap.servers", harness.getBootstrap()), ClusterHarness.TIMEOUT)) {
      for (List<String> names :
          cluster.listTopics(TOPIC_PREFIX).stream()
              .gather(Gatherers.windowFixed(TOPICS_PER_WRITE))
              .toList()) {
        TopicLayout layout = cluster.describeTopics(names);
        Traffic traffic =
            Traffic.createUnscheduled(layout, new RecordSizes(200, 200), Payload.RANDOM);
        traffic.writtenIndexes().set(0, layout.getPartitionCount());
        ProtocolClientPool.writeIdleProducers(cluster, traffic, 1, 1);
      }
    }
  }

  private int getOwnerId(Partition partition) {
    return getOwnerId(PartitionIds.getPartitionIndex(partition.partitionId()));
  }

  private int getOwnerId(int partitionIndex) {
    if (options.idleOnVictim) {
      return options.brokerCount - 1;
    }
    return partitionIndex % (options.idleWithData ? options.brokerCount : options.brokerCount - 1);
  }
}
