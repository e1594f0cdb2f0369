package io.tidelog.broker.diagnostics;

import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.Arrays;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;

/** One series of a histogram. Unlike in the Prometheus client, an observation allocates nothing. */
public final class LatencyHistogram {
  /** The metric that consists of histograms with distinct labels. */
  public record Family(
      String name, String help, Supplier<Collection<LatencyHistogram>> listHistograms)
      implements Collector {
    @Override
    public String getPrometheusName() {
      return name;
    }

    @Override
    public MetricSnapshot collect() {
      HistogramSnapshot.Builder builder = HistogramSnapshot.builder().name(name).help(help);
      listHistograms.get().forEach(histogram -> builder.dataPoint(histogram.createDataPoint()));
      return builder.build();
    }
  }

  private final Labels labels;
  private final double[] upperBoundsSeconds;
  private final AtomicLongArray counts;
  private final AtomicLong sumNs = new AtomicLong();

  /** {@code upperBoundsMs} are finite and ascending. */
  public LatencyHistogram(Labels labels, double[] upperBoundsMs) {
    this.labels = labels;
    upperBoundsSeconds =
        DoubleStream.concat(Arrays.stream(upperBoundsMs), DoubleStream.of(Double.POSITIVE_INFINITY))
            .map(milliseconds -> Math.rint(milliseconds * 1000) / 1e6)
            .toArray();
    counts = new AtomicLongArray(upperBoundsSeconds.length);
  }

  /** Uses no atomic operation, so only one thread may record. */
  public void recordLatency(long latencyNs) {
    int bucket = findBucket(latencyNs);
    counts.setRelease(bucket, counts.getPlain(bucket) + 1);
    sumNs.setRelease(sumNs.getPlain() + latencyNs);
  }

  /** Thread-safe. */
  public void recordLatencyAtomically(long latencyNs) {
    counts.incrementAndGet(findBucket(latencyNs));
    sumNs.addAndGet(latencyNs);
  }

  private int findBucket(long latencyNs) {
    int index = Arrays.binarySearch(upperBoundsSeconds, latencyNs / 1e9);
    return index >= 0 ? index : -index - 1;
  }

  private HistogramDataPointSnapshot createDataPoint() {
    var snapshot = new long[counts.length()];
    Arrays.setAll(snapshot, counts::get);
    return HistogramDataPointSnapshot.builder()
        .labels(labels)
        .classicHistogramBuckets(ClassicHistogramBuckets.of(upperBoundsSeconds, snapshot))
        .sum(sumNs.get() / 1e9)
        .build();
  }
}
