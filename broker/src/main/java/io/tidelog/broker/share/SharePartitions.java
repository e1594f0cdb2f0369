package io.tidelog.broker.share;

import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.Log;
import io.tidelog.log.api.ReadableLog;
import io.tidelog.log.api.ReadablePartition;
import java.lang.invoke.VarHandle;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Opens and closes the {@link SharePartition}s of this broker, and wakes the fetches that wait for
 * them. Guarded by the share lock, except for the log's events.
 */
final class SharePartitions implements Log.Listener {
  private static final long CHECK_INTERVAL_MS = 200;

  private final ShareContext context;
  private final ReadableLog log;
  private final ShareSessions sessions;
  private final Map<Integer, Set<SharePartition>> partitionsBySlot = new HashMap<>();
  private final SequencedSet<SharePartition> changedPartitions = new LinkedHashSet<>();
  private final AtomicBoolean wakeUpScheduled = new AtomicBoolean();
  private final AtomicInteger waitingFetchCount = new AtomicInteger();
  private volatile boolean active;

  SharePartitions(ShareContext context, ReadableLog log, ShareSessions sessions) {
    this.context = context;
    this.log = log;
    this.sessions = sessions;
  }

  /** Starts the periodic checks, which end once no group is left. */
  void startChecks() {
    if (!active) {
      active = true;
      context.scheduler().scheduleMs(CHECK_INTERVAL_MS, this::checkPartitions);
    }
  }

  /** A fetch must count itself before it reads the offsets for whose change it may wait. */
  void addWaitingFetches(int count) {
    waitingFetchCount.addAndGet(count);
  }

  /** Returns the group's open partition, or null if it has none. */
  @Nullable SharePartition findPartition(ActiveGroup group, PartitionKey key) {
    SharePartition partition = group.partitionsByKey.get(key);
    if (partition != null && partition.findCloseReason() != null) {
      removePartition(partition);
      return null;
    }
    return partition;
  }

  /**
   * Adds the session to the entry's partition, and returns false if this broker does not own it.
   */
  boolean attachEntry(ShareSession session, ShareSession.Entry entry, long partitionId) {
    SharePartition partition = findPartition(session.group, entry.key);
    if (partition == null) {
      ReadablePartition owned = log.findReadablePartition(partitionId);
      if (owned == null) {
        return false;
      }
      partition = new SharePartition(context, session.group, entry.key, owned, this::addChange);
      session.group.partitionsByKey.put(entry.key, partition);
      partitionsBySlot.computeIfAbsent(owned.getSlot(), _ -> new HashSet<>()).add(partition);
    }
    entry.partition = partition;
    partition.sessions.addFirst(session);
    entry.verified = !partition.isStarted();
    if (!entry.verified) {
      // The group's offsets may have been reset since its previous members left.
      SharePartition verifiedPartition = partition;
      var _ =
          partition
              .requestWrite()
              .thenRun(
                  () -> {
                    entry.verified |= verifiedPartition.equals(entry.partition);
                    addChange(verifiedPartition);
                  });
    }
    return true;
  }

  @Override
  public void onCommitsResolved() {
    if (active) {
      VarHandle.fullFence();
      if (waitingFetchCount.get() > 0) {
        scheduleWakeUp();
      }
    }
  }

  @Override
  public void onPartitionsChanged(List<? extends LeaderPartition> partitions) {
    onCommitsResolved();
  }

  private void addChange(SharePartition partition) {
    if (waitingFetchCount.get() > 0) {
      changedPartitions.add(partition);
      scheduleWakeUp();
    }
  }

  private void scheduleWakeUp() {
    if (wakeUpScheduled.compareAndSet(false, true)) {
      context.scheduler().execute(this::wakeFetches);
    }
  }

  private void wakeFetches() {
    wakeUpScheduled.set(false);
    if (!context
        .hotReader()
        .readChanges(
            slot -> changedPartitions.addAll(partitionsBySlot.getOrDefault(slot, Set.of())))) {
      partitionsBySlot.values().forEach(changedPartitions::addAll);
    }
    List<SharePartition> partitions = List.copyOf(changedPartitions);
    changedPartitions.clear();
    for (SharePartition partition : partitions) {
      for (ShareSession session : List.copyOf(partition.sessions)) {
        if (session.pendingFetch != null) {
          if (partition.findCloseReason() == null && !partition.hasAvailableRecords()) {
            break;
          }
          session.pendingFetch.pollPartitions();
        }
      }
    }
  }

  private void checkPartitions() {
    long nowNs = context.scheduler().getTimeNs();
    Collection<ActiveGroup> groups = sessions.listGroups();
    for (ActiveGroup group : groups) {
      for (SharePartition partition : List.copyOf(group.partitionsByKey.values())) {
        if (partition.isUnused()) {
          partition.close(Errors.NOT_LEADER_OR_FOLLOWER);
        }
        if (findPartition(group, partition.key) != null) {
          partition.runPeriodicCheck(nowNs);
          if (partition.hasAvailableRecords()) {
            addChange(partition);
          }
        }
      }
    }
    if (groups.isEmpty()) {
      active = false;
    } else {
      context.scheduler().scheduleMs(CHECK_INTERVAL_MS, this::checkPartitions);
    }
  }

  private void removePartition(SharePartition partition) {
    partition.group.partitionsByKey.remove(partition.key);
    partitionsBySlot.computeIfPresent(
        partition.log.getSlot(),
        (_, partitions) -> {
          partitions.remove(partition);
          return partitions.isEmpty() ? null : partitions;
        });
  }
}
