package io.tidelog.broker.share;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidelog.broker.network.MemoryBudget;
import io.tidelog.broker.partition.FenceCheck;
import io.tidelog.common.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The fetching part of one ShareFetch request. It acquires records only just before it completes,
 * so that no lock runs while the request waits. Guarded by the share lock.
 */
final class PendingFetch {
  /** Clients repeat a failed fetch without backoff. */
  private static final long REPEATED_ERROR_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(50);

  /** As for Fetch, while unsent responses fill their memory. */
  private static final long MEMORY_RETRY_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Scheduler scheduler;
  private final MemoryBudget responseMemory;
  private final SharePartitions partitions;
  private final LongPredicate ownershipCheck;
  private final ShareSession session;
  private final Acquisition acquisition;
  private final int minBytes;
  private final long startNs;
  private final long deadlineNs;
  private final CompletableFuture<Acquisition> result = new CompletableFuture<>();
  private boolean started;
  private Scheduler.@Nullable Timer timer;
  private long timerNs;

  /** {@code ownershipCheck} tests whether this broker was not taken over before the given time. */
  PendingFetch(
      Scheduler scheduler,
      MemoryBudget responseMemory,
      SharePartitions partitions,
      LongPredicate ownershipCheck,
      ShareSession session,
      Acquisition acquisition,
      int minBytes,
      long maxWaitMs) {
    this.scheduler = scheduler;
    this.responseMemory = responseMemory;
    this.partitions = partitions;
    this.ownershipCheck = ownershipCheck;
    this.session = session;
    this.acquisition = acquisition;
    this.minBytes = minBytes;
    startNs = scheduler.getTimeNs();
    deadlineNs = startNs + TimeUnit.MILLISECONDS.toNanos(maxWaitMs);
    session.pendingFetch = this;
  }

  /** The errors of the partitions are in the session's entries when the result completes. */
  CompletableFuture<Acquisition> startFetch() {
    if (!result.isDone()) {
      started = true;
      partitions.addWaitingFetches(1);
      pollPartitions();
    }
    return result;
  }

  void cancelFetch() {
    completeFetch();
  }

  void pollPartitions() {
    if (!started || result.isDone()) {
      return;
    }
    long nowNs = scheduler.getTimeNs();
    boolean mayBeFenced = !ownershipCheck.test(startNs);
    if (mayBeFenced && nowNs - startNs < FenceCheck.TIMEOUT_NS) {
      wakeUpAt(nowNs + FenceCheck.RETRY_INTERVAL_NS);
      return;
    }
    long waitEndNs = deadlineNs;
    for (ShareSession.Entry entry : session.entriesByKey.values()) {
      Errors closeReason = entry.partition == null ? null : entry.partition.findCloseReason();
      if (entry.error == Errors.NONE && (closeReason != null || mayBeFenced)) {
        entry.error = requireNonNullElse(closeReason, Errors.NOT_LEADER_OR_FOLLOWER);
        session.detachEntry(entry);
      }
      if (entry.error != Errors.NONE) {
        long errorWaitNs = entry.error == entry.reportedError ? REPEATED_ERROR_WAIT_NS : 0;
        waitEndNs = startNs + Math.min(waitEndNs - startNs, errorWaitNs);
      }
    }
    boolean waitEnded = nowNs - waitEndNs >= 0;
    if (waitEnded || hasMinBytes()) {
      acquireRecords();
    }
    if (waitEnded || acquisition.getRecordCount() > 0) {
      completeFetch();
    } else if (acquisition.isAwaitingMemory()) {
      wakeUpAt(nowNs + Math.min(MEMORY_RETRY_NS, waitEndNs - nowNs));
    } else {
      wakeUpAt(waitEndNs);
    }
  }

  private boolean hasMinBytes() {
    long missingBytes = minBytes <= 1 ? 0 : minBytes;
    for (var entries = session.entriesByKey.values().iterator();
        missingBytes > 0 && entries.hasNext(); ) {
      SharePartition partition = entries.next().partition;
      missingBytes -= partition == null ? 0 : partition.measureAvailableBytes((int) missingBytes);
    }
    return missingBytes <= 0;
  }

  private void acquireRecords() {
    acquisition.limitSize(responseMemory);
    for (var entries = session.entriesByKey.values().iterator();
        entries.hasNext() && !acquisition.isFull(); ) {
      ShareSession.Entry entry = entries.next();
      if (entry.partition != null && entry.verified) {
        entry.partition.acquireRecords(acquisition);
      }
    }
    for (PartitionKey key : acquisition.getRecordsByKey().keySet()) {
      ShareSession.Entry served = requireNonNull(session.entriesByKey.get(key));
      session.entriesByKey.putLast(key, served);
      requireNonNull(served.partition).sessions.addLast(session);
    }
  }

  private void wakeUpAt(long timeNs) {
    if (timer != null && timerNs == timeNs) {
      return;
    }
    cancelTimer();
    timerNs = timeNs;
    timer =
        scheduler.scheduleNs(
            timeNs - scheduler.getTimeNs(),
            () -> {
              timer = null;
              pollPartitions();
            });
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancelTask();
      timer = null;
    }
  }

  private void completeFetch() {
    cancelTimer();
    if (started) {
      partitions.addWaitingFetches(-1);
    }
    session.pendingFetch = null;
    result.complete(acquisition);
  }
}
