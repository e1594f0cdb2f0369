package io.tidelog.cli.node;

import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.broker.BrokerNode;
import io.tidelog.broker.reader.ReaderNode;
import io.tidelog.cli.config.OptionalModule;
import io.tidelog.cli.config.ProcessSettings;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.config.Secrets;
import io.tidelog.cli.console.ConsoleHandler;
import io.tidelog.cli.console.LazyConsole;
import io.tidelog.cli.http.HttpEndpoint;
import io.tidelog.cli.watchdog.AddressSpaceHolder;
import io.tidelog.cli.watchdog.WatchdogLauncher;
import io.tidelog.cloud.object.ObjectStoreSettings;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.Node;
import io.tidelog.common.node.ServiceNodeFactory;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.PrivateDirectories;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.RestartingController;
import io.tidelog.volumeservice.VolumeServiceNode;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of a process that runs one node: start, HTTP endpoints, retirement and signals.
 */
final class NodeProcess {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeProcess.class);
  private static final long CLOSE_TIMEOUT_MS = 10_000;
  private final Role role;
  private final Settings settings;

  NodeProcess(Role role, Settings settings) {
    this.role = role;
    this.settings = settings;
  }

  /** Returns once the node has retired. The node is closed when the JVM shuts down. */
  void runUntilRetired() {
    if (role.servesClients() && settings.getValue(ProcessSettings.FAST_EXIT_ENABLED)) {
      AddressSpaceHolder.startProcess();
    }
    Node node = startNode();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopProcess(node), "shutdown"));
    if (role.servesClients() && settings.getValue(ProcessSettings.WATCHDOG_ENABLED)) {
      WatchdogLauncher.startWatchdog(settings);
    }
    node.getRetirement().join();
    LOGGER.info("Retired {} {}", role, settings.getValue(NodeSettings.NODE_ID));
  }

  /** Starts the node and its HTTP endpoints. */
  Node startNode() {
    int nodeId = settings.getValue(NodeSettings.NODE_ID);
    if (!role.servesClients()) {
      PrivateDirectories.createDirectory(Path.of(settings.getValue(NodeSettings.DATA_DIRECTORY)));
    }
    if (role == Role.OBJECT_SERVICE) {
      Secrets.validateLength(
          ObjectStoreSettings.SECRET_KEY.key(),
          settings.getValue(ObjectStoreSettings.SECRET_KEY),
          Secrets.MIN_LENGTH);
    }
    var registry = new PrometheusRegistry();
    var endpoint = new HttpEndpoint(settings);
    Node node = startRole(registry);
    ProcessMetrics.builder().register(registry);
    JvmMemoryMetrics.builder().register(registry);
    JvmBufferPoolMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
    if (role == Role.CONTROLLER) {
      ConsoleHandler.addRoutes(endpoint, new LazyConsole(settings));
    }
    endpoint.startServer(registry, node::isReady);
    LOGGER.info(
        "Started {} {}: pid={}, http.port={}",
        role,
        nodeId,
        ProcessHandle.current().pid(),
        settings.getValue(NodeSettings.HTTP_PORT));
    return node;
  }

  private Node startRole(PrometheusRegistry registry) {
    return switch (role) {
      case BROKER -> BrokerNode.startNode(settings, registry);
      case READER -> ReaderNode.startNode(settings, registry);
      case CONTROLLER -> RestartingController.startNode(settings, registry);
      case VOLUME_SERVICE ->
          settings.getValue(VolumeSettings.EMULATION_ENABLED)
              ? loadServiceFactory().startVolumeService(settings, registry)
              : VolumeServiceNode.startNode(settings, registry);
      case OBJECT_SERVICE -> loadServiceFactory().startObjectService(settings, registry);
    };
  }

  private static ServiceNodeFactory loadServiceFactory() {
    return OptionalModule.EMULATOR.loadProvider(ServiceNodeFactory.class);
  }

  /**
   * Halts with status 0 after an orderly stop; the JVM would report 128 plus the signal's number.
   */
  private void stopProcess(Node node) {
    int exitCode = node.getRetirement().isCompletedExceptionally() ? 1 : 0;
    try {
      if (!node.getRetirement().isDone()) {
        LOGGER.info("Preparing to stop");
        CompletableFuture.anyOf(node.prepareShutdown(), node.getRetirement())
            .get(settings.getValue(ProcessSettings.SHUTDOWN_TIMEOUT_MS), TimeUnit.MILLISECONDS);
      }
      CompletableFuture.runAsync(node::close).get(CLOSE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
      LOGGER.info("Stopped");
    } catch (TimeoutException e) {
      LOGGER.error(
          "The node did not stop within shutdown.timeout.ms={}; the cluster treats this as a crash. A drain needs the controllers and the object store",
          settings.getValue(ProcessSettings.SHUTDOWN_TIMEOUT_MS));
      exitCode = 1;
    } catch (ExecutionException | InterruptedException | RuntimeException e) {
      LOGGER.error("The node did not stop in order; the cluster treats this as a crash", e);
      exitCode = 1;
    }
    Runtime.getRuntime().halt(exitCode);
  }
}
