package io.tidelog.log.remote;

import static java.util.Objects.requireNonNull;

import io.tidelog.common.Scheduler;
import io.tidelog.log.api.ReadablePartition;
import io.tidelog.log.remote.Freshness.Refresh;
import io.tidelog.log.remote.OwnerPoll.Answer;
import io.tidelog.log.remote.OwnerPoll.KnownState;
import io.tidelog.log.remote.OwnerPoll.OwnerState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A reader's polls of one broker. One is in flight at a time, so the broker's work does not grow
 * with the number of consumers, and no batch is sent twice. A poll lists the partitions that wait
 * for a refresh, and periodically the <em>watched</em> ones, at whose tail a consumer waits.
 * Confined to the {@link RemoteLog}'s scheduler.
 */
final class OwnerPoller {
  private static final long MIN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

  // The interval for the watched partitions doubles while none of them changes.
  private static final long MIN_WATCH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_WATCH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(40);

  /** After this time without a request at its tail, a partition's batches are no longer fetched. */
  private static final long WATCH_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

  private static final long RETRY_DELAY_MS = 20;

  /** {@code refresh} is null if the partition is only watched. */
  private record Item(RemotePartition partition, @Nullable Refresh refresh) {}

  private final RemoteLog log;
  private final Scheduler scheduler;
  private final int brokerId;
  private final Set<RemotePartition> queued = new LinkedHashSet<>();
  private final Set<RemotePartition> watched = new LinkedHashSet<>();
  private @Nullable CompletableFuture<Answer> runningPoll;
  private Scheduler.Timer timer = () -> {};
  private long sendTimeNs;
  private long watchTimeNs;
  private long watchIntervalNs = MIN_WATCH_INTERVAL_NS;

  OwnerPoller(RemoteLog log, int brokerId) {
    this.log = log;
    this.brokerId = brokerId;
    scheduler = log.getScheduler();
    watchTimeNs = scheduler.getTimeNs();
    sendTimeNs = watchTimeNs - MIN_INTERVAL_NS;
  }

  void addRefresh(RemotePartition partition) {
    if (queued.add(partition) && queued.size() == 1) {
      schedulePoll();
    }
  }

  void addWatch(RemotePartition partition) {
    if (watched.add(partition) && watched.size() == 1) {
      schedulePoll();
    }
  }

  boolean isIdle() {
    return runningPoll == null && queued.isEmpty() && watched.isEmpty();
  }

  /** Ends the wait for a broker that has been fenced, and may be frozen. */
  void cancelPoll() {
    if (runningPoll != null) {
      runningPoll.cancel(false);
    }
  }

  private void schedulePoll() {
    timer.cancelTask();
    if (runningPoll == null && !isIdle()) {
      long timeNs = queued.isEmpty() ? watchTimeNs + watchIntervalNs : sendTimeNs + MIN_INTERVAL_NS;
      timer = scheduler.scheduleNs(Math.max(0, timeNs - scheduler.getTimeNs()), this::sendPoll);
    }
  }

  private void sendPoll() {
    sendTimeNs = scheduler.getTimeNs();
    Map<Long, Item> itemsByPartitionId = new LinkedHashMap<>();
    if (sendTimeNs - watchTimeNs >= watchIntervalNs) {
      watchTimeNs = sendTimeNs;
      watchIntervalNs = Math.min(MAX_WATCH_INTERVAL_NS, 2 * watchIntervalNs);
      removeUnusedWatches();
      watched.forEach(
          partition ->
              itemsByPartitionId.put(partition.getPartitionId(), new Item(partition, null)));
    }
    for (RemotePartition partition : queued) {
      var item = new Item(partition, partition.freshness.takeRefresh(sendTimeNs));
      // Its successor, which has the same id, may be in this poll too.
      if (isClosed(partition)) {
        failItems(List.of(item));
      } else {
        itemsByPartitionId.put(partition.getPartitionId(), item);
      }
    }
    queued.clear();
    List<KnownState> states = new ArrayList<>(itemsByPartitionId.size());
    boolean readsFence = false;
    for (Item item : itemsByPartitionId.values()) {
      Refresh refresh = item.refresh();
      states.add(item.partition().describeCopy(refresh == null));
      readsFence |= refresh != null && refresh.readsFence();
    }
    runningPoll = log.sendPoll(brokerId, new OwnerPoll(states, readsFence)).copy();
    scheduler.onCompletion(
        runningPoll,
        answer -> applyAnswer(itemsByPartitionId, answer),
        _ -> applyAnswer(itemsByPartitionId, Answer.UNCONFIRMED));
  }

  private void removeUnusedWatches() {
    watched.removeIf(
        partition -> {
          boolean unused = sendTimeNs - partition.getTailRequestTimeNs() > WATCH_TIMEOUT_NS;
          if (unused) {
            partition.endWatch();
          }
          return unused || isClosed(partition);
        });
  }

  private void applyAnswer(Map<Long, Item> itemsByPartitionId, Answer answer) {
    List<Item> failed = new ArrayList<>();
    if (!answer.confirmed()) {
      failed.addAll(itemsByPartitionId.values());
    }
    answer.refusedPartitionIds().forEach(id -> failed.add(itemsByPartitionId.get(id)));
    for (OwnerState state : answer.partitions()) {
      Item item = requireNonNull(itemsByPartitionId.get(state.partition().partitionId()));
      if (item.partition().applyState(state)) {
        item.partition().freshness.recordAnswer(item.refresh(), sendTimeNs);
      } else {
        failed.add(item);
      }
      if (state.batches().length > 0) {
        watchIntervalNs = MIN_WATCH_INTERVAL_NS;
      }
    }
    failItems(failed);
    log.signalChanges();
    runningPoll = null;
    schedulePoll();
  }

  /** The consumers repeat their requests after a delay, and the view then selects the broker. */
  private void failItems(List<Item> items) {
    if (items.isEmpty()) {
      return;
    }
    List<RemotePartition> unwatched = new ArrayList<>();
    for (Item item : items) {
      if (watched.remove(item.partition())) {
        unwatched.add(item.partition());
      }
    }
    scheduler.scheduleMs(
        RETRY_DELAY_MS,
        () -> {
          items.forEach(item -> item.partition().freshness.recordFailure(item.refresh()));
          unwatched.forEach(RemotePartition::endWatch);
          log.signalChanges();
        });
  }

  private static boolean isClosed(RemotePartition partition) {
    return partition.getStatus() == ReadablePartition.Status.CLOSED;
  }
}
