package io.tidelog.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ScenarioTest {
  @Test
  void runsShortDayWithEveryClientAndReportsIt(@TempDir Path output) throws IOException {
    // Installing kcat installs librdkafka.
    Programs.requireProgram("kcat");
    try (TestCluster cluster = TestCluster.startCluster(2, 3, Map.of())) {
      String report =
          CommandRun.runCommand(
                  0,
                  "scenario",
                  "--dir",
                  cluster.getDirectory(),
                  "--output",
                  output,
                  "--brokers=5",
                  "--partitions=90",
                  "--rate=0.3",
                  "--stock-rate=0.05",
                  "--time-scale=0.06",
                  "--",
                  "--producers=2",
                  "--light-threads=1")
              .getOutput();

      assertTrue(report.contains("Verification passed."), report);
      assertFalse(cluster.getBroker(2).isRunning(), "the broker that lost power");
      assertEquals(
          2,
          cluster.getCluster().getNodes(Role.CONTROLLER).stream()
              .filter(LocalNode::isRunning)
              .count());
      assertTrue(report.matches("(?s).*\\| librdkafka \\| 1 \\| [1-9].*"), report);
      assertTrue(Files.readString(output.resolve("timeline.svg")).contains("<polyline"));

      Files.delete(output.resolve("light-0.json.gz"));
      String incompleteReport = CommandRun.runCommand(1, "scenario", "report", output).getOutput();
      assertTrue(
          incompleteReport.contains("Part light has 0 results, expected 1"), incompleteReport);
    }
  }

  @Test
  void rejectsPartWithoutStartTime() {
    CommandRun.runCommand(2, "scenario", "--part=light")
        .assertErrorContains("--part needs --start-time");
  }
}
