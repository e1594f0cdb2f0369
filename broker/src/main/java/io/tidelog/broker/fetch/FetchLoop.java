package io.tidelog.broker.fetch;

import io.tidelog.broker.network.Pacer;
import io.tidelog.broker.network.WakeUpTimer;
import io.tidelog.broker.partition.LeaderHints;
import io.tidelog.broker.partition.PartitionDirectory;
import io.tidelog.common.Scheduler;
import io.tidelog.log.api.HotReader;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The Fetch state of one network loop: which entries follow each partition, and which requests are
 * answered next. It answers for a fraction of a millisecond at a time, so that consumers never
 * delay acknowledgements; when there are too many, each is answered less often. Confined to the
 * loop, except for {@link #publishChanges}.
 */
final class FetchLoop {
  private record DelayedTurn(long timeNs, FetchProcessor processor) {}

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

  /** Tail consumers that were answered recently. */
  private final PriorityQueue<DelayedTurn> delayedTurns =
      new PriorityQueue<>((first, second) -> Long.signum(first.timeNs() - second.timeNs()));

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
    timer = new WakeUpTimer(scheduler, this::runTurns);
  }

  /** Notifies the subscribers of these partitions, in a later task. Any thread may call this. */
  void publishChanges(long[] partitionIds) {
    // An entry that subscribes later is evaluated after that, and so sees the change.
    if (hasSubscribers) {
      scheduler.execute(() -> notifySubscribers(partitionIds));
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
   * As {@link #requestLaggingTurn}, but not within the pacer's interval of {@code lastResponseNs}.
   */
  void requestTailTurn(FetchProcessor processor, long lastResponseNs, long deadlineNs) {
    long nowNs = scheduler.getTimeNs();
    long delayNs =
        Math.min(
            lastResponseNs
                + pacer.getFetchIntervalNs(nowNs, delayedTurns.size() + tailTurns.size())
                - nowNs,
            deadlineNs - nowNs);
    if (delayNs <= 0) {
      tailTurns.add(processor);
      scheduleTurns();
    } else {
      delayedTurns.add(new DelayedTurn(nowNs + delayNs, processor));
      scheduleDelayedTurns(nowNs);
    }
  }

  private void notifySubscribers(long[] partitionIds) {
    for (long partitionId : partitionIds) {
      for (FetchEntry entry = subscribersByPartitionId.get(partitionId);
          entry != null;
          entry = entry.nextSubscriber) {
        entry.session.onEntryChanged(entry);
      }
    }
    if (!delayedTurns.isEmpty() && delayedTurns.element().timeNs() - scheduler.getTimeNs() <= 0) {
      scheduleTurns();
    }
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

  /** Under load a confirmation comes first, and the response then includes its records. */
  private void scheduleDelayedTurns(long nowNs) {
    long pollTimeNs = pacer.getNextPollTimeNs(delayedTurns.element().timeNs(), nowNs);
    timer.scheduleAt(pacer.getNextPollTimeNs(pollTimeNs, nowNs));
  }

  private void runTurns() {
    long nowNs = scheduler.getTimeNs();
    while (!delayedTurns.isEmpty() && delayedTurns.element().timeNs() - nowNs <= 0) {
      tailTurns.add(delayedTurns.remove().processor());
    }
    timer.cancelTimer();
    runTimeSlice(tailTurns);
    runTimeSlice(laggingTurns);
    hotReader.unpinSegments();
    if (!tailTurns.isEmpty() || !laggingTurns.isEmpty()) {
      scheduleTurns();
    } else if (!delayedTurns.isEmpty()) {
      scheduleDelayedTurns(nowNs);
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
