package io.tidelog.broker.fetch;

import io.tidelog.broker.network.Pacer;
import io.tidelog.broker.network.WakeUpTimer;
import io.tidelog.broker.partition.LeaderHints;
import io.tidelog.broker.partition.PartitionDirectory;
import io.tidelog.common.Scheduler;
import io.tidelog.log.api.HotReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The Fetch state of one network loop: which entries follow each partition, and which requests are
 * answered next. It answers for a fraction of a millisecond at a time, so that consumers never
 * delay acknowledgements; when there are too many, each is answered less often. Confined to the
 * loop, except for {@link #publishChanges}.
 */
final class FetchLoop {

  private static final long TIME_SLICE_NS = TimeUnit.MICROSECONDS.toNanos(400);

  /** About the responses of one time slice. */
  private static final int PREFETCH_COUNT = 24;

  final HotReader hotReader;
  final FetchResponseWriter responseWriter;
  private final Scheduler scheduler;
  private final Pacer pacer;
  private final WakeUpTimer timer;

  /** The first entry of each partition's doubly linked list. */
  private final Long2ObjectHashMap<FetchEntry> subscribersByPartitionId =
      new Long2ObjectHashMap<>();

  private volatile boolean hasSubscribers;

  /** The partition ids whose subscribers are notified before the next responses. */
  private final List<long[]> pendingChanges = new ArrayList<>();

  private final List<FetchEntry> changedEntries = new ArrayList<>();

  private final DelayedTurns<FetchProcessor> delayedTurns = new DelayedTurns<>();
  private long nextCycleNs;

  // Each kind has its own time slice, so that no number of large responses delays tail consumers.
  private final ArrayDeque<FetchProcessor> tailTurns = new ArrayDeque<>();
  private final ArrayDeque<FetchProcessor> laggingTurns = new ArrayDeque<>();

  private boolean turnsScheduled;

  @SuppressWarnings("UnusedVariable") // See RequestProcessor.prefetchState.
  private int prefetchResult;

  FetchLoop(Scheduler scheduler, PartitionDirectory directory, Pacer pacer) {
    this.scheduler = scheduler;
    this.pacer = pacer;
    hotReader = directory.getLog().createHotReader();
    responseWriter = new FetchResponseWriter(hotReader, new LeaderHints(directory));
    timer = new WakeUpTimer(scheduler, this::advanceCycle);
    nextCycleNs = scheduler.getTimeNs();
  }

  /**
   * Notifies the subscribers of these partitions, in a later task if {@code urgent}, and otherwise
   * within three cycles. Any thread may call this.
   */
  void publishChanges(long[] partitionIds, boolean urgent) {
    // An entry that subscribes later is evaluated after that, and so sees the change.
    if (hasSubscribers) {
      scheduler.execute(() -> addChanges(partitionIds, urgent));
    }
  }

  void addSubscriber(FetchEntry entry) {
    FetchEntry next = subscribersByPartitionId.put(entry.partitionId, entry);
    entry.nextSubscriber = next;
    if (next != null) {
      next.previousSubscriber = entry;
    }
    hasSubscribers = true;
  }

  void removeSubscriber(FetchEntry entry) {
    FetchEntry previous = entry.previousSubscriber;
    FetchEntry next = entry.nextSubscriber;
    entry.previousSubscriber = null;
    entry.nextSubscriber = null;
    if (next != null) {
      next.previousSubscriber = previous;
    }
    if (previous != null) {
      previous.nextSubscriber = next;
    } else if (next != null) {
      subscribersByPartitionId.put(entry.partitionId, next);
    } else {
      subscribersByPartitionId.remove(entry.partitionId);
      hasSubscribers = !subscribersByPartitionId.isEmpty();
    }
  }

  /** Calls {@link FetchProcessor#takeTurn} as soon as earlier requests have had theirs. */
  void requestLaggingTurn(FetchProcessor processor) {
    laggingTurns.add(processor);
    scheduleTurns();
  }

  /**
   * As {@link #requestLaggingTurn}, but a consumer that was answered recently waits for its cycle.
   * See {@link DelayedTurns#addTurn} for {@code phase}.
   */
  void requestTailTurn(FetchProcessor processor, int phase, long lastResponseNs, long deadlineNs) {
    long nowNs = scheduler.getTimeNs();
    long cycleNs = pacer.getCycleNs(nowNs);
    int period = delayedTurns.getPeriod(tailTurns.size());
    if (nowNs - lastResponseNs >= period * cycleNs || deadlineNs - nowNs < cycleNs) {
      tailTurns.add(processor);
      scheduleTurns();
    } else {
      delayedTurns.addTurn(processor, period, phase, (deadlineNs - nowNs) / cycleNs);
      scheduleCycle(nowNs);
    }
  }

  /** Under load a confirmation starts each cycle, so that the responses include its records. */
  private void addChanges(long[] partitionIds, boolean urgent) {
    pendingChanges.add(partitionIds);
    if (urgent || pacer.getCycleNs(scheduler.getTimeNs()) == 0) {
      notifySubscribers();
    }
    advanceCycle();
  }

  private void advanceCycle() {
    long nowNs = scheduler.getTimeNs();
    if (nowNs - nextCycleNs >= 0) {
      long cycleNs = pacer.getCycleNs(nowNs);
      nextCycleNs = nowNs + Math.max(cycleNs / 2, cycleNs - (nowNs - nextCycleNs));
      timer.cancelTimer();
      if (delayedTurns.isSharedCycleNext()) {
        notifySubscribers();
      }
      if (delayedTurns.advanceCycle(tailTurns)) {
        prefetchResult += delayedTurns.isEmpty() ? (int) hotReader.prefetchNewBatches() : 0;
        scheduleTurns();
      }
    }
    scheduleCycle(nowNs);
  }

  /** Starts the next cycle if no confirmation does, at a time at which the loop wakes up anyway. */
  private void scheduleCycle(long nowNs) {
    if (!delayedTurns.isEmpty() || !pendingChanges.isEmpty()) {
      timer.scheduleAt(pacer.getNextPollTimeNs(nextCycleNs + pacer.getCycleNs(nowNs), nowNs));
    }
  }

  /**
   * Walks the lists breadth first and before any other work, so that their cache misses overlap.
   */
  private void notifySubscribers() {
    for (long[] partitionIds : pendingChanges) {
      for (long partitionId : partitionIds) {
        FetchEntry first = subscribersByPartitionId.get(partitionId);
        if (first != null) {
          changedEntries.add(first);
        }
      }
    }
    pendingChanges.clear();
    for (int index = 0; index < changedEntries.size(); index++) {
      FetchEntry next = changedEntries.get(index).nextSubscriber;
      if (next != null) {
        changedEntries.add(next);
      }
    }
    for (FetchEntry entry : changedEntries) {
      entry.session.onEntryChanged(entry);
    }
    changedEntries.clear();
  }

  /**
   * A timer, unlike a task, runs only after the loop has run its other tasks and polled its
   * sockets.
   */
  private void scheduleTurns() {
    if (!turnsScheduled) {
      turnsScheduled = true;
      scheduler.scheduleNs(
          0,
          () -> {
            turnsScheduled = false;
            runTurns();
          });
    }
  }

  private void runTurns() {
    notifySubscribers();
    runTimeSlice(tailTurns);
    runTimeSlice(laggingTurns);
    hotReader.unpinSegments();
    if (!tailTurns.isEmpty() || !laggingTurns.isEmpty()) {
      scheduleTurns();
    }
  }

  private void runTimeSlice(ArrayDeque<FetchProcessor> turns) {
    int sum = 0;
    Iterator<FetchProcessor> next = turns.iterator();
    for (int count = 0; count < PREFETCH_COUNT && next.hasNext(); count++) {
      sum += next.next().prefetchConnection();
    }
    prefetchResult += sum;
    long endNs = scheduler.getTimeNs() + TIME_SLICE_NS;
    while (!turns.isEmpty() && scheduler.getTimeNs() - endNs < 0) {
      turns.removeFirst().takeTurn();
    }
  }
}
