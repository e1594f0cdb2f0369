package io.tidelog.tools.client;

import io.tidelog.common.settings.ConfigurationException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.protocol.Errors;

/** The administrative calls of a run. Thread-safe; calls block and retry up to the step timeout. */
public final class ClusterClient implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(15);

  /**
   * Apache Kafka limits the records of one controller operation, and the size of one offset commit.
   */
  private static final int MAX_PARTITIONS_PER_REQUEST = 2000;

  private final Map<String, Object> config;
  private final Duration stepTimeout;
  private final Admin admin;

  public ClusterClient(Map<String, Object> config, Duration stepTimeout) {
    this.config = config;
    this.stepTimeout = stepTimeout;
    try {
      admin = Admin.create(config);
    } catch (KafkaException e) {
      throw new ConfigurationException(
          "Invalid --bootstrap or --client-config: "
              + Objects.requireNonNullElse(e.getCause(), e).getMessage());
    }
  }

  /** Returns the settings that every Java client of the run gets. */
  public Map<String, Object> getConfig() {
    return config;
  }

  public String getBootstrap() {
    return String.valueOf(config.get("bootstrap.servers"));
  }

  public Deadline startStep(String step) {
    return new Deadline(step, stepTimeout);
  }

  public int countBrokers() {
    return listBrokers().size();
  }

  public List<Node> listBrokers() {
    return List.copyOf(
        new Deadline("Connecting to " + getBootstrap(), CONNECT_TIMEOUT)
            .retryCall(() -> admin.describeCluster().nodes()));
  }

  /** Creates those of the topics that do not exist. */
  public void createTopics(
      Map<String, Integer> partitionCountByName, Map<String, String> topicConfigs) {
    Deadline deadline = startStep("Creating topics");
    List<NewTopic> topics =
        partitionCountByName.entrySet().stream()
            .map(
                entry ->
                    new NewTopic(entry.getKey(), Optional.of(entry.getValue()), Optional.empty())
                        .configs(topicConfigs))
            .toList();
    int groupSize = Math.max(1, MAX_PARTITIONS_PER_REQUEST / topics.getFirst().numPartitions());
    for (List<NewTopic> group : topics.stream().gather(Gatherers.windowFixed(groupSize)).toList()) {
      deadline.retryCall(
          () ->
              CompletableFuture.allOf(
                  admin.createTopics(group).values().values().stream()
                      .map(ClusterClient::ignoreExistingTopic)
                      .toArray(CompletableFuture[]::new)));
    }
  }

  private static CompletableFuture<Void> ignoreExistingTopic(KafkaFuture<Void> creation) {
    return creation
        .toCompletionStage()
        .toCompletableFuture()
        .exceptionallyCompose(
            error ->
                Errors.maybeUnwrapException(error) instanceof TopicExistsException
                    ? CompletableFuture.completedFuture(null)
                    : CompletableFuture.failedFuture(error));
  }

  /** Returns the names of the form {@code prefix-NUMBER}, in order. */
  public List<String> listTopics(String prefix) {
    return startStep("Listing topics").retryCall(() -> admin.listTopics().names()).stream()
        .filter(
            name ->
                name.startsWith(prefix + "-")
                    && name.substring(prefix.length() + 1).matches("\\d{4,}"))
        .sorted()
        .toList();
  }

  public TopicLayout describeTopics(List<String> names) {
    Map<String, TopicDescription> topics =
        startStep("Describing topics").retryCall(() -> admin.describeTopics(names).allTopicNames());
    var layout = new TopicLayout();
    new TreeMap<>(topics)
        .forEach(
            (name, topic) ->
                layout.addTopic(
                    name,
                    topic.topicId(),
                    topic.partitions().stream()
                        .map(partition -> partition.leader() == null ? -1 : partition.leader().id())
                        .toList()));
    return layout;
  }

  /** Returns the leaders of all partitions of the given partitions' topics that have one. */
  public CompletionStage<Map<TopicPartition, Integer>> fetchLeaderIds(
      Collection<TopicPartition> partitions) {
    return admin
        .describeTopics(partitions.stream().map(TopicPartition::topic).distinct().toList())
        .allTopicNames()
        .toCompletionStage()
        .thenApply(
            topics -> {
              Map<TopicPartition, Integer> leaderIds = new HashMap<>();
              topics.forEach(
                  (name, topic) ->
                      topic.partitions().stream()
                          .filter(partition -> partition.leader() != null)
                          .forEach(
                              partition ->
                                  leaderIds.put(
                                      new TopicPartition(name, partition.partition()),
                                      partition.leader().id())));
              return leaderIds;
            });
  }

  public void deleteRecords(Map<TopicPartition, RecordsToDelete> deletions) {
    startStep("Deleting records").retryCall(() -> admin.deleteRecords(deletions).all());
  }

  public void deleteTopics(List<String> names) {
    startStep("Deleting topics").retryCall(() -> admin.deleteTopics(names).all());
  }

  /**
   * Returns an array in which each of {@code partitionIndexes} has its offset, or -1 if no record
   * matches {@code spec}.
   */
  public long[] listOffsets(TopicLayout layout, List<Integer> partitionIndexes, OffsetSpec spec) {
    Map<TopicPartition, OffsetSpec> request = layout.mapPartitions(partitionIndexes, _ -> spec);
    long[] offsets = new long[layout.getPartitionCount()];
    startStep("Listing offsets")
        .retryCall(() -> admin.listOffsets(request).all())
        .forEach((partition, result) -> offsets[layout.getIndex(partition)] = result.offset());
    return offsets;
  }

  /**
   * Passes each record between the offsets, with its partition index, to {@code action}. Stops at
   * the step timeout.
   */
  public void readRecords(
      TopicLayout layout,
      List<Integer> partitionIndexes,
      long[] startOffsets,
      long[] endOffsets,
      IsolationLevel isolation,
      ObjIntConsumer<ConsumerRecord<ByteBuffer, ByteBuffer>> action) {
    var consumerConfig = new HashMap<>(config);
    consumerConfig.put("isolation.level", isolation.toString());
    try (ConsumerClient consumer = ClientLibrary.JAVA.createConsumer(consumerConfig)) {
      var _ =
          consumer.readRange(
              layout.mapPartitions(partitionIndexes, index -> startOffsets[index]),
              partition -> endOffsets[layout.getIndex(partition)],
              stepTimeout,
              record -> {
                int index = layout.getIndex(new TopicPartition(record.topic(), record.partition()));
                if (record.offset() < endOffsets[index]) {
                  action.accept(record, index);
                }
              });
    }
  }

  /** Commits for a group that has no members. */
  public void commitOffsets(String groupId, Map<TopicPartition, Long> offsets) {
    Deadline deadline = startStep("Committing offsets of group " + groupId);
    for (var entries :
        JavaConsumer.toKafkaOffsets(offsets).entrySet().stream()
            .gather(Gatherers.windowFixed(MAX_PARTITIONS_PER_REQUEST))
            .toList()) {
      var request =
          entries.stream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
      deadline.retryCall(() -> admin.alterConsumerGroupOffsets(groupId, request).all());
    }
  }

  /** Returns the offsets of those {@code partitions} that have one. */
  public Map<TopicPartition, Long> readCommittedOffsets(
      String groupId, Collection<TopicPartition> partitions) {
    var request = Map.of(groupId, new ListConsumerGroupOffsetsSpec().topicPartitions(partitions));
    return startStep("Reading offsets of group " + groupId)
        .retryCall(
            () -> admin.listConsumerGroupOffsets(request).partitionsToOffsetAndMetadata(groupId))
        .entrySet()
        .stream()
        .filter(entry -> entry.getValue() != null)
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().offset()));
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
