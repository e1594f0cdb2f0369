package io.tidelog.controller;

import io.tidelog.common.Scheduler;
import java.util.ArrayDeque;

/**
 * Runs tasks one at a time behind the scheduler's other work. A heartbeat, a command or a timer
 * thus waits for one of them at most, however many are queued. Confined to the scheduler.
 */
final class DeferredTasks {
  private final Scheduler scheduler;

  // Each task answers an RPC, so the server's limit on unanswered requests bounds the sizes.
  private final ArrayDeque<Runnable> urgentTasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private boolean scheduled;

  DeferredTasks(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Adds a task that precedes those of {@link #addTask}. */
  void addUrgentTask(Runnable task) {
    urgentTasks.add(task);
    scheduleNextTask();
  }

  void addTask(Runnable task) {
    tasks.add(task);
    scheduleNextTask();
  }

  private void scheduleNextTask() {
    if (!scheduled && !(urgentTasks.isEmpty() && tasks.isEmpty())) {
      scheduled = true;
      // An event loop runs a chain of execute calls before any timer that becomes due meanwhile.
      scheduler.scheduleNs(0, this::runNextTask);
    }
  }

  private void runNextTask() {
    (urgentTasks.isEmpty() ? tasks : urgentTasks).remove().run();
    scheduled = false;
    scheduleNextTask();
  }
}
