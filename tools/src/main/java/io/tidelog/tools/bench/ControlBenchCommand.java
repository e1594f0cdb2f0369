package io.tidelog.tools.bench;

import io.tidelog.cli.config.OptionChecks;
import io.tidelog.tools.bench.control.ControlBenchmark;
import io.tidelog.tools.bench.control.ControlOptions;
import io.tidelog.tools.bench.measure.CpuMeter;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the benchmark of transactions, groups and administration. */
@Command(
    name = "control",
    description =
        "Times transactions, offset commits, topic creation, Metadata and rebalances on a Kafka cluster.",
    footer = "%nThe exit code is 1 if a step fails or gives a wrong result.")
final class ControlBenchCommand implements Runnable {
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
    ControlBenchmark.runScenarios(
        bootstrap, options, new CpuMeter(() -> serverPids), System.out::println);
  }
}
