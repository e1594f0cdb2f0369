package io.tidelog.controller;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tidelog.common.Node;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A controller process. Ratis stops permanently after a failed write, so this class then closes the
 * {@link ControllerNode}, and starts another one once the disk accepts writes. That one shares no
 * state with its predecessor, and passes the recovery gate like a new process. Thread-safe.
 */
public final class RestartingController implements Node {
  private record Instance(ControllerNode node, PrometheusRegistry registry) {}

  private static final Logger LOG = LoggerFactory.getLogger(RestartingController.class);
  private static final long CLOSE_TIMEOUT_MS = 30_000;
  private static final long RETRY_INTERVAL_MS = 1000;

  /** Two segments of the Raft log. */
  private static final int PROBE_SIZE_BYTES = 16 << 20;

  private final Settings settings;
  private final CompletableFuture<Void> retirement = new CompletableFuture<>();
  private volatile @Nullable Instance instance;

  @GuardedBy("this")
  private boolean closed;

  private RestartingController(Settings settings) {
    this.settings = settings;
  }

  public static Node startNode(Settings settings, PrometheusRegistry registry) {
    var controller = new RestartingController(settings);
    try {
      controller.startInstance();
    } catch (ConfigurationException | UncheckedIOException e) {
      if (!isFull(Path.of(settings.getValue(NodeSettings.DATA_DIRECTORY)))) {
        throw e;
      }
      LOG.error("Cannot start this controller on a full disk", e);
      startThread(controller::restartInstance);
    }
    registry.register((MultiCollector) controller::collectMetrics);
    return controller;
  }

  @Override
  public boolean isReady() {
    Instance current = instance;
    return current != null && current.node().isReady();
  }

  /** Fails if a restart does, for another cause than the disk's space. */
  @Override
  public CompletableFuture<Void> getRetirement() {
    return retirement;
  }

  @Override
  public synchronized void close() {
    closed = true;
    closeInstance();
  }

  private MetricSnapshots collectMetrics() {
    Instance current = instance;
    return current == null ? MetricSnapshots.of() : current.registry().scrape();
  }

  private synchronized void startInstance() {
    if (!closed) {
      var registry = new PrometheusRegistry();
      ControllerNode node = ControllerNode.startNode(settings, registry);
      instance = new Instance(node, registry);
      var _ = node.getFailure().thenRun(() -> startThread(this::restartInstance));
    }
  }

  private synchronized void closeInstance() {
    Instance current = instance;
    instance = null;
    if (current != null) {
      current.node().close();
    }
  }

  private synchronized boolean isClosed() {
    return closed;
  }

  private void restartInstance() {
    Path directory = Path.of(settings.getValue(NodeSettings.DATA_DIRECTORY));
    LOG.warn(
        "Restarting this controller once {} bytes can be written to data.directory={}",
        PROBE_SIZE_BYTES,
        directory);
    try {
      CompletableFuture.runAsync(this::closeInstance, RestartingController::startThread)
          .get(CLOSE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
      do {
        Thread.sleep(RETRY_INTERVAL_MS);
      } while (!isClosed() && !tryStartInstance(directory));
    } catch (ExecutionException | TimeoutException | InterruptedException | RuntimeException e) {
      LOG.error("Cannot restart this controller", e);
      retirement.completeExceptionally(e);
    }
  }

  private boolean tryStartInstance(Path directory) {
    if (isWritable(directory)) {
      try {
        startInstance();
        LOG.info("Restarted this controller");
        return true;
      } catch (ConfigurationException e) {
        if (isWritable(directory)) {
          throw e;
        }
      }
    }
    return false;
  }

  private static boolean isFull(Path directory) {
    try {
      return Files.getFileStore(directory).getUsableSpace() < PROBE_SIZE_BYTES;
    } catch (IOException e) {
      LOG.debug("Cannot read the free space of {}", directory, e);
      return false;
    }
  }

  private static boolean isWritable(Path directory) {
    try (var output =
        Files.newOutputStream(
            directory.resolve("write-probe"), CREATE, WRITE, SYNC, DELETE_ON_CLOSE)) {
      // A probe without enough space would take the rest from other users of the file system.
      if (isFull(directory)) {
        return false;
      }
      output.write(new byte[PROBE_SIZE_BYTES]);
      return true;
    } catch (IOException e) {
      LOG.debug("Cannot write to {}", directory, e);
      return false;
    }
  }

  private static void startThread(Runnable task) {
    Thread.ofPlatform().name("controller-restart").daemon().start(task);
  }
}
