package io.tidelog.simulation;

import static io.tidelog.simulation.ClusterConfiguration.drawValue;

import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.transaction.EmbeddedTransactions.Answer;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.simulation.RetryingProducer.Library;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;

/**
 * Kafka clients on a cluster in which producers, transactional ids and records expire within
 * seconds: short-lived and returning producers, transactions, topic re-creation and policy changes.
 */
final class AgedWorkload {
  static final String RECREATED_TOPIC = "recreated";
  static final String COMPACTED_TOPIC = "compacted";

  /** Twice the aged producer.id.expiration.ms. */
  static final long MAX_IDLE_MS = 16_000;

  private static final String RETAINED_TOPIC = "retained";
  private static final int PARTITION_COUNT = 2;
  private static final Map<String, Map<String, String>> CONFIGS_BY_TOPIC =
      new TreeMap<>(
          Map.of(
              RETAINED_TOPIC,
                  Map.of("retention.ms", "-1", "message.timestamp.type", "LogAppendTime"),
              RECREATED_TOPIC,
                  Map.of("retention.ms", "3000", "message.timestamp.type", "LogAppendTime"),
              COMPACTED_TOPIC,
                  Map.of(
                      "retention.ms",
                      "-1",
                      "segment.ms",
                      "1000",
                      "min.cleanable.dirty.ratio",
                      "0.01")));

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final ClientOracle oracle;
  private final List<TopicPartition> partitions = new ArrayList<>();
  private final List<TransactionalClient> transactionalClients = new ArrayList<>();
  private List<FetchingConsumer> consumers = List.of();
  private boolean stopped;

  AgedWorkload(SimulatedCluster cluster) {
    this.cluster = cluster;
    random = cluster.getRandom();
    oracle = new ClientOracle(cluster);
    cluster
        .getScheduler()
        .awaitResult(
            cluster.createTopic(
                Topic.TRANSACTION_STATE, CoordinatorTopic.PARTITION_COUNT, Map.of(), List.of()));
    for (String name : CONFIGS_BY_TOPIC.keySet()) {
      cluster.getScheduler().awaitResult(createTopic(name));
      IntStream.range(0, PARTITION_COUNT)
          .forEach(index -> partitions.add(new TopicPartition(name, index)));
    }
    List<TopicPartition> retained =
        partitions.stream().filter(name -> name.topic().equals(RETAINED_TOPIC)).toList();
    // The two clients of the last id fence each other.
    for (String transactionalId : List.of("a", "b", "c", "c")) {
      Library library = Library.values()[transactionalClients.size() % 2];
      transactionalClients.add(
          new TransactionalClient(cluster, oracle, library, transactionalId, retained));
    }
    repeatAction(drawValue(random, 150, 400), this::startProducer);
    repeatAction(drawValue(random, 300, 1500), this::movePartition);
    repeatAction(drawValue(random, 4000, 20_000), this::deleteTopic);
    repeatAction(100, this::createMissingTopic);
    repeatAction(4000, this::changePolicy);
    repeatAction(4000, this::restartConsumers);
  }

  /** Stops the load, and reads every partition to its end. No fault may be active. */
  void checkClients() {
    stopped = true;
    transactionalClients.forEach(TransactionalClient::requestStop);
    cluster.runUntil(
        "the transactions have ended",
        () -> transactionalClients.stream().allMatch(TransactionalClient::isStopped));
    // Every pending send gets its outcome.
    cluster.getScheduler().runFor(MAX_IDLE_MS / 2);
    restartConsumers();
    cluster.runUntil(
        "every partition is read", () -> consumers.stream().allMatch(FetchingConsumer::isAtEnd));
    consumers.forEach(FetchingConsumer::stopConsumer);
    oracle.checkFinalState(
        consumers.stream()
            .collect(
                Collectors.toMap(FetchingConsumer::getPartitionId, FetchingConsumer::getReceived)));
  }

  private void repeatAction(long meanIntervalMs, Runnable action) {
    scheduleAction(
        (long) (random.nextExponential() * meanIntervalMs),
        () -> {
          action.run();
          repeatAction(meanIntervalMs, action);
        });
  }

  private void scheduleAction(long delayMs, Runnable action) {
    cluster
        .getClientProcess()
        .scheduleMs(
            delayMs,
            () -> {
              if (!stopped) {
                action.run();
              }
            });
  }

  private void startProducer() {
    allocateProducer(cluster, this::scheduleBursts);
  }

  /** Asks any broker for a producer id, and ignores a failure. */
  static void allocateProducer(SimulatedCluster cluster, Consumer<Answer> onIdentity) {
    SimulatedProcess client = cluster.getClientProcess();
    SimulatedBroker broker = cluster.drawElement(cluster.getBrokers());
    client.onCompletion(
        cluster
            .getNetwork()
            .callProcess(
                client,
                broker.getProcess(),
                1000,
                broker.getListener().getTransactions()::allocateProducer),
        identity -> {
          if (identity.error() == Errors.NONE) {
            onIdentity.accept(identity);
          }
        },
        _ -> {});
  }

  /** The producer may expire between two of its bursts. */
  private void scheduleBursts(Answer identity) {
    Library library = drawValue(random, Library.values());
    var connections = new ClientConnections(cluster, library);
    var producer =
        new RetryingProducer(
            cluster, oracle, connections, library, cluster.drawElement(partitions), identity, null);
    long delayMs = 0;
    for (int burstCount = random.nextInt(1, 4); burstCount > 0; burstCount--) {
      for (int recordCount = random.nextInt(1, 8); recordCount > 0; recordCount--) {
        scheduleAction(
            delayMs,
            () -> {
              var _ = producer.sendRecord(null);
            });
        delayMs += random.nextLong(drawValue(random, 1, 50, 1000));
      }
      if (library == Library.LIBRDKAFKA && random.nextInt(10) == 0) {
        scheduleAction(delayMs, producer::skipSequence);
      }
      delayMs += random.nextLong(MAX_IDLE_MS);
    }
    scheduleAction(delayMs, connections::close);
  }

  private void movePartition() {
    TopicPartition name =
        random.nextInt(3) == 0
            ? cluster.drawElement(transactionalClients).getCoordinatorPartition()
            : cluster.drawElement(partitions);
    cluster.submitCommand(
        new TopicCommand.ReassignPartitions(
            Map.of(
                oracle.findDestination(name).partitionId(),
                random.nextInt(cluster.getBrokers().size()))));
  }

  private void deleteTopic() {
    cluster.submitCommand(
        new TopicCommand.BeginTopicDeletions(findTopicId(RECREATED_TOPIC).stream().toList()));
  }

  private void createMissingTopic() {
    if (oracle.findDestination(new TopicPartition(RECREATED_TOPIC, 0)).deleted()) {
      var _ = createTopic(RECREATED_TOPIC);
    }
  }

  private void changePolicy() {
    cluster.submitCommand(
        new TopicCommand.AlterTopicConfigs(
            findTopicId(COMPACTED_TOPIC).orElseThrow(),
            Map.of("cleanup.policy", drawValue(random, "compact", "delete")),
            List.of()));
  }

  private void restartConsumers() {
    consumers.forEach(FetchingConsumer::stopConsumer);
    consumers =
        cluster.listTopics().stream()
            .filter(topic -> !topic.isInternal())
            .flatMap(
                topic ->
                    IntStream.range(0, PARTITION_COUNT)
                        .mapToObj(index -> new FetchingConsumer(cluster, oracle, topic, index)))
            .toList();
  }

  private CompletableFuture<CommandResult> createTopic(String name) {
    return cluster.createTopic(name, PARTITION_COUNT, CONFIGS_BY_TOPIC.get(name), List.of());
  }

  private Optional<UUID> findTopicId(String name) {
    return cluster.listTopics().stream()
        .filter(topic -> topic.name().equals(name))
        .map(Topic::topicId)
        .findFirst();
  }
}
