package io.tidelog.tools.bench.measure;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;

/**
 * Collects the latencies and sizes of records from many threads, without contention between them.
 */
public final class LatencyRecorder {
  private static final int SIGNIFICANT_DIGITS = 2;

  private final List<SingleWriterRecorder> recorders = new CopyOnWriteArrayList<>();
  private final LongAdder sizeBytes = new LongAdder();

  @SuppressWarnings("ThreadLocalUsage") // Each of a run's few instances needs its own recorders.
  private final ThreadLocal<SingleWriterRecorder> threadRecorder =
      ThreadLocal.withInitial(
          () -> {
            var recorder = new SingleWriterRecorder(SIGNIFICANT_DIGITS);
            recorders.add(recorder);
            return recorder;
          });

  public static Histogram createHistogram() {
    return new Histogram(SIGNIFICANT_DIGITS);
  }

  void recordLatency(long latencyNs) {
    threadRecorder.get().recordValue(Math.max(0, latencyNs / 1000));
  }

  void addBytes(int count) {
    sizeBytes.add(count);
  }

  public long getTotalBytes() {
    return sizeBytes.sum();
  }

  /** Returns the latencies since the previous call, in microseconds. */
  public Histogram takeInterval() {
    Histogram interval = createHistogram();
    recorders.forEach(recorder -> interval.add(recorder.getIntervalHistogram()));
    return interval;
  }
}
