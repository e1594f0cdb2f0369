package io.tidelog.broker.limits;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class FairExecutorTest {
  @AutoClose private final FairExecutor executor = new FairExecutor("test", 2, 100, 100);
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  @Test
  void servesOtherTenantsAndReportsStallWhileOneTaskDoesNotReturn() throws Exception {
    var release = new CompletableFuture<Void>();
    for (int count = 0; count < 3; count++) {
      executor.submitContinuation(
          "slow",
          () -> {
            events.add("slow");
            release.join();
          });
    }
    assertEquals("slow", events.take());
    assertTrue(submitEvent("other", 0));
    assertEquals("other", events.take());
    assertTrue(executor.isStalled(System.nanoTime() + TimeUnit.SECONDS.toNanos(16)));
    release.complete(null);
  }

  @Test
  void delaysOnlyNewTasksOfTenantThatHoldsItsShare() throws Exception {
    executor.addUsage("full", 10_000);
    assertTrue(submitEvent("full", 0));
    assertTrue(submitEvent("other", 0));
    assertEquals("other", events.take());
    executor.submitContinuation("full", () -> events.add("continuation"));
    assertEquals("continuation", events.take());
    executor.addUsage("full", -10_000);
    assertEquals("full", events.take());
  }

  @Test
  void resumesAllTenantsWhenTotalMemoryIsReleased() throws Exception {
    executor.addUsage("first", 100);
    executor.addUsage("second", 100);
    assertTrue(submitEvent("third", 0));
    assertTrue(executor.isBlockingTasks("first"));
    executor.addUsage("first", -100);
    assertEquals("third", events.take());
  }

  @Test
  void refusesTasksBeyondQueueShareUntilOneIsCancelled() {
    executor.addUsage("full", 100);
    Runnable task = () -> events.add("cancelled");
    assertTrue(executor.trySubmitTask("full", 100, task));
    assertFalse(submitEvent("full", 1));
    assertTrue(submitEvent("other", 1));
    assertTrue(executor.cancelTask("full", task));
    assertTrue(submitEvent("full", 1));
  }

  private boolean submitEvent(String tenant, int sizeBytes) {
    return executor.trySubmitTask(tenant, sizeBytes, () -> events.add(tenant));
  }
}
