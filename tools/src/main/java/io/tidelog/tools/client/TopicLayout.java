package io.tidelog.tools.client;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** The topics of a run. It numbers all their partitions consecutively, as partition indexes. */
public final class TopicLayout {
  /** One topic; {@code firstIndex} is the partition index of its partition 0. */
  public record TopicRange(String name, Uuid id, int firstIndex, int partitionCount) {}

  private final List<TopicRange> topics = new ArrayList<>();
  private final List<TopicRange> topicByIndex = new ArrayList<>();
  private final List<Integer> initialLeaderIds = new ArrayList<>();
  private final Map<String, TopicRange> topicByName = new HashMap<>();
  private final Map<Uuid, TopicRange> topicById = new HashMap<>();

  /** Appends a topic. The layout must be complete before other threads read it. */
  public void addTopic(String name, Uuid id, List<Integer> leaderIds) {
    int partitionCount = leaderIds.size();
    initialLeaderIds.addAll(leaderIds);
    var topic = new TopicRange(name, id, topicByIndex.size(), partitionCount);
    topics.add(topic);
    topicByIndex.addAll(Collections.nCopies(partitionCount, topic));
    topicByName.put(name, topic);
    topicById.put(id, topic);
  }

  public List<TopicRange> getTopics() {
    return topics;
  }

  public List<String> getTopicNames() {
    return topics.stream().map(TopicRange::name).toList();
  }

  public int getPartitionCount() {
    return topicByIndex.size();
  }

  public List<Integer> listPartitionIndexes() {
    return IntStream.range(0, getPartitionCount()).boxed().toList();
  }

  public TopicRange getTopic(int partitionIndex) {
    return topicByIndex.get(partitionIndex);
  }

  /** Finds a topic in a message, which has either its name or its id, depending on the version. */
  public TopicRange getTopic(@Nullable String name, Uuid id) {
    return requireNonNull(
        name == null || name.isEmpty() ? topicById.get(id) : topicByName.get(name));
  }

  public TopicPartition getPartition(int partitionIndex) {
    TopicRange topic = getTopic(partitionIndex);
    return new TopicPartition(topic.name(), partitionIndex - topic.firstIndex());
  }

  public <V> Map<TopicPartition, V> mapPartitions(
      List<Integer> partitionIndexes, Function<Integer, V> getValue) {
    return partitionIndexes.stream().collect(Collectors.toMap(this::getPartition, getValue));
  }

  /** Returns the leader at the start of the run, or -1 if there was none. */
  public int getInitialLeaderId(int partitionIndex) {
    return initialLeaderIds.get(partitionIndex);
  }

  public int getIndex(TopicPartition partition) {
    return getTopic(partition.topic(), Uuid.ZERO_UUID).firstIndex() + partition.partition();
  }
}
