package io.tidelog.system;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.broker.partition.ProduceStage;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class SharedBenchTest {
  @Test
  void processesWithDifferentClientsVerifyEachOthersRecords() {
    // Installing kcat installs librdkafka.
    Programs.requireProgram("kcat");
    try (TestCluster cluster = TestCluster.startCluster(1, Map.of());
        CommandRun first = startProcess(cluster, 0, "light");
        CommandRun second = startProcess(cluster, 1, "librdkafka")) {
      for (CommandRun run : new CommandRun[] {first, second}) {
        String output = run.assertExitCode(0).getOutput();
        assertTrue(
            output.matches("(?s).*Records +[1-9]\\d* acknowledged.*Verification +passed.*"),
            output);
        for (ProduceStage stage : ProduceStage.values()) {
          assertTrue(output.contains("Stage " + stage.getLabel()), output);
        }
        assertTrue(output.matches("(?s).*CPU broker.*Steal time.*Volume traffic.*"), output);
      }
    }
  }

  private static CommandRun startProcess(TestCluster cluster, int processIndex, String client) {
    return CommandRun.startCommand(
        Map.of(),
        "bench",
        "--dir",
        cluster.getDirectory(),
        "--client",
        client,
        "--process-index",
        processIndex,
        "--processes=2",
        "--run-id=shared",
        "--partitions=8",
        "--producers=1",
        "--consumers=1",
        "--light-threads=1",
        "--rate=0.2",
        "--warmup=0",
        "--duration=2");
  }
}
