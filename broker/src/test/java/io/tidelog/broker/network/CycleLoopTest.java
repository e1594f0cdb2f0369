package io.tidelog.broker.network;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.CycleStage;
import io.tidelog.common.Scheduler;
import io.tidelog.common.Step;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.Transport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CycleLoopTest {
  private final Settings settings = new Settings(Map.of("network.threads", "2"));
  private final NetworkLoops loops =
      new NetworkLoops(settings, new Pacer(settings, System.nanoTime()));

  /** This loop has no timer that could hide a missed wake-up. */
  private final Scheduler scheduler = loops.getLoops().get(1).getScheduler();

  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  @AfterEach
  void closeLoops() {
    Transport.closeGroup(loops);
  }

  @Test
  void runsEachRequestedStepOnceInTheOrderOfTheStages() throws InterruptedException {
    Step fetch = createStep(CycleStage.FETCH, "fetch");
    Step commit = createStep(CycleStage.COMMIT, "commit");
    Step firstSubmit = createStep(CycleStage.SUBMIT, "first submit");
    Step secondSubmit = createStep(CycleStage.SUBMIT, "second submit");

    scheduler.execute(
        () -> List.of(fetch, commit, firstSubmit, secondSubmit, commit).forEach(Step::requestRun));

    for (String expected : List.of("first submit", "second submit", "commit", "fetch")) {
      assertEquals(expected, events.take());
    }
    scheduler.execute(() -> events.add("end"));
    assertEquals("end", events.take());
  }

  @Test
  void wakesUpForEveryRequestOfAnotherThread() throws InterruptedException {
    var runs = new Semaphore(0);
    Step step = scheduler.createStep(CycleStage.APPEND, runs::release);

    for (int index = 0; index < 20_000; index++) {
      if (index % 2 == 0) {
        step.requestRun();
      } else {
        step.requestRunWithinCycle();
      }
      runs.acquire();
    }

    assertEquals(0, runs.availablePermits());
  }

  @Test
  void runsAStepAtTheEarliestRequestedTime() throws InterruptedException {
    Step step = createStep(CycleStage.COMMIT, "commit");
    long earliestNs = scheduler.getTimeNs() + TimeUnit.MILLISECONDS.toNanos(20);

    scheduler.execute(
        () -> {
          step.requestRunAt(earliestNs + TimeUnit.HOURS.toNanos(1));
          step.requestRunAt(earliestNs);
          step.requestRunAt(earliestNs + TimeUnit.HOURS.toNanos(2));
        });

    assertEquals("commit", events.take());
    assertTrue(scheduler.getTimeNs() - earliestNs >= 0);
  }

  @Test
  void runsTasksWhileAStepKeepsRequestingItself() throws InterruptedException {
    var steps = new Step[1];
    steps[0] = scheduler.createStep(CycleStage.SUBMIT, () -> steps[0].requestRun());
    steps[0].requestRun();

    scheduler.scheduleMs(5, () -> events.add("timer"));

    assertEquals("timer", events.take());
  }

  @Test
  void countsTheTimeInWhichItsWorkGetsNoCore() throws InterruptedException {
    var loop = (CycleLoop) loops.getLoops().get(1).getEventLoop();
    Step next = createStep(CycleStage.SUBMIT, "next round");

    scheduler
        .createStep(
            CycleStage.FETCH,
            () -> {
              assertDoesNotThrow(() -> Thread.sleep(50));
              next.requestRun();
            })
        .requestRun();

    assertEquals("next round", events.take());
    assertTrue(loop.getBusyNs() >= TimeUnit.MILLISECONDS.toNanos(50));
  }

  private Step createStep(CycleStage stage, String name) {
    return scheduler.createStep(stage, () -> events.add(name));
  }
}
