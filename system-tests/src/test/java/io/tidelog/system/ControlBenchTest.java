package io.tidelog.system;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ControlBenchTest {
  @Test
  void verifiesAndReportsEveryScenario() {
    try (var cluster =
        TestCluster.startCluster(
            1,
            Map.of(
                "group.initial.rebalance.delay.ms",
                "0",
                "group.consumer.heartbeat.interval.ms",
                "200"))) {
      String command =
          "bench control --duration 1 --committers 2 --transaction-rate 50 --commit-rate 50 --topics 2"
              + " --partitions 8 --metadata-clients 2 --members 2 --bootstrap "
              + cluster.getBootstrap();

      String output = CommandRun.runCommand(0, (Object[]) command.split(" ", -1)).getOutput();

      for (String step :
          List.of(
              "Transactional commit",
              "Offset commit",
              "Full Metadata",
              "Rebalance, consumer",
              "Delete topics")) {
        assertTrue(output.contains(step), output);
      }
    }
  }
}
