package io.tidelog.broker.network;

import io.netty.channel.IoHandlerContext;
import io.netty.channel.SingleThreadIoEventLoop;
import io.tidelog.common.CycleStage;
import io.tidelog.common.Scheduler;
import io.tidelog.common.Step;
import io.tidelog.rpc.EventLoopScheduler;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A network thread. In each round it polls its sockets, runs the requested steps in the order of
 * {@link CycleStage}, and sleeps. It reads its clients only at the times of the {@link Pacer}; in
 * between, only volumes, steps, tasks and timers wake it. It is also a Netty event loop, for all
 * that is not in every request. Confined to the thread, except where a method says otherwise.
 */
final class CycleLoop extends SingleThreadIoEventLoop implements StepQueues.Owner {
  private static final long NO_TIMEOUT = Long.MAX_VALUE;

  /** How often a loop that always has work polls its volumes. */
  private static final long BUSY_POLL_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(200);

  /** Tasks get this long in a round, or as long as the rest of the round has taken. */
  private static final long MIN_TASK_TIME_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private final Pacer pacer;
  private final SocketPoller poller = (SocketPoller) ioHandler();
  private final StepQueues steps = new StepQueues(this);
  private final PollTimes pollTimes = new PollTimes();
  private final PollContext context = new PollContext();

  /** Whether the last poll of the clients found any of them active. */
  private boolean clientsActive;

  private long clientPollNs;
  private long volumePollNs;
  private volatile boolean paced;
  private volatile long busyNs;
  private volatile @Nullable Step busyListener;
  private long reportedBusyNs;

  CycleLoop(Executor executor, Pacer pacer) {
    super(null, executor, SocketPoller::new);
    this.pacer = pacer;
  }

  /** Thread-safe. */
  Scheduler createScheduler() {
    return new EventLoopScheduler(this, new Object()) {
      @Override
      public Step createStep(CycleStage stage, Runnable action) {
        return steps.createStep(stage, action);
      }
    };
  }

  /** Requests {@code listener} after each {@link LoopBalancer#BUSY_REPORT_NS}. Thread-safe. */
  void setBusyListener(Step listener) {
    busyListener = listener;
  }

  PollTimes getPollTimes() {
    return pollTimes;
  }

  /**
   * Returns how long the loop has had work. Unlike its CPU time, that includes the time for which
   * other threads or the hypervisor had its core. Thread-safe.
   */
  long getBusyNs() {
    return busyNs;
  }

  @Override
  public void wakeUp() {
    poller.wakeup();
  }

  @Override
  public boolean isPaced() {
    return paced;
  }

  @Override
  protected void run() {
    do {
      runRound();
      if (isShuttingDown()) {
        poller.prepareToDestroy();
      }
    } while (!confirmShutdown());
    poller.prepareToDestroy();
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only this thread writes busyNs.
  private void runRound() {
    context.activeNs = 0;
    long startNs = pollSockets();
    steps.queueDueSteps(System.nanoTime());
    steps.runStages(CycleStage.SUBMIT, CycleStage.ACKNOWLEDGE);
    if (hasTasks() || hasScheduledTasks()) {
      var _ =
          runAllTasks(Math.max(MIN_TASK_TIME_NS, System.nanoTime() - startNs + context.activeNs));
      steps.runStages(CycleStage.SUBMIT, CycleStage.ACKNOWLEDGE);
    }
    steps.runStages(CycleStage.FETCH, CycleStage.FETCH);
    busyNs += System.nanoTime() - startNs + context.activeNs;
    Step listener = busyListener;
    if (busyNs - reportedBusyNs >= LoopBalancer.BUSY_REPORT_NS && listener != null) {
      reportedBusyNs = busyNs;
      listener.requestRunWithinCycle();
    }
  }

  /** Sleeps unless there is work, reads the clients if they are due, and returns when it woke. */
  private long pollSockets() {
    long nowNs = System.nanoTime();
    long cycleDelayNs = clientsActive ? pacer.getNextPollTimeNs(clientPollNs, nowNs) - nowNs : 0;
    if (cycleDelayNs > 0) {
      paced = true;
      context.setTimeout(nowNs, cycleDelayNs);
      if (nowNs - volumePollNs < BUSY_POLL_INTERVAL_NS && !context.canBlock()) {
        return nowNs;
      }
      poller.pollUnpacedChannels(context);
      volumePollNs = System.nanoTime();
      if (volumePollNs - nowNs < cycleDelayNs || hasReadyWork()) {
        return volumePollNs;
      }
      nowNs = volumePollNs;
      context.setTimeout(nowNs, 0);
    } else {
      paced = false;
      context.setTimeout(nowNs, poller.hasReadableSockets() ? 0 : NO_TIMEOUT);
    }
    pollTimes.recordPollStart(nowNs);
    var _ = poller.run(context);
    clientPollNs = System.nanoTime();
    volumePollNs = clientPollNs;
    pollTimes.recordPollEnd(clientPollNs);
    clientsActive = poller.readClients(clientPollNs);
    return clientPollNs;
  }

  private boolean hasReadyWork() {
    return steps.hasRequestedSteps() || hasTasks();
  }

  /** Tells Netty's epoll handlers how long to sleep. */
  private final class PollContext implements IoHandlerContext {
    private long startNs;
    private long timeoutNs;

    /** The time that Netty's channels have spent on their events, within the polls of a round. */
    long activeNs;

    void setTimeout(long nowNs, long maxTimeoutNs) {
      long taskDelayNs = nextScheduledTaskNano();
      startNs = nowNs;
      timeoutNs =
          steps.getDelayNs(
              nowNs, taskDelayNs < 0 ? maxTimeoutNs : Math.min(maxTimeoutNs, taskDelayNs));
    }

    /** The handler calls this again after it has become wakeable, so no request is missed. */
    @Override
    public boolean canBlock() {
      return timeoutNs > 0 && !hasReadyWork();
    }

    @Override
    public long delayNanos(long currentTimeNanos) {
      return timeoutNs;
    }

    /** The handler only compares deadlines, and takes -1 for none. */
    @Override
    public long deadlineNanos() {
      return timeoutNs == NO_TIMEOUT ? -1 : (startNs + timeoutNs) & (Long.MAX_VALUE - 1);
    }

    @Override
    public boolean shouldReportActiveIoTime() {
      return true;
    }

    @Override
    public void reportActiveIoTime(long elapsedNs) {
      activeNs += elapsedNs;
    }
  }
}
