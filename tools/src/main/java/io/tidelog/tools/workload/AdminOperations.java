package io.tidelog.tools.workload;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.tools.checker.Event;
import io.tidelog.tools.checker.Event.BurstMove;
import io.tidelog.tools.checker.Event.Deletion;
import io.tidelog.tools.checker.Event.OffsetFetch;
import io.tidelog.tools.checker.Event.OffsetQuery;
import io.tidelog.tools.checker.Event.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.FenceProducersOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListShareGroupOffsetsSpec;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.TransactionalIdNotFoundException;
import org.apache.kafka.common.errors.UnknownTopicIdException;

/** The calls of Kafka's Admin client that a run uses, and their events. Thread-safe. */
final class AdminOperations implements AutoCloseable {
  private final WorkloadContext context;
  private final Admin admin;

  /**
   * Nothing waits for a move, so a slow cluster can fill this client's queue. Each call then
   * reaches its broker with almost no time left, which must not affect the other calls.
   */
  private final Admin moveAdmin;

  AdminOperations(WorkloadContext context) {
    this.context = context;
    admin = context.getClients().createAdmin();
    moveAdmin = context.getClients().createAdmin();
  }

  /** Returns whether the topic is known to exist. */
  boolean createTopic(List<TopicPartition> partitions, Map<String, String> configs)
      throws InterruptedException {
    var topic =
        new NewTopic(
            partitions.getFirst().topic(), Optional.of(partitions.size()), Optional.empty());
    var allConfigs = new HashMap<>(configs);
    // By default a broker whose clock is an hour behind rejects records for good, as in Kafka 4.
    allConfigs.put("message.timestamp.after.max.ms", String.valueOf(Long.MAX_VALUE));
    try {
      return awaitSuccess(admin.createTopics(List.of(topic.configs(allConfigs))).all());
    } catch (TopicExistsException _) {
      return true;
    }
  }

  /** Makes one attempt. */
  void deleteTopics(Collection<String> names) throws InterruptedException {
    var _ = awaitSuccess(admin.deleteTopics(names).all());
  }

  /** Makes one attempt, and returns whether it was acknowledged. */
  @CanIgnoreReturnValue
  boolean setTopicConfig(String topic, String key, String value) throws InterruptedException {
    return setConfigs(new ConfigResource(ConfigResource.Type.TOPIC, topic), Map.of(key, value));
  }

  /** Makes one attempt, and returns whether it was acknowledged. */
  boolean setConfigs(ConfigResource resource, Map<String, String> configs)
      throws InterruptedException {
    List<AlterConfigOp> changes =
        configs.entrySet().stream()
            .map(
                config ->
                    new AlterConfigOp(
                        new ConfigEntry(config.getKey(), config.getValue()),
                        AlterConfigOp.OpType.SET))
            .toList();
    return awaitSuccess(admin.incrementalAlterConfigs(Map.of(resource, changes)).all());
  }

  /** Makes one attempt, and records what it is told. */
  void queryShareStartOffsets(String group) throws InterruptedException {
    var result =
        admin
            .listShareGroupOffsets(Map.of(group, new ListShareGroupOffsetsSpec()))
            .partitionsToOffsetInfo(group);
    awaitResult(result)
        .orElse(Map.of())
        .forEach(
            (partition, offsets) ->
                context.addShareStartOffset(
                    group, partition, offsets == null ? -1 : offsets.startOffset()));
  }

  /** Commits offset 0 for every partition, so that a consumer never has a reason to reset. */
  boolean initializeGroup(String group) throws InterruptedException {
    return commitOffset(group, context.getRetainedPartitions(), 0);
  }

  /** Makes one attempt, and returns whether it was acknowledged. */
  boolean commitOffset(String group, List<TopicPartition> partitions, long offset)
      throws InterruptedException {
    Map<TopicPartition, Long> offsets = mapEachTo(partitions, offset);
    long startNs = context.getTimeNs();
    boolean succeeded =
        awaitSuccess(
            admin
                .alterConsumerGroupOffsets(
                    group, mapEachTo(partitions, new OffsetAndMetadata(offset)))
                .all());
    context.addOffsetCommit(
        group,
        offsets,
        Event.NO_TRANSACTION,
        startNs,
        succeeded ? Outcome.SUCCEEDED : Outcome.UNKNOWN);
    return succeeded;
  }

  /** Queries and records the bounds of each partition, and returns those that were answered. */
  @CanIgnoreReturnValue
  List<OffsetQuery> queryOffsets(List<TopicPartition> partitions) throws InterruptedException {
    long startNs = context.getTimeNs();
    var earliest = admin.listOffsets(mapEachTo(partitions, OffsetSpec.earliest()));
    var latest = admin.listOffsets(mapEachTo(partitions, OffsetSpec.latest()));
    var queries = new ArrayList<OffsetQuery>();
    for (TopicPartition partition : partitions) {
      if (awaitSuccess(earliest.partitionResult(partition))
          && awaitSuccess(latest.partitionResult(partition))) {
        queries.add(
            new OffsetQuery(
                partition,
                getResult(earliest.partitionResult(partition)).offset(),
                getResult(latest.partitionResult(partition)).offset(),
                startNs,
                context.getTimeNs()));
      }
    }
    queries.forEach(context.getTrace()::addEvent);
    return queries;
  }

  /**
   * Records and returns a group's offsets, with -1 for none. The result is empty after an error.
   */
  @CanIgnoreReturnValue
  List<OffsetFetch> fetchCommittedOffsets(String group, List<TopicPartition> partitions)
      throws InterruptedException {
    long startNs = context.getTimeNs();
    var result =
        admin
            .listConsumerGroupOffsets(
                Map.of(group, new ListConsumerGroupOffsetsSpec().topicPartitions(partitions)),
                new ListConsumerGroupOffsetsOptions().requireStable(true))
            .partitionsToOffsetAndMetadata();
    var fetches = new ArrayList<OffsetFetch>();
    awaitResult(result)
        .orElse(Map.of())
        .forEach(
            (partition, offset) ->
                fetches.add(
                    new OffsetFetch(
                        group,
                        partition,
                        offset == null ? -1 : offset.offset(),
                        startNs,
                        context.getTimeNs())));
    fetches.forEach(context.getTrace()::addEvent);
    return fetches;
  }

  /** Makes one attempt. */
  Optional<TopicDescription> describeTopic(String name) throws InterruptedException {
    return awaitResult(admin.describeTopics(List.of(name)).allTopicNames())
        .map(topics -> topics.get(name));
  }

  /**
   * Returns whether the topic is known not to exist. A delayed request cannot delete a later topic
   * of the same name, because that has another {@code topicId}.
   */
  boolean deleteTopic(Uuid topicId) throws InterruptedException {
    try {
      admin.deleteTopics(TopicCollection.ofTopicIds(List.of(topicId))).all().get();
      return true;
    } catch (ExecutionException e) {
      throwUnlessRetriable(e);
      return e.getCause() instanceof UnknownTopicIdException;
    }
  }

  /** Returns whether the coordinators are known to have all the ids. */
  boolean createTransactionalIds(List<String> ids) throws InterruptedException {
    return awaitSuccess(
        admin
            .fenceProducers(
                ids, new FenceProducersOptions().timeoutMs(ClientFactory.REQUEST_TIMEOUT_MS))
            .all());
  }

  /** Returns whether its coordinator reports that it does not have the id. */
  boolean isTransactionalIdAbsent(String id) throws InterruptedException {
    try {
      var _ = awaitSuccess(admin.describeTransactions(List.of(id)).description(id));
      return false;
    } catch (TransactionalIdNotFoundException _) {
      return true;
    }
  }

  /** Makes one attempt. */
  Optional<Set<Long>> listProducerIds(TopicPartition partition) throws InterruptedException {
    return awaitResult(admin.describeProducers(List.of(partition)).partitionResult(partition))
        .map(
            state ->
                state.activeProducers().stream()
                    .map(ProducerState::producerId)
                    .collect(Collectors.toSet()));
  }

  /** The partitions must be of one topic. Those without a known leader are omitted. */
  Map<Node, List<TopicPartition>> groupByLeader(List<TopicPartition> partitions)
      throws InterruptedException {
    var partitionsByLeader = new HashMap<Node, List<TopicPartition>>();
    Optional<TopicDescription> topic = describeTopic(partitions.getFirst().topic());
    for (TopicPartition partition : partitions) {
      topic
          .map(description -> description.partitions().get(partition.partition()).leader())
          .filter(leader -> !leader.isEmpty())
          .ifPresent(
              leader ->
                  partitionsByLeader
                      .computeIfAbsent(leader, _ -> new ArrayList<>())
                      .add(partition));
    }
    return partitionsByLeader;
  }

  /**
   * Requests a move to the broker at {@code brokerIndex} modulo their count, and records the
   * outcome without waiting for it.
   */
  void startMove(TopicPartition partition, int brokerIndex) {
    long startNs = context.getTimeNs();
    var _ =
        moveAdmin
            .describeCluster()
            .nodes()
            .toCompletionStage()
            .thenCompose(
                brokers -> {
                  int brokerId =
                      List.copyOf(brokers).get(Math.floorMod(brokerIndex, brokers.size())).id();
                  var target = Optional.of(new NewPartitionReassignment(List.of(brokerId)));
                  return moveAdmin
                      .alterPartitionReassignments(Map.of(partition, target))
                      .all()
                      .toCompletionStage();
                })
            .whenComplete(
                (_, error) -> {
                  Outcome outcome = error == null ? Outcome.SUCCEEDED : Outcome.UNKNOWN;
                  context
                      .getTrace()
                      .addEvent(new BurstMove(partition, startNs, context.getTimeNs(), outcome));
                });
  }

  void deleteRecords(TopicPartition partition, long beforeOffset) throws InterruptedException {
    long startNs = context.getTimeNs();
    Outcome outcome = Outcome.UNKNOWN;
    try {
      if (awaitSuccess(
          admin
              .deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(beforeOffset)))
              .all())) {
        outcome = Outcome.SUCCEEDED;
      }
    } finally {
      context
          .getTrace()
          .addEvent(new Deletion(partition, beforeOffset, startNs, context.getTimeNs(), outcome));
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
    moveAdmin.close(Duration.ZERO);
  }

  private static <V> Map<TopicPartition, V> mapEachTo(List<TopicPartition> partitions, V value) {
    return partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> value));
  }

  /** Returns false after a retriable error, and throws any other. */
  private static boolean awaitSuccess(KafkaFuture<?> future) throws InterruptedException {
    try {
      future.get();
      return true;
    } catch (ExecutionException e) {
      throwUnlessRetriable(e);
      return false;
    }
  }

  private static <T> Optional<T> awaitResult(KafkaFuture<T> future) throws InterruptedException {
    return awaitSuccess(future) ? Optional.of(getResult(future)) : Optional.empty();
  }

  private static void throwUnlessRetriable(ExecutionException error) {
    if (!(error.getCause() instanceof RetriableException)) {
      throw error.getCause() instanceof KafkaException cause ? cause : new KafkaException(error);
    }
  }

  private static <T> T getResult(KafkaFuture<T> completedFuture) {
    return completedFuture.toCompletionStage().toCompletableFuture().join();
  }
}
