package io.tidelog.tools.checker;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Builds an SVG image with a white background. Coordinates are pixels from the top left corner. */
public final class SvgDocument {
  private final StringBuilder markup = new StringBuilder();

  public SvgDocument(int width, int height) {
    addElement(
        "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' font-family='sans-serif' font-size='11'><rect width='100%%' height='100%%' fill='white'/>",
        width, height);
  }

  /** {@code anchor} is start, middle or end. */
  public void addText(double x, double y, String anchor, String text) {
    addElement("<text x='%.1f' y='%.1f' text-anchor='%s'>%s</text>", x, y, anchor, text);
  }

  /** Adds a horizontal line with its label on the left. */
  public void addGridLine(int x, double y, int width, String label) {
    addElement("<path d='M%d %.1fh%d' stroke='#ddd'/>", x, y, width);
    addText(x - 6, y + 4, "end", label);
  }

  public void addPolyline(String color, Map<Double, Double> yByX) {
    addElement(
        "<polyline fill='none' stroke='%s' points='%s'/>",
        color,
        new TreeMap<>(yByX)
            .entrySet().stream()
                .map(
                    point ->
                        String.format(Locale.ROOT, "%.1f,%.1f", point.getKey(), point.getValue()))
                .collect(Collectors.joining(" ")));
  }

  /** Escapes the arguments that are strings. */
  @FormatMethod
  public void addElement(String format, Object... arguments) {
    Object[] escaped =
        Arrays.stream(arguments)
            .map(
                argument ->
                    argument instanceof String text
                        ? text.replace("&", "&amp;").replace("<", "&lt;")
                        : argument)
            .toArray();
    markup.append(String.format(Locale.ROOT, format, escaped)).append('\n');
  }

  @Override
  public String toString() {
    return markup + "</svg>\n";
  }
}
