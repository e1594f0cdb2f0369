package io.tidelog.tools.bench;

import static io.tidelog.cli.config.OptionChecks.checkOption;
import static io.tidelog.cli.config.OptionChecks.checkRange;

import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.JavaCommand;
import io.tidelog.cli.local.PortLayout;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.tools.bench.ComparisonResult.Run;
import io.tidelog.tools.bench.ComparisonResult.Side;
import io.tidelog.tools.bench.compare.CoreAssignment;
import io.tidelog.tools.bench.compare.KafkaLauncher;
import io.tidelog.tools.bench.compare.NullServerLauncher;
import io.tidelog.tools.bench.compare.ServerLauncher;
import io.tidelog.tools.bench.compare.TidelogLauncher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

/** Compares two builds, two sets of settings, or Apache Kafka and a build. */
@Command(
    name = "compare",
    description =
        "Runs one load on new clusters of two builds or settings, A and B, and reports the ratios B/A.",
    showEndOfOptionsDelimiterInUsageHelp = true,
    footer = {
      "%nExample: tidelog bench compare --a-launcher ../old/tidelog -- --rate 75 --warmup 60",
      "Progress goes to standard error. The exit code is 1 if a run fails verification."
    })
final class CompareCommand implements Callable<Integer> {
  private enum Schedule {
    PARALLEL,
    ALTERNATE
  }

  private static final int MIN_PARALLEL_CORE_COUNT = 16;

  @Option(
      names = "--a-launcher",
      paramLabel = "FILE",
      description = "The `tidelog` script of A's checkout or archive. Default: this build")
  private @Nullable Path launcherA;

  @Option(names = "--b-launcher", paramLabel = "FILE", description = "The same for B.")
  private @Nullable Path launcherB;

  @Option(
      names = "--a-kafka",
      paramLabel = "CLASSPATH",
      description = "Makes A Apache Kafka, from a class path such as 'kafka/libs/*'.")
  private @Nullable String kafkaClassPath;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A setting of each Tidelog side, as in `tidelog up`. May be repeated.")
  private Map<String, String> sharedSettings = new TreeMap<>();

  @Option(
      names = "--a-set",
      paramLabel = "KEY=VALUE",
      description = "A setting of A only, or a property of Kafka's brokers. May be repeated.")
  private Map<String, String> settingsA = new TreeMap<>();

  @Option(
      names = "--b-set",
      paramLabel = "KEY=VALUE",
      description = "A setting of B only. May be repeated.")
  private Map<String, String> settingsB = new TreeMap<>();

  @Option(
      names = "--a-volume-services",
      paramLabel = "N",
      description = "Default: ${DEFAULT-VALUE}")
  private int volumeServiceCountA = 1;

  @Option(
      names = "--b-volume-services",
      paramLabel = "N",
      description = "Default: ${DEFAULT-VALUE}")
  private int volumeServiceCountB = 1;

  @Option(
      names = "--brokers",
      paramLabel = "N",
      description = "The brokers of each side. Default: ${DEFAULT-VALUE}")
  private int brokerCount = 3;

  @Option(
      names = "--in-memory",
      description =
          "Keeps the files of the volume and object services, or Kafka's logs, in /dev/shm. The modeled delays stay.")
  private boolean inMemory;

  @Option(names = "--tls", description = "Connects the clients of A and B with TLS. Needs openssl.")
  private boolean tls;

  @Option(
      names = "--rounds",
      paramLabel = "N",
      description =
          "The runs of each side, at least 3. An even number balances the cores. Default: ${DEFAULT-VALUE}")
  private int roundCount = 4;

  @Option(
      names = "--schedule",
      paramLabel = "SCHEDULE",
      description =
          "parallel (each side has half of the cores, swapped after each round) or alternate. Default: parallel from "
              + MIN_PARALLEL_CORE_COUNT
              + " cores")
  private @Nullable Schedule schedule;

  @Option(
      names = "--server-cores",
      paramLabel = "N",
      description =
          "The cores of a cluster and its services. The clients get the side's other cores. Default: 3/8 of the side's")
  private @Nullable Integer serverCoreCount;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The clusters use only ports P to P+999. Default: ${DEFAULT-VALUE}")
  private int basePort = 19092;

  @Option(
      names = "--dir",
      paramLabel = "DIRECTORY",
      description = "The parent of the runs' temporary directories. Default: ${DEFAULT-VALUE}")
  private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Mixin private JsonOption jsonOption = new JsonOption();

  @Parameters(
      paramLabel = "LOAD_OPTION",
      description = "After --, the options of `tidelog bench` that define the load.")
  private List<String> loadOptions = new ArrayList<>();

  @Override
  public Integer call() {
    validateOptions();
    validateLoadOptions();
    List<Integer> cores = CoreAssignment.listAllowedCores();
    boolean parallel =
        schedule == null ? cores.size() >= MIN_PARALLEL_CORE_COUNT : schedule == Schedule.PARALLEL;
    List<CoreAssignment> assignments =
        CoreAssignment.divideCores(cores, parallel ? 2 : 1, serverCoreCount);
    ComparisonRunner runner = createRunner();
    List<Run> runs = new CopyOnWriteArrayList<>();
    // A hook reports the finished runs also after a failure or a signal.
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> printReport(List.copyOf(runs)), "report"));
    try {
      for (var step : ComparisonRunner.planSteps(roundCount, assignments)) {
        List<Run> newRuns = runner.runStep(step);
        System.err.print(ComparisonFormatter.formatRuns(newRuns));
        newRuns.forEach(run -> run.result().violationExamples().forEach(System.err::println));
        runs.addAll(newRuns);
        jsonOption.writeResult(ComparisonResult.summarizeRuns(runs));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot run the comparison: " + e, e);
    }
    return runs.stream().allMatch(run -> run.result().verified()) ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private static void printReport(List<Run> runs) {
    if (!runs.isEmpty()) {
      System.out.print(
          "\n" + ComparisonFormatter.formatComparison(ComparisonResult.summarizeRuns(runs)));
    }
  }

  private void validateOptions() {
    int maxServiceCount = PortLayout.getMaxNodeCount(Role.VOLUME_SERVICE);
    checkRange("--a-volume-services", volumeServiceCountA, 1, maxServiceCount);
    checkRange("--b-volume-services", volumeServiceCountB, 1, maxServiceCount);
    checkRange("--brokers", brokerCount, 1, ServerLauncher.MAX_BROKER_COUNT);
    checkRange("--rounds", roundCount, 3, 1000);
    checkRange("--port", basePort, 1, 65536 - 2 * ServerLauncher.PORT_COUNT);
    checkOption(
        kafkaClassPath == null || (launcherA == null && volumeServiceCountA == 1),
        "--a-kafka excludes --a-launcher and --a-volume-services.");
    checkLauncher("--a-launcher", launcherA);
    checkLauncher("--b-launcher", launcherB);
    checkOption(
        Files.isDirectory(parentDirectory) && Files.isWritable(parentDirectory),
        "Invalid --dir " + parentDirectory + ": expected a writable directory.");
    jsonOption.requireWritable();
  }

  private void validateLoadOptions() {
    BenchOptions load;
    try {
      load = BenchOptions.parseArguments(loadOptions.toArray(String[]::new));
    } catch (ParameterException e) {
      throw new ConfigurationException("Invalid load options after --: " + e.getMessage());
    }
    load.validateOptions();
    checkOption(
        load.processCount == 1 && load.replayStart == null && load.startTime == null,
        "Each run has a new cluster and one generator, so --processes, --replay-from and --start-time do not apply.");
    checkOption(
        !tls
            || (load.clientConfigFile == null
                && load.getClient() != BenchOptions.Client.LIGHT
                && load.idleProducerCount == 0),
        "--tls excludes --client-config, --idle-producers and light clients.");
  }

  private static void checkLauncher(String option, @Nullable Path launcher) {
    checkOption(
        launcher == null || (Files.isRegularFile(launcher) && Files.isExecutable(launcher)),
        "Invalid " + option + " " + launcher + ": expected an executable file.");
  }

  private ComparisonRunner createRunner() {
    // The launcher has given this JVM the options of a load generator.
    List<String> benchCommand =
        JavaCommand.createCommand(
            ManagementFactory.getRuntimeMXBean().getInputArguments(), "bench");
    Map<Side, ServerLauncher> launcherBySide =
        Map.of(
            Side.A,
            kafkaClassPath == null
                ? createLauncher(launcherA, volumeServiceCountA, settingsA)
                : new KafkaLauncher(kafkaClassPath, brokerCount, settingsA, inMemory, tls),
            Side.B,
            createLauncher(launcherB, volumeServiceCountB, settingsB),
            Side.FLOOR,
            new NullServerLauncher(benchCommand, brokerCount));
    return new ComparisonRunner(
        launcherBySide, benchCommand, loadOptions, parentDirectory, basePort);
  }

  private ServerLauncher createLauncher(
      @Nullable Path launcher, int volumeServiceCount, Map<String, String> sideSettings) {
    var settings = new TreeMap<>(sharedSettings);
    settings.putAll(sideSettings);
    List<String> command =
        launcher == null
            ? JavaCommand.createCommand(JavaCommand.SHORT_RUN_OPTIONS)
            : List.of(launcher.toAbsolutePath().toString());
    return new TidelogLauncher(command, brokerCount, volumeServiceCount, settings, inMemory, tls);
  }
}
