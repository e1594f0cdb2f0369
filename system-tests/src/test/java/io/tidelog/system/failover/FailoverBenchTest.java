package io.tidelog.system.failover;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.system.CommandRun;
import io.tidelog.system.TestCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailoverBenchTest {
  @Test
  void measuresKillAndReadsBackTheBacklog() {
    try (var cluster = TestCluster.reserve()) {
      List<Object> command =
          new ArrayList<>(
              List.of(
                  "failover-bench",
                  "--dir",
                  cluster.getDirectory(),
                  "--port",
                  cluster.getBasePort()));
      TestCluster.FAST_SETTINGS.forEach(
          (key, value) -> command.addAll(List.of("--set", key + "=" + value)));
      String arguments =
          "kill --runs 1 --brokers 2 --victim-partitions 4 --backlog-mb 5 --object-store-down -- "
              + "--partitions 8 --rate 0.1 --producers 1 --groups 1 --idle-producers 2 --warmup 0 --duration 3";
      command.addAll(List.of(arguments.split(" ", -1)));

      String output = CommandRun.runCommand(0, command.toArray()).getOutput();

      assertTrue(output.contains("failure to all partitions writable"), output);
      assertTrue(output.contains("reading back the backlog"), output);
    }
  }

  @Test
  void namesUnknownEvent() {
    CommandRun.runCommand(2, "failover-bench", "restart", "--dir", "target/unused")
        .assertErrorContains("Unknown EVENT 'restart'");
  }
}
