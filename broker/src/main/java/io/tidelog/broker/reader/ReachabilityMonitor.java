package io.tidelog.broker.reader;

import io.tidelog.common.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Finds the brokers and object store endpoints that do not answer a reader. It counts probes and
 * not time, so a pause of the reader blames none. Confined to its scheduler.
 */
final class ReachabilityMonitor {
  private static final long INTERVAL_MS = 2000;

  /** A failed broker has been fenced long before this many intervals. */
  private static final int MAX_UNANSWERED_COUNT = 7;

  private final Scheduler scheduler;
  private final Supplier<Map<String, CompletableFuture<?>>> sendProbes;
  private final Map<String, Integer> unansweredCountsByTarget = new TreeMap<>();

  /** {@code sendProbes} returns a request to each target, by the target's description. */
  ReachabilityMonitor(Scheduler scheduler, Supplier<Map<String, CompletableFuture<?>>> sendProbes) {
    this.scheduler = scheduler;
    this.sendProbes = sendProbes;
  }

  void scheduleProbes() {
    scheduler.scheduleMs(INTERVAL_MS, this::probeTargets);
  }

  List<String> listUnreachableTargets() {
    return unansweredCountsByTarget.entrySet().stream()
        .filter(entry -> entry.getValue() > MAX_UNANSWERED_COUNT)
        .map(Map.Entry::getKey)
        .toList();
  }

  private void probeTargets() {
    scheduleProbes();
    Map<String, CompletableFuture<?>> probes = sendProbes.get();
    unansweredCountsByTarget.keySet().retainAll(probes.keySet());
    probes.forEach(
        (target, probe) -> {
          unansweredCountsByTarget.merge(target, 1, Integer::sum);
          scheduler.onCompletion(probe, _ -> unansweredCountsByTarget.remove(target), _ -> {});
        });
  }
}
