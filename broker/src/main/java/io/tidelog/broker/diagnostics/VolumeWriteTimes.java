package io.tidelog.broker.diagnostics;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** Times the writes to one volume service, or to one volume of another back end. Thread-safe. */
final class VolumeWriteTimes {
  /** A write that takes longer counts as a stall. */
  static final long STALL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A stall after a longer gap starts a new series. */
  private static final long MAX_GAP_NS = TimeUnit.SECONDS.toNanos(20);

  /** A series stays in the reports after the controller has moved the WAL elsewhere. */
  private static final long REPORT_NS = TimeUnit.MINUTES.toNanos(3);

  private static final double[] BOUNDS_MS = {
    0.1, 0.25, 0.5, 1, 2, 3, 5, 10, 20, 50, 100, 200, 350, 500, 1000, 2500, 10_000
  };

  final String storage;
  final LatencyHistogram histogram;
  final LongAdder writtenBytes = new LongAdder();
  private volatile long lastWriteEndNs;

  @GuardedBy("this")
  private long totalStalledNs;

  @GuardedBy("this")
  private long seriesStalledNs;

  @GuardedBy("this")
  private long seriesStartNs;

  @GuardedBy("this")
  private long seriesEndNs;

  @GuardedBy("this")
  private long seriesMaxWriteNs;

  VolumeWriteTimes(String storage, long nowNs) {
    this.storage = storage;
    histogram = new LatencyHistogram(Labels.of("storage", storage), BOUNDS_MS);
    lastWriteEndNs = nowNs - REPORT_NS;
  }

  void recordWrite(long startNs, long endNs, int sizeBytes) {
    histogram.recordLatencyAtomically(endNs - startNs);
    writtenBytes.add(sizeBytes);
    lastWriteEndNs = endNs;
    if (endNs - startNs > STALL_NS) {
      recordStall(startNs, endNs);
    }
  }

  synchronized double getStalledSeconds() {
    return (double) totalStalledNs / 1e9;
  }

  /** Returns nothing if the storage had no recent write. */
  synchronized Optional<Diagnostics.VolumeStall> describeStalls(long nowNs) {
    if (nowNs - lastWriteEndNs >= REPORT_NS) {
      return Optional.empty();
    }
    return Optional.of(
        seriesStalledNs == 0 || nowNs - seriesEndNs >= REPORT_NS
            ? new Diagnostics.VolumeStall(storage, 0, 0, 0, 0)
            : new Diagnostics.VolumeStall(
                storage,
                TimeUnit.NANOSECONDS.toMillis(seriesStalledNs),
                TimeUnit.NANOSECONDS.toMillis(seriesEndNs - seriesStartNs),
                TimeUnit.NANOSECONDS.toMillis(seriesMaxWriteNs),
                TimeUnit.NANOSECONDS.toMillis(nowNs - seriesEndNs)));
  }

  /** Counts the time of overlapping writes once. */
  private synchronized void recordStall(long startNs, long endNs) {
    if (seriesStalledNs == 0 || startNs - seriesEndNs > MAX_GAP_NS) {
      seriesStalledNs = 0;
      seriesMaxWriteNs = 0;
      seriesStartNs = startNs;
      seriesEndNs = startNs;
    }
    long addedNs = Math.clamp(endNs - seriesEndNs, 0, endNs - startNs);
    seriesEndNs += Math.max(0, endNs - seriesEndNs);
    seriesStalledNs += addedNs;
    totalStalledNs += addedNs;
    seriesMaxWriteNs = Math.max(seriesMaxWriteNs, endNs - startNs);
  }
}
