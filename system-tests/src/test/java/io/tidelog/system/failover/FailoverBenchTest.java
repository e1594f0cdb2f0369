package io.tidelog.system.failover;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.system.CommandRun;
import io.tidelog.system.Programs;
import io.tidelog.system.TestCluster;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class FailoverBenchTest {
  @Test
  void measuresKillAndReadsBackTheBacklog() {
    try (var cluster = TestCluster.reserveCluster()) {
      String arguments =
          "kill --runs 1 --brokers 2 --victim-partitions 4 --backlog-mb 5 --object-store-down -- "
              + "--partitions 8 --rate 0.1 --producers 1 --groups 1 --idle-producers 2 --warmup 0 --duration 3";
      Object[] command =
          cluster.createArguments("failover-bench", (Object[]) arguments.split(" ", -1));
      String output = CommandRun.runCommand(0, command).getOutput();

      assertTrue(output.contains("failure to all partitions writable"), output);
      assertTrue(output.contains("reading back the backlog"), output);
    }
  }

  @Test
  void measuresCutOffInItsOwnNetwork() throws IOException, InterruptedException {
    Programs.assumeUserNamespaces();
    try (var cluster = TestCluster.reserveCluster()) {
      String arguments =
          "cut-off --runs 1 --brokers 2 --victim-partitions 4 -- "
              + "--partitions 8 --rate 0.1 --producers 1 --groups 1 --warmup 0 --duration 3";
      Object[] command =
          cluster.createArguments("failover-bench", (Object[]) arguments.split(" ", -1));
      String output = CommandRun.runCommand(0, command).getOutput();

      assertTrue(output.contains("failure to all partitions writable"), output);
      assertTrue(output.contains("Every acknowledged record was verified"), output);
    }
  }

  @Test
  void namesUnknownEvent() {
    CommandRun.runCommand(2, "failover-bench", "restart", "--dir", "target/unused")
        .assertErrorContains("Unknown EVENT 'restart'");
  }
}
