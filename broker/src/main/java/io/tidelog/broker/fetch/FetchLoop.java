package io.tidelog.broker.fetch;

import io.tidelog.broker.network.Connection;
import io.tidelog.broker.network.Pacer;
import io.tidelog.broker.partition.LeaderHints;
import io.tidelog.broker.partition.PartitionDirectory;
import io.tidelog.common.CycleStage;
import io.tidelog.common.Scheduler;
import io.tidelog.common.Step;
import io.tidelog.log.api.HotReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The Fetch step of one network loop: finds the sessions whose partitions changed, and gives them
 * their turns. It answers for a fraction of a millisecond at a time, so that consumers never delay
 * acknowledgements; when there are too many, each is answered less often. Confined to the loop,
 * except for {@link #signalChanges}.
 */
final class FetchLoop {
  private static final long TIME_SLICE_NS = TimeUnit.MICROSECONDS.toNanos(400);

  /** About the small responses of one time slice. */
  private static final int PREFETCH_COUNT = 16;

  final HotReader hotReader;
  final Subscriptions subscriptions = new Subscriptions(this::onSessionChanged);

  // All sessions share these, which therefore stay in the CPU's cache.
  final List<FetchEntry> servedEntries = new ArrayList<>();
  final FetchPlan plan;
  final FetchResponseWriter responseWriter;

  private final Scheduler scheduler;
  private final Pacer pacer;
  private final Step step;
  private final TurnQueue turns;
  private final IntConsumer markSlot = subscriptions::markSlot;
  private final AtomicBoolean commitSignaled = new AtomicBoolean();
  private final AtomicBoolean urgentSignaled = new AtomicBoolean();
  private @Nullable FetchProcessor[] processorBySession = new FetchProcessor[0];
  private volatile int sessionCount;

  /** The due tail turns from nextTurnIndex to prefetchedCount, which have left the queue. */
  private final int[] prefetchedSessions = new int[PREFETCH_COUNT];

  private int prefetchedCount;
  private int nextTurnIndex;

  /** The delay of the sessions whose changes are being read. */
  private int changeDelayCycles;

  private long cycleStartNs;

  /** The earliest start of the next cycle. */
  private long nextCycleNs;

  @SuppressWarnings("UnusedVariable") // See RequestProcessor.prefetchState.
  private long prefetchResult;

  FetchLoop(Scheduler scheduler, PartitionDirectory directory, Pacer pacer) {
    this.scheduler = scheduler;
    this.pacer = pacer;
    hotReader = directory.getFetchSource().createHotReader();
    plan = new FetchPlan(hotReader, new FetchEvaluator(directory, hotReader));
    responseWriter = new FetchResponseWriter(hotReader, plan, new LeaderHints(directory));
    step = scheduler.createStep(CycleStage.FETCH, this::runStep);
    nextCycleNs = scheduler.getTimeNs();
    cycleStartNs = nextCycleNs;
    turns = new TurnQueue(pacer.getMaxCycleNs(), nextCycleNs);
  }

  /**
   * Follows published changes and a full fence. With {@code urgent}, their sessions do not wait for
   * a later cycle. Any thread may call this.
   */
  void signalChanges(boolean urgent) {
    // An entry that subscribes later is evaluated after that, and so sees the change.
    if (sessionCount > 0) {
      (urgent ? urgentSignaled : commitSignaled).set(true);
      step.requestRun();
    }
  }

  /** Returns the index of the processor's session on this loop. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes it.
  int addSession(FetchProcessor processor) {
    if (sessionCount++ == 0) {
      hotReader.skipChanges();
    }
    int session = subscriptions.allocateSession();
    if (session >= processorBySession.length) {
      processorBySession = Arrays.copyOf(processorBySession, 2 * session + 1);
    }
    processorBySession[session] = processor;
    turns.resetSession(session);
    return session;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes it.
  void removeSession(int session) {
    sessionCount--;
    processorBySession[session] = null;
    turns.resetSession(session);
    subscriptions.releaseGroup(session);
  }

  /**
   * Calls {@link FetchProcessor#processQueuedFetch} as soon as earlier requests have had theirs.
   */
  void requestLaggingTurn(int session) {
    turns.addLaggingTurn(session);
    step.requestRun();
  }

  /** As {@link #requestLaggingTurn}, but a consumer that was answered recently waits its cycle. */
  void requestTailTurn(int session, long lastResponseNs, long deadlineNs, long nowNs) {
    long cycleNs = getCycleNs(nowNs);
    int delayCycles =
        cycleNs == 0
            ? 0
            : Math.clamp(
                (deadlineNs - nowNs) / cycleNs,
                0,
                turns.getRequestDelayCycles((nowNs - lastResponseNs) / cycleNs));
    turns.addTailTurn(session, delayCycles);
    if (delayCycles == 0) {
      step.requestRun();
    } else {
      step.requestRunAt(getTimerCycleNs(cycleNs, nowNs));
    }
  }

  /**
   * Follows a response with records to a tail consumer, in its turn. While the loop is paced, the
   * next request stays in the socket until another turn, which comes within {@code maxDelayNs}.
   *
   * @param stable whether that request probably has the session's current partitions, whose changes
   *     give it an earlier turn
   */
  void deferNextRead(
      int session, Connection connection, boolean stable, long maxDelayNs, long nowNs) {
    long cycleNs = getCycleNs(nowNs);
    if (cycleNs > 0 && maxDelayNs >= cycleNs && connection.deferReads()) {
      int delayCycles = stable ? TurnQueue.MAX_DELAY_CYCLES : turns.getRequestDelayCycles(0);
      turns.addTailTurn(session, Math.clamp(maxDelayNs / pacer.getMaxCycleNs(), 1, delayCycles));
    }
  }

  void countResponse(long previousResponseNs) {
    turns.countResponse(previousResponseNs);
  }

  /** Under load a confirmation starts each cycle, so that the responses include its records. */
  private void runStep() {
    long nowNs = scheduler.getTimeNs();
    long cycleNs = getCycleNs(nowNs);
    boolean urgent = urgentSignaled.getAndSet(false) || cycleNs == 0;
    boolean committed = commitSignaled.getAndSet(false);
    boolean cycleStart = nowNs - nextCycleNs >= (committed ? 0 : cycleNs);
    if (cycleStart) {
      nextCycleNs = nowNs + Math.max(cycleNs / 2, cycleNs - (nowNs - nextCycleNs));
      turns.advanceCycles(cycleNs == 0 ? 1 : (nowNs - cycleStartNs + cycleNs / 2) / cycleNs, nowNs);
      cycleStartNs = nowNs;
    }
    if (committed) {
      turns.recordCommit();
    }
    changeDelayCycles = urgent ? 0 : turns.getChangeDelayCycles(cycleStart);
    if ((changeDelayCycles == 0 || turns.isHolding() || hasDueTurns())
        && !hotReader.readChanges(markSlot)) {
      subscriptions.markAllSlots();
    }
    if (hasDueTurns()) {
      prefetchResult +=
          changeDelayCycles == 0 && !urgent && !turns.isHolding()
              ? hotReader.prefetchNewBatches()
              : 0;
      runTailTurns();
      runLaggingTurns();
      hotReader.unpinSegments();
    }
    if (hasDueTurns()) {
      step.requestRunAt(nowNs);
    } else if (turns.hasDelayedTurns() || (sessionCount > 0 && hotReader.hasChanges())) {
      step.requestRunAt(getTimerCycleNs(cycleNs, nowNs));
    }
  }

  /** The cycles of many consumers have their full length, also if commits are more frequent. */
  private long getCycleNs(long nowNs) {
    long cycleNs = pacer.getCycleNs(nowNs);
    return cycleNs > 0 && turns.isHolding() ? pacer.getMaxCycleNs() : cycleNs;
  }

  /** Returns when the next cycle starts without a confirmation. The loop wakes up then anyway. */
  private long getTimerCycleNs(long cycleNs, long nowNs) {
    return pacer.getNextPollTimeNs(nextCycleNs + cycleNs, nowNs);
  }

  private void onSessionChanged(int session) {
    turns.addTailTurn(session, changeDelayCycles);
  }

  private boolean hasDueTurns() {
    return nextTurnIndex < prefetchedCount || turns.hasDueTurns();
  }

  private void runTailTurns() {
    long endNs = scheduler.getTimeNs() + TIME_SLICE_NS;
    while ((nextTurnIndex < prefetchedCount || prefetchTailTurns())
        && scheduler.getTimeNs() - endNs < 0) {
      processQueuedFetch(prefetchedSessions[nextTurnIndex++]);
    }
  }

  private void runLaggingTurns() {
    long endNs = scheduler.getTimeNs() + TIME_SLICE_NS;
    for (int session = turns.pollTurn(true); session != TurnQueue.NO_SESSION; ) {
      processQueuedFetch(session);
      session = scheduler.getTimeNs() - endNs < 0 ? turns.pollTurn(true) : TurnQueue.NO_SESSION;
    }
  }

  /** Returns false if no tail turn is due. */
  private boolean prefetchTailTurns() {
    nextTurnIndex = 0;
    prefetchedCount = 0;
    while (prefetchedCount < PREFETCH_COUNT) {
      int session = turns.pollTurn(false);
      if (session == TurnQueue.NO_SESSION) {
        break;
      }
      prefetchedSessions[prefetchedCount++] = session;
    }
    long sum = 0;
    for (int level = 0; level < FetchProcessor.PREFETCH_LEVEL_COUNT; level++) {
      for (int index = 0; index < prefetchedCount; index++) {
        FetchProcessor processor = processorBySession[prefetchedSessions[index]];
        sum += processor == null ? 0 : processor.prefetchLevel(level);
      }
    }
    prefetchResult += sum;
    return prefetchedCount > 0;
  }

  private void processQueuedFetch(int session) {
    FetchProcessor processor = processorBySession[session];
    if (processor != null) {
      processor.processQueuedFetch();
    }
  }
}
