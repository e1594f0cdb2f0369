package io.tidelog.broker.partition;

import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.Log;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.PartitionLoad;
import io.tidelog.metadata.model.Topic;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The listener's access to topics and owned partitions. Guarded by the log's lock unless noted. */
public final class PartitionDirectory implements Log.Listener {
  private static final long LOAD_WINDOW_MS = 2000;

  private final Log log;
  private final int brokerId;
  private final long maxPauseNs;
  private final Set<ServedPartition> partitions = new LinkedHashSet<>();
  private final Set<Runnable> changeWaiters = new LinkedHashSet<>();
  private volatile TopicTable topics = TopicTable.EMPTY;
  private Map<String, Topic> tableSource = Map.of();
  private List<PartitionLoad> loads = List.of();
  private long loadWindowStartNs = System.nanoTime();

  public PartitionDirectory(Log log, int brokerId, long maxPauseMs) {
    this.log = log;
    this.brokerId = brokerId;
    maxPauseNs = TimeUnit.MILLISECONDS.toNanos(maxPauseMs);
    onViewChanged(log.getView());
  }

  /** Needs no lock. */
  public Log getLog() {
    return log;
  }

  /** Needs no lock. */
  public int getBrokerId() {
    return brokerId;
  }

  /** Needs no lock. */
  public TopicTable getTopics() {
    return topics;
  }

  /** Returns the partition if it is ACTIVE or PAUSED. */
  public @Nullable ServedPartition findPartition(long partitionId) {
    LeaderPartition leader = log.findPartition(partitionId);
    if (leader == null) {
      return null;
    }
    if (leader.getAttachment() instanceof ServedPartition attached) {
      return attached;
    }
    var partition = new ServedPartition(leader);
    leader.setAttachment(partition);
    partitions.add(partition);
    return partition;
  }

  /** Returns how much longer requests wait for a partition; at most 0 unless it is PAUSED. */
  public long getRemainingPauseNs(ServedPartition partition) {
    return partition.getLeader().getStatus() == LeaderPartition.Status.PAUSED
        ? partition.getPauseDeadlineNs(maxPauseNs) - System.nanoTime()
        : 0;
  }

  /**
   * Runs {@code waiter} once, under the lock, when a status changes or the WAL has capacity again.
   */
  public void addChangeWaiter(Runnable waiter) {
    changeWaiters.add(waiter);
  }

  public void removeChangeWaiter(Runnable waiter) {
    changeWaiters.remove(waiter);
  }

  /** Returns the load of the partitions that clients have used, over the last complete window. */
  public List<PartitionLoad> getLoads() {
    long nowNs = System.nanoTime();
    long elapsedMs = TimeUnit.NANOSECONDS.toMillis(nowNs - loadWindowStartNs);
    if (elapsedMs >= LOAD_WINDOW_MS) {
      loads = partitions.stream().map(partition -> partition.takeLoad(elapsedMs)).toList();
      loadWindowStartNs = nowNs;
    }
    return loads;
  }

  @Override
  public void onTicketsResolved(List<? extends LeaderPartition> advanced) {
    for (int index = 0; index < advanced.size(); index++) {
      if (advanced.get(index).getAttachment() instanceof ServedPartition partition) {
        partition.notifySubscribers();
      }
    }
  }

  @Override
  public void onPartitionsChanged(List<? extends LeaderPartition> changed) {
    for (LeaderPartition leader : changed) {
      if (leader.getAttachment() instanceof ServedPartition partition) {
        partition.onStatusChanged();
        if (leader.getStatus() == LeaderPartition.Status.CLOSED) {
          partitions.remove(partition);
        }
      }
    }
    runChangeWaiters();
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // An unchanged map keeps its identity.
  public void onViewChanged(ClusterView view) {
    if (view.topicsByName() != tableSource) {
      tableSource = view.topicsByName();
      topics = topics.withTopics(tableSource.values());
    }
  }

  @Override
  public void onCapacityAvailable() {
    runChangeWaiters();
  }

  private void runChangeWaiters() {
    List<Runnable> waiters = List.copyOf(changeWaiters);
    changeWaiters.clear();
    waiters.forEach(Runnable::run);
  }
}
