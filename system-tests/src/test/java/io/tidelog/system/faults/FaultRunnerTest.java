package io.tidelog.system.faults;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.system.CommandRun;
import io.tidelog.system.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code tidelog fault-test} briefly. Its files stay in {@code target/clusters}. */
class FaultRunnerTest {
  private static final int TIMEOUT_MINUTES = 10;
  private static final boolean HAS_FOUR_CORES = Runtime.getRuntime().availableProcessors() >= 4;

  /** At the default rate, two cores delay a send beyond the 5 s limit of a move. */
  private static final int RECORDS_PER_SECOND = HAS_FOUR_CORES ? 1000 : 250;

  @ParameterizedTest
  @ValueSource(strings = {"small", "aged"})
  void survivesOneRoundOfFaults(String profile) throws IOException, InterruptedException {
    Programs.assumeUserNamespaces();
    Assumptions.assumeTrue(
        !profile.equals("aged") || HAS_FOUR_CORES,
        "The aged profile saturates fewer than 4 cores before the first fault");
    Path directory =
        Files.createTempDirectory(
            Files.createDirectories(Path.of("target", "clusters")), "FaultRunnerTest-");

    try (CommandRun run =
        CommandRun.startCommand(
            Map.of(),
            "fault-test",
            "--profile",
            profile,
            "--faults",
            8,
            "--rate",
            RECORDS_PER_SECOND,
            "--output",
            directory)) {
      assertTrue(run.getProcess().waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES), run::toString);
      run.assertExitCode(0);
    }

    assertTrue(Files.readString(directory.resolve("report.txt")).contains("No violation"));
    List<String> steps = Files.readAllLines(directory.resolve("faults.log"));
    assertTrue(
        steps.stream().filter(step -> step.contains(" heal ")).count() >= 8, steps::toString);
    assertTrue(Files.readString(directory.resolve("latency.svg")).contains("<polyline"));
  }

  @Test
  void failsIfAFaultCommandFails(@TempDir Path directory) throws IOException, InterruptedException {
    Programs.assumeUserNamespaces();
    Files.createSymbolicLink(directory.resolve("tc"), Programs.requireProgram("false"));
    var environment = Map.of("PATH", directory + ":" + System.getenv("PATH"));
    try (CommandRun run =
        CommandRun.startCommand(
            environment, "fault-test", "--types", "congested", "--output", directory)) {
      assertTrue(run.getProcess().waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES), run::toString);
      assertTrue(
          run.assertExitCode(1).getOutput().contains("INVALID_RUN: congested link"), run::toString);
    }
  }

  @Test
  void refusesToOverwriteAnEarlierRun(@TempDir Path directory) throws IOException {
    Files.createDirectory(directory.resolve("cluster"));

    CommandRun.runCommand(2, "fault-test", "--output", directory)
        .assertErrorContains("already holds a run");

    assertFalse(Files.exists(directory.resolve("faults.log")));
  }
}
