package io.tidelog.broker.membership;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Measures how long a task waits for the slowest of some threads. Confined to one thread. */
final class TaskDelayProbe {
  static final long INTERVAL_MS = 100;

  /** Spans wal.stall.timeout.ms. */
  private static final int WINDOW_PROBE_COUNT = 20;

  private record Probe(long startTimeNs, CompletableFuture<Long> endTimeNs) {}

  private final Deque<Probe> probes = new ArrayDeque<>();

  /** Must be called every {@link #INTERVAL_MS}. */
  void sendProbe(Stream<Executor> executors) {
    if (probes.size() == WINDOW_PROBE_COUNT) {
      probes.removeFirst();
    }
    probes.add(
        new Probe(
            System.nanoTime(),
            executors
                .map(executor -> CompletableFuture.supplyAsync(System::nanoTime, executor))
                .reduce((first, second) -> first.thenCombine(second, Math::max))
                .orElseThrow()));
  }

  /** A task that has not run counts with its age. */
  int computeMeanDelayMs() {
    long nowNs = System.nanoTime();
    long totalNs =
        probes.stream()
            .mapToLong(probe -> probe.endTimeNs().getNow(nowNs) - probe.startTimeNs())
            .sum();
    return Math.clamp(
        TimeUnit.NANOSECONDS.toMillis(totalNs) / Math.max(1, probes.size()), 0, Integer.MAX_VALUE);
  }
}
