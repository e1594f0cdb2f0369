package io.tidelog.broker.reader;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.common.ManualScheduler;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReachabilityMonitorTest {
  @Test
  void namesATargetUntilItAnswersOrIsNoLongerNeeded() {
    var scheduler = new ManualScheduler();
    Map<String, CompletableFuture<?>> probes = new HashMap<>();
    probes.put("healthy", CompletableFuture.completedFuture(true));
    probes.put("refusing", CompletableFuture.failedFuture(new IOException("refused")));
    probes.put("silent", new CompletableFuture<>());
    var monitor = new ReachabilityMonitor(scheduler, () -> probes);
    monitor.scheduleProbes();

    scheduler.runFor(15_000);
    assertEquals(List.of(), monitor.listUnreachableTargets());
    scheduler.runFor(2000);
    assertEquals(List.of("refusing", "silent"), monitor.listUnreachableTargets());

    probes.remove("silent");
    probes.put("refusing", CompletableFuture.completedFuture(true));
    scheduler.runFor(2000);
    assertEquals(List.of(), monitor.listUnreachableTargets());
  }
}
