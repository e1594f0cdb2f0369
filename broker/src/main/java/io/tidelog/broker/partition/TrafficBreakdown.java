package io.tidelog.broker.partition;

import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;

/** Exports the counters of the busiest topics or principals, as {@code tidelog_LABEL_*}. */
record TrafficBreakdown(String label, Supplier<Map<String, TrafficCounters>> getCountersByName)
    implements MultiCollector {
  static final int MAX_SERIES_COUNT = 2000;

  private record Series(String name, TrafficCounters counters, long weight) {}

  private record Family(
      String suffix, String help, Function<TrafficCounters, LongAdder> getCounter) {}

  private static final List<Family> FAMILIES =
      List.of(
          new Family(
              "produce_bytes",
              "Bytes of the acknowledged batches",
              counters -> counters.producedBytes),
          new Family(
              "produce_records",
              "Records of the acknowledged batches",
              counters -> counters.producedRecordCount),
          new Family(
              "fetch_bytes",
              "Bytes of the batches sent to consumers",
              counters -> counters.fetchedBytes),
          new Family(
              "errors",
              "Partitions that got an error in a Produce or Fetch response",
              counters -> counters.errorCount));

  @Override
  public List<String> getPrometheusNames() {
    return FAMILIES.stream().map(this::getMetricName).toList();
  }

  @Override
  public MetricSnapshots collect() {
    List<Series> busiest =
        getCountersByName.get().entrySet().stream()
            .map(
                entry ->
                    new Series(
                        entry.getKey(), entry.getValue(), entry.getValue().sumBytesAndErrors()))
            .filter(series -> series.weight() > 0)
            .sorted(Comparator.comparingLong(Series::weight).reversed())
            .limit(MAX_SERIES_COUNT)
            .toList();
    MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
    for (Family family : FAMILIES) {
      CounterSnapshot.Builder snapshot =
          CounterSnapshot.builder()
              .name(getMetricName(family))
              .help(family.help() + ", by " + label);
      for (Series series : busiest) {
        snapshot.dataPoint(
            CounterDataPointSnapshot.builder()
                .labels(Labels.of(label, series.name()))
                .value(family.getCounter().apply(series.counters()).doubleValue())
                .build());
      }
      snapshots.metricSnapshot(snapshot.build());
    }
    return snapshots.build();
  }

  private String getMetricName(Family family) {
    return "tidelog_" + label + "_" + family.suffix();
  }
}
