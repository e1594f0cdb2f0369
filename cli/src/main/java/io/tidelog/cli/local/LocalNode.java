package io.tidelog.cli.local;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.ProcessSettings;
import io.tidelog.cli.http.MetricSamples;
import io.tidelog.cli.http.NodeHttpClient;
import io.tidelog.common.Address;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One node of a local cluster. It keeps no state in memory, so any thread or process may use it.
 */
public final class LocalNode {
  /** Many JVMs may start at once on few cores. A node that exits fails at once. */
  static final Duration READY_TIMEOUT = Duration.ofMinutes(3);

  private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(1);
  private static final int LOG_TAIL_SIZE_BYTES = 2000;
  private static final Pattern ERROR_LINE =
      Pattern.compile("(?m)^(\\d{4}-[-\\d]{5}T[\\d:.]{12}Z) \\[.*?] ERROR \\w+ - (.*)");

  private final ClusterDirectory clusterDirectory;
  private final NodeId id;
  private final Path directory;
  private final PidFile pidFile;

  LocalNode(ClusterDirectory clusterDirectory, NodeId id) {
    this.clusterDirectory = clusterDirectory;
    this.id = id;
    directory = clusterDirectory.getNodeDirectory(id);
    pidFile = new PidFile(directory.resolve("pid"));
  }

  public NodeId getId() {
    return id;
  }

  public @Nullable Long getPid() {
    return pidFile.findProcess().map(ProcessHandle::pid).orElse(null);
  }

  /** Returns the pid of the last launched process, which may have exited. */
  public long readLastPid() throws IOException {
    return Long.parseLong(Files.readAllLines(pidFile.path()).getFirst());
  }

  public boolean isRunning() {
    return pidFile.findProcess().isPresent();
  }

  public Path getLogFile() {
    return directory.resolve("node.log");
  }

  public Path getDataDirectory() {
    return Path.of(getSettings().getValue(NodeSettings.DATA_DIRECTORY));
  }

  /** Returns the settings of the node's next start. */
  public Settings getSettings() {
    return new Settings(getEntries());
  }

  /** Returns the address on which the node listens for {@code portSetting}. */
  public Address getAddress(Setting<Integer> portSetting) {
    Settings settings = getSettings();
    String host = settings.getValue(NodeSettings.BIND_HOST);
    return new Address(
        host.equals("0.0.0.0") ? NodeConfigurator.HOST : host, settings.getValue(portSetting));
  }

  public NodeHttpClient.Health checkHealth() {
    return isRunning() ? createHttpClient().checkHealth() : NodeHttpClient.Health.NOT_READY;
  }

  public boolean isReady() {
    return checkHealth() == NodeHttpClient.Health.READY;
  }

  /** Returns the messages of the recent errors that the node has logged after {@code startTime}. */
  List<String> readErrorsAfter(Instant startTime) {
    return ERROR_LINE
        .matcher(readLogTail())
        .results()
        .filter(line -> Instant.parse(line.group(1)).isAfter(startTime))
        .map(line -> line.group(2))
        .toList();
  }

  public MetricSamples scrapeMetrics() throws IOException {
    return createHttpClient().scrapeMetrics();
  }

  /** Launches the process unless it is running, and returns without waiting for it. */
  public void startProcess() {
    clusterDirectory.runWithLock(
        () -> {
          clusterDirectory.requireStarted();
          if (!isRunning()) {
            pidFile.recordProcess(
                NodeLauncher.launchProcess(id.role(), getEntries(), directory, getLogFile()));
          }
        });
  }

  /** Waits for the health endpoint. If the process exits, throws with the end of its log. */
  public void waitUntilReady() {
    waitUntilReady(READY_TIMEOUT);
  }

  public void waitUntilReady(Duration timeout) {
    Polling.waitUntil(
        id + " is ready (log: " + getLogFile() + ")",
        timeout,
        () -> {
          requireRunning();
          return isReady();
        });
  }

  /** Stops the node in order if it is running, starts it, and waits until it is ready. */
  public void restartProcess() {
    terminateProcess();
    startProcess();
    waitUntilReady();
  }

  /** Sends SIGTERM, on which a broker drains, and waits for the exit. */
  public void terminateProcess() {
    terminateProcess(
        EXIT_TIMEOUT.plusMillis(getSettings().getValue(ProcessSettings.SHUTDOWN_TIMEOUT_MS)));
  }

  void terminateProcess(Duration timeout) {
    requestTermination();
    waitUntilExited(timeout);
  }

  /** Sends SIGKILL and waits for the exit. */
  public void killProcess() {
    requestKill();
    waitUntilExited(EXIT_TIMEOUT);
  }

  /** Sends SIGSTOP to the node's process group, so a broker's connections stay open. */
  public void pauseProcess() {
    sendSignal("-s STOP -- -$0 $0");
  }

  /** Sends SIGSTOP to the node's JVM only, so a broker's watchdog keeps running. */
  public void pauseMainProcess() {
    sendSignal("-s STOP $0");
  }

  /** Sends SIGCONT. */
  public void resumeProcess() {
    sendSignal("-s CONT -- -$0 $0");
  }

  @Override
  public String toString() {
    return id.toString();
  }

  /** Sends SIGTERM and returns at once. */
  public void requestTermination() {
    pidFile.findProcess().ifPresent(ProcessHandle::destroy);
    resumeProcess();
  }

  /** Returns whether the process runs but has not opened its HTTP port, which it does last. */
  boolean isInitializing() {
    Address address = getAddress(NodeSettings.HTTP_PORT);
    try (var _ = new Socket(address.host(), address.port())) {
      return false;
    } catch (IOException e) {
      return isRunning();
    }
  }

  void requestKill() {
    pidFile.findProcess().ifPresent(ProcessHandle::destroyForcibly);
  }

  void requireRunning() {
    if (!isRunning()) {
      clusterDirectory.requireStarted();
      throw new OperationException(
          id + " exited. The end of " + getLogFile() + ":\n" + readLogTail());
    }
  }

  public NodeHttpClient createHttpClient() {
    return new NodeHttpClient(getSettings(), getAddress(NodeSettings.HTTP_PORT));
  }

  private Map<String, String> getEntries() {
    return new NodeConfigurator(clusterDirectory, clusterDirectory.readDefinition())
        .getNodeEntries(id);
  }

  private void waitUntilExited(Duration timeout) {
    Polling.waitUntil(id + " has exited", timeout, () -> !isRunning());
  }

  /** $0 in {@code killArguments} is the pid. Its group does not exist until setsid has run. */
  private void sendSignal(String killArguments) {
    Long pid = getPid();
    if (pid != null) {
      try {
        // The JDK sends only SIGTERM and SIGKILL. The shell's builtin needs no procps package.
        new ProcessBuilder("sh", "-c", "kill " + killArguments, pid.toString())
            .start()
            .onExit()
            .join();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  public String readLogTail() {
    try (var file = new RandomAccessFile(getLogFile().toFile(), "r")) {
      byte[] tail = new byte[(int) Math.min(file.length(), LOG_TAIL_SIZE_BYTES)];
      file.seek(file.length() - tail.length);
      file.readFully(tail);
      return new String(tail, StandardCharsets.UTF_8).strip();
    } catch (IOException e) {
      return e.toString();
    }
  }
}
