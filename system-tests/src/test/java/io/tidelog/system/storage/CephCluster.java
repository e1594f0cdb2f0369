package io.tidelog.system.storage;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.common.settings.Settings;
import io.tidelog.system.CommandRun;
import io.tidelog.system.PortRange;
import io.tidelog.system.Programs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.kafka.common.utils.Utils;

/** A real Ceph cluster on loopback, from deploy/ceph/local-cluster. */
final class CephCluster implements AutoCloseable {
  private final PortRange ports = PortRange.acquireRange();
  private final Path directory = Path.of("target", "ceph-" + UUID.randomUUID()).toAbsolutePath();
  private final Thread stopHook = new Thread(() -> runScript("stop"));

  CephCluster() {
    Programs.requirePrecondition(
        Files.exists(Path.of("../.tools/ceph")),
        "Ceph is missing; .ci/install-storage installs it");
    Runtime.getRuntime().addShutdownHook(stopHook);
    runScript("start", String.valueOf(ports.getBasePort()));
  }

  Path getSettingsFile() {
    return directory.resolve("tidelog.properties");
  }

  Settings getSettings() {
    return new Settings(getEntries());
  }

  Map<String, String> getEntries() {
    return readFile(getSettingsFile())
        .lines()
        .map(line -> line.split("=", 2))
        .collect(Collectors.toMap(parts -> parts[0], parts -> parts[1]));
  }

  /** Runs one of Ceph's programs as the administrator, and returns its output. */
  @CanIgnoreReturnValue
  String runCommand(String... command) {
    return runScript("run", command);
  }

  void signalOsd(int osdId, String signal) {
    runCommand("kill", "-" + signal, readFile(directory.resolve("osd-" + osdId + ".pid")).strip());
  }

  @Override
  public void close() throws IOException {
    runScript("stop");
    Runtime.getRuntime().removeShutdownHook(stopHook);
    ports.close();
    Utils.delete(directory.toFile());
  }

  @CanIgnoreReturnValue
  private String runScript(String action, String... arguments) {
    var builder = new ProcessBuilder("../deploy/ceph/local-cluster", action, directory.toString());
    builder.command().addAll(List.of(arguments));
    return CommandRun.startCommand(builder).assertExitCode(0).getOutput();
  }

  private static String readFile(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
