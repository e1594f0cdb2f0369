package io.tidelog.tools.bench;

import io.tidelog.tools.bench.compare.CoreAssignment;
import io.tidelog.tools.bench.compare.RatioEstimate;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The outcome of a comparison, which is also its JSON form. */
record ComparisonResult(int formatVersion, List<Figure> figures, List<Run> runs) {
  private static final int FORMAT_VERSION = 1;

  /** What a run measures. */
  enum Side {
    A,
    B,
    /** The clients against the null server. */
    FLOOR
  }

  /** The floor has {@code round} 0. */
  record Run(int round, Side side, CoreAssignment cores, BenchResult result) {}

  /**
   * One measured quantity.
   *
   * @param valuesBySide in the order of the rounds; a side that does not report it is absent
   * @param ratio of B to A; null unless all their runs are verified and have a positive value
   */
  record Figure(String name, Map<Side, List<Double>> valuesBySide, @Nullable RatioEstimate ratio) {}

  /** {@code runs} are in the order of their rounds. */
  static ComparisonResult summarizeRuns(List<Run> runs) {
    var valuesByName = new LinkedHashMap<String, Map<Side, List<Double>>>();
    // B is always Tidelog, so its runs have the most figures and define their order.
    for (Side side : List.of(Side.B, Side.A, Side.FLOOR)) {
      runs.stream()
          .filter(run -> run.side() == side)
          .flatMap(run -> extractValues(run.result()).entrySet().stream())
          .forEach(
              entry ->
                  valuesByName
                      .computeIfAbsent(entry.getKey(), _ -> new EnumMap<>(Side.class))
                      .computeIfAbsent(side, _ -> new ArrayList<>())
                      .add(entry.getValue()));
    }
    boolean verified =
        runs.stream().allMatch(run -> run.side() == Side.FLOOR || run.result().verified());
    int roundCount = (int) runs.stream().filter(run -> run.side() == Side.B).count();
    List<Figure> figures = new ArrayList<>();
    valuesByName.forEach(
        (name, values) ->
            figures.add(
                new Figure(name, values, verified ? estimateRatio(values, roundCount) : null)));
    return new ComparisonResult(FORMAT_VERSION, figures, runs);
  }

  private static @Nullable RatioEstimate estimateRatio(
      Map<Side, List<Double>> valuesBySide, int roundCount) {
    List<Double> valuesA = valuesBySide.getOrDefault(Side.A, List.of());
    List<Double> valuesB = valuesBySide.getOrDefault(Side.B, List.of());
    double[] ratios =
        IntStream.range(0, Math.min(valuesA.size(), valuesB.size()))
            .mapToDouble(index -> valuesB.get(index) / valuesA.get(index))
            .filter(ratio -> ratio > 0 && Double.isFinite(ratio))
            .toArray();
    return roundCount > 1 && ratios.length == roundCount
        ? RatioEstimate.estimateRatio(ratios)
        : null;
  }

  private static Map<String, Double> extractValues(BenchResult result) {
    var valueByName = new LinkedHashMap<String, Double>();
    valueByName.put("Throughput, MB/s", result.inMbPerSecond());
    result
        .cpu()
        .forEach((name, usage) -> valueByName.put("CPU " + name + ", s/GB", usage.secondsPerGb()));
    valueByName.put("Acknowledgement p50, ms", result.acknowledgementMs().p50());
    valueByName.put("Acknowledgement p99, ms", result.acknowledgementMs().p99());
    valueByName.put("Acknowledgement p99.9, ms", result.acknowledgementMs().p999());
    valueByName.put("End to end p99, ms", result.endToEndMs().p99());
    result
        .produceStageMs()
        .forEach((stage, time) -> valueByName.put("Stage " + stage + " mean, ms", time.mean()));
    BenchResult.VolumeTraffic volumes = result.volumeTraffic();
    if (volumes != null) {
      valueByName.put("Volume writes, MB/s", volumes.writeMbPerSecond());
      valueByName.put("Volume reads, MB/s", volumes.readMbPerSecond());
      valueByName.put("Volume operations/s", volumes.operationsPerSecond());
    }
    return valueByName;
  }
}
