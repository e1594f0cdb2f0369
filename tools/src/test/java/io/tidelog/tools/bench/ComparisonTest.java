package io.tidelog.tools.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.tools.bench.ComparisonResult.Run;
import io.tidelog.tools.bench.ComparisonResult.Side;
import io.tidelog.tools.bench.compare.CoreAssignment;
import io.tidelog.tools.bench.compare.RatioEstimate;
import io.tidelog.tools.bench.compare.RunResources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ComparisonTest {
  private static final List<Integer> CORES = List.of(0, 1, 2, 3, 4, 6, 7, 8);

  @Test
  void parallelSidesSwapTheirCores() {
    assertEquals(
        "[[A 0-1/2-3, B 4,6/7-8], [B 0-1/2-3, A 4,6/7-8], [FLOOR 0-1/2-3, FLOOR 4,6/7-8]]",
        describePlan(2));
  }

  @Test
  void alternatingSidesUseTheSameCores() {
    assertEquals("[[A], [B], [A], [B], [FLOOR]]", describePlan(1).replace(" 0-2/3-4,6-8", ""));
  }

  @Test
  void rejectsAnAssignmentWithoutClientCores() {
    assertThrows(ConfigurationException.class, () -> CoreAssignment.divideCores(CORES, 2, 4));
    assertThrows(
        ConfigurationException.class, () -> CoreAssignment.divideCores(List.of(0, 1, 2), 2, null));
  }

  @Test
  void intervalContainsTheTrueRatioIn95PercentOfTrials() {
    var random = new Random(1);
    for (int roundCount : new int[] {3, 4, 8, 20}) {
      long containingCount =
          Stream.generate(
                  () ->
                      DoubleStream.generate(() -> 0.6 * Math.exp(0.05 * random.nextGaussian()))
                          .limit(roundCount)
                          .toArray())
              .limit(10_000)
              .map(RatioEstimate::estimateRatio)
              .filter(estimate -> estimate.lowerBound() < 0.6 && 0.6 < estimate.upperBound())
              .count();
      assertEquals(0.95, containingCount / 1e4, 0.008, "roundCount=" + roundCount);
    }
  }

  @Test
  void pairsRunsByRoundAndMarksStealTime() {
    String text = ComparisonFormatter.formatComparison(createComparison(true));
    assertTrue(
        text.matches("(?s).*CPU server, s/GB +20.00 +10.00 +- +0.500 +0.500 to 0.500\n.*"), text);
    assertEquals(
        List.of("A3", "B3"),
        text.lines()
            .filter(line -> line.contains("steal over 0.25"))
            .map(line -> line.substring(0, 2))
            .toList());
  }

  @Test
  void reportsNoRatioAfterAFailedVerification() {
    ComparisonResult comparison = createComparison(false);
    assertTrue(comparison.figures().stream().allMatch(figure -> figure.ratio() == null));
    assertTrue(ComparisonFormatter.formatComparison(comparison).contains("FAILED"));
  }

  @Test
  void closingARunStopsItsProcessesAndDeletesItsFiles(@TempDir Path directory) throws IOException {
    var resources = new RunResources(directory);
    List<Integer> cores = CoreAssignment.listAllowedCores();
    RunResources.Child child = resources.startProcess("sleep", cores, List.of("sleep", "60"));
    resources.close();
    assertFalse(child.process().isAlive());
    assertFalse(Files.exists(resources.getDirectory()));
    assertThrows(
        OperationException.class, () -> resources.startProcess("true", cores, List.of("true")));
  }

  private static String describePlan(int simultaneousRunCount) {
    return ComparisonRunner.planSteps(
            2, CoreAssignment.divideCores(CORES, simultaneousRunCount, null))
        .stream()
        .map(
            step ->
                step.stream()
                    .map(
                        run ->
                            run.side()
                                + " "
                                + CoreAssignment.formatCores(run.cores().serverCores())
                                + "/"
                                + CoreAssignment.formatCores(run.cores().clientCores()))
                    .toList())
        .toList()
        .toString();
  }

  private static ComparisonResult createComparison(boolean lastRunVerified) {
    List<Run> runs = new ArrayList<>();
    for (int round = 1; round <= 3; round++) {
      runs.add(createRun(round, Side.A, 10 * round, true));
      runs.add(createRun(round, Side.B, 5 * round, round < 3 || lastRunVerified));
    }
    return ComparisonResult.summarizeRuns(runs);
  }

  private static Run createRun(int round, Side side, double secondsPerGb, boolean verified) {
    Map<String, Object> fields =
        Map.of(
            "cpu",
            Map.of("server", Map.of("secondsPerGb", secondsPerGb)),
            "acknowledgementMs",
            Map.of(),
            "endToEndMs",
            Map.of(),
            "produceStageMs",
            Map.of(),
            "stealCores",
            round / 10.0,
            "verified",
            verified);
    return new Run(
        round,
        side,
        new CoreAssignment(List.of(0), List.of(1)),
        new ObjectMapper().convertValue(fields, BenchResult.class));
  }
}
