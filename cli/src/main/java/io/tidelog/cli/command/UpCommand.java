package io.tidelog.cli.command;

import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.config.SettingsOptions;
import io.tidelog.cli.local.AutoscaleRange;
import io.tidelog.cli.local.ClusterDefinition;
import io.tidelog.cli.local.ClusterDirectory;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cli.local.NodeId;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.settings.ConfigurationException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Starts or resumes a local cluster. */
@Command(
    name = "up",
    description = "Starts or resumes a local cluster on 127.0.0.1.",
    footer =
        "%nThe cluster keeps its size and settings for the next `up`. Without --detach, Ctrl-C stops it.")
public final class UpCommand implements Runnable {
  private static final int DEFAULT_PORT = 9092;
  private static final int DEFAULT_NODE_COUNT = 3;
  private static final Duration MONITOR_INTERVAL = Duration.ofMillis(500);

  @Mixin private DirectoryOption directoryOption = new DirectoryOption();

  @Option(names = "--brokers", paramLabel = "N", description = "The number of brokers. Default: 3")
  private @Nullable Integer brokerCount;

  @Option(
      names = "--readers",
      paramLabel = "N",
      description =
          "The number of readers, which serve replays at an address of their own. Default: 0")
  private @Nullable Integer readerCount;

  @Option(
      names = "--controllers",
      paramLabel = "N",
      description = "The number of controllers of a new cluster: 1, 3 or 5. Default: 3")
  private @Nullable Integer controllerCount;

  @Option(
      names = "--volume-services",
      paramLabel = "N",
      description = "The number of volume services of a new cluster. Default: 1")
  private @Nullable Integer volumeServiceCount;

  @Option(
      names = "--object-services",
      paramLabel = "N",
      description = "The number of object services of a new cluster. Default: 1")
  private @Nullable Integer objectServiceCount;

  @Option(
      names = "--port",
      paramLabel = "P",
      description =
          "The bootstrap port of a new cluster, which uses only ports P to P+999. Default: 9092")
  private @Nullable Integer port;

  @Option(
      names = "--autoscale",
      paramLabel = "MIN:MAX",
      description =
          "Lets the controller start and drain brokers to follow the load. `off` ends that.")
  private @Nullable String autoscaleText;

  @Option(
      names = "--detach",
      description = "Returns once the cluster is ready, and leaves it running.")
  private boolean detach;

  @Mixin private SettingsOptions settingsOptions = new SettingsOptions();

  @Option(
      names = "--unset",
      paramLabel = "KEY",
      description = "Removes a setting that an earlier `up` stored. May be repeated.")
  private List<String> removedKeys = new ArrayList<>();

  @Override
  public void run() {
    long startNs = System.nanoTime();
    ClusterDirectory directory = directoryOption.getDirectory();
    Map<String, String> settings = ClusterDefinition.loadSettings(settingsOptions);

    int initialBrokerCount = Objects.requireNonNullElse(brokerCount, DEFAULT_NODE_COUNT);
    ClusterDefinition.validateNodeCount(Role.BROKER, initialBrokerCount);
    if (readerCount != null) {
      ClusterDefinition.validateNodeCount(Role.READER, readerCount);
    }
    if (autoscaleText != null) {
      AutoscaleRange range = AutoscaleRange.parseRange(autoscaleText);
      settings.putAll(range.toSettings());
      initialBrokerCount = range.selectInitialCount(brokerCount, DEFAULT_NODE_COUNT);
    }
    LocalCluster cluster =
        (directory.hasCluster()
                ? openCluster(settings)
                : createCluster(directory, initialBrokerCount, settings))
            .withProgress(System.err::println);

    // A failure or a signal stops the cluster, unless it was already running detached.
    var stopHook = new Thread(cluster::stopCluster, "shutdown");
    boolean wasRunning = cluster.getNodes().stream().anyMatch(LocalNode::isRunning);
    if (!wasRunning) {
      Runtime.getRuntime().addShutdownHook(stopHook);
    }
    cluster.startCluster();
    if (brokerCount != null && brokerCount != cluster.getNodes(Role.BROKER).size()) {
      cluster.scaleBrokers(brokerCount);
    }
    if (readerCount != null) {
      cluster.scaleReaders(readerCount);
    }
    printSummary(cluster, Duration.ofNanos(System.nanoTime() - startNs));
    if (!detach) {
      if (wasRunning) {
        Runtime.getRuntime().addShutdownHook(stopHook);
      }
      monitorNodes(cluster);
    }
    removeHook(stopHook);
  }

  private LocalCluster createCluster(
      ClusterDirectory directory, int initialBrokerCount, Map<String, String> settings) {
    if (!removedKeys.isEmpty()) {
      throw new ConfigurationException(
          "Cannot --unset %s: %s holds no cluster. Omit --unset to create one."
              .formatted(String.join(", ", removedKeys), directory.path()));
    }
    return LocalCluster.createCluster(
        directory.path(),
        ClusterDefinition.of(
                Objects.requireNonNullElse(port, DEFAULT_PORT),
                initialBrokerCount,
                Objects.requireNonNullElse(controllerCount, DEFAULT_NODE_COUNT),
                settings)
            .withNodeCount(Role.READER, Objects.requireNonNullElse(readerCount, 0))
            .withStandIns(Role.VOLUME_SERVICE, volumeServiceCount)
            .withStandIns(Role.OBJECT_SERVICE, objectServiceCount));
  }

  private LocalCluster openCluster(Map<String, String> settings) {
    LocalCluster cluster = directoryOption.openCluster();
    ClusterDefinition definition = cluster.getDefinition();
    requireUnchanged("--port", port, definition.basePort());
    requireUnchanged(
        "--controllers", controllerCount, definition.listNodes(Role.CONTROLLER).size());
    requireUnchanged(
        "--volume-services", volumeServiceCount, definition.listNodes(Role.VOLUME_SERVICE).size());
    requireUnchanged(
        "--object-services", objectServiceCount, definition.listNodes(Role.OBJECT_SERVICE).size());
    requireUnchanged(
        VolumeSettings.BACKEND.key(),
        removedKeys.contains(VolumeSettings.BACKEND.key())
            ? VolumeSettings.BACKEND.defaultText()
            : definition.withSettings(settings).resolveVolumeBackend(),
        definition.resolveVolumeBackend());
    removedKeys.forEach(cluster::removeOverride);
    settings.forEach(cluster::setOverride);
    if (!cluster.getDefinition().equals(definition)
        && cluster.getNodes().stream().anyMatch(LocalNode::isRunning)) {
      System.err.println("Running nodes keep their settings until they restart.");
    }
    return cluster;
  }

  private <T> void requireUnchanged(String option, @Nullable T requested, T stored) {
    if (requested != null && !requested.equals(stored)) {
      throw new ConfigurationException(
          "The cluster in %s was created with %s %s, which cannot change to %s. Omit the option, or create another cluster with --dir."
              .formatted(directoryOption.getDirectory().path(), option, stored, requested));
    }
  }

  private void printSummary(LocalCluster cluster, Duration elapsed) {
    String readerBootstrap = cluster.getReaderBootstrap();
    System.out.printf(
        Locale.ROOT,
        """
        Tidelog is ready after %.1f s.
          Bootstrap  %s%s
          Console    %s
          Directory  %s
        %s stops the cluster and keeps its data.
        """,
        elapsed.toMillis() / 1000.0,
        cluster.getBootstrap(),
        readerBootstrap == null ? "" : "\n  Readers    " + readerBootstrap,
        cluster.getConsoleUrl(),
        cluster.getDirectory().path(),
        detach ? directoryOption.formatCommand("down") : "Ctrl-C");
  }

  /** Reports the nodes that exit, until the cluster is stopped. */
  private void monitorNodes(LocalCluster cluster) {
    Set<NodeId> runningIds = new HashSet<>();
    while (!cluster.getDirectory().isStopped()) {
      for (LocalNode node : cluster.getNodes()) {
        NodeId id = node.getId();
        if (node.isRunning()) {
          runningIds.add(id);
        } else if (runningIds.remove(id) && !cluster.getDirectory().isStopped()) {
          System.err.printf(
              "%s has exited (log: %s). %s starts it again.%n",
              id,
              node.getLogFile(),
              directoryOption.formatCommand("restart " + id.role() + " " + id.id()));
        }
      }
      Polling.sleepFor(MONITOR_INTERVAL);
    }
  }

  private static void removeHook(Thread hook) {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException e) {
      // A signal has started the hook, and the JVM exits when it returns.
    }
  }
}
