package io.tidelog.tools.bench;

import static io.tidelog.cli.admin.TextFormats.formatRow;
import static io.tidelog.cli.admin.TextFormats.formatTable;

import io.tidelog.tools.bench.BenchResult.CpuUsage;
import io.tidelog.tools.bench.ComparisonResult.Figure;
import io.tidelog.tools.bench.ComparisonResult.Run;
import io.tidelog.tools.bench.ComparisonResult.Side;
import io.tidelog.tools.bench.compare.CoreAssignment;
import io.tidelog.tools.bench.compare.RatioEstimate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats a comparison for a terminal. */
final class ComparisonFormatter {
  /** More steal time raises the latency percentiles measurably. */
  private static final double MAX_STEAL_CORES = 0.25;

  private static final double SATURATED_UTILIZATION = 0.9;
  private static final double MIN_SUSTAINED_FRACTION = 0.97;

  private ComparisonFormatter() {}

  static String formatComparison(ComparisonResult comparison) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("Mean of the runs", "A", "B", "Floor", "B/A", "95% interval"));
    for (Figure figure : comparison.figures()) {
      RatioEstimate ratio = figure.ratio();
      rows.add(
          formatRow(
              figure.name(),
              formatMean(figure, Side.A),
              formatMean(figure, Side.B),
              formatMean(figure, Side.FLOOR),
              ratio == null ? null : String.format(Locale.ROOT, "%.3f", ratio.ratio()),
              ratio == null
                  ? null
                  : String.format(
                      Locale.ROOT, "%.3f to %.3f", ratio.lowerBound(), ratio.upperBound())));
    }
    return formatRuns(comparison.runs())
        + "Server, Services and Clients are CPU s/GB. Latencies are in ms, and steal time in cores.\n\n"
        + formatTable(rows);
  }

  static String formatRuns(List<Run> runs) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of(
            "Run",
            "Cores",
            "MB/s",
            "Server",
            "Services",
            "Clients",
            "p50",
            "p99",
            "p99.9",
            "E2E p99",
            "Steal",
            "Result"));
    for (Run run : runs) {
      BenchResult result = run.result();
      rows.add(
          List.of(
              run.side() == Side.FLOOR ? "Floor" : run.side().name() + run.round(),
              CoreAssignment.formatCores(run.cores().serverCores()),
              formatValue(result.inMbPerSecond()),
              formatValue(sumCpu(result, CpuUsage::secondsPerGb, "server")),
              formatValue(
                  sumCpu(result, CpuUsage::secondsPerGb, "volume-service", "object-service")),
              formatValue(sumCpu(result, CpuUsage::secondsPerGb, "generator")),
              formatValue(result.acknowledgementMs().p50()),
              formatValue(result.acknowledgementMs().p99()),
              formatValue(result.acknowledgementMs().p999()),
              formatValue(result.endToEndMs().p99()),
              formatValue(result.stealCores()),
              String.join(", ", listRemarks(run))));
    }
    return formatTable(rows);
  }

  private static List<String> listRemarks(Run run) {
    BenchResult result = run.result();
    List<String> remarks = new ArrayList<>();
    remarks.add(result.verified() ? "verified" : "FAILED " + result.violationCounts());
    if (result.stealCores() > MAX_STEAL_CORES) {
      remarks.add("steal over " + MAX_STEAL_CORES);
    }
    if (result.inMbPerSecond() < MIN_SUSTAINED_FRACTION * result.offeredMbPerSecond()) {
      remarks.add("below the offered rate");
    }
    if (sumCpu(result, CpuUsage::cores, "server", "volume-service", "object-service")
        > SATURATED_UTILIZATION * run.cores().serverCores().size()) {
      remarks.add("server saturated");
    }
    if (sumCpu(result, CpuUsage::cores, "generator")
        > SATURATED_UTILIZATION * run.cores().clientCores().size()) {
      remarks.add("clients saturated");
    }
    return remarks;
  }

  private static double sumCpu(
      BenchResult result, ToDoubleFunction<CpuUsage> getValue, String... groupNames) {
    return Stream.of(groupNames)
        .map(result.cpu()::get)
        .filter(Objects::nonNull)
        .mapToDouble(getValue)
        .sum();
  }

  private static @Nullable String formatMean(Figure figure, Side side) {
    List<Double> values = figure.valuesBySide().get(side);
    return values == null
        ? null
        : formatValue(values.stream().mapToDouble(value -> value).average().orElseThrow());
  }

  private static String formatValue(double value) {
    return String.format(Locale.ROOT, value < 1 ? "%.3f" : value < 100 ? "%.2f" : "%.0f", value);
  }
}
