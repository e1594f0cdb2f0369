package io.tidelog.tools.bench.control;

import io.tidelog.tools.client.ClusterClient;
import io.tidelog.tools.client.TopicLayout;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.Uuid;

/** Times the creation, the use and the deletion of many topics. */
final class TopicScenario {
  private TopicScenario() {}

  static void measureLifecycle(ControlRun run) {
    ControlOptions options = run.options();
    ClusterClient cluster = run.cluster();
    Map<String, Integer> partitionCountByName = new TreeMap<>();
    for (int index = 0; index < options.topicCount; index++) {
      partitionCountByName.put(
          "%s-%06d".formatted(run.prefix(), index),
          Math.ceilDiv(options.partitionCount - index, options.topicCount));
    }
    List<String> names = List.copyOf(partitionCountByName.keySet());

    // The names suffice for ListOffsets, and describing the topics takes the client seconds.
    var layout = new TopicLayout();
    partitionCountByName.forEach(
        (name, count) -> layout.addTopic(name, Uuid.randomUuid(), Collections.nCopies(count, -1)));
    run.measureStep("Create topics", () -> cluster.createTopics(partitionCountByName, Map.of()));
    run.measureStep(
        "Then ListOffsets of every new partition",
        () -> {
          ControlRun.verifyResult(
              "count of empty partitions",
              (long) options.partitionCount,
              Arrays.stream(
                      cluster.listOffsets(
                          layout, layout.listPartitionIndexes(), OffsetSpec.latest()))
                  .filter(offset -> offset == 0)
                  .count());
        });
    MetadataScenario.measureRefreshes(run);
    RebalanceScenario.measureRebalances(run, "classic", names);
    RebalanceScenario.measureRebalances(run, "consumer", names);
    run.measureStep(
        "Delete topics until none is listed",
        () -> {
          cluster.deleteTopics(names);
          cluster
              .startStep("Deleting topics")
              .waitUntil(() -> cluster.listTopics(run.prefix()).isEmpty());
        });
  }
}
