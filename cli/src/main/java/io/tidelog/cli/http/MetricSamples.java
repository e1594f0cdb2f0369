package io.tidelog.cli.http;

import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The samples of one scrape.
 *
 * @param valueBySeries keyed by the name and the labels as exposed, such as {@code a_total{b="c"}}
 */
public record MetricSamples(NavigableMap<String, Double> valueBySeries) {
  /**
   * Parses Prometheus's text format, without timestamps. Only a line feed ends a line: a label
   * value may contain an unescaped carriage return.
   */
  public static MetricSamples parseSamples(String text) {
    NavigableMap<String, Double> valueBySeries = new TreeMap<>();
    Arrays.stream(text.split("\n"))
        .filter(line -> !line.isBlank() && !line.startsWith("#"))
        .forEach(
            line -> {
              int separatorIndex = line.lastIndexOf(' ');
              valueBySeries.put(
                  line.substring(0, separatorIndex),
                  parseValue(line.substring(separatorIndex + 1)));
            });
    return new MetricSamples(valueBySeries);
  }

  /** Adds up equal series. */
  public static MetricSamples sumAll(Collection<MetricSamples> scrapes) {
    NavigableMap<String, Double> sums = new TreeMap<>();
    scrapes.forEach(
        scrape ->
            scrape.valueBySeries.forEach(
                (series, value) -> sums.merge(series, value, Double::sum)));
    return new MetricSamples(sums);
  }

  /**
   * Returns each counter's increase per second since {@code previous}. A decrease counts as a
   * restart from 0.
   */
  public MetricSamples computeRates(MetricSamples previous, double intervalSeconds) {
    NavigableMap<String, Double> rates = new TreeMap<>(valueBySeries);
    rates.replaceAll(
        (series, value) -> {
          double previousValue = previous.valueBySeries.getOrDefault(series, 0.0);
          return (value >= previousValue ? value - previousValue : value) / intervalSeconds;
        });
    return new MetricSamples(rates);
  }

  /**
   * Interpolates within a bucket of a classic histogram, as Prometheus does. Empty without
   * observations.
   */
  public Optional<Double> estimateQuantile(String histogramName, double quantile) {
    NavigableMap<Double, Double> countByUpperBound = new TreeMap<>();
    getSeries(histogramName + "_bucket")
        .forEach(
            (series, count) ->
                countByUpperBound.merge(
                    parseValue(series.replaceFirst(".*\\ble=\"([^\"]+)\".*", "$1")),
                    count,
                    Double::sum));
    double rank = quantile * countByUpperBound.getOrDefault(Double.POSITIVE_INFINITY, 0.0);
    Map.Entry<Double, Double> lower = Map.entry(0.0, 0.0);
    for (Map.Entry<Double, Double> upper : countByUpperBound.entrySet()) {
      if (rank > 0 && upper.getValue() >= rank) {
        double width = upper.getKey().isInfinite() ? 0 : upper.getKey() - lower.getKey();
        return Optional.of(
            lower.getKey()
                + width * (rank - lower.getValue()) / (upper.getValue() - lower.getValue()));
      }
      lower = upper;
    }
    return Optional.empty();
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

  private static double parseValue(String text) {
    return Double.parseDouble(text.replace("Inf", "Infinity"));
  }
}
