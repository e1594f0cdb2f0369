package io.tidelog.broker.network;

import io.tidelog.common.CycleStage;
import io.tidelog.common.Step;
import io.tidelog.rpc.EventLoopScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The requested {@link Step}s of one loop, as a lock-free list for each stage. A step that is not
 * requested has no reference here. Confined to the loop, except where a method says otherwise.
 */
final class StepQueues {
  /** The loop that runs the steps. Thread-safe. */
  interface Owner {
    /** Ends the loop's sleep. */
    void wakeUp();

    /** Returns whether the loop examines its steps again within a cycle, without a wake-up. */
    boolean isPaced();
  }

  private static final AtomicIntegerFieldUpdater<QueuedStep> QUEUED =
      AtomicIntegerFieldUpdater.newUpdater(QueuedStep.class, "queued");

  private static final int STAGE_COUNT = CycleStage.values().length;

  private final Owner owner;
  private final AtomicReferenceArray<@Nullable QueuedStep> newestSteps =
      new AtomicReferenceArray<>(STAGE_COUNT);

  /** A loop has only a few steps, so a scan is faster than a heap. */
  private final List<QueuedStep> timedSteps = new ArrayList<>();

  StepQueues(Owner owner) {
    this.owner = owner;
  }

  /** Thread-safe. */
  @SuppressWarnings("EnumOrdinal") // The order of the stages is their definition.
  Step createStep(CycleStage stage, Runnable action) {
    return new QueuedStep(stage.ordinal(), action);
  }

  boolean hasRequestedSteps() {
    for (int stageIndex = 0; stageIndex < STAGE_COUNT; stageIndex++) {
      if (newestSteps.get(stageIndex) != null) {
        return true;
      }
    }
    return false;
  }

  /** Returns the time until the first requested time, at most {@code maxDelayNs}. */
  long getDelayNs(long nowNs, long maxDelayNs) {
    long delayNs = maxDelayNs;
    for (int index = 0; index < timedSteps.size(); index++) {
      delayNs = Math.min(delayNs, timedSteps.get(index).timeNs - nowNs);
    }
    return delayNs;
  }

  void queueDueSteps(long nowNs) {
    for (int index = 0; index < timedSteps.size(); index++) {
      QueuedStep step = timedSteps.get(index);
      if (nowNs - step.timeNs >= 0) {
        step.addToQueue();
      }
    }
  }

  /** Runs the steps of these stages, each in the order of its requests. */
  @SuppressWarnings("EnumOrdinal") // The order of the stages is their definition.
  void runStages(CycleStage firstStage, CycleStage lastStage) {
    for (int stageIndex = firstStage.ordinal(); stageIndex <= lastStage.ordinal(); stageIndex++) {
      QueuedStep step = newestSteps.get(stageIndex) == null ? null : takeSteps(stageIndex);
      while (step != null) {
        QueuedStep next = step.next;
        step.runAction();
        step = next;
      }
    }
  }

  /** Empties a stage's list, and returns it from its oldest step. */
  private @Nullable QueuedStep takeSteps(int stageIndex) {
    QueuedStep oldest = null;
    for (QueuedStep step = newestSteps.getAndSet(stageIndex, null); step != null; ) {
      QueuedStep older = step.next;
      step.next = oldest;
      oldest = step;
      step = older;
    }
    return oldest;
  }

  private final class QueuedStep implements Step {
    private final int stageIndex;
    private final Runnable action;
    volatile int queued;
    @Nullable QueuedStep next;
    private boolean timed;
    long timeNs;

    QueuedStep(int stageIndex, Runnable action) {
      this.stageIndex = stageIndex;
      this.action = action;
    }

    @Override
    public void requestRun() {
      addToQueue();
      owner.wakeUp();
    }

    @Override
    public void requestRunWithinCycle() {
      addToQueue();
      if (!owner.isPaced()) {
        owner.wakeUp();
      }
    }

    @Override
    public void requestRunAt(long requestedTimeNs) {
      if (!timed) {
        timed = true;
        timeNs = requestedTimeNs;
        timedSteps.add(this);
      } else if (requestedTimeNs - timeNs < 0) {
        timeNs = requestedTimeNs;
      }
    }

    /** The exchange also publishes the caller's writes to a run that is already queued. */
    void addToQueue() {
      if (QUEUED.getAndSet(this, 1) == 0) {
        do {
          next = newestSteps.get(stageIndex);
        } while (!newestSteps.compareAndSet(stageIndex, next, this));
      }
    }

    void runAction() {
      if (timed) {
        timed = false;
        timedSteps.remove(this);
      }
      next = null;
      var _ = QUEUED.getAndSet(this, 0);
      try {
        action.run();
      } catch (RuntimeException | Error e) {
        EventLoopScheduler.haltProcess(e);
      }
    }
  }
}
