package io.tidelog.tools.scenario;

import static io.tidelog.cli.config.OptionChecks.checkOption;
import static io.tidelog.cli.config.OptionChecks.checkRange;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.command.TargetOptions;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.status.StatusCollector;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.tools.bench.BenchResult;
import io.tidelog.tools.bench.Benchmark;
import io.tidelog.tools.bench.ResultFormatter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a compressed day of a fleet, or some of its parts. */
@Command(
    name = "scenario",
    description =
        "Runs a fleet's day in 660 s under verified load: growth, a replay, failures and shrinking.",
    subcommands = ReportCommand.class,
    footer =
        "%nStart with the brokers that --timetable names, and three controllers. On a local cluster, the scenario starts, freezes and kills nodes itself. On a remote one, perform the external steps of --timetable.")
public final class ScenarioCommand implements Callable<Integer> {
  private static final double MB_PER_SECOND_PER_BROKER = 25;
  private static final int SAMPLE_PRINT_INTERVAL_SECONDS = 10;

  @Mixin private TargetOptions target = new TargetOptions();

  @Option(
      names = "--brokers",
      paramLabel = "N",
      description =
          "At the peak. The topic count and the number of drains follow from it. Default: ${DEFAULT-VALUE}")
  private int peakBrokerCount = Plan.FULL_BROKER_COUNT;

  @Option(
      names = "--rate",
      paramLabel = "MB/S",
      description = "At the peak; the trough has a third. Default: 25 per broker")
  private @Nullable Double peakMbPerSecond;

  @Option(
      names = "--stock-rate",
      paramLabel = "MB/S",
      description =
          "The additional, constant rate of each stock client library. Default: 1 per 60 brokers")
  private @Nullable Double stockMbPerSecond;

  @Option(names = "--partitions", paramLabel = "N", description = "Default: 333 per broker")
  private @Nullable Integer partitionCount;

  @Option(
      names = "--part",
      paramLabel = "PART",
      split = ",",
      description =
          "What this process runs: ${COMPLETION-CANDIDATES}. Default: all, and then the report")
  private @Nullable Set<ScenarioRole> parts;

  @Option(
      names = "--generators",
      paramLabel = "N",
      description =
          "The number of light generators, and of replay generators. Default: ${DEFAULT-VALUE}")
  private int generatorCount = 1;

  @Option(
      names = "--generator-index",
      paramLabel = "I",
      description = "Which of them this process runs, from 0.")
  private int generatorIndex;

  @Option(
      names = "--start-time",
      paramLabel = "TIME",
      description =
          "When the load starts, such as 2030-01-31T12:00:00Z. Give every process the same. Default: 20 s after the topics exist")
  private @Nullable Instant startTime;

  @Option(
      names = "--run-id",
      paramLabel = "NAME",
      description =
          "A new name for each run on one cluster. Give every process the same. Default: ${DEFAULT-VALUE}")
  private String runId = "day";

  @Option(
      names = "--time-scale",
      paramLabel = "FACTOR",
      description = "Multiplies every time of the timetable. Default: ${DEFAULT-VALUE}")
  private double timeScale = 1;

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description = "Receives one result file per part. Default: ${DEFAULT-VALUE}")
  private Path outputDirectory = Path.of("scenario-results");

  @Option(
      names = "--autoscale",
      description =
          "Leaves growth and shrinking to the cluster's autoscaler and provisioner. The trough then has a fifth of the peak's rate.")
  private boolean usesAutoscaler;

  @Option(names = "--timetable", description = "Prints the steps, and exits.")
  private boolean printsTimetable;

  @Parameters(
      paramLabel = "BENCH_ARGUMENT",
      description =
          "After --, arguments of `tidelog bench` that override those of this process's loads.")
  private List<String> benchArguments = new ArrayList<>();

  @Override
  public Integer call() {
    validateOptions();
    LocalCluster localCluster = target.findLocalCluster();
    if (printsTimetable) {
      Plan plan = createPlan(Instant.EPOCH);
      System.out.println("Before the start: run brokers 0 to " + (plan.getTroughBrokerCount() - 1));
      new Operator(plan, target.loadSettings(), localCluster)
          .formatTimetable()
          .forEach(System.out::println);
      return ExitCode.OK;
    }
    String bootstrap =
        localCluster == null
            ? StatusCollector.collectRemoteStatus(target.loadSettings(), false).bootstrap()
            : localCluster.getBootstrap();
    var selectedParts =
        EnumSet.copyOf(Objects.requireNonNullElse(parts, EnumSet.allOf(ScenarioRole.class)));
    if (selectedParts.remove(ScenarioRole.TOPICS)) {
      Loads loads = createLoads(createPlan(Instant.EPOCH));
      ScenarioRole.listWriters()
          .forEach(
              part ->
                  Benchmark.createTopics(
                      bootstrap, loads.createOptions(part, 0), new PartProgressPrinter(part)));
    }
    Plan plan =
        createPlan(
            Objects.requireNonNullElse(startTime, Instant.now().plus(Duration.ofSeconds(20))));
    var files = new ResultFiles(outputDirectory);
    files.createDirectory();
    List<CompletableFuture<Boolean>> outcomes =
        selectedParts.stream()
            .map(
                part ->
                    CompletableFuture.supplyAsync(
                        () -> runPart(part, plan, bootstrap, files),
                        task -> Thread.ofPlatform().daemon().name(part.toString()).start(task)))
            .toList();
    boolean hasPassed = !outcomes.stream().map(CompletableFuture::join).toList().contains(false);
    if (parts == null) {
      return ReportCommand.printReport(files);
    }
    return hasPassed ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  /** Returns whether the part passed. The other parts continue if it does not. */
  private boolean runPart(ScenarioRole part, Plan plan, String bootstrap, ResultFiles files) {
    try {
      if (part == ScenarioRole.OPERATOR) {
        ClusterRecording recording =
            new Operator(plan, target.loadSettings(), target.findLocalCluster()).runTimetable();
        files.writeResult(part, 0, recording);
        recording.failures().forEach(System.err::println);
        return recording.failures().isEmpty();
      }
      BenchResult result =
          Benchmark.runLoad(
              bootstrap,
              createLoads(plan).createOptions(part, generatorIndex),
              Map.of(),
              new PartProgressPrinter(part));
      files.writeResult(part, generatorIndex, result);
      System.err.print(ResultFormatter.formatResult(result));
      return result.verified();
    } catch (OperationException | ConfigurationException e) {
      System.err.println("Part " + part + " failed: " + e.getMessage());
      return false;
    }
  }

  private Plan createPlan(Instant start) {
    return new Plan(
        peakBrokerCount,
        Objects.requireNonNullElse(peakMbPerSecond, MB_PER_SECOND_PER_BROKER * peakBrokerCount),
        Objects.requireNonNullElse(
            partitionCount, Plan.FULL_PARTITION_COUNT * peakBrokerCount / Plan.FULL_BROKER_COUNT),
        generatorCount,
        start.toEpochMilli(),
        timeScale,
        usesAutoscaler);
  }

  private Loads createLoads(Plan plan) {
    return new Loads(
        plan,
        runId,
        Objects.requireNonNullElse(stockMbPerSecond, peakBrokerCount / 60.0),
        benchArguments);
  }

  private void validateOptions() {
    checkRange("--brokers", peakBrokerCount, Plan.MIN_BROKER_COUNT, 1000);
    checkRange("--partitions", partitionCount, 4 * peakBrokerCount, 1e6);
    checkRange("--time-scale", timeScale, 0.01, 1000);
    checkRange("--generators", generatorCount, 1, 1000);
    checkRange("--generator-index", generatorIndex, 0, generatorCount - 1);
    checkOption(
        parts != null || generatorCount == 1,
        "--generators needs --part, because each generator is a process.");
    checkOption(
        parts == null
            || startTime != null
            || printsTimetable
            || parts.equals(Set.of(ScenarioRole.TOPICS)),
        "--part needs --start-time, so that the parts share one timetable.");
    checkOption(
        startTime == null || startTime.isAfter(Instant.now()),
        "Invalid --start-time " + startTime + ": it has passed.");
    Loads loads = createLoads(createPlan(Instant.EPOCH));
    ScenarioRole.listLoads()
        .forEach(part -> loads.createOptions(part, generatorIndex).validateOptions());
  }

  private record PartProgressPrinter(ScenarioRole part) implements Benchmark.Listener {
    @Override
    public void onStep(String description) {
      System.err.println(part + ": " + description);
    }

    @Override
    public void onSample(BenchResult.Sample sample) {
      if (sample.second() % SAMPLE_PRINT_INTERVAL_SECONDS == 0) {
        System.err.printf("%-10s %s%n", part, ResultFormatter.formatSample(sample));
      }
    }
  }
}
