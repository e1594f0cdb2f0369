package io.tidelog.broker.membership;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Measures how long a task waits for the slowest of some threads. Confined to one thread. */
final class TaskDelayProbe {
  /** Spans wal.stall.timeout.ms. */
  private static final long WINDOW_NS = TimeUnit.SECONDS.toNanos(2);

  private record Probe(long startTimeNs, CompletableFuture<Long> endTimeNs) {}

  private final Deque<Probe> probes = new ArrayDeque<>();

  /** {@code executors} must not be empty. */
  void sendProbe(Collection<Executor> executors) {
    long nowNs = System.nanoTime();
    while (!probes.isEmpty() && nowNs - probes.getFirst().startTimeNs() >= WINDOW_NS) {
      probes.removeFirst();
    }
    CompletableFuture<Long> endTimeNs = CompletableFuture.completedFuture(nowNs);
    for (Executor executor : executors) {
      endTimeNs =
          endTimeNs.thenCombine(
              CompletableFuture.supplyAsync(System::nanoTime, executor), Math::max);
    }
    probes.add(new Probe(nowNs, endTimeNs));
  }

  /** A task that has not run counts with its age. */
  int computeMeanDelayMs() {
    long nowNs = System.nanoTime();
    long totalNs = 0;
    for (Probe probe : probes) {
      totalNs += probe.endTimeNs().getNow(nowNs) - probe.startTimeNs();
    }
    return Math.clamp(
        TimeUnit.NANOSECONDS.toMillis(totalNs) / Math.max(1, probes.size()), 0, Integer.MAX_VALUE);
  }
}
