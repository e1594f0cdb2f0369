package io.tidelog.tools.faults;

import io.tidelog.cli.config.ProcessSettings;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.tools.checker.ClientTrace;
import io.tidelog.tools.checker.TraceReport;
import io.tidelog.tools.harness.Sandbox;
import io.tidelog.tools.workload.WorkloadOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs the fault test, for which it first starts itself again inside a {@link Sandbox}. */
@Command(
    name = "fault-test",
    description =
        "Runs a private cluster under load and faults, and checks the guarantees. Needs Linux 6.6, user namespaces, iproute2, libfaketime and librdkafka.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class FaultTestCommand implements Callable<Integer> {
  @Spec private CommandSpec specification;

  @Option(
      names = "--output",
      paramLabel = "DIR",
      required = true,
      description = "A new directory for the report, the plot, the trace and the logs.")
  private Path outputDirectory;

  @Mixin private FaultTestOptions testOptions;

  @Mixin private WorkloadOptions options;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    return Sandbox.isInside() ? runTest() : startSandbox();
  }

  private int startSandbox() throws IOException, InterruptedException {
    testOptions.validateOptions();
    if (Files.exists(outputDirectory.resolve("cluster"))) {
      throw new ConfigurationException("--output " + outputDirectory + " already holds a run.");
    }
    List<String> jvmOptions =
        List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Xmx6g",
            "-XX:-UsePerfData",
            "-XX:ParallelGCThreads=4",
            "-Dorg.slf4j.simpleLogger.logFile="
                + Files.createDirectories(outputDirectory).resolve("clients.log"),
            "-Dorg.slf4j.simpleLogger.log.org.apache.kafka.clients=warn",
            "-Dorg.slf4j.simpleLogger.log.org.apache.kafka.clients.NetworkClient=info",
            "-Dorg.slf4j.simpleLogger.log.org.apache.kafka.clients.admin.internals=info",
            "-Dorg.slf4j.simpleLogger.log.org.apache.kafka.clients.admin.KafkaAdminClient=info",
            "-D" + ProcessSettings.LOG_LEVEL_PROPERTY + "=info");
    return Sandbox.repeatInside(specification, jvmOptions);
  }

  private int runTest() throws IOException, InterruptedException, ExecutionException {
    options.validateOptions();
    PrintWriter output = specification.commandLine().getOut();
    var cluster = new SandboxCluster(outputDirectory.resolve("cluster"), testOptions);
    try (var faultLog =
            new PrintWriter(Files.newBufferedWriter(outputDirectory.resolve("faults.log")), true);
        ClusterControl control =
            testOptions.launcher == null
                ? new RpcControl(cluster.getCluster())
                : new LauncherControl(cluster, testOptions.launcher)) {
      ClientTrace trace =
          new FaultRunner(cluster, control, testOptions, outputDirectory, output, faultLog)
              .runTest(options);
      cluster.getCluster().stopCluster();
      return TraceReport.writeReport(trace, outputDirectory, output) ? 0 : 1;
    }
  }
}
