package io.tidelog.broker.membership;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.tidelog.metadata.model.WriteDelay;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WriteDelayProbeTest {
  private static final long NS_PER_MS = 1_000_000;

  private final List<CompletableFuture<Boolean>> commits = new ArrayList<>();
  private long timeMs;
  private long cpuTimeMs;
  private @Nullable Long cpuWaitNs;
  private final WriteDelayProbe probe =
      new WriteDelayProbe(
          () -> timeMs * NS_PER_MS,
          () -> {
            commits.add(new CompletableFuture<>());
            return commits.getLast();
          },
          () -> cpuWaitNs,
          () -> cpuTimeMs * NS_PER_MS);

  @Test
  void reportsTheAgeOfAPendingCommitAndThenItsDuration() {
    assertNull(measureAt(0));
    assertEquals(new WriteDelay(200, null, 0), measureAt(200));
    assertEquals(new WriteDelay(400, null, 0), measureAt(400));

    timeMs = 500;
    commits.getFirst().complete(true);
    assertEquals(new WriteDelay(500, null, 0), measureAt(600));

    timeMs = 610;
    commits.forEach(commit -> commit.complete(true));
    assertEquals(new WriteDelay(10, null, 0), measureAt(800));
  }

  @Test
  void reportsTheCpuTimesSinceThePreviousHeartbeat() {
    cpuWaitNs = 5_000 * NS_PER_MS;
    cpuTimeMs = 1_000;
    assertNull(measureAt(0));
    commits.getFirst().complete(true);
    cpuWaitNs = 5_180 * NS_PER_MS;
    cpuTimeMs = 1_020;

    assertEquals(new WriteDelay(0, 90, 10), measureAt(200));
  }

  @Test
  void reportsNoDelayForTheTimeWithoutTraffic() {
    assertNull(measureAt(0));
    probe.discardProbes();

    assertNull(measureAt(60_000));
  }

  private @Nullable WriteDelay measureAt(long newTimeMs) {
    timeMs = newTimeMs;
    return probe.measureDelay();
  }
}
