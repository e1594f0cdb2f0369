package io.tidelog.tools.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidelog.tools.bench.ComparisonResult.Run;
import io.tidelog.tools.bench.ComparisonResult.Side;
import io.tidelog.tools.bench.compare.CoreAssignment;
import io.tidelog.tools.bench.compare.RunResources;
import io.tidelog.tools.bench.compare.ServerLauncher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Runs the steps of a comparison. Each run has a new cluster and a new generator process, so that
 * the variation between JVM instances is part of the confidence interval.
 *
 * @param benchCommand runs {@code tidelog bench} of this build
 */
record ComparisonRunner(
    Map<Side, ServerLauncher> launcherBySide,
    List<String> benchCommand,
    List<String> loadOptions,
    Path parentDirectory,
    int basePort) {
  private static final String RESULT_FILE_NAME = "result.json";

  /** A run to perform. The floor has {@code round} 0. */
  record PlannedRun(int round, Side side, CoreAssignment cores) {}

  /**
   * Returns the steps in order. The runs of a step are simultaneous. With two {@code assignments}
   * the sides swap them after each round; with one they alternate on it. The floor is last.
   */
  static List<List<PlannedRun>> planSteps(int roundCount, List<CoreAssignment> assignments) {
    List<List<PlannedRun>> steps = new ArrayList<>();
    for (int round = 1; round <= roundCount; round++) {
      boolean swapped = assignments.size() > 1 && round % 2 == 0;
      var first = new PlannedRun(round, swapped ? Side.B : Side.A, assignments.getFirst());
      var second = new PlannedRun(round, swapped ? Side.A : Side.B, assignments.getLast());
      steps.addAll(
          assignments.size() > 1
              ? List.of(List.of(first, second))
              : List.of(List.of(first), List.of(second)));
    }
    steps.add(assignments.stream().map(cores -> new PlannedRun(0, Side.FLOOR, cores)).toList());
    return steps;
  }

  /** Returns the results, also of a run that fails verification. */
  List<Run> runStep(List<PlannedRun> step) throws IOException {
    List<RunResources> resources = new ArrayList<>();
    try {
      List<List<String>> commands = new ArrayList<>();
      for (int index = 0; index < step.size(); index++) {
        resources.add(new RunResources(parentDirectory));
        commands.add(
            prepareRun(
                step.get(index),
                resources.get(index),
                basePort + index * ServerLauncher.PORT_COUNT));
      }
      List<RunResources.Child> generators = new ArrayList<>();
      for (int index = 0; index < step.size(); index++) {
        PlannedRun run = step.get(index);
        generators.add(
            resources
                .get(index)
                .startProcess(
                    "generator-" + run.side(), run.cores().clientCores(), commands.get(index)));
      }
      List<Run> runs = new ArrayList<>();
      for (int index = 0; index < step.size(); index++) {
        runs.add(waitForResult(step.get(index), resources.get(index), generators.get(index)));
      }
      return runs;
    } finally {
      resources.forEach(RunResources::close);
    }
  }

  /** Starts the cluster, and returns the generator's command. */
  private List<String> prepareRun(PlannedRun run, RunResources resources, int port)
      throws IOException {
    System.err.printf(
        "Starting %s on cores %s, with clients on %s%n",
        run.side() == Side.FLOOR ? "the null server" : "round " + run.round() + " of " + run.side(),
        CoreAssignment.formatCores(run.cores().serverCores()),
        CoreAssignment.formatCores(run.cores().clientCores()));
    List<String> targetOptions =
        Objects.requireNonNull(launcherBySide.get(run.side()))
            .startCluster(resources, run.cores().serverCores(), port);
    List<String> command = new ArrayList<>(benchCommand);
    command.add("--json=" + resources.getDirectory().resolve(RESULT_FILE_NAME));
    targetOptions.stream().filter(option -> !loadOptions.contains(option)).forEach(command::add);
    command.addAll(loadOptions);
    return command;
  }

  private static Run waitForResult(
      PlannedRun run, RunResources resources, RunResources.Child generator) throws IOException {
    Path file = resources.getDirectory().resolve(RESULT_FILE_NAME);
    // A failed verification has exit code 1, and a result.
    if (generator.waitForExit() > 1 || !Files.exists(file)) {
      throw generator.createExitError();
    }
    return new Run(
        run.round(),
        run.side(),
        run.cores(),
        new ObjectMapper().readValue(file.toFile(), BenchResult.class));
  }
}
