package io.tidelog.cli.failover;

import io.tidelog.cli.config.SettingsOptions;
import io.tidelog.cli.failover.BrokerFailureScenario.Fault;
import io.tidelog.cli.local.ClusterDefinition;
import io.tidelog.cli.local.ClusterDirectory;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.common.settings.ConfigurationException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Measures at the client how long moves, failures and resizing interrupt a new local cluster. */
@Command(
    name = "failover-bench",
    description =
        "Starts a cluster, repeats a move, a failure or a resize under verified load, and reports the clients' pauses.",
    footer = "%nProgress goes to standard error. The exit code is 1 if verification fails.")
public final class FailoverBenchCommand implements Runnable {
  private static final int CONTROLLER_COUNT = 3;

  @Parameters(
      index = "0",
      paramLabel = "EVENT",
      description = "move, kill, freeze, stall, kill-controller, freeze-controller or resize.")
  private String eventName = "";

  @Parameters(
      index = "1..*",
      paramLabel = "BENCH_OPTION",
      description = "After --, options of `tidelog bench`, such as --rate or --client.")
  private List<String> loadArguments = new ArrayList<>();

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "Creates the cluster in DIR and keeps it there, stopped.")
  private Path directory = Path.of("");

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The cluster uses ports P to P+999. Default: ${DEFAULT-VALUE}")
  private int basePort = 21_000;

  @Option(names = "--runs", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}")
  private int runCount = 10;

  @Mixin private ScenarioOptions options = new ScenarioOptions();
  @Mixin private SettingsOptions settingsOptions = new SettingsOptions();

  @Override
  public void run() {
    // A client logs each refused batch, which would lengthen its pause.
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
    options.validate();
    if (runCount < 1) {
      throw new ConfigurationException("Invalid --runs " + runCount + ": expected at least 1.");
    }
    Scenario scenario = createScenario();
    var runner = new ScenarioRunner(scenario, options, loadArguments);
    LocalCluster cluster = createCluster(scenario);
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::stop, "shutdown"));
    cluster.start();
    try (var testbed = new Testbed(cluster)) {
      testbed.waitUntilSettled(options.brokerCount);
      runner.prepareCluster(testbed);
      for (int number = 1; number <= runCount; number++) {
        System.err.println("Run " + number + " of " + runCount);
        runner.runScenario(testbed);
      }
    } finally {
      System.out.print(runner.formatFigures());
    }
    System.out.println("Every acknowledged record was verified, and no send failed.");
  }

  private Scenario createScenario() {
    return switch (eventName) {
      case "move" -> new MoveScenario(options);
      case "kill" -> new BrokerFailureScenario(options, Fault.KILL);
      case "freeze" -> new BrokerFailureScenario(options, Fault.FREEZE);
      case "stall" -> new BrokerFailureScenario(options, Fault.STALL);
      case "kill-controller" -> new ControllerFailureScenario(options, false);
      case "freeze-controller" -> new ControllerFailureScenario(options, true);
      case "resize" -> new ResizeScenario(options);
      default ->
          throw new ConfigurationException(
              "Unknown EVENT '" + eventName + "'. `tidelog failover-bench --help` lists them.");
    };
  }

  private LocalCluster createCluster(Scenario scenario) {
    if (new ClusterDirectory(directory).hasCluster()) {
      throw new ConfigurationException(
          "--dir " + directory + " already holds a cluster. This command creates its own.");
    }
    Map<String, String> settings = new HashMap<>(scenario.getSettings());
    settings.putAll(settingsOptions.loadEntries(System.getenv(), ClusterDefinition::removeScope));
    return LocalCluster.create(
        directory, ClusterDefinition.of(basePort, options.brokerCount, CONTROLLER_COUNT, settings));
  }
}
