package io.tidelog.tools.bench;

import io.tidelog.cli.command.DirectoryOption;
import io.tidelog.cli.config.OptionChecks;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.http.MetricSamples;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.tools.bench.control.ControlBenchCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the load generator against the local cluster or any Kafka cluster. */
@Command(
    name = "bench",
    description =
        "Sends open-loop load to a Kafka cluster, verifies every record, and reports latency and CPU.",
    subcommands = {CompareCommand.class, NullServerCommand.class, ControlBenchCommand.class},
    footer = "%nProgress goes to standard error. The exit code is 1 if verification fails.")
public final class BenchCommand implements Callable<Integer> {
  @Mixin private DirectoryOption directoryOption = new DirectoryOption();

  @Option(
      names = "--bootstrap",
      paramLabel = "HOST:PORT,...",
      description = "Any Kafka cluster, instead of the local one.")
  private @Nullable String bootstrap;

  @Option(
      names = "--server-pids",
      paramLabel = "PID",
      split = ",",
      description =
          "Local processes whose CPU time to report as the server's. Default: the local cluster's brokers and controllers")
  private List<Long> serverPids = new ArrayList<>();

  @Option(
      names = "--service-pids",
      paramLabel = "PID",
      split = ",",
      description =
          "Local processes to report separately. Default: the local cluster's volume and object services")
  private List<Long> servicePids = new ArrayList<>();

  @Mixin private JsonOption jsonOption = new JsonOption();

  @Mixin private BenchOptions options = new BenchOptions();

  /** Returns the process groups of a local cluster, which follow restarts and resizing. */
  public static Map<String, Supplier<List<Long>>> groupProcesses(LocalCluster cluster) {

    var pidsByName = new LinkedHashMap<String, Supplier<List<Long>>>();
    pidsByName.put("server", () -> listPids(cluster, Role.BROKER, Role.CONTROLLER));
    pidsByName.put(Role.VOLUME_SERVICE.toString(), () -> listPids(cluster, Role.VOLUME_SERVICE));
    pidsByName.put(Role.OBJECT_SERVICE.toString(), () -> listPids(cluster, Role.OBJECT_SERVICE));
    return pidsByName;
  }

  @Override
  public Integer call() {
    var pidsByName = new LinkedHashMap<String, Supplier<List<Long>>>();
    Supplier<Map<Long, MetricSamples>> scrapeMetrics = Map::of;
    String target = bootstrap;
    if (target == null) {
      LocalCluster cluster = directoryOption.openCluster();
      cluster.getDirectory().requireStarted();
      target = cluster.getBootstrap();
      pidsByName.putAll(groupProcesses(cluster));
      Stream.of(Role.BROKER, Role.CONTROLLER)
          .forEach(role -> pidsByName.put(role.toString(), () -> listPids(cluster, role)));
      scrapeMetrics = () -> scrapeNodes(cluster);
    } else if (directoryOption.isSpecified()) {
      throw new ConfigurationException(
          "--dir selects a local cluster and --bootstrap any other. Use only one of them.");
    }
    addProcesses(pidsByName, "server", "--server-pids", serverPids);
    addProcesses(pidsByName, "services", "--service-pids", servicePids);
    jsonOption.requireWritable();
    BenchResult result =
        Benchmark.runLoad(
            target, options, pidsByName, scrapeMetrics, new ProgressPrinter(System.err, _ -> {}));
    System.out.print(ResultFormatter.formatResult(result));
    jsonOption.writeResult(result);
    return result.verified() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private static Map<Long, MetricSamples> scrapeNodes(LocalCluster cluster) {
    var samplesByPid = new LinkedHashMap<Long, MetricSamples>();
    for (Role role : List.of(Role.VOLUME_SERVICE, Role.BROKER)) {
      for (LocalNode node : cluster.getNodes(role)) {
        Long pid = node.getPid();
        try {
          if (pid != null) {
            samplesByPid.put(pid, node.scrapeMetrics());
          }
        } catch (IOException e) {
          System.err.println("The result omits the metrics of " + node + ": " + e.getMessage());
        }
      }
    }
    return samplesByPid;
  }

  private static List<Long> listPids(LocalCluster cluster, Role... roles) {
    return Stream.of(roles)
        .flatMap(role -> cluster.getNodes(role).stream())
        .map(LocalNode::getPid)
        .filter(Objects::nonNull)
        .toList();
  }

  private static void addProcesses(
      Map<String, Supplier<List<Long>>> pidsByName, String name, String option, List<Long> pids) {
    OptionChecks.checkProcessesExist(option, pids);
    if (!pids.isEmpty()) {
      pidsByName.put(name, () -> pids);
    }
  }
}
