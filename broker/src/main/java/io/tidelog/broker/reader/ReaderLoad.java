package io.tidelog.broker.reader;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Measures how busy a reader is, over whole intervals. Confined to one thread. */
final class ReaderLoad {
  private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

  private final LongSupplier getSentBytes;
  private final LongSupplier getCpuTimeNs;
  private final long capacityBytesPerSecond;
  private final int coreCount;
  private long sampleTimeNs;
  private long sentBytes;
  private long cpuTimeNs;
  private volatile long bytesPerSecond;
  private volatile int loadPercent;

  ReaderLoad(
      LongSupplier getSentBytes,
      LongSupplier getCpuTimeNs,
      long capacityBytesPerSecond,
      int coreCount,
      long nowNs) {
    this.getSentBytes = getSentBytes;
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
    bytesPerSecond = Math.round((double) (newSentBytes - sentBytes) * 1e9 / (double) elapsedNs);
    // A reader that only starts, and compiles its code, must not ask for another one.
    long cpuPercent =
        bytesPerSecond == 0 ? 0 : 100 * (newCpuTimeNs - cpuTimeNs) / elapsedNs / coreCount;
    loadPercent = (int) Math.max(cpuPercent, 100 * bytesPerSecond / capacityBytesPerSecond);
    sampleTimeNs = nowNs;
    sentBytes = newSentBytes;
    cpuTimeNs = newCpuTimeNs;
  }

  /** Thread-safe. */
  long getBytesPerSecond() {
    return bytesPerSecond;
  }

  /** Thread-safe. */
  int getLoadPercent() {
    return loadPercent;
  }
}
