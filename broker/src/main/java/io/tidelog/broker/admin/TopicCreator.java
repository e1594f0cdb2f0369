package io.tidelog.broker.admin;

import io.tidelog.broker.control.ControlSettings;
import io.tidelog.broker.control.ControllerAccess;
import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.control.Decision;
import io.tidelog.broker.control.Futures;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.protocol.ClusterNodes;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.DynamicSettings;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.metadata.protocol.TopicCommand.NewTopic;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;

/**
 * Creates topics: those of CreateTopics, missing ones on demand, and the internal ones.
 * Thread-safe.
 */
public final class TopicCreator {
  static final int TOPICS_PER_COMMAND = 256;
  private static final int MAX_PENDING_CREATION_COUNT = 4096;
  private static final int AUTOMATIC_TIMEOUT_MS = 3000;
  private static final int INTERNAL_REPLICATION_FACTOR = 3;
  private static final Map<String, String> INTERNAL_CONFIGS =
      Map.of(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_COMPACT);

  private final LogAccess logAccess;
  private final ControllerAccess controller;
  private final RandomGenerator random;
  private final Function<String, CompletableFuture<Void>> checkName;
  private final DynamicSettings settings;
  private final Map<String, CompletableFuture<Errors>> pendingByName = new ConcurrentHashMap<>();

  /**
   * {@code random} must be thread-safe. The future of {@code checkName} fails for a topic that must
   * not be created on demand at present.
   */
  public TopicCreator(
      Settings settings,
      LogAccess logAccess,
      ControllerAccess controller,
      RandomGenerator random,
      Function<String, CompletableFuture<Void>> checkName) {
    this.checkName = checkName;
    this.logAccess = logAccess;
    this.controller = controller;
    this.random = random;
    this.settings = DynamicSettings.forBroker(settings, logAccess::getView);
  }

  /**
   * Creates a topic with default settings unless it exists. Completes with NONE once this broker's
   * view has it, and otherwise with the error for a Metadata response.
   */
  public CompletableFuture<Errors> createIfAbsent(String name) {
    if (logAccess.getView().topicsByName().containsKey(name)) {
      return CompletableFuture.completedFuture(Errors.NONE);
    }
    if (pendingByName.size() >= MAX_PENDING_CREATION_COUNT) {
      return CompletableFuture.completedFuture(Errors.LEADER_NOT_AVAILABLE);
    }
    var outcome = new CompletableFuture<Errors>();
    CompletableFuture<Errors> pending = pendingByName.putIfAbsent(name, outcome);
    if (pending != null) {
      return pending;
    }
    return Futures.captureApiError(() -> createWithDefaults(name))
        .thenApply(
            error -> {
              pendingByName.remove(name);
              outcome.complete(
                  switch (error.error()) {
                    case NONE, INVALID_TOPIC_EXCEPTION -> error.error();
                    default -> Errors.LEADER_NOT_AVAILABLE;
                  });
              return outcome.join();
            });
  }

  int getDefaultPartitionCount() {
    return settings.getValue(ControlSettings.DEFAULT_PARTITION_COUNT);
  }

  int getDefaultReplicationFactor() {
    return settings.getValue(ControlSettings.DEFAULT_REPLICATION_FACTOR);
  }

  UUID generateTopicId() {
    Uuid id;
    do {
      id = new Uuid(random.nextLong(), random.nextLong());
      // Kafka's tools would take an id with a leading dash for an option.
    } while (Uuid.RESERVED.contains(id) || id.toString().startsWith("-"));
    return TopicLookup.fromKafkaId(id);
  }

  private CompletableFuture<String> createWithDefaults(String name) {
    org.apache.kafka.common.internals.Topic.validate(name);
    return checkName.apply(name).thenCompose(_ -> submitDefaultCreation(name));
  }

  private CompletableFuture<String> submitDefaultCreation(String name) {
    return controller
        .createSharedSubmitter()
        .submitAndAwaitEffect(
            AUTOMATIC_TIMEOUT_MS,
            view ->
                new Decision<>(
                    view.topicsByName().containsKey(name) ? null : buildDefaultCreation(view, name),
                    items -> {
                      ApiError error =
                          items.isEmpty()
                              ? ApiError.NONE
                              : ControllerAccess.toApiError(
                                  items.getFirst().status(), items.getFirst().message());
                      if (error.isFailure()) {
                        throw error.exception();
                      }
                      return name;
                    }),
            (createdName, view) -> view.topicsByName().containsKey(createdName));
  }

  /** Returns a broker that scaling does not remove for each partition, or none if none is known. */
  private static List<Integer> listCoordinatorOwnerIds(ClusterView view) {
    List<Integer> brokerIds =
        view.brokers().values().stream()
            .filter(Broker::acceptsLoad)
            .map(Broker::brokerId)
            .filter(view.homes().coordinatorBrokerIds()::contains)
            .toList();
    return brokerIds.isEmpty()
        ? List.of()
        : IntStream.range(0, CoordinatorTopic.PARTITION_COUNT)
            .mapToObj(index -> brokerIds.get(index % brokerIds.size()))
            .toList();
  }

  private TopicCommand.CreateTopics buildDefaultCreation(ClusterView view, String name) {
    new TopicNameValidator(view).validateName(name);
    boolean internal = CoordinatorTopic.isInternal(name);
    var topic =
        new NewTopic(
            generateTopicId(),
            name,
            internal ? CoordinatorTopic.PARTITION_COUNT : getDefaultPartitionCount(),
            internal ? INTERNAL_CONFIGS : Map.of(),
            internal ? listCoordinatorOwnerIds(view) : List.of(),
            internal
                ? Math.max(
                    getDefaultReplicationFactor(),
                    Math.min(INTERNAL_REPLICATION_FACTOR, ClusterNodes.listBrokers(view).size()))
                : getDefaultReplicationFactor());
    return new TopicCommand.CreateTopics(List.of(topic));
  }
}
