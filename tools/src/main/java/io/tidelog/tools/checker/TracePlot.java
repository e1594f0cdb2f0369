package io.tidelog.tools.checker;

import io.tidelog.tools.checker.Event.Fault;
import io.tidelog.tools.checker.Event.Outcome;
import io.tidelog.tools.checker.Event.Send;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Draws acknowledgement latency and one row per fault type over a common time axis, as SVG. */
final class TracePlot {
  private static final int LEFT_MARGIN = 230;
  private static final int PLOT_WIDTH = 1500;
  private static final int DECADE_HEIGHT = 50;
  private static final int DECADE_COUNT = 5;
  private static final int LATENCY_BOTTOM = 40 + DECADE_COUNT * DECADE_HEIGHT;
  private static final int ROW_HEIGHT = 14;
  private static final int TICK_COUNT = 10;
  private static final int BUCKET_COUNT = 750;

  private final SvgDocument svg;
  private final double durationNs;

  private TracePlot(double durationNs, int height) {
    svg = new SvgDocument(LEFT_MARGIN + PLOT_WIDTH + 40, height);
    this.durationNs = durationNs;
  }

  static String renderSvg(ClientTrace trace) {
    List<Send> sends =
        trace.getEvents(Send.class).stream()
            .filter(send -> send.outcome() == Outcome.SUCCEEDED)
            .toList();
    Map<String, List<Fault>> faultsByType =
        trace.getEvents(Fault.class).stream()
            .collect(Collectors.groupingBy(Fault::type, TreeMap::new, Collectors.toList()));
    var plot =
        new TracePlot(
            (double) sends.stream().mapToLong(Send::endNs).max().orElse(1),
            LATENCY_BOTTOM + (faultsByType.size() + 3) * ROW_HEIGHT);
    plot.drawAxes();
    plot.drawLatency(sends);
    int y = LATENCY_BOTTOM + 2 * ROW_HEIGHT;
    for (Map.Entry<String, List<Fault>> row : faultsByType.entrySet()) {
      plot.drawFaults(row.getKey(), row.getValue(), y);
      y += ROW_HEIGHT;
    }
    return plot.svg.toString();
  }

  private void drawAxes() {
    svg.addText(
        LEFT_MARGIN,
        20,
        "start",
        "Acknowledgement latency by send time: maximum (red) and median (blue)");
    for (int decade = 0; decade <= DECADE_COUNT; decade++) {
      int y = LATENCY_BOTTOM - decade * DECADE_HEIGHT;
      svg.addGridLine(
          LEFT_MARGIN, y, PLOT_WIDTH, String.format(Locale.ROOT, "%,.0f ms", Math.pow(10, decade)));
    }
    for (int tick = 0; tick <= TICK_COUNT; tick++) {
      int x = LEFT_MARGIN + tick * PLOT_WIDTH / TICK_COUNT;
      svg.addText(
          x,
          LATENCY_BOTTOM + ROW_HEIGHT,
          "middle",
          Math.round(durationNs / 1e9 * tick / TICK_COUNT) + " s");
    }
  }

  private void drawLatency(List<Send> sends) {
    Map<Double, Double> maximums = new HashMap<>();
    Map<Double, Double> medians = new HashMap<>();
    sends.stream()
        .collect(
            Collectors.groupingBy(
                send -> Math.floor((double) send.startNs() / durationNs * BUCKET_COUNT)))
        .forEach(
            (bucketIndex, bucket) -> {
              double x = LEFT_MARGIN + bucketIndex * PLOT_WIDTH / BUCKET_COUNT;
              double[] ys = bucket.stream().mapToDouble(TracePlot::getY).sorted().toArray();
              maximums.put(x, ys[0]);
              medians.put(x, ys[ys.length / 2]);
            });
    svg.addPolyline("#d62728", maximums);
    svg.addPolyline("#1f77b4", medians);
  }

  private static double getY(Send send) {
    double latencyMs = (double) (send.endNs() - send.startNs()) / 1e6;
    return LATENCY_BOTTOM - DECADE_HEIGHT * Math.log10(Math.max(1, latencyMs));
  }

  private void drawFaults(String type, List<Fault> faults, int y) {
    svg.addText(LEFT_MARGIN - 6, y + ROW_HEIGHT - 4, "end", type + " (" + faults.size() + ")");
    for (Fault fault : faults) {
      svg.addElement(
          "<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='#555' fill-opacity='0.6'><title>%s</title></rect>",
          LEFT_MARGIN + (double) fault.startNs() / durationNs * PLOT_WIDTH,
          y,
          Math.max(1, (double) (fault.endNs() - fault.startNs()) / durationNs * PLOT_WIDTH),
          ROW_HEIGHT - 2,
          fault.description());
    }
  }
}
