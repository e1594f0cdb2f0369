package io.tidelog.tools.bench;

import io.tidelog.common.StealMeter;
import io.tidelog.tools.bench.BenchResult.CpuUsage;
import io.tidelog.tools.bench.BenchResult.Latency;
import io.tidelog.tools.bench.BenchResult.Pauses;
import io.tidelog.tools.bench.BenchResult.Sample;
import io.tidelog.tools.bench.measure.CpuMeter;
import io.tidelog.tools.bench.measure.LatencyRecorder;
import io.tidelog.tools.bench.measure.RunMetrics;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;

/** Samples a run once a second, and accumulates the seconds after the warm-up. Not thread-safe. */
final class Timeline {
  private final RunMetrics metrics;
  private final Map<String, CpuMeter> meterByName = new LinkedHashMap<>();
  private final StealMeter stealMeter = new StealMeter();
  final List<Sample> samples = new ArrayList<>();
  final Histogram acknowledgementTotal = LatencyRecorder.createHistogram();
  final Histogram deliveryTotal = LatencyRecorder.createHistogram();
  private final Map<String, Double> cpuSecondsByName = new LinkedHashMap<>();
  Pauses longestPauses = new Pauses(0, 0, 0);
  private long sampleTimeNs;
  private long sampledInBytes;
  private long sampledOutBytes;
  double measuredSeconds;
  double measuredStealSeconds;
  long measuredInBytes;
  long measuredOutBytes;
  long measuredRecordCount;

  Timeline(RunMetrics metrics, Map<String, Supplier<List<Long>>> pidsByName) {
    this.metrics = metrics;
    pidsByName.forEach((name, pids) -> meterByName.put(name, new CpuMeter(pids)));
    meterByName.put("generator", new CpuMeter(() -> List.of(ProcessHandle.current().pid())));
    meterByName.values().forEach(CpuMeter::takeCpuSeconds);
    sampleTimeNs = System.nanoTime();
  }

  Sample takeSample(boolean warmup) {
    long nowNs = System.nanoTime();
    double seconds = (nowNs - sampleTimeNs) / 1e9;
    long inBytes = metrics.acknowledgements().getTotalBytes() - sampledInBytes;
    long outBytes = metrics.deliveries().getTotalBytes() - sampledOutBytes;
    sampleTimeNs = nowNs;
    sampledInBytes += inBytes;
    sampledOutBytes += outBytes;
    Histogram acknowledgements = metrics.acknowledgements().takeInterval();
    Histogram deliveries = metrics.deliveries().takeInterval();
    Pauses pauses = takePauses();
    var cores = new LinkedHashMap<String, Double>();
    var residentBytes = new LinkedHashMap<String, Long>();
    meterByName.forEach(
        (name, meter) -> {
          double cpuSeconds = meter.takeCpuSeconds();
          cpuSecondsByName.merge(name, warmup ? 0 : cpuSeconds, Double::sum);
          cores.put(name, cpuSeconds / seconds);
          residentBytes.put(name, meter.readResidentBytes());
        });
    double stealSeconds = stealMeter.takeTimes().stealSeconds();
    if (!warmup) {
      measuredStealSeconds += stealSeconds;
      measuredSeconds += seconds;
      measuredInBytes += inBytes;
      measuredOutBytes += outBytes;
      measuredRecordCount += acknowledgements.getTotalCount();
      addLatencies(acknowledgements, deliveries, pauses);
    }
    samples.add(
        new Sample(
            samples.size() + 1,
            System.currentTimeMillis(),
            warmup,
            inBytes / 1e6 / seconds,
            outBytes / 1e6 / seconds,
            Latency.summarizeHistogram(acknowledgements),
            Latency.summarizeHistogram(deliveries),
            pauses,
            cores,
            stealSeconds / seconds,
            residentBytes));
    return samples.getLast();
  }

  /** Adds the latencies of the records that were still outstanding at the last sample. */
  void addRemainingLatencies() {
    addLatencies(
        metrics.acknowledgements().takeInterval(),
        metrics.deliveries().takeInterval(),
        takePauses());
  }

  Map<String, CpuUsage> getCpuUsage(long sizeBytes, long recordCount) {
    var usageByName = new LinkedHashMap<String, CpuUsage>();
    cpuSecondsByName.forEach(
        (name, cpuSeconds) ->
            usageByName.put(
                name,
                new CpuUsage(
                    cpuSeconds / measuredSeconds,
                    sizeBytes == 0 ? 0 : cpuSeconds * 1e9 / sizeBytes,
                    recordCount == 0 ? 0 : cpuSeconds * 1e6 / recordCount)));
    return usageByName;
  }

  private void addLatencies(Histogram acknowledgements, Histogram deliveries, Pauses pauses) {
    acknowledgementTotal.add(acknowledgements);
    deliveryTotal.add(deliveries);
    longestPauses = longestPauses.takeMax(pauses);
  }

  private Pauses takePauses() {
    return new Pauses(
        metrics.writePauses().takeLongestPauseMs(),
        metrics.consumerPauses().takeLongestPauseMs(),
        metrics.commitPauses().takeLongestPauseMs());
  }
}
