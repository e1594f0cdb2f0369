package io.tidelog.tools.bench.control;

import io.tidelog.cli.config.OptionChecks;
import io.tidelog.tools.bench.measure.CpuMeter;
import io.tidelog.tools.client.ClusterClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the benchmark of transactions, groups and administration. */
@Command(
    name = "control",
    description =
        "Times transactions, offset commits, topic creation, Metadata and rebalances on a Kafka cluster.",
    footer = "%nThe exit code is 1 if a step fails or gives a wrong result.")
public final class ControlBenchCommand implements Runnable {
  @Option(
      names = "--bootstrap",
      paramLabel = "HOST:PORT,...",
      description = "Any Kafka cluster without TLS or SASL. Default: ${DEFAULT-VALUE}")
  private String bootstrap = "127.0.0.1:9092";

  @Option(
      names = "--server-pids",
      paramLabel = "PID",
      split = ",",
      description = "Local processes whose CPU time to report as the server's. Default: none")
  private List<Long> serverPids = new ArrayList<>();

  @Mixin private ControlOptions options = new ControlOptions();

  @Override
  public void run() {
    OptionChecks.checkProcessesExist("--server-pids", serverPids);
    options.validateValues();
    try (var cluster =
        new ClusterClient(Map.of("bootstrap.servers", bootstrap), Duration.ofMinutes(5))) {
      var _ = cluster.countBrokers();
      String prefix = "control-" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
      var run = new ControlRun(cluster, options, prefix, new CpuMeter(() -> serverPids));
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
