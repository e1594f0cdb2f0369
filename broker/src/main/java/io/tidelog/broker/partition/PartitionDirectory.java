package io.tidelog.broker.partition;

import io.tidelog.log.api.Log;
import io.tidelog.log.api.ReadableLog;
import io.tidelog.log.api.ReadablePartition;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Topic;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.Errors;

/** The listener's access to topics and owned partitions. Thread-safe. */
public final class PartitionDirectory implements Log.Listener {
  private final Log log;
  private final ReadableLog fetchSource;
  private final int brokerId;
  private final long maxPauseNs;
  private volatile WireTopicTable topics = WireTopicTable.EMPTY;

  // Used by prepareView and onViewChanged in turn.
  private Map<String, Topic> tableSource = Map.of();
  private WireTopicTable nextTopics = WireTopicTable.EMPTY;

  public PartitionDirectory(Log log, int brokerId, long maxPauseMs) {
    this(log, log, brokerId, maxPauseMs);
  }

  /** {@code fetchSource} differs from {@code log} only on a reader. */
  public PartitionDirectory(Log log, ReadableLog fetchSource, int brokerId, long maxPauseMs) {
    this.log = log;
    this.fetchSource = fetchSource;
    this.brokerId = brokerId;
    maxPauseNs = TimeUnit.MILLISECONDS.toNanos(maxPauseMs);
  }

  /** Returns the error for a request that expects {@code leaderEpoch}, where -1 matches any. */
  public static Errors checkLeaderEpoch(ReadablePartition partition, int leaderEpoch) {
    if (leaderEpoch == partition.getLeaderEpoch() || partition.isUnspecifiedEpoch(leaderEpoch)) {
      return Errors.NONE;
    }
    return leaderEpoch < partition.getLeaderEpoch()
        ? Errors.FENCED_LEADER_EPOCH
        : Errors.UNKNOWN_LEADER_EPOCH;
  }

  public Log getLog() {
    return log;
  }

  public ReadableLog getFetchSource() {
    return fetchSource;
  }

  public boolean isReader() {
    return !fetchSource.equals(log);
  }

  public int getBrokerId() {
    return brokerId;
  }

  public WireTopicTable getTopics() {
    return topics;
  }

  /** Returns the time until which requests wait for a PAUSED partition. */
  public long getPauseDeadlineNs(ReadablePartition partition) {
    return partition.getPauseStartNs() + maxPauseNs;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // An unchanged map keeps its identity.
  public void prepareView(ClusterView view) {
    if (view.topicsByName() != tableSource) {
      tableSource = view.topicsByName();
      nextTopics = nextTopics.withTopics(tableSource.values());
    }
  }

  @Override
  public void onViewChanged(ClusterView view) {
    prepareView(view);
    topics = nextTopics;
  }
}
