package io.tidelog.tools.workload;

import io.tidelog.tools.checker.ClientTrace;
import io.tidelog.tools.checker.TraceReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Checks the guarantees on a cluster whose faults, if any, someone else injects. */
@Command(
    name = "check",
    description =
        "Records what Java and librdkafka clients observe on a running cluster, and checks the guarantees. Leaves its check-* topics and groups behind.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class CheckCommand implements Callable<Integer> {
  @Spec private CommandSpec specification;

  @Option(
      names = "--bootstrap",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:9092",
      description = "Brokers, separated by commas (default: ${DEFAULT-VALUE}).")
  private String bootstrap;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      defaultValue = "60",
      description =
          "The length of the load. Faults must have ended by then (default: ${DEFAULT-VALUE}).")
  private int durationSeconds;

  @Option(
      names = "--output",
      paramLabel = "DIR",
      required = true,
      description = "The directory for the report, the plot and the trace.")
  private Path outputDirectory;

  @Mixin private WorkloadOptions options;

  @Override
  public Integer call() throws IOException, InterruptedException {
    options.validateOptions();
    Files.createDirectories(outputDirectory);
    var trace = new ClientTrace();
    Workload workload = Workload.startWorkload(bootstrap, trace, options, Duration.ZERO);
    specification
        .commandLine()
        .getOut()
        .println("The load is running for " + durationSeconds + " s");
    Thread.sleep(Duration.ofSeconds(durationSeconds));
    var _ = workload.waitForProgress();
    workload.finishRun();
    return TraceReport.writeReport(trace, outputDirectory, specification.commandLine().getOut())
        ? 0
        : 1;
  }
}
