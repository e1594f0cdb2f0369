package io.tidelog.broker.group;

import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.message.StreamsGroupDescribeResponseData;
import org.apache.kafka.common.message.StreamsGroupHeartbeatRequestData;
import org.jspecify.annotations.Nullable;

/** Lists the topics that a streams group's topology reads or writes internally. */
public final class StreamsTopologies {
  private StreamsTopologies() {}

  public static List<String> listTopicNames(
      StreamsGroupHeartbeatRequestData.@Nullable Topology topology) {
    return topology == null
        ? List.of()
        : topology.subtopologies().stream()
            .flatMap(
                part ->
                    Stream.of(
                        part.sourceTopics().stream(),
                        part.repartitionSinkTopics().stream(),
                        part.repartitionSourceTopics().stream().map(topic -> topic.name()),
                        part.stateChangelogTopics().stream().map(topic -> topic.name())))
            .flatMap(names -> names)
            .distinct()
            .toList();
  }

  public static List<String> listTopicNames(
      StreamsGroupDescribeResponseData.@Nullable Topology topology) {
    return topology == null || topology.subtopologies() == null
        ? List.of()
        : topology.subtopologies().stream()
            .flatMap(
                part ->
                    Stream.of(
                        part.sourceTopics().stream(),
                        part.repartitionSinkTopics().stream(),
                        part.repartitionSourceTopics().stream().map(topic -> topic.name()),
                        part.stateChangelogTopics().stream().map(topic -> topic.name())))
            .flatMap(names -> names)
            .distinct()
            .toList();
  }
}
