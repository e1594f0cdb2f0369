package io.tidelog.simulation;

import io.tidelog.common.ManualScheduler;
import io.tidelog.common.Scheduler;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.agrona.LangUtil;

/** The scheduler of one process, which can be paused or killed and whose clock can jump. */
final class SimulatedProcess implements Scheduler {
  private final String nodeName;
  private final ManualScheduler scheduler;
  private final Trace trace;
  private final List<Task> heldTasks = new ArrayList<>();
  private final List<CompletableFuture<?>> incomingCalls = new ArrayList<>();
  private Runnable invariantCheck = () -> {};
  private String expectedFailureMessage;
  private Runnable haltProcess;
  private long wallTimeOffsetMs;
  private boolean paused;
  private boolean killed;
  private boolean poweredOff;

  SimulatedProcess(String nodeName, ManualScheduler scheduler, Trace trace) {
    this.nodeName = nodeName;
    this.scheduler = scheduler;
    this.trace = trace;
  }

  String getNodeName() {
    return nodeName;
  }

  /** Sets what runs after each task. */
  void setInvariantCheck(Runnable check) {
    invariantCheck = check;
  }

  /** Makes a task that fails with this root cause halt the process, as a real scheduler does. */
  void expectFailure(String message, Runnable onHalt) {
    expectedFailureMessage = message;
    haltProcess = onHalt;
  }

  void setWallTimeOffsetMs(long offsetMs) {
    wallTimeOffsetMs = offsetMs;
  }

  void setPaused(boolean newPaused) {
    paused = newPaused;
    List<Task> tasks = List.copyOf(heldTasks);
    heldTasks.clear();
    tasks.forEach(scheduler::execute);
  }

  /** Stops all tasks. After a power loss, callers notice only through their timeouts. */
  void killProcess(boolean powerLoss) {
    killed = true;
    poweredOff = powerLoss;
    heldTasks.clear();
    if (!powerLoss) {
      resetConnections();
    }
  }

  boolean isKilled() {
    return killed;
  }

  boolean refusesConnections() {
    return killed && !poweredOff;
  }

  List<CompletableFuture<?>> getIncomingCalls() {
    return incomingCalls;
  }

  void resetConnections() {
    List.copyOf(incomingCalls)
        .forEach(call -> call.completeExceptionally(new IOException("Connection reset")));
    incomingCalls.clear();
  }

  /**
   * Returns a proxy whose futures complete in tasks of this process, so that their continuations
   * stop with it.
   */
  <T> T bindService(Class<T> type, Object service) {
    return bindService(type, service, (_, _) -> {});
  }

  /** {@code onCall} receives the name and the arguments of each call. */
  <T> T bindService(Class<T> type, Object service, BiConsumer<String, Object[]> onCall) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              onCall.accept(method.getName(), arguments);
              Object result = method.invoke(service, arguments);
              return result instanceof CompletableFuture<?> future ? bindFuture(future) : result;
            }));
  }

  <T> CompletableFuture<T> bindFuture(CompletableFuture<T> future) {
    var bound = new CompletableFuture<T>();
    onCompletion(future, bound::complete, bound::completeExceptionally);
    return bound;
  }

  @Override
  public long getTimeNs() {
    return scheduler.getTimeNs();
  }

  @Override
  public long getWallTimeMs() {
    return scheduler.getWallTimeMs() + wallTimeOffsetMs;
  }

  @Override
  public void execute(Runnable action) {
    scheduler.execute(new Task(action));
  }

  @Override
  public Timer scheduleNs(long delayNs, Runnable action) {
    var task = new Task(action);
    Timer timer = scheduler.scheduleNs(delayNs, task);
    return () -> {
      task.cancelled = true;
      timer.cancelTask();
    };
  }

  @Override
  public void runOrHalt(Runnable action) {
    if (killed) {
      // The rest of the task in which the process halted must not reach the volume.
      throw new CancellationException(nodeName + " has halted");
    }
    try {
      action.run();
    } catch (RuntimeException | OutOfMemoryError e) {
      haltAfter(e);
      throw e;
    }
  }

  private void haltAfter(Throwable failure) {
    if (killed) {
      return;
    }
    if (haltProcess == null
        || Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
            .noneMatch(cause -> expectedFailureMessage.equals(cause.getMessage()))) {
      scheduler.execute(() -> LangUtil.rethrowUnchecked(failure));
      LangUtil.rethrowUnchecked(failure);
    }
    haltProcess.run();
  }

  private final class Task implements Runnable {
    final Runnable action;
    boolean cancelled;

    Task(Runnable action) {
      this.action = action;
    }

    @Override
    public void run() {
      if (killed || cancelled) {
        return;
      }
      if (paused) {
        heldTasks.add(this);
        return;
      }
      trace.beginEvent(nodeName);
      try {
        action.run();
      } catch (RuntimeException | OutOfMemoryError e) {
        haltAfter(e);
      }
      invariantCheck.run();
      trace.endEvent();
    }
  }
}
