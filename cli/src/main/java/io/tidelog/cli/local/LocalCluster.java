package io.tidelog.cli.local;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.membership.MembershipSettings;
import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.admin.ProgressReporter;
import io.tidelog.cli.config.HttpSettings;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.config.SettingsCatalog;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.RpcSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of processes on this machine. Its state is in its directory, so any thread or process
 * may open and operate it, and it outlives the process that started it.
 */
public final class LocalCluster {
  private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration DEFAULT_DRAIN_TIMEOUT = Duration.ofMinutes(10);

  /**
   * A JVM that starts keeps over two cores busy, so `scale` launches only some at a time. All at
   * once, they starve the nodes that serve clients. See journal/decisions/resizing.md.
   */
  private static final int CORES_PER_LAUNCH = 5;

  private static final int MIN_LAUNCH_COUNT = 2;

  private final ClusterDirectory directory;
  private final Consumer<String> progress;

  private LocalCluster(ClusterDirectory directory, Consumer<String> progress) {
    this.directory = directory;
    this.progress = progress;
  }

  /** Creates a cluster without starting it. Writes nothing if one of its ports is in use. */
  public static LocalCluster createCluster(Path path, ClusterDefinition definition) {
    var directory = new ClusterDirectory(path);
    PortCheck.requireFreePorts(
        new NodeConfigurator(directory, definition), definition.listNodes(), true);
    directory.createDefinition(definition);
    return openCluster(path);
  }

  /** Creates the first of {@code definitions} whose ports are free, or throws for the last one. */
  public static LocalCluster createOnFreePorts(Path path, Stream<ClusterDefinition> definitions) {
    for (Iterator<ClusterDefinition> candidates = definitions.iterator(); ; ) {
      try {
        return createCluster(path, candidates.next());
      } catch (ConfigurationException e) {
        if (!candidates.hasNext()) {
          throw e;
        }
      }
    }
  }

  public static LocalCluster openCluster(Path path) {
    var cluster = new LocalCluster(new ClusterDirectory(path), _ -> {});
    cluster.getDefinition();
    return cluster;
  }

  /** Returns a handle to this cluster that reports the progress of its operations line by line. */
  public LocalCluster withProgress(Consumer<String> listener) {
    return new LocalCluster(directory, listener);
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public ClusterDefinition getDefinition() {
    return directory.readDefinition();
  }

  /** Returns the address on which every running broker accepts clients. */
  public String getBootstrap() {
    return new NodeConfigurator(directory, getDefinition())
        .getBootstrapAddress(Role.BROKER)
        .toString();
  }

  /** Returns the address on which every running reader accepts clients, or null without readers. */
  public @Nullable String getReaderBootstrap() {
    ClusterDefinition definition = getDefinition();
    return definition.listNodes(Role.READER).isEmpty()
        ? null
        : new NodeConfigurator(directory, definition).getBootstrapAddress(Role.READER).toString();
  }

  /** Returns the settings, secrets included, for clients of the controllers and the services. */
  public Settings getClientSettings() {
    return new Settings(getClientEntries());
  }

  public Map<String, String> getClientEntries() {
    return new NodeConfigurator(directory, getDefinition()).getClientEntries();
  }

  public List<LocalNode> getNodes() {
    return openNodes(getDefinition().listNodes());
  }

  public List<LocalNode> getNodes(Role role) {
    return openNodes(getDefinition().listNodes(role));
  }

  public LocalNode getNode(Role role, int id) {
    List<NodeId> nodes = getDefinition().listNodes(role);
    var node = new NodeId(role, id);
    if (!nodes.contains(node)) {
      throw new ConfigurationException(
          "The cluster has no %s %d. The ids of its %ss are %s."
              .formatted(role, id, role, nodes.stream().map(NodeId::id).toList()));
    }
    return new LocalNode(directory, node);
  }

  /** Returns the console of the first running controller. */
  public String getConsoleUrl() {
    List<LocalNode> controllers = getNodes(Role.CONTROLLER);
    LocalNode controller =
        controllers.stream()
            .filter(LocalNode::isRunning)
            .findFirst()
            .orElse(controllers.getFirst());
    return HttpSettings.formatUrl(
        controller.getSettings(), controller.getAddress(NodeSettings.HTTP_PORT), "/");
  }

  /**
   * Stores a setting, which a node applies at its next start. See {@link ClusterDefinition} for
   * scopes.
   */
  public void setOverride(String scopedKey, String value) {
    SettingsCatalog.validateEntry(ClusterDefinition.removeScope(scopedKey), value, "Override");
    directory.updateDefinition(definition -> definition.withSettings(Map.of(scopedKey, value)));
  }

  /** Removes a stored setting, so that its default applies from each node's next start. */
  public void removeOverride(String scopedKey) {
    Setting<?> setting = SettingsCatalog.findSetting(ClusterDefinition.removeScope(scopedKey));
    if (setting != null
        && setting.secret()
        && !setting.equals(RpcSettings.PREVIOUS_CLUSTER_SECRET)) {
      throw new ConfigurationException(
          "The secret " + scopedKey + " can be replaced, but not removed.");
    }
    if (!getDefinition().settings().containsKey(scopedKey)) {
      throw new ConfigurationException(
          "The cluster has no stored setting "
              + scopedKey
              + ". It has "
              + getDefinition().settings().keySet()
              + ".");
    }
    directory.updateDefinition(definition -> definition.withoutSetting(scopedKey));
  }

  /** Starts each node that is not running, and waits until all are ready. */
  public void startCluster() {
    directory.setStopped(false);
    startNodes(getDefinition().listNodes(), Integer.MAX_VALUE, LocalNode.READY_TIMEOUT);
  }

  /** Starts only the stand-ins for the volumes and the bucket, and waits until they are ready. */
  public void startServices() {
    directory.setStopped(false);
    List<NodeId> ids =
        getDefinition().listNodes().stream()
            .filter(id -> id.role() == Role.VOLUME_SERVICE || id.role() == Role.OBJECT_SERVICE)
            .toList();
    startNodes(ids, Integer.MAX_VALUE, LocalNode.READY_TIMEOUT);
  }

  /**
   * Stops every process and keeps the data. Brokers do not drain: their WALs are recovered at the
   * next start.
   */
  public void stopCluster() {
    directory.setStopped(true);
    List<LocalNode> nodes = openNodes(directory.listLaunchedNodes());
    for (LocalNode node : nodes) {
      if (node.getId().role().servesClients()) {
        node.requestKill();
      } else {
        node.requestTermination();
      }
    }
    killAfterTimeout(nodes);
  }

  /**
   * Restarts a node, or starts it if it is not running. A drained broker joins the fleet again.
   * {@code timeout} limits the wait for the exit, and then the wait for readiness.
   */
  public void restartNode(Role role, int id, Duration timeout) {
    directory.requireStarted();
    var node = new NodeId(role, id);
    if (role == Role.BROKER && directory.listLaunchedNodes().contains(node)) {
      directory.updateDefinition(definition -> definition.withBrokers(List.of(id)));
    }
    getNode(role, id).terminateProcess(timeout);
    startNodes(List.of(node), 1, timeout);
  }

  public void scaleBrokers(int brokerCount) {
    scaleBrokers(brokerCount, DEFAULT_DRAIN_TIMEOUT);
  }

  /**
   * Starts or drains brokers until {@code brokerCount} are running. Stopped brokers are the first
   * to start or to be removed; then the lowest free ids start, or the highest ids drain.
   */
  public void scaleBrokers(int brokerCount, Duration drainTimeout) {
    ClusterDefinition.validateNodeCount(Role.BROKER, brokerCount);
    directory.requireStarted();
    Map<Boolean, List<LocalNode>> nodesByRunning =
        getNodes(Role.BROKER).stream().collect(Collectors.partitioningBy(LocalNode::isRunning));
    List<Integer> currentIds =
        Stream.of(true, false)
            .flatMap(running -> requireNonNull(nodesByRunning.get(running)).stream())
            .map(node -> node.getId().id())
            .toList();
    List<Integer> targetIds =
        Stream.concat(currentIds.stream(), IntStream.range(0, brokerCount).boxed())
            .distinct()
            .limit(brokerCount)
            .toList();
    directory.updateDefinition(definition -> definition.withBrokers(targetIds));
    startNodes(
        targetIds.stream().map(id -> new NodeId(Role.BROKER, id)).toList(),
        Math.max(MIN_LAUNCH_COUNT, Runtime.getRuntime().availableProcessors() / CORES_PER_LAUNCH),
        LocalNode.READY_TIMEOUT);
    if (currentIds.size() > brokerCount) {
      drainBrokers(currentIds.subList(brokerCount, currentIds.size()), drainTimeout);
    }
  }

  /** Starts or stops readers until those with the ids below {@code readerCount} are running. */
  public void scaleReaders(int readerCount) {
    directory.requireStarted();
    List<LocalNode> removedNodes =
        getNodes(Role.READER).stream().filter(node -> node.getId().id() >= readerCount).toList();
    directory.updateDefinition(definition -> definition.withNodeCount(Role.READER, readerCount));
    removedNodes.forEach(LocalNode::requestTermination);
    killAfterTimeout(removedNodes);
    startNodes(getDefinition().listNodes(Role.READER), Integer.MAX_VALUE, LocalNode.READY_TIMEOUT);
  }

  public void drainBrokers(List<Integer> brokerIds) {
    drainBrokers(brokerIds, DEFAULT_DRAIN_TIMEOUT);
  }

  /** Drains the brokers, waits for their processes to exit, and removes them from the cluster. */
  public void drainBrokers(List<Integer> brokerIds, Duration timeout) {
    directory.requireStarted();
    List<LocalNode> nodes = brokerIds.stream().map(id -> getNode(Role.BROKER, id)).toList();
    if (getNodes(Role.BROKER).stream().allMatch(node -> brokerIds.contains(node.getId().id()))) {
      throw new OperationException(
          "Cannot drain brokers "
              + brokerIds
              + ": no broker would remain. `tidelog down` stops the cluster.");
    }
    try (var admin = new ClusterAdmin(getClientSettings())) {
      admin.drainBrokers(brokerIds, timeout, progress, false, directory::requireStarted);
    }
    // A drained broker holds nothing and exits by itself, unless it is paused or cut off.
    int graceMs =
        nodes.stream()
            .filter(LocalNode::isRunning)
            .mapToInt(node -> node.getSettings().getValue(MembershipSettings.DRAINED_GRACE_MS))
            .max()
            .orElse(0);
    Polling.pollUntil(
        Duration.ofMillis(graceMs), () -> nodes.stream().noneMatch(LocalNode::isRunning));
    killAfterTimeout(nodes);
    directory.updateDefinition(definition -> definition.withoutBrokers(brokerIds));
  }

  private static void killAfterTimeout(List<LocalNode> nodes) {
    Polling.pollUntil(TERMINATION_TIMEOUT, () -> nodes.stream().noneMatch(LocalNode::isRunning));
    nodes.forEach(LocalNode::killProcess);
  }

  private void startNodes(List<NodeId> ids, int maxLaunchCount, Duration readyTimeout) {
    List<NodeId> stoppedIds =
        openNodes(ids).stream().filter(node -> !node.isRunning()).map(LocalNode::getId).toList();
    PortCheck.requireFreePorts(
        new NodeConfigurator(directory, getDefinition()),
        stoppedIds,
        getNodes(Role.BROKER).stream().noneMatch(LocalNode::isRunning));
    Instant startTime = Instant.now();
    Set<String> reportedErrors = new HashSet<>();
    launchNodes(openNodes(stoppedIds), maxLaunchCount);
    Set<NodeId> launchedIds = new HashSet<>(stoppedIds);
    List<LocalNode> pendingNodes = new ArrayList<>(openNodes(ids));
    var reporter = new ProgressReporter(progress);
    boolean isReady =
        Polling.pollUntil(
            readyTimeout,
            () -> {
              for (LocalNode node : pendingNodes) {
                // A process that was killed just before this call may have been counted as running.
                if (!node.isRunning() && launchedIds.add(node.getId())) {
                  node.startProcess();
                }
                node.requireRunning();
                // A node with a wrong bucket or credential keeps running, and never becomes ready.
                node.readErrorsAfter(startTime).stream()
                    .filter(reportedErrors::add)
                    .forEach(error -> progress.accept(node + ": " + error));
              }
              while (!pendingNodes.isEmpty() && pendingNodes.getFirst().isReady()) {
                pendingNodes.removeFirst();
              }
              reporter.reportLine(
                  ids.size() - pendingNodes.size() + " of " + ids.size() + " nodes are ready");
              return pendingNodes.isEmpty();
            });
    if (!isReady) {
      throw new OperationException(
          "Nodes %s are not ready after %d s. See %s."
              .formatted(
                  pendingNodes, readyTimeout.toSeconds(), pendingNodes.getFirst().getLogFile()));
    }
  }

  /** Launches each node once fewer than {@code maxLaunchCount} are still initializing. */
  private static void launchNodes(List<LocalNode> nodes, int maxLaunchCount) {
    List<LocalNode> initializingNodes = new ArrayList<>();
    for (LocalNode node : nodes) {
      if (initializingNodes.size() == maxLaunchCount) {
        Polling.waitUntil(
            "one of " + initializingNodes + " opens its HTTP port",
            LocalNode.READY_TIMEOUT,
            () -> initializingNodes.removeIf(other -> !other.isInitializing()));
      }
      node.startProcess();
      initializingNodes.add(node);
    }
  }

  private List<LocalNode> openNodes(List<NodeId> ids) {
    return ids.stream().map(id -> new LocalNode(directory, id)).toList();
  }
}
