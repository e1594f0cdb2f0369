package io.tidelog.cli.status;

import io.tidelog.broker.network.ListenerSettings;
import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.QuorumClient;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.diagnosis.Finding;
import io.tidelog.cli.health.HealthSample;
import io.tidelog.cli.health.HealthSampler;
import io.tidelog.cli.health.Problem;
import io.tidelog.cli.health.ProblemFinder;
import io.tidelog.cli.http.NodeHttpClient;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cli.status.StatusReport.NodeStatus;
import io.tidelog.cli.status.StatusReport.State;
import io.tidelog.cloud.s3.ObjectServiceAdmin;
import io.tidelog.cloud.s3.ObjectServiceSettings;
import io.tidelog.cloud.s3.ObjectUsage;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.AuditEvent;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.ClusterStatus.BrokerStatus;
import io.tidelog.metadata.protocol.ReaderQuery;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds one status report. Its requests run in parallel, so nodes that hang cost one timeout in
 * all.
 */
public final class StatusCollector {
  private static final Duration LOCAL_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration REMOTE_TIMEOUT = Duration.ofSeconds(10);
  private static final ReaderQuery.Readers NO_READERS =
      new ReaderQuery.Readers(List.of(), false, 0, Set.of(), List.of());

  private final Queue<String> warnings = new ConcurrentLinkedQueue<>();

  private List<Finding> findings = List.of();
  private @Nullable AuditEvent lastChange;

  private StatusCollector() {}

  /** Reports the parts that are available, also of a stopped cluster. */
  public static StatusReport collectLocalStatus(LocalCluster cluster) {
    var collector = new StatusCollector();
    Settings settings = cluster.getClientSettings();
    var usageFuture = collector.fetchUsage(isAnyRunning(cluster, Role.OBJECT_SERVICE), settings);
    CompletableFuture<ReaderQuery.Readers> readersFuture =
        isAnyRunning(cluster, Role.READER)
            ? startRequest(() -> listReaders(settings, LOCAL_TIMEOUT))
            : CompletableFuture.completedFuture(NO_READERS);
    List<LocalNode> localNodes = cluster.getNodes();
    var healthChecks = localNodes.stream().map(node -> startRequest(node::checkHealth)).toList();
    List<Problem> problems = new ArrayList<>();
    Optional<HealthSample> health = Optional.empty();
    if (localNodes.stream().anyMatch(LocalNode::isRunning)) {
      HealthSample sample = collector.takeSample(settings, LOCAL_TIMEOUT);
      problems.addAll(ProblemFinder.findProblems(sample, true));
      health = Optional.of(sample);
      if (sample.cluster() == null) {
        collector.warnings.add(sample.leaderProblems().getFirst().cause());
      }
    }
    List<NodeStatus> nodes = new ArrayList<>();
    for (int index = 0; index < localNodes.size(); index++) {
      nodes.add(describeLocalNode(localNodes.get(index), healthChecks.get(index).join(), health));
    }
    String unreadyNodes =
        nodes.stream()
            .filter(node -> node.state() != State.RUNNING)
            .map(node -> node.role() + "-" + node.id() + " is " + node.state())
            .collect(Collectors.joining(", "));
    if (!unreadyNodes.isEmpty()) {
      problems.add(Problem.of(Problem.Kind.NODE_NOT_READY, unreadyNodes));
    }
    return new StatusReport(
        cluster.getBootstrap(),
        cluster.getReaderBootstrap(),
        readersFuture.join().desiredCount(),
        cluster.getConsoleUrl(),
        nodes,
        health.map(HealthSample::cluster).map(StatusReport.Totals::of).orElse(null),
        health.map(HealthSample::cluster).map(StatusReport.WalSummary::listWals).orElse(List.of()),
        VolumeServiceSummary.listServices(
            health.map(HealthSample::cluster).map(ClusterStatus::volumeServices).orElse(null)),
        usageFuture.join().orElse(null),
        List.copyOf(collector.warnings),
        problems,
        collector.findings,
        collector.lastChange);
  }

  /**
   * Reports the controllers and the brokers that they know. Throws if no controller leader answers.
   */
  public static StatusReport collectRemoteStatus(Settings settings, boolean includeUsage) {
    var collector = new StatusCollector();
    var usageFuture = collector.fetchUsage(includeUsage, settings);
    var controllersFuture = startRequest(() -> describeMembers(settings));
    var readersFuture = startRequest(() -> listReaders(settings, REMOTE_TIMEOUT));
    HealthSample sample = collector.takeSample(settings, REMOTE_TIMEOUT);
    List<Problem> problems = new ArrayList<>(ProblemFinder.findProblems(sample, false));
    ClusterStatus status = sample.cluster();
    if (status == null) {
      throw new OperationException(
          problems.stream().map(Problem::formatText).collect(Collectors.joining("\n")));
    }
    problems.addAll(findRemoteNodeProblems(status));
    List<QuorumClient.Member> controllers = controllersFuture.join();
    problems.addAll(findUncheckedNodes(controllers, status, sample.metricsByBrokerId().keySet()));
    List<NodeStatus> nodes =
        status.brokers().stream()
            .map(
                broker ->
                    new NodeStatus(
                        Role.BROKER.toString(),
                        broker.broker().brokerId(),
                        null,
                        getState(broker),
                        broker.broker().kafkaAddress().toString(),
                        null,
                        broker.partitionCount(),
                        sample.getUnuploadedBytes(broker)))
            .toList();
    ReaderQuery.Readers readers = readersFuture.join();
    List<NodeStatus> readerNodes =
        readers.readers().stream()
            .map(
                reader ->
                    new NodeStatus(
                        Role.READER.toString(),
                        reader.readerId(),
                        null,
                        State.RUNNING,
                        reader.kafkaAddress().toString(),
                        null,
                        null,
                        null))
            .toList();
    return new StatusReport(
        formatBootstrap(nodes),
        readerNodes.isEmpty() ? null : formatBootstrap(readerNodes),
        readers.desiredCount(),
        null,
        Stream.of(describeRemoteControllers(controllers), nodes, readerNodes)
            .flatMap(List::stream)
            .toList(),
        StatusReport.Totals.of(status),
        StatusReport.WalSummary.listWals(status),
        VolumeServiceSummary.listServices(status.volumeServices()),
        usageFuture.join().orElse(null),
        List.copyOf(collector.warnings),
        problems,
        collector.findings,
        collector.lastChange);
  }

  /**
   * A remote cluster has no list of its brokers' machines, and a retired broker stops like one that
   * fails to restart. The count that the cluster needs tells them apart.
   */
  static List<Problem> findRemoteNodeProblems(ClusterStatus status) {
    List<Problem> problems = new ArrayList<>();
    String unreadyBrokers = describeBrokers(status, Set.of(State.STARTING, State.DRAINING));
    if (!unreadyBrokers.isEmpty()) {
      problems.add(
          Problem.of(Problem.Kind.NODE_NOT_READY, unreadyBrokers)
              .withAction("Stop no other broker meanwhile. If this lasts, read the broker's log."));
    }
    long runningCount =
        status.brokers().stream().filter(broker -> broker.broker().isRunning()).count();
    ClusterStatus.Liveness liveness = status.liveness();
    if (liveness != null && runningCount < liveness.expectedBrokerCount()) {
      String stoppedBrokers = describeBrokers(status, Set.of(State.STOPPED));
      problems.add(
          Problem.of(
                  Problem.Kind.NODE_NOT_READY,
                  "The load and autoscale.min.brokers need %d brokers, but the cluster has %d%s"
                      .formatted(
                          liveness.expectedBrokerCount(),
                          runningCount,
                          stoppedBrokers.isEmpty() ? "" : ": " + stoppedBrokers))
              .withAction(
                  "Start the missing brokers, or read their logs. If they are retired, lower autoscale.min.brokers."));
    }
    return problems;
  }

  /** A node that this machine did not ask, or cannot reach, must not count as healthy. */
  static List<Problem> findUncheckedNodes(
      List<QuorumClient.Member> controllers, ClusterStatus status, Set<Integer> answeredBrokerIds) {
    List<Problem> problems = new ArrayList<>();
    try {
      QuorumClient.requireAllMembers(controllers);
    } catch (OperationException e) {
      problems.add(
          Problem.of(Problem.Kind.CONTROLLER_UNAVAILABLE, "Some controllers were not checked")
              .withAction(String.valueOf(e.getMessage())));
    }
    List<Integer> brokerIds =
        status.brokers().stream()
            .map(BrokerStatus::broker)
            .filter(broker -> broker.isRunning() && !answeredBrokerIds.contains(broker.brokerId()))
            .map(broker -> broker.brokerId())
            .toList();
    if (!brokerIds.isEmpty()) {
      problems.add(
          Problem.of(
                  Problem.Kind.BROKER_UNRESPONSIVE,
                  "Brokers %s do not answer this machine, so their WALs and uploads were not checked"
                      .formatted(brokerIds))
              .withAction("Run `tidelog status` on a machine that reaches their RPC ports."));
    }
    return problems;
  }

  private static String describeBrokers(ClusterStatus status, Set<State> states) {
    return status.brokers().stream()
        .filter(broker -> states.contains(getState(broker)))
        .map(broker -> "broker-" + broker.broker().brokerId() + " is " + getState(broker))
        .collect(Collectors.joining(", "));
  }

  /** Returns the state of a broker as the controller sees it. */
  public static State getState(BrokerStatus status) {
    return switch (status.broker().phase()) {
      case ACTIVE -> status.hasOpenWal() ? State.RUNNING : State.STARTING;
      case DRAINING -> State.DRAINING;
      case DRAINED -> State.STOPPED;
      case FENCED -> State.UNRESPONSIVE;
    };
  }

  private static String formatBootstrap(List<NodeStatus> nodes) {
    return nodes.stream()
        .filter(node -> node.state() == State.RUNNING)
        .limit(3)
        .map(NodeStatus::address)
        .collect(Collectors.joining(","));
  }

  private static ReaderQuery.Readers listReaders(Settings settings, Duration leaderTimeout) {
    try (var admin = new ClusterAdmin(settings, leaderTimeout)) {
      return admin.runQuery(new ReaderQuery.ListReaders());
    } catch (OperationException e) {
      // The health sample reports a missing leader, and one of release 0.3.0 has no readers.
      return NO_READERS;
    }
  }

  private static List<QuorumClient.Member> describeMembers(Settings settings) {
    try (var quorum = new QuorumClient(settings)) {
      return quorum.describeMembers();
    }
  }

  private static List<NodeStatus> describeRemoteControllers(List<QuorumClient.Member> members) {
    return members.stream()
        .map(
            member -> {
              State state =
                  Optional.ofNullable(member.status())
                      .map(status -> status.caughtUp() ? State.RUNNING : State.STARTING)
                      .orElse(State.UNRESPONSIVE);
              return new NodeStatus(
                  Role.CONTROLLER.toString(),
                  member.nodeId(),
                  null,
                  state,
                  member.address().toString(),
                  null,
                  null,
                  null);
            })
        .toList();
  }

  private static NodeStatus describeLocalNode(
      LocalNode node, NodeHttpClient.Health health, Optional<HealthSample> sample) {
    Role role = node.getId().role();
    int id = node.getId().id();
    Optional<List<BrokerStatus>> registrations =
        sample
            .map(HealthSample::cluster)
            .filter(_ -> role == Role.BROKER)
            .map(
                status ->
                    status.brokers().stream()
                        .filter(broker -> broker.broker().brokerId() == id)
                        .toList());
    boolean isDraining =
        registrations.orElse(List.of()).stream()
            .anyMatch(broker -> getState(broker) == State.DRAINING);
    Long pid = node.getPid();
    State state =
        pid == null
            ? State.STOPPED
            : switch (health) {
              case READY -> isDraining ? State.DRAINING : State.RUNNING;
              case NOT_READY -> isDraining ? State.DRAINING : State.STARTING;
              case NO_ANSWER -> State.UNRESPONSIVE;
            };
    Setting<Integer> portSetting =
        switch (role) {
          case BROKER, READER -> ListenerSettings.KAFKA_PORT;
          case OBJECT_SERVICE -> ObjectServiceSettings.PORT;
          case CONTROLLER, VOLUME_SERVICE -> NodeSettings.RPC_PORT;
        };
    return new NodeStatus(
        role.toString(),
        id,
        pid,
        state,
        node.getAddress(portSetting).toString(),
        node.getAddress(NodeSettings.HTTP_PORT).toString(),
        registrations
            .map(brokers -> brokers.stream().mapToInt(BrokerStatus::partitionCount).sum())
            .orElse(null),
        registrations
            .map(
                brokers ->
                    brokers.stream().mapToLong(sample.orElseThrow()::getUnuploadedBytes).sum())
            .orElse(null));
  }

  private static boolean isAnyRunning(LocalCluster cluster, Role role) {
    return cluster.getNodes(role).stream().anyMatch(LocalNode::isRunning);
  }

  private HealthSample takeSample(Settings settings, Duration leaderTimeout) {
    try (var sampler = new HealthSampler(settings, leaderTimeout)) {
      HealthSample sample = sampler.takeSample();
      if (sample.cluster() != null) {
        findings = sampler.takeDiagnosis(sample).findings();
        lastChange = sampler.listChanges("", 1).stream().findFirst().orElse(null);
      }
      return sample;
    }
  }

  private CompletableFuture<Optional<ObjectUsage>> fetchUsage(
      boolean condition, Settings settings) {
    return condition
        ? startRequest(() -> readUsage(settings))
        : CompletableFuture.completedFuture(Optional.empty());
  }

  private Optional<ObjectUsage> readUsage(Settings settings) {
    try (var admin = new ObjectServiceAdmin(settings)) {
      return admin.isObjectService() ? Optional.of(admin.getUsage()) : Optional.empty();
    } catch (UncheckedIOException e) {
      warnings.add(String.valueOf(e.getMessage()));
      return Optional.empty();
    }
  }

  private static <T> CompletableFuture<T> startRequest(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, Thread::startVirtualThread);
  }
}
