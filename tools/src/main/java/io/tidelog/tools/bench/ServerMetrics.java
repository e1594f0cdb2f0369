package io.tidelog.tools.bench;

import io.tidelog.broker.partition.ProduceStage;
import io.tidelog.cli.http.MetricSamples;
import io.tidelog.tools.bench.BenchResult.StageTime;
import io.tidelog.tools.bench.BenchResult.VolumeTraffic;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The increase per second of the servers' counters during an interval of {@code seconds}. */
record ServerMetrics(MetricSamples rates, double seconds) {
  private static final String VOLUME_BYTES = "tidelog_volume_service_transferred_bytes_total";
  private static final String VOLUME_OPERATIONS = "tidelog_volume_service_operations_total";

  /** The metrics of the processes that answered at {@code timeNs}. */
  record Scrape(long timeNs, Map<Long, MetricSamples> samplesByPid) {}

  /** Counts only the processes that are in both scrapes. */
  static ServerMetrics subtractScrapes(Scrape start, Scrape end) {
    double seconds = (end.timeNs() - start.timeNs()) / 1e9;
    List<MetricSamples> rates = new ArrayList<>();
    end.samplesByPid()
        .forEach(
            (pid, samples) -> {
              MetricSamples previous = start.samplesByPid().get(pid);
              if (previous != null) {
                rates.add(samples.computeRates(previous, seconds));
              }
            });
    return new ServerMetrics(MetricSamples.sumAll(rates), seconds);
  }

  /** Returns the stages that have samples, in the order in which a request passes them. */
  Map<String, StageTime> getStageTimes() {
    var timeByStage = new LinkedHashMap<String, StageTime>();
    for (ProduceStage stage : ProduceStage.values()) {
      var series = new TreeMap<>(rates.valueBySeries());
      series.keySet().removeIf(name -> !name.contains("stage=\"" + stage.getLabel() + "\""));
      var histogram = new MetricSamples(series);
      double samplesPerSecond = histogram.getSum(ProduceStage.METRIC_NAME + "_count");
      if (samplesPerSecond > 0) {
        timeByStage.put(
            stage.getLabel(),
            new StageTime(
                1e3 * histogram.getSum(ProduceStage.METRIC_NAME + "_sum") / samplesPerSecond,
                1e3 * histogram.estimateQuantile(ProduceStage.METRIC_NAME, 0.5).orElseThrow(),
                1e3 * histogram.estimateQuantile(ProduceStage.METRIC_NAME, 0.99).orElseThrow(),
                Math.round(samplesPerSecond * seconds)));
      }
    }
    return timeByStage;
  }

  @Nullable VolumeTraffic getVolumeTraffic() {
    return rates.getSeries(VOLUME_BYTES).isEmpty()
        ? null
        : new VolumeTraffic(
            rates.getSum(VOLUME_BYTES, "operation=\"write\"") / 1e6,
            rates.getSum(VOLUME_BYTES, "operation=\"read\"") / 1e6,
            rates.getSum(VOLUME_OPERATIONS));
  }
}
