package io.tidelog.tools.scenario;

import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.tools.bench.BenchResult;
import io.tidelog.tools.checker.SvgDocument;
import io.tidelog.tools.scenario.RunResults.Interval;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;

/** Draws a run's throughput, latency and broker count over its phases and faults, as SVG. */
final class TimelinePlot {
  /** A line, with one value per interval. */
  private record Series(String label, double[] values) {}

  private static final List<String> COLORS = List.of("#1f77b4", "#ff7f0e", "#2ca02c");
  private static final int LEFT = 60;
  private static final int TOP = 110;
  private static final int WIDTH = 1000;
  private static final int PANEL_HEIGHT = 150;
  private static final int PANEL_GAP = 35;
  private static final int BOTTOM = TOP + 3 * (PANEL_HEIGHT + PANEL_GAP) - PANEL_GAP;
  private static final int INTERVAL_MS = 2000;

  private final RunResults run;
  private final Interval runInterval;
  private final List<Interval> intervals;
  private final SvgDocument svg = new SvgDocument(LEFT + WIDTH + 40, BOTTOM + 30);

  private TimelinePlot(RunResults run) {
    this.run = run;
    runInterval =
        new Interval(
            run.getInterval(Phase.WARMUP).startMs(), run.getInterval(Phase.FINAL_TROUGH).endMs());
    intervals =
        LongStream.iterate(
                runInterval.startMs(),
                timeMs -> timeMs + INTERVAL_MS <= runInterval.endMs(),
                timeMs -> timeMs + INTERVAL_MS)
            .mapToObj(timeMs -> new Interval(timeMs, timeMs + INTERVAL_MS))
            .toList();
  }

  static String renderSvg(RunResults run) {
    return new TimelinePlot(run).drawPlot();
  }

  private String drawPlot() {

    drawPhases();
    drawLinearPanel(
        0,
        "Throughput, MB/s",
        List.of(
            createRateSeries("in", ScenarioRole.listWriters(), BenchResult.Sample::inMbPerSecond),
            createRateSeries("out", ScenarioRole.listWriters(), BenchResult.Sample::outMbPerSecond),
            createRateSeries(
                "replay", List.of(ScenarioRole.REPLAY), BenchResult.Sample::outMbPerSecond)));
    drawPanel(
        1,
        "Acknowledgement p99, ms",
        List.of(
            createLatencySeries("Java", ScenarioRole.JAVA),
            createLatencySeries("librdkafka", ScenarioRole.LIBRDKAFKA)),
        new double[] {1, 20, 100, 1000, 10_000},
        value -> Math.clamp(Math.log10(value) / 4.5, 0, 1));
    drawLinearPanel(
        2,
        "Brokers",
        List.of(
            createSeries(
                "serving",
                interval ->
                    RunResults.findMax(
                        run.listClusterSamples(interval), ClusterRecording.Sample::brokerCount))));
    drawFaults();
    return svg.toString();
  }

  private Series createSeries(String label, ToDoubleFunction<Interval> getValue) {
    return new Series(label, intervals.stream().mapToDouble(getValue).toArray());
  }

  private Series createRateSeries(
      String label, List<ScenarioRole> parts, ToDoubleFunction<BenchResult.Sample> getRate) {
    return createSeries(label, interval -> run.computeRate(parts, interval, getRate));
  }

  private Series createLatencySeries(String label, ScenarioRole part) {
    return createSeries(
        label,
        interval ->
            BenchResult.Latency.mergeAll(
                    run.listLoadSamples(part, interval).stream()
                        .map(BenchResult.Sample::acknowledgementMs)
                        .toList())
                .p99());
  }

  private void drawPhases() {
    for (Phase phase : Phase.listIntervals()) {
      long startMs = run.getInterval(phase).startMs();
      double x = getX(startMs);
      svg.addElement(
          "<path d='M%.1f %dV%d' stroke='#ccc'/><text transform='translate(%.1f %d) rotate(-40)'>%s</text><text x='%.1f' y='%d' text-anchor='middle'>%d s</text>",
          x,
          TOP - 22,
          BOTTOM,
          x + 4,
          TOP - 24,
          phase.getTitle(),
          x,
          BOTTOM + 16,
          (startMs - runInterval.startMs()) / 1000);
    }
  }

  private void drawLinearPanel(int panelIndex, String title, List<Series> lines) {
    double max =
        Math.max(
            1,
            lines.stream().flatMapToDouble(line -> DoubleStream.of(line.values())).max().orElse(1));
    double decade = Math.pow(10, Math.floor(Math.log10(max)));
    double step =
        max / decade > 5 ? 2 * decade : max / decade > 2 || decade == 1 ? decade : decade / 2;
    drawPanel(
        panelIndex,
        title,
        lines,
        DoubleStream.iterate(0, tick -> tick <= max, tick -> tick + step).toArray(),
        value -> value / max);
  }

  /** {@code scale} maps a value to a height between 0 and 1. */
  private void drawPanel(
      int panelIndex, String title, List<Series> lines, double[] ticks, DoubleUnaryOperator scale) {
    int top = TOP + panelIndex * (PANEL_HEIGHT + PANEL_GAP);
    DoubleUnaryOperator getY = value -> top + PANEL_HEIGHT * (1 - scale.applyAsDouble(value));
    for (double tick : ticks) {
      svg.addGridLine(
          LEFT, getY.applyAsDouble(tick), WIDTH, String.format(Locale.ROOT, "%,.0f", tick));
    }
    svg.addElement(
        "<text x='%d' y='%d'><tspan font-weight='bold'>%s</tspan>", LEFT + 4, top - 6, title);
    for (int index = 0; index < lines.size(); index++) {
      svg.addElement(
          "<tspan dx='8' fill='%s'>%s</tspan>", COLORS.get(index), lines.get(index).label());
    }
    svg.addElement("</text>");
    for (int index = 0; index < lines.size(); index++) {
      Map<Double, Double> yByX = new HashMap<>();
      for (int point = 0; point < intervals.size(); point++) {
        yByX.put(
            getX(intervals.get(point).endMs()),
            getY.applyAsDouble(lines.get(index).values()[point]));
      }
      svg.addPolyline(COLORS.get(index), yByX);
    }
  }

  /** Marks what the cluster observed, which may differ from the timetable. */
  private void drawFaults() {
    run.cluster().events().stream()
        .filter(
            event ->
                event.type() == ClusterStatus.EventType.TAKEOVER
                    && runInterval.containsTime(event.startTimeMs()))
        .forEach(event -> drawFault(event.startTimeMs(), "takeover"));
    int leaderId = -1;
    for (ClusterRecording.Sample sample : run.listClusterSamples(runInterval)) {
      if (sample.leaderId() >= 0) {
        if (leaderId >= 0 && sample.leaderId() != leaderId) {
          drawFault(sample.wallTimeMs(), "new leader");
        }
        leaderId = sample.leaderId();
      }
    }
  }

  private void drawFault(long timeMs, String label) {
    svg.addElement(
        "<path d='M%.1f %dV%d' stroke='#d62728' stroke-dasharray='4'/><text transform='translate(%.1f %d) rotate(-90)' fill='#d62728'>%s</text>",
        getX(timeMs), TOP, BOTTOM, getX(timeMs) + 13, BOTTOM - 4, label);
  }

  private double getX(long timeMs) {
    return LEFT + WIDTH * (timeMs - runInterval.startMs()) / 1e3 / runInterval.getSeconds();
  }
}
