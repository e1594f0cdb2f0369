package io.tidelog.tools.checker;

import com.google.errorprone.annotations.FormatMethod;
import io.tidelog.tools.checker.Event.Fault;
import io.tidelog.tools.checker.Event.Outcome;
import io.tidelog.tools.checker.Event.Send;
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

  private final StringBuilder svg = new StringBuilder();
  private final double durationNs;

  private TracePlot(double durationNs) {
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
    var plot = new TracePlot((double) sends.stream().mapToLong(Send::endNs).max().orElse(1));
    int height = LATENCY_BOTTOM + (faultsByType.size() + 3) * ROW_HEIGHT;
    plot.appendElement(
        "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' font-family='sans-serif' font-size='11'><rect width='100%%' height='100%%' fill='white'/>",
        LEFT_MARGIN + PLOT_WIDTH + 40, height);
    plot.drawAxes();
    plot.drawLatency(sends);
    int y = LATENCY_BOTTOM + 2 * ROW_HEIGHT;
    for (Map.Entry<String, List<Fault>> row : faultsByType.entrySet()) {
      plot.drawFaults(row.getKey(), row.getValue(), y);
      y += ROW_HEIGHT;
    }
    return plot.svg.append("</svg>\n").toString();
  }

  private void drawAxes() {
    appendElement(
        "<text x='%d' y='20' font-size='14'>Acknowledgement latency by send time: maximum (red) and median (blue)</text>",
        LEFT_MARGIN);
    for (int decade = 0; decade <= DECADE_COUNT; decade++) {
      int y = LATENCY_BOTTOM - decade * DECADE_HEIGHT;
      appendElement("<path d='M%d %dh%d' stroke='#ddd'/>", LEFT_MARGIN, y, PLOT_WIDTH);
      drawLabel(String.format(Locale.ROOT, "%,.0f ms", Math.pow(10, decade)), y + 4);
    }
    for (int tick = 0; tick <= TICK_COUNT; tick++) {
      appendElement(
          "<text x='%d' y='%d' text-anchor='middle'>%.0f s</text>",
          LEFT_MARGIN + tick * PLOT_WIDTH / TICK_COUNT,
          LATENCY_BOTTOM + ROW_HEIGHT,
          durationNs / 1e9 * tick / TICK_COUNT);
    }
  }

  private void drawLatency(List<Send> sends) {
    var maximums = new StringBuilder();
    var medians = new StringBuilder();
    sends.stream()
        .collect(
            Collectors.groupingBy(
                send -> (int) ((double) send.startNs() / durationNs * BUCKET_COUNT),
                TreeMap::new,
                Collectors.toList()))
        .forEach(
            (bucketIndex, bucket) -> {
              long[] latenciesNs =
                  bucket.stream()
                      .mapToLong(send -> send.endNs() - send.startNs())
                      .sorted()
                      .toArray();
              maximums.append(formatPoint(bucketIndex, latenciesNs[latenciesNs.length - 1]));
              medians.append(formatPoint(bucketIndex, latenciesNs[latenciesNs.length / 2]));
            });
    appendElement(
        "<polyline fill='none' stroke='#d62728' points='%s'/><polyline fill='none' stroke='#1f77b4' points='%s'/>",
        maximums, medians);
  }

  private static String formatPoint(int bucketIndex, long latencyNs) {
    return (LEFT_MARGIN + bucketIndex * PLOT_WIDTH / BUCKET_COUNT)
        + ","
        + Math.round(
            LATENCY_BOTTOM - DECADE_HEIGHT * Math.log10(Math.max(1, (double) latencyNs / 1e6)))
        + " ";
  }

  private void drawFaults(String type, List<Fault> faults, int y) {
    drawLabel(type + " (" + faults.size() + ")", y + ROW_HEIGHT - 4);
    for (Fault fault : faults) {
      appendElement(
          "<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='#555' fill-opacity='0.6'><title>%s</title></rect>",
          LEFT_MARGIN + (double) fault.startNs() / durationNs * PLOT_WIDTH,
          y,
          Math.max(1, (double) (fault.endNs() - fault.startNs()) / durationNs * PLOT_WIDTH),
          ROW_HEIGHT - 2,
          escapeText(fault.description()));
    }
  }

  private void drawLabel(String text, int y) {
    appendElement(
        "<text x='%d' y='%d' text-anchor='end'>%s</text>", LEFT_MARGIN - 8, y, escapeText(text));
  }

  private static String escapeText(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;");
  }

  @FormatMethod
  private void appendElement(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
