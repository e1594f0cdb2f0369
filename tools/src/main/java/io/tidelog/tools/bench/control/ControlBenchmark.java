package io.tidelog.tools.bench.control;

import io.tidelog.tools.bench.measure.CpuMeter;
import io.tidelog.tools.client.ClusterClient;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;

/** Times the operations off the data path on any Kafka cluster, and verifies their results. */
public final class ControlBenchmark {
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(5);

  private ControlBenchmark() {}

  /**
   * Passes one line to {@code output} for each measurement. Throws {@link
   * io.tidelog.bench.OperationException} if a step fails or gives a wrong result.
   */
  public static void runScenarios(
      String bootstrap, ControlOptions options, CpuMeter serverCpu, Consumer<String> output) {
    options.validateValues();
    try (var cluster = new ClusterClient(Map.of("bootstrap.servers", bootstrap), STEP_TIMEOUT)) {
      var _ = cluster.countBrokers();
      String prefix = "control-" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
      var run = new ControlRun(cluster, options, prefix, serverCpu, output);
      for (ControlOptions.Scenario scenario : options.scenarios) {
        switch (scenario) {
          case TRANSACTIONS -> TransactionScenario.measureCommits(run);
          case OFFSETS -> OffsetScenario.measureCommits(run);
          case TOPICS -> TopicScenario.measureLifecycle(run);
        }
      }
    }
  }
}
