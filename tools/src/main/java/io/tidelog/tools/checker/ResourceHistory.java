package io.tidelog.tools.checker;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The use of resources during a run, and whether it levels off. The first third of a run is its
 * warm-up. A resource grows if its median in the last third exceeds that of the second by more than
 * a quarter and by more than its unit's tolerance. A leak that starts from zero exceeds it by two
 * thirds. Not thread-safe.
 */
public final class ResourceHistory {
  /** The unit of a resource, with the increase that faults and maintenance cause at random. */
  public enum Unit {
    BYTES(16 << 20),
    SNAPSHOT_BYTES(256 << 10),
    COUNT(16),
    /** It follows the retained records, and is only reported. */
    UNCHECKED_COUNT(Integer.MAX_VALUE);

    private final long tolerance;

    Unit(long tolerance) {
      this.tolerance = tolerance;
    }

    private String formatValue(long value) {
      return this == BYTES || this == SNAPSHOT_BYTES
          ? String.format(Locale.ROOT, "%.2f MB", value / 1e6)
          : "" + value;
    }
  }

  /** The warm-up must outlast retention, compaction and the expiry of producers. */
  static final Duration MIN_CHECKED_DURATION = Duration.ofMinutes(45);

  private static final int MAX_GROWTH_DIVISOR = 4;

  private record Sample(Duration time, long value) {}

  private record Series(Unit unit, List<Sample> samples) {
    long getMedianOfThird(int thirdIndex) {
      int startIndex = samples.size() * thirdIndex / 3;
      int endIndex = Math.max(startIndex + 1, samples.size() * (thirdIndex + 1) / 3);
      long[] values =
          samples.subList(startIndex, endIndex).stream()
              .mapToLong(Sample::value)
              .sorted()
              .toArray();
      return values[values.length / 2];
    }

    String formatThird(int thirdIndex) {
      return unit.formatValue(getMedianOfThird(thirdIndex));
    }

    boolean isGrowing() {
      long middle = getMedianOfThird(1);
      return samples.getLast().time().compareTo(MIN_CHECKED_DURATION) >= 0
          && getMedianOfThird(2) > middle + Math.max(middle / MAX_GROWTH_DIVISOR, unit.tolerance);
    }
  }

  private final Map<String, Series> seriesByResource = new LinkedHashMap<>();

  /** {@code time} counts from the start of the run, and increases for each {@code resource}. */
  public void addSample(String resource, Unit unit, Duration time, long value) {
    seriesByResource
        .computeIfAbsent(resource, _ -> new Series(unit, new ArrayList<>()))
        .samples()
        .add(new Sample(time, value));
  }

  /** Describes each resource that grows. A run below {@link #MIN_CHECKED_DURATION} has none. */
  public List<String> findGrowth() {
    return seriesByResource.entrySet().stream()
        .filter(entry -> entry.getValue().isGrowing())
        .map(
            entry ->
                "%s grew from %s to %s"
                    .formatted(
                        entry.getKey(),
                        entry.getValue().formatThird(1),
                        entry.getValue().formatThird(2)))
        .toList();
  }

  public String formatTable() {
    String rowFormat = "%-36s %12s %12s %12s %12s%n";
    var table =
        new StringBuilder(
            rowFormat.formatted(
                "Median by third of the run", "First", "Second", "Last", "Maximum"));
    seriesByResource.forEach(
        (resource, series) ->
            table.append(
                rowFormat.formatted(
                    resource,
                    series.formatThird(0),
                    series.formatThird(1),
                    series.formatThird(2),
                    series
                        .unit()
                        .formatValue(
                            series.samples().stream()
                                .mapToLong(Sample::value)
                                .max()
                                .orElseThrow()))));
    return table.toString();
  }

  public String formatCsv() {
    var csv = new StringBuilder("resource,second,value\n");
    seriesByResource.forEach(
        (resource, series) ->
            series
                .samples()
                .forEach(
                    sample ->
                        csv.append(
                            resource
                                + ","
                                + sample.time().toSeconds()
                                + ","
                                + sample.value()
                                + "\n")));
    return csv.toString();
  }
}
