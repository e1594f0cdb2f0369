package io.tidelog.broker.group;

import static java.util.Objects.requireNonNullElse;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.common.message.StreamsGroupDescribeResponseData;
import org.apache.kafka.common.message.StreamsGroupHeartbeatRequestData;
import org.jspecify.annotations.Nullable;

/** Lists the topics that a streams group's topology reads or writes internally. */
public final class StreamsTopologies {
  private StreamsTopologies() {}

  public static List<String> listTopicNames(
      StreamsGroupHeartbeatRequestData.@Nullable Topology topology) {
    return collectNames(
        topology == null ? null : topology.subtopologies(),
        part -> List.of(part.sourceTopics(), part.repartitionSinkTopics()),
        part -> List.of(part.repartitionSourceTopics(), part.stateChangelogTopics()),
        StreamsGroupHeartbeatRequestData.TopicInfo::name);
  }

  public static List<String> listTopicNames(
      StreamsGroupDescribeResponseData.@Nullable Topology topology) {
    return collectNames(
        topology == null ? null : topology.subtopologies(),
        part -> List.of(part.sourceTopics(), part.repartitionSinkTopics()),
        part -> List.of(part.repartitionSourceTopics(), part.stateChangelogTopics()),
        StreamsGroupDescribeResponseData.TopicInfo::name);
  }

  /** Kafka generates the same structure for both messages, without a common type. */
  private static <S, T> List<String> collectNames(
      @Nullable List<S> subtopologies,
      Function<S, List<List<String>>> getNames,
      Function<S, List<List<T>>> getTopics,
      Function<T, String> getTopicName) {
    Set<String> names = new LinkedHashSet<>();
    for (S part : requireNonNullElse(subtopologies, List.<S>of())) {
      getNames.apply(part).forEach(names::addAll);
      getTopics.apply(part).stream().flatMap(List::stream).map(getTopicName).forEach(names::add);
    }
    return List.copyOf(names);
  }
}
