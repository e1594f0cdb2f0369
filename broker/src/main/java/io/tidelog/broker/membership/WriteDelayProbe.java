package io.tidelog.broker.membership;

import io.tidelog.metadata.model.WriteDelay;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Measures the {@link WriteDelay} of each heartbeat. Confined to the heartbeats' scheduler. */
final class WriteDelayProbe {
  /** While this many probes are pending, a further one would add no information. */
  private static final int MAX_PENDING_COUNT = 16;

  private record Probe(long startTimeNs, CompletableFuture<Long> endTimeNs) {}

  private final LongSupplier clockNs;
  private final Supplier<CompletableFuture<?>> awaitPendingCommits;
  private final Supplier<@Nullable Long> readCpuWaitNs;
  private final LongSupplier readCpuTimePerCoreNs;
  private final Deque<Probe> probes = new ArrayDeque<>();
  private long sampleTimeNs;
  private long cpuTimePerCoreNs;
  private @Nullable Long cpuWaitNs;

  /** The readers return cumulative times, and {@code readCpuWaitNs} null if that is unknown. */
  WriteDelayProbe(
      LongSupplier clockNs,
      Supplier<CompletableFuture<?>> awaitPendingCommits,
      Supplier<@Nullable Long> readCpuWaitNs,
      LongSupplier readCpuTimePerCoreNs) {
    this.readCpuTimePerCoreNs = readCpuTimePerCoreNs;
    this.clockNs = clockNs;
    this.awaitPendingCommits = awaitPendingCommits;
    this.readCpuWaitNs = readCpuWaitNs;
  }

  /** Returns a reader of the time that the thread of {@code executor} has spent in a run queue. */
  static Supplier<@Nullable Long> createCpuWaitReader(Executor executor) {
    CompletableFuture<Path> statisticsFile = new CompletableFuture<>();
    executor.execute(
        () -> {
          try {
            statisticsFile.complete(Path.of("/proc/thread-self/schedstat").toRealPath());
          } catch (IOException e) {
            statisticsFile.completeExceptionally(e);
          }
        });
    return () -> {
      if (statisticsFile.state() != CompletableFuture.State.SUCCESS) {
        return null;
      }
      try {
        // See Documentation/scheduler/sched-stats.rst of Linux.
        return Long.parseLong(Files.readString(statisticsFile.resultNow()).split(" ", 3)[1]);
      } catch (IOException e) {
        return null;
      }
    };
  }

  /** Returns the result of the earlier probes, or null without any, and sends the next one. */
  @Nullable WriteDelay measureDelay() {
    long nowNs = clockNs.getAsLong();
    Long waitNs = readCpuWaitNs.get();
    long timePerCoreNs = readCpuTimePerCoreNs.getAsLong();
    WriteDelay delay = null;
    if (!probes.isEmpty()) {
      delay =
          new WriteDelay(
              takeDelayMs(nowNs),
              waitNs == null || cpuWaitNs == null
                  ? null
                  : computePercent(waitNs - cpuWaitNs, nowNs),
              computePercent(timePerCoreNs - cpuTimePerCoreNs, nowNs));
    }
    sampleTimeNs = nowNs;
    cpuWaitNs = waitNs;
    cpuTimePerCoreNs = timePerCoreNs;
    if (probes.size() < MAX_PENDING_COUNT) {
      probes.add(new Probe(nowNs, awaitPendingCommits.get().thenApply(_ -> clockNs.getAsLong())));
    }
    return delay;
  }

  /** Must be called instead of {@link #measureDelay} while the broker has no Produce traffic. */
  void discardProbes() {
    probes.clear();
  }

  private int computePercent(long durationNs, long nowNs) {
    return Math.clamp(100 * durationNs / Math.max(1, nowNs - sampleTimeNs), 0, Integer.MAX_VALUE);
  }

  /** Returns the duration of the last completed probe, or the age of a pending one if higher. */
  private int takeDelayMs(long nowNs) {
    long delayNs = 0;
    while (!probes.isEmpty() && probes.getFirst().endTimeNs().isDone()) {
      Probe probe = probes.removeFirst();
      delayNs = probe.endTimeNs().join() - probe.startTimeNs();
    }
    if (!probes.isEmpty()) {
      delayNs = Math.max(delayNs, nowNs - probes.getFirst().startTimeNs());
    }
    return Math.clamp(TimeUnit.NANOSECONDS.toMillis(delayNs), 0, Integer.MAX_VALUE);
  }
}
