package io.tidelog.tools.workload;

import io.tidelog.tools.checker.Anomaly;
import io.tidelog.tools.checker.ClientTrace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs actors, each on its own thread, until they are stopped together. One thread starts and stops
 * them.
 */
final class ActorGroup {
  /** The step of an actor that has nothing to close. */
  interface Step {
    void run() throws InterruptedException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(ActorGroup.class);
  private static final long ERROR_BACKOFF_MS = 500;

  private final ClientTrace trace;
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean stopped;

  ActorGroup(ClientTrace trace) {
    this.trace = trace;
  }

  void startActor(String name, Actor actor) {
    startLoop(name, actor::runStep, actor::close);
  }

  void startLoop(String name, Step step, Step finalStep) {
    threads.add(
        Thread.ofPlatform()
            .daemon()
            .name(name)
            .start(
                () -> {
                  try {
                    while (!stopped) {
                      runStep(name, step);
                    }
                    runStep(name, finalStep);
                  } catch (InterruptedException e) {
                    LOG.warn("{} was interrupted", name, e);
                  }
                }));
  }

  /** Runs {@code step} with a delay of {@code delayMs} before each run. */
  void startPeriodicTask(String name, long delayMs, Step step) {
    startLoop(
        name,
        () -> {
          Thread.sleep(delayMs);
          step.run();
        },
        () -> {});
  }

  void stopActors(Duration timeout) throws InterruptedException {
    stopped = true;
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    for (Thread thread : threads) {
      if (!thread.join(Duration.ofNanos(deadlineNs - System.nanoTime()))) {
        trace.addFailure(Anomaly.NO_PROGRESS, thread.getName() + " did not stop");
      }
    }
  }

  private void runStep(String name, Step step) throws InterruptedException {
    try {
      step.run();
    } catch (RuntimeException | LinkageError e) {
      LOG.warn("{} failed", name, e);
      trace.addFailure(Anomaly.CLIENT_ERROR, name + ": " + e);
      Thread.sleep(ERROR_BACKOFF_MS);
    }
  }
}
