package io.tidelog.broker.partition;

import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.DoubleStream;

/**
 * A histogram that one thread updates, so that an observation needs neither the atomic operations
 * nor the allocation of the Prometheus client's own.
 */
final class LatencyHistogram implements Collector {
  private static final double[] UPPER_BOUNDS_SECONDS =
      DoubleStream.of(
              0.5,
              1,
              1.5,
              2,
              3,
              4,
              5,
              6,
              8,
              10,
              12,
              15,
              20,
              30,
              50,
              100,
              250,
              500,
              1000,
              2500,
              5000,
              30_000,
              Double.POSITIVE_INFINITY)
          .map(milliseconds -> milliseconds / 1000)
          .toArray();

  private final String name;
  private final String help;
  private final AtomicLongArray counts = new AtomicLongArray(UPPER_BOUNDS_SECONDS.length);
  private final AtomicLong sumNs = new AtomicLong();

  LatencyHistogram(String name, String help) {

    this.name = name;
    this.help = help;
  }

  void recordLatency(long latencyNs) {
    double seconds = latencyNs / 1e9;
    int index = Arrays.binarySearch(UPPER_BOUNDS_SECONDS, seconds);
    int bucket = index >= 0 ? index : -index - 1;
    counts.setRelease(bucket, counts.getPlain(bucket) + 1);
    sumNs.setRelease(sumNs.getPlain() + latencyNs);
  }

  @Override
  public String getPrometheusName() {
    return name;
  }

  @Override
  public MetricSnapshot collect() {
    var snapshot = new long[counts.length()];
    Arrays.setAll(snapshot, counts::get);
    return HistogramSnapshot.builder()
        .name(name)
        .help(help)
        .dataPoint(
            HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(ClassicHistogramBuckets.of(UPPER_BOUNDS_SECONDS, snapshot))
                .sum(sumNs.get() / 1e9)
                .build())
        .build();
  }
}
