package io.tidelog.history.read;

import io.prometheus.metrics.core.metrics.Gauge;
import io.tidelog.common.Scheduler;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.context.HistorySettings;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The rate at which a broker reads data for consumers. It falls multiplicatively while producers
 * are delayed and rises additively while they are not, so a replay takes only what they leave.
 * {@link #recordProduceLatency} is thread-safe; the rest is confined to the scheduler.
 */
final class ReadRateLimit {
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Reads after a longer pause start at the minimum rate if the broker has producers. */
  private static final long IDLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private static final double MAX_DELAYED_SHARE = 0.01;
  private static final int INCREASE_STEP_COUNT = 100;

  private static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Scheduler scheduler;
  private final long maxBytesPerSecond;
  private final long minBytesPerSecond;
  private final long maxLatencyNs;
  private final Gauge gauge;
  private final AtomicLong requestCount = new AtomicLong();
  private final AtomicLong delayedCount = new AtomicLong();
  private long sampleTimeNs;
  private long bytesPerSecond;

  ReadRateLimit(HistoryContext context) {
    maxBytesPerSecond = context.settings().getValue(HistorySettings.READ_BYTES_PER_SECOND);
    minBytesPerSecond =
        Math.min(
            maxBytesPerSecond,
            context.settings().getValue(HistorySettings.READ_MIN_BYTES_PER_SECOND));
    maxLatencyNs =
        TimeUnit.MILLISECONDS.toNanos(
            context.settings().getValue(HistorySettings.READ_BACKOFF_LATENCY_MS));
    scheduler = context.scheduler();
    gauge = context.metrics().readRateLimit();
    sampleTimeNs = context.scheduler().getTimeNs() - IDLE_TIMEOUT_NS;
  }

  void recordProduceLatency(long latencyNs) {
    requestCount.incrementAndGet();
    if (latencyNs > maxLatencyNs) {
      delayedCount.incrementAndGet();
    }
  }

  Pacer createPacer() {
    return new Pacer();
  }

  /** Holds one stream of bytes to the rate. */
  final class Pacer {
    private long nextTimeNs = scheduler.getTimeNs();

    /** Returns the time until more bytes may pass, which is not positive if they may now. */
    long computeDelayNs() {
      return nextTimeNs - scheduler.getTimeNs();
    }

    void chargeBytes(long sizeBytes) {
      long timeNs = scheduler.getTimeNs();
      nextTimeNs =
          timeNs
              - Math.min(BURST_NS, timeNs - nextTimeNs)
              + TimeUnit.SECONDS.toNanos(sizeBytes) / getBytesPerSecond(timeNs);
    }
  }

  private long getBytesPerSecond(long timeNs) {
    long elapsedNs = timeNs - sampleTimeNs;
    if (elapsedNs >= SAMPLE_INTERVAL_NS) {
      sampleTimeNs = timeNs;
      bytesPerSecond =
          Math.clamp(
              computeNextRate(elapsedNs, requestCount.getAndSet(0), delayedCount.getAndSet(0)),
              minBytesPerSecond,
              maxBytesPerSecond);
      gauge.set((double) bytesPerSecond);
    }
    return bytesPerSecond;
  }

  private long computeNextRate(long elapsedNs, long sampledCount, long sampledDelayedCount) {
    if (elapsedNs >= IDLE_TIMEOUT_NS) {
      return sampledCount == 0 ? maxBytesPerSecond : minBytesPerSecond;
    }
    return (double) sampledDelayedCount > MAX_DELAYED_SHARE * (double) sampledCount
        ? bytesPerSecond / 2
        : bytesPerSecond + maxBytesPerSecond / INCREASE_STEP_COUNT;
  }
}
