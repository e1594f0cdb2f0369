package io.tidelog.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.local.LocalNode;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DemoTest {
  @Test
  void killsBrokerVerifiesRecordsAndLeavesNoProcess() {
    try (TestCluster cluster = TestCluster.reserveCluster()) {
      String output = CommandRun.runCommand(0, cluster.createArguments("demo")).getOutput();

      assertTrue(
          output.matches(
              "(?s).*>>> kill -9 .*PASSED.*each of the [1-9][\\d,]+ acknowledged records.*"),
          output);
      assertEquals(
          List.of(),
          cluster.getCluster().getNodes().stream().filter(LocalNode::isRunning).toList());
    }
  }
}
