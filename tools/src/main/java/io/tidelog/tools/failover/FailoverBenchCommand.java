package io.tidelog.tools.failover;

import io.tidelog.cli.config.Role;
import io.tidelog.cli.config.SettingsOptions;
import io.tidelog.cli.local.ClusterDefinition;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.tools.failover.BrokerFailureScenario.Fault;
import io.tidelog.tools.harness.ClusterHarness;
import io.tidelog.tools.harness.Sandbox;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Measures at the client how long moves, failures and resizing interrupt a new local cluster. */
@Command(
    name = "failover-bench",
    description =
        "Starts a cluster, repeats a move, a failure or a resize under verified load, and reports the clients' pauses.",
    footer =
        "%nProgress goes to standard error. The exit code is 1 if verification fails. cut-off and the partial faults need Linux 6.6, user namespaces and iproute2.")
@SuppressWarnings("NullAway.Init") // picocli sets the specification.
public final class FailoverBenchCommand implements Callable<Integer> {
  private static final int CONTROLLER_COUNT = 3;

  @Spec private CommandSpec specification;

  @Parameters(
      index = "0",
      paramLabel = "EVENT",
      description =
          "move, kill, freeze, pause, cut-off, stall, kill-controller, freeze-controller, pause-volume-service, kill-volume-service, lose-zone, crash-empty-disk, crash-old-disk, restart-cluster, resize, or one of the partial faults client-cut, peer-cut, controller-cut, lossy-link, congested-link, stalled-volumes and slow-volumes.")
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
  public Integer call() throws IOException, InterruptedException {
    // A client logs each refused batch, which would lengthen its pause.
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
    options.validateOptions();
    if (runCount < 1) {
      throw new ConfigurationException("Invalid --runs " + runCount + ": expected at least 1.");
    }
    if (eventName.equals("cut-off") && options.drainingCount > 0) {
      throw new ConfigurationException("cut-off does not support --draining.");
    }
    if (options.haproxy != null && (!eventName.equals("cut-off") || options.bootstrapAll)) {
      throw new ConfigurationException(
          "--haproxy applies only to cut-off, without --bootstrap-all.");
    }
    if (!eventName.equals("kill") && (options.withLeader || !options.furtherVictimIds.isEmpty())) {
      throw new ConfigurationException("--with-leader and --with-brokers apply only to kill.");
    }
    Scenario scenario = createScenario();
    var runner = new ScenarioRunner(scenario, options, loadArguments);
    if (scenario.needsSandbox() && !Sandbox.isInside()) {
      return Sandbox.repeatInside(
          specification, ManagementFactory.getRuntimeMXBean().getInputArguments());
    }
    LocalCluster cluster = createCluster(scenario);
    scenario.configureCluster(cluster);
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::stopCluster, "shutdown"));
    cluster.startCluster();
    try (var harness = new ClusterHarness(cluster)) {
      harness.waitUntilSettled(options.brokerCount);
      runner.prepareCluster(harness);
      for (int number = 1; number <= runCount; number++) {
        System.err.println("Run " + number + " of " + runCount);
        runner.runScenario(harness);
      }
    } finally {
      System.out.print(runner.formatFigures());
    }
    System.out.println("Every acknowledged record was verified, and no send failed.");
    return 0;
  }

  private Scenario createScenario() {
    return switch (eventName) {
      case "move" -> new MoveScenario(options);
      case "kill" -> new BrokerFailureScenario(options, Fault.KILL);
      case "freeze" -> new BrokerFailureScenario(options, Fault.FREEZE);
      case "pause" -> new BrokerFailureScenario(options, Fault.PAUSE);
      case "cut-off" -> new BrokerFailureScenario(options, Fault.CUT_OFF);
      case "stall" -> new BrokerFailureScenario(options, Fault.STALL);
      case "kill-controller" -> new ControllerFailureScenario(options, false);
      case "freeze-controller" -> new ControllerFailureScenario(options, true);
      case "pause-volume-service" ->
          new ReplicaFailureScenario(options, ReplicaFailureScenario.Fault.PAUSE_SERVICE);
      case "kill-volume-service" ->
          new ReplicaFailureScenario(options, ReplicaFailureScenario.Fault.KILL_SERVICE);
      case "lose-zone" ->
          new ReplicaFailureScenario(options, ReplicaFailureScenario.Fault.LOSE_ZONE);
      case "crash-empty-disk" ->
          new ReplicaFailureScenario(options, ReplicaFailureScenario.Fault.CRASH_WITH_EMPTY_DISK);
      case "crash-old-disk" ->
          new ReplicaFailureScenario(options, ReplicaFailureScenario.Fault.CRASH_WITH_OLD_DISK);
      case "client-cut" -> createPartialScenario(PartialFault.CLIENT_CUT);
      case "peer-cut" -> createPartialScenario(PartialFault.PEER_CUT);
      case "controller-cut" -> createPartialScenario(PartialFault.CONTROLLER_CUT);
      case "lossy-link" -> createPartialScenario(PartialFault.LOSSY_LINK);
      case "congested-link" -> createPartialScenario(PartialFault.CONGESTED_LINK);
      case "stalled-volumes" -> createPartialScenario(PartialFault.STALLED_VOLUMES);
      case "slow-volumes" -> createPartialScenario(PartialFault.SLOW_VOLUMES);
      case "restart-cluster" -> new RestartScenario(options);
      case "resize" -> new ResizeScenario(options);
      default ->
          throw new ConfigurationException(
              "Unknown EVENT '" + eventName + "'. `tidelog failover-bench --help` lists them.");
    };
  }

  private Scenario createPartialScenario(PartialFault fault) {
    if (fault == PartialFault.SLOW_VOLUMES && !options.allNodes && runCount > 1) {
      throw new ConfigurationException(
          "slow-volumes needs --runs 1, because no WAL is on the slow service afterwards.");
    }
    return options.allNodes
        ? new FleetFaultScenario(options, fault)
        : new DegradedNodeScenario(options, fault);
  }

  private LocalCluster createCluster(Scenario scenario) {

    Map<String, String> settings = new HashMap<>(scenario.getSettings());
    settings.putAll(ClusterDefinition.loadSettings(settingsOptions));
    return ClusterHarness.createCluster(
        directory,
        Stream.of(
            ClusterDefinition.of(basePort, options.brokerCount, CONTROLLER_COUNT, settings)
                .withNodeCount(Role.VOLUME_SERVICE, scenario.getVolumeServiceCount())));
  }
}
