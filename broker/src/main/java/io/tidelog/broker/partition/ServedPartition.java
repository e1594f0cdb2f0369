package io.tidelog.broker.partition;

import io.tidelog.log.api.LeaderPartition;
import io.tidelog.metadata.model.PartitionLoad;
import java.util.ArrayList;
import org.apache.kafka.common.protocol.Errors;

/** What the Kafka listener keeps with a {@link LeaderPartition}. Guarded by the log's lock. */
public final class ServedPartition {
  /** Is notified when the partition's offsets or status change. */
  public interface Subscriber {
    void onPartitionChanged();
  }

  private final LeaderPartition leader;
  private final ArrayList<Subscriber> subscribers = new ArrayList<>(4);

  private boolean pauseObserved;
  private long pauseDeadlineNs;
  private long bytesIn;
  private long bytesOut;
  private long batchCount;

  ServedPartition(LeaderPartition leader) {
    this.leader = leader;
  }

  public LeaderPartition getLeader() {
    return leader;
  }

  /** Returns the error for a request that expects {@code leaderEpoch}, where -1 matches any. */
  public Errors checkLeaderEpoch(int leaderEpoch) {
    if (leaderEpoch < 0 || leaderEpoch == leader.getLeaderEpoch()) {
      return Errors.NONE;
    }
    return leaderEpoch < leader.getLeaderEpoch()
        ? Errors.FENCED_LEADER_EPOCH
        : Errors.UNKNOWN_LEADER_EPOCH;
  }

  public void addSubscriber(Subscriber subscriber) {
    subscribers.add(subscriber);
  }

  public void removeSubscriber(Subscriber subscriber) {
    subscribers.remove(subscriber);
  }

  public void recordAppend(int sizeBytes) {
    bytesIn += sizeBytes;
    batchCount++;
  }

  public void recordFetch(int sizeBytes) {
    bytesOut += sizeBytes;
  }

  /**
   * Returns when requests stop waiting for the current pause, counted from the first that waited.
   */
  long getPauseDeadlineNs(long maxPauseNs) {
    if (!pauseObserved) {
      pauseObserved = true;
      pauseDeadlineNs = System.nanoTime() + maxPauseNs;
    }
    return pauseDeadlineNs;
  }

  void onStatusChanged() {
    pauseObserved &= leader.getStatus() == LeaderPartition.Status.PAUSED;
    notifySubscribers();
  }

  void notifySubscribers() {
    for (int index = 0; index < subscribers.size(); index++) {
      subscribers.get(index).onPartitionChanged();
    }
  }

  /** Returns the rates since the previous call, {@code elapsedMs} ago. */
  PartitionLoad takeLoad(long elapsedMs) {
    var load =
        new PartitionLoad(
            leader.getPartitionId(),
            bytesIn * 1000 / elapsedMs,
            bytesOut * 1000 / elapsedMs,
            Math.ceilDiv(batchCount * 1000, elapsedMs));
    bytesIn = 0;
    bytesOut = 0;
    batchCount = 0;
    return load;
  }
}
