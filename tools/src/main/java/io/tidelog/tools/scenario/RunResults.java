package io.tidelog.tools.scenario;

import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.tools.bench.BenchResult;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** The results of all parts of a run, selected by wall-clock time. */
record RunResults(ClusterRecording cluster, Map<ScenarioRole, List<BenchResult>> loads) {

  /** The times after {@code startMs}, up to and including {@code endMs}. */
  record Interval(long startMs, long endMs) {
    boolean containsTime(long timeMs) {
      return timeMs > startMs && timeMs <= endMs;
    }

    double getSeconds() {
      return (endMs - startMs) / 1e3;
    }
  }

  static RunResults readResults(ResultFiles files) {
    List<ClusterRecording> recordings =
        files.readResults(ScenarioRole.OPERATOR, ClusterRecording.class);
    if (recordings.size() != 1) {
      throw new ConfigurationException(
          files.directory()
              + " holds "
              + recordings.size()
              + " files named operator-0.json.gz, expected 1.");
    }
    var loads = new EnumMap<ScenarioRole, List<BenchResult>>(ScenarioRole.class);
    ScenarioRole.listLoads()
        .forEach(part -> loads.put(part, files.readResults(part, BenchResult.class)));
    return new RunResults(recordings.getFirst(), loads);
  }

  /** Returns 0 if {@code values} is empty. */
  static <T> double findMax(List<T> values, ToDoubleFunction<T> getValue) {
    return values.stream().mapToDouble(getValue).max().orElse(0);
  }

  Interval getInterval(Phase phase) {
    return new Interval(
        cluster.plan().getTime(phase.getStartSecond()).toEpochMilli(),
        cluster.plan().getTime(phase.getNext().getStartSecond()).toEpochMilli());
  }

  List<BenchResult> getResults(ScenarioRole part) {
    return loads.getOrDefault(part, List.of());
  }

  /**
   * A sample covers the second before its time, and belongs to the interval that holds most of it.
   */
  List<BenchResult.Sample> listLoadSamples(ScenarioRole part, Interval interval) {
    return getResults(part).stream()
        .flatMap(result -> result.timeline().stream())
        .filter(sample -> interval.containsTime(sample.wallTimeMs() - 500))
        .toList();
  }

  List<ClusterRecording.Sample> listClusterSamples(Interval interval) {
    return cluster.samples().stream()
        .filter(sample -> interval.containsTime(sample.wallTimeMs()))
        .toList();
  }

  /** Returns the sum over the parts' processes of the mean of a per-second rate. */
  double computeRate(
      List<ScenarioRole> parts, Interval interval, ToDoubleFunction<BenchResult.Sample> getRate) {
    return parts.stream()
            .flatMap(part -> listLoadSamples(part, interval).stream())
            .mapToDouble(getRate)
            .sum()
        / interval.getSeconds();
  }

  /** Returns the failed steps, the missing results and the failed verifications. */
  List<String> listFailures() {
    var failures = new ArrayList<>(cluster.failures());
    for (ScenarioRole part : ScenarioRole.listLoads()) {
      int expectedCount =
          part == ScenarioRole.LIGHT || part == ScenarioRole.REPLAY
              ? cluster.plan().generatorCount()
              : 1;
      if (getResults(part).size() != expectedCount) {
        failures.add(
            "Part %s has %d results, expected %d"
                .formatted(part, getResults(part).size(), expectedCount));
      }
      getResults(part).stream()
          .filter(result -> !result.verified())
          .forEach(
              result ->
                  failures.add(
                      "Part %s: %s, such as %s"
                          .formatted(
                              part,
                              result.violationCounts(),
                              result.violationExamples().getFirst())));
    }
    return failures;
  }
}
