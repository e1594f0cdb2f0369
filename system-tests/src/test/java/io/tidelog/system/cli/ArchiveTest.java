package io.tidelog.system.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cli.local.StartupCache;
import io.tidelog.system.CommandRun;
import io.tidelog.system.Programs;
import io.tidelog.system.TestCluster;
import io.tidelog.system.VerifiedTopic;
import io.tidelog.tools.harness.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The archive, unpacked outside the checkout, with a PATH that has neither Maven nor Java. */
class ArchiveTest {
  private static final String VERSION = System.getProperty("tidelog.version");

  @TempDir private Path directory;

  @Test
  void runsAClusterThatSurvivesABrokerFailure() throws IOException {
    Path archive = Path.of("../cli/target/tidelog-" + VERSION + ".tar.gz");
    Programs.requirePrecondition(
        Files.exists(archive), archive + " is built by `./tidelog archive`");
    Path installation = Files.createDirectory(directory.resolve("with space"));
    CommandRun.startCommand(
            new ProcessBuilder("tar", "-xf", archive.toString(), "-C", installation.toString()))
        .assertExitCode(0);
    Path programs = Files.createDirectory(directory.resolve("bin"));
    for (String name : List.of("bash", "sh", "dirname", "readlink", "grep", "setsid")) {
      Files.createSymbolicLink(programs.resolve(name), Programs.requireProgram(name));
    }
    Files.createSymbolicLink(
        programs.resolve("tidelog"), installation.resolve("tidelog-" + VERSION + "/tidelog"));
    assertEquals("tidelog " + VERSION + "\n", runLauncher(0, "--version").getOutput());
    runLauncher(0, "optimize");
    assertCacheHasNoMachineCode(installation);
    runLauncher(2, "broker", "--set", "node.id=0").assertErrorContains("is required");

    try (TestCluster reservation = TestCluster.reserveCluster()) {
      runLauncher(0, reservation.createUpArguments("--detach", "--brokers", 2, "--controllers", 1));
      for (LocalNode node : reservation.getCluster().getNodes()) {
        assertTrue(
            Files.readString(Path.of("/proc/" + node.getPid() + "/maps")).contains(".aot"),
            node + " uses no start-up cache");
        boolean isService = !List.of(Role.BROKER, Role.CONTROLLER).contains(node.getId().role());
        String openFiles =
            Sandbox.runCommand("sh", "-c", "ls -l /proc/" + node.getPid() + "/fd | grep jar");
        assertEquals(isService, openFiles.contains("tidelog-emulator"), node::toString);
        assertFalse(openFiles.contains("tidelog-tools"), node::toString);
      }
      LocalNode broker = reservation.getBroker(0);
      var topic = new VerifiedTopic(reservation.getBootstrap(), "telemetry", 8);
      try (var _ = topic.startLoad(Duration.ofMillis(1))) {
        topic.waitForAcknowledgements(500);
        broker.killProcess();
        topic.waitForAcknowledgements(500);
      }
      topic.verifyRecords();
      runLauncher(0, "down", "--dir", reservation.getDirectory());
      assertFalse(reservation.getCluster().getNodes().stream().anyMatch(LocalNode::isRunning));
    }
  }

  /** Machine code is specific to the CPU on which an image was built. */
  private static void assertCacheHasNoMachineCode(Path installation) throws IOException {
    Path jar;
    try (Stream<Path> files = Files.walk(installation)) {
      jar = files.filter(file -> file.endsWith("tidelog.jar")).findAny().orElseThrow();
    }
    var builder =
        new ProcessBuilder(
            System.getProperty("java.home") + "/bin/java",
            StartupCache.COLLECTOR_OPTION,
            "-XX:AOTCache=" + jar.resolveSibling("tidelog.aot"),
            "-Xlog:aot+codecache+init");
    builder.command().addAll(StartupCache.SHARED_OPTIONS);
    builder.command().addAll(List.of("-jar", jar.toString(), "--version"));
    String output = CommandRun.startCommand(builder).assertExitCode(0).getOutput();
    assertTrue(output.contains("AOT Code Cache is empty"), output);
  }

  @CanIgnoreReturnValue
  private CommandRun runLauncher(int expectedExitCode, Object... arguments) {
    List<String> command = new ArrayList<>(List.of(directory.resolve("bin/tidelog").toString()));
    List.of(arguments).forEach(argument -> command.add(argument.toString()));
    var builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().put("PATH", directory.resolve("bin").toString());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return CommandRun.startCommand(builder).assertExitCode(expectedExitCode);
  }
}
