package io.tidelog.history.read;

import io.prometheus.metrics.core.metrics.Gauge;
import io.tidelog.common.Scheduler;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.context.HistorySettings;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.DynamicSettings;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The rate at which a broker reads data for consumers. It learns the producers' p99 latency while
 * no replay runs, and then holds a replay to the rate that raises it by {@link #ALLOWED_DELAY_NS}.
 * The minimum rate applies beyond twice the growth of the consumers' lag, so that every lag
 * shrinks. The methods that record are thread-safe; the rest is confined to the scheduler.
 */
final class ReadRateLimit {
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long ALLOWED_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Reads after a longer pause start at the minimum rate if the broker has producers. */
  private static final long IDLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  /** Reads below this share of the minimum rate count as a pause. */
  private static final double IDLE_RATE_SHARE = 0.1;

  private static final double MAX_DELAYED_SHARE = 0.01;

  /** A sample without delayed requests raises the rate by 5%, and one with 11% halves it. */
  private static final double GAIN = 5;

  private static final double BASELINE_TIME_CONSTANT_NS = 30e9;

  private static final double GROWTH_TIME_CONSTANT_NS = 3e9;

  /** A consumer that reads at this multiple of its partitions' ingest needs its lag to catch up. */
  private static final double CATCH_UP_FACTOR = 2;

  private static final int BUCKET_COUNT = 50;

  private final Scheduler scheduler;
  private final DynamicSettings dynamicSettings;
  private final Gauge gauge;

  // Histograms of latency. The last element counts those above history.read.backoff.latency.ms.
  private final AtomicLongArray requestCounts = new AtomicLongArray(BUCKET_COUNT + 1);
  private final double[] baselineCounts = new double[BUCKET_COUNT + 1];

  private final AtomicLong grownBytes = new AtomicLong();

  private long maxBytesPerSecond;
  private long minBytesPerSecond;
  private volatile long bucketWidthNs;
  private long sampleTimeNs;
  private long replayTimeNs;
  private long sampledBytes;
  private long bytesPerSecond;
  private double growthBytesPerSecond;

  ReadRateLimit(HistoryContext context) {
    scheduler = context.scheduler();
    dynamicSettings = DynamicSettings.forBroker(context.settings(), context.view());
    // The view does not exist yet.
    readSettings(DynamicSettings.forBroker(context.settings(), () -> ClusterView.EMPTY));
    gauge = context.metrics().readRateLimit();
    sampleTimeNs = scheduler.getTimeNs() - IDLE_TIMEOUT_NS;
    replayTimeNs = sampleTimeNs;
  }

  private void readSettings(DynamicSettings settings) {
    maxBytesPerSecond = settings.getValue(HistorySettings.READ_BYTES_PER_SECOND);
    minBytesPerSecond =
        Math.min(maxBytesPerSecond, settings.getValue(HistorySettings.READ_MIN_BYTES_PER_SECOND));
    long widthNs =
        TimeUnit.MILLISECONDS.toNanos(settings.getValue(HistorySettings.READ_BACKOFF_LATENCY_MS))
            / BUCKET_COUNT;
    if (widthNs != bucketWidthNs) {
      double[] previousCounts = baselineCounts.clone();
      Arrays.fill(baselineCounts, 0);
      for (int index = 0; index <= BUCKET_COUNT; index++) {
        baselineCounts[Math.clamp(index * bucketWidthNs / widthNs, 0, BUCKET_COUNT)] +=
            previousCounts[index];
      }
      bucketWidthNs = widthNs;
    }
  }

  void recordProduceLatency(long latencyNs) {
    requestCounts.incrementAndGet(Math.clamp(latencyNs / bucketWidthNs, 0, BUCKET_COUNT));
  }

  /** Records that {@code sizeBytes} were appended to what one lagging consumer has to read. */
  void recordLagGrowth(long sizeBytes) {
    grownBytes.addAndGet(sizeBytes);
  }

  /** Returns the part of the lowest rate that is due to one of {@code readCount} waiting reads. */
  double computeShareBytesPerSecond(long ingestBytesPerSecond, int readCount) {
    return (double) minBytesPerSecond / readCount + CATCH_UP_FACTOR * (double) ingestBytesPerSecond;
  }

  Pacer createPacer() {
    return new Pacer();
  }

  /** Adjusts the rate to the latest latencies. Must be called about every second, or more often. */
  void updateRate(boolean hasView) {
    long timeNs = scheduler.getTimeNs();
    double elapsedNs = (double) (timeNs - sampleTimeNs);
    if (elapsedNs < SAMPLE_INTERVAL_NS) {
      return;
    }
    double[] counts = new double[BUCKET_COUNT + 1];
    Arrays.setAll(counts, index -> (double) requestCounts.getAndSet(index, 0));
    double requestCount = sumCounts(counts, 0);
    growthBytesPerSecond +=
        ((double) grownBytes.getAndSet(0) * 1e9 / elapsedNs - growthBytesPerSecond)
            * (1 - Math.exp(-elapsedNs / GROWTH_TIME_CONSTANT_NS));
    if (timeNs - replayTimeNs >= IDLE_TIMEOUT_NS) {
      double decay = Math.exp(-elapsedNs / BASELINE_TIME_CONSTANT_NS);
      Arrays.setAll(baselineCounts, index -> decay * baselineCounts[index] + counts[index]);
      bytesPerSecond = requestCount == 0 ? maxBytesPerSecond : minBytesPerSecond;
    } else {
      double delayedShare = sumCounts(counts, findFirstDelayedBucket()) / Math.max(1, requestCount);
      double factor = Math.max(0.5, 1 + GAIN * (MAX_DELAYED_SHARE - delayedShare));
      bytesPerSecond = (long) (factor * (double) bytesPerSecond);
    }
    if ((double) sampledBytes * 1e9 / elapsedNs > IDLE_RATE_SHARE * (double) minBytesPerSecond) {
      replayTimeNs = timeNs;
    }
    if (hasView) {
      readSettings(dynamicSettings);
    }
    long floorBytesPerSecond = minBytesPerSecond + (long) (CATCH_UP_FACTOR * growthBytesPerSecond);
    bytesPerSecond = Math.min(maxBytesPerSecond, Math.max(floorBytesPerSecond, bytesPerSecond));
    sampleTimeNs = timeNs;
    sampledBytes = 0;
    gauge.set((double) bytesPerSecond);
  }

  private int findFirstDelayedBucket() {
    double remainingCount = MAX_DELAYED_SHARE * sumCounts(baselineCounts, 0);
    int index = BUCKET_COUNT;
    while (index > 0 && baselineCounts[index] < remainingCount) {
      remainingCount -= baselineCounts[index--];
    }
    return (int) Math.min(BUCKET_COUNT, index + 1 + ALLOWED_DELAY_NS / bucketWidthNs);
  }

  private static double sumCounts(double[] counts, int startIndex) {
    return Arrays.stream(counts, startIndex, counts.length).sum();
  }

  /** Holds one stream of bytes to the rate. */
  final class Pacer {
    private long nextTimeNs = scheduler.getTimeNs();

    /** Returns the time until more bytes may pass, which is not positive if they may now. */
    long computeDelayNs() {
      return nextTimeNs - scheduler.getTimeNs();
    }

    void chargeBytes(long sizeBytes) {
      sampledBytes += sizeBytes;
      updateRate(/* hasView= */ true);
      long timeNs = scheduler.getTimeNs();
      nextTimeNs =
          timeNs
              - Math.min(BURST_NS, timeNs - nextTimeNs)
              + TimeUnit.SECONDS.toNanos(sizeBytes) / bytesPerSecond;
    }
  }
}
