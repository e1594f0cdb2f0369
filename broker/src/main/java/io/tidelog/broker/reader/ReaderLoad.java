package io.tidelog.broker.reader;

import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Measures how busy a reader is, over whole intervals. Confined to one thread. */
final class ReaderLoad {
  private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

  private static final int MAX_REPORTED_PARTITION_COUNT = 16;

  private final LongSupplier getSentBytes;
  private final Supplier<Map<Long, Long>> takeTailBytes;
  private final LongSupplier getCpuTimeNs;
  private final long capacityBytesPerSecond;
  private final int coreCount;
  private long sampleTimeNs;
  private long sentBytes;
  private long cpuTimeNs;
  private Map<Long, Long> tailRatesByPartitionId = Map.of();
  private volatile int loadPercent;

  ReaderLoad(
      LongSupplier getSentBytes,
      Supplier<Map<Long, Long>> takeTailBytes,
      LongSupplier getCpuTimeNs,
      long capacityBytesPerSecond,
      int coreCount,
      long nowNs) {
    this.getSentBytes = getSentBytes;
    this.takeTailBytes = takeTailBytes;
    this.getCpuTimeNs = getCpuTimeNs;
    this.capacityBytesPerSecond = capacityBytesPerSecond;
    this.coreCount = coreCount;
    sampleTimeNs = nowNs;
    cpuTimeNs = getCpuTimeNs.getAsLong();
  }

  /** Takes a sample if an interval has ended. */
  void updateLoad(long nowNs) {
    long elapsedNs = nowNs - sampleTimeNs;
    if (elapsedNs < INTERVAL_NS) {
      return;
    }
    long newSentBytes = getSentBytes.getAsLong();
    long newCpuTimeNs = getCpuTimeNs.getAsLong();
    long bytesPerSecond = computeRate(newSentBytes - sentBytes, elapsedNs);
    tailRatesByPartitionId =
        takeTailBytes.get().entrySet().stream()
            .sorted(Map.Entry.<Long, Long>comparingByValue().reversed())
            .limit(MAX_REPORTED_PARTITION_COUNT)
            .collect(
                Collectors.toMap(
                    Map.Entry::getKey, entry -> computeRate(entry.getValue(), elapsedNs)));
    // A reader that only starts, and compiles its code, must not ask for another one.
    long cpuPercent =
        bytesPerSecond == 0 ? 0 : 100 * (newCpuTimeNs - cpuTimeNs) / elapsedNs / coreCount;
    loadPercent = (int) Math.max(cpuPercent, 100 * bytesPerSecond / capacityBytesPerSecond);
    sampleTimeNs = nowNs;
    sentBytes = newSentBytes;
    cpuTimeNs = newCpuTimeNs;
  }

  Map<Long, Long> getTailRates() {
    return tailRatesByPartitionId;
  }

  /** Thread-safe. */
  int getLoadPercent() {
    return loadPercent;
  }

  private static long computeRate(long sizeBytes, long elapsedNs) {
    return Math.round((double) sizeBytes * 1e9 / (double) elapsedNs);
  }
}
