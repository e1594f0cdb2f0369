package io.tidelog.cli.http;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The samples of one scrape.
 *
 * @param valueBySeries keyed by the name and the labels as exposed, such as {@code a_total{b="c"}}
 */
public record MetricSamples(NavigableMap<String, Double> valueBySeries) {
  /** Parses Prometheus's text format, without timestamps. */
  public static MetricSamples parse(String text) {
    NavigableMap<String, Double> valueBySeries = new TreeMap<>();
    text.lines()
        .filter(line -> !line.isBlank() && !line.startsWith("#"))
        .forEach(
            line -> {
              int separatorIndex = line.lastIndexOf(' ');
              valueBySeries.put(
                  line.substring(0, separatorIndex),
                  Double.parseDouble(
                      line.substring(separatorIndex + 1).replace("Inf", "Infinity")));
            });
    return new MetricSamples(valueBySeries);
  }

  /** Returns the series of the metric {@code name}. */
  public Map<String, Double> getSeries(String name) {
    Double value = valueBySeries.get(name);
    // '|' follows '{' in ASCII.
    return value != null ? Map.of(name, value) : valueBySeries.subMap(name + "{", name + "|");
  }

  /**
   * Returns the sum of the series of {@code name} that have all {@code labels}, each written as
   * {@code key="value"}.
   */
  public double getSum(String name, String... labels) {
    return getSeries(name).entrySet().stream()
        .filter(series -> Arrays.stream(labels).allMatch(series.getKey()::contains))
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }
}
