package io.tidelog.metadata.history;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** The rest of the controller's state, as {@link HistoryState} uses it. */
public interface HistoryHost {
  /** Returns the partition with its current tails, or null if its topic was deleted. */
  @Nullable Partition findPartition(long partitionId);

  @Nullable Topic findTopic(int topicNumber);

  Collection<Broker> getBrokers();

  Collection<Wal> getWals();

  /** Returns the highest brokerEpoch, walEpoch or holderEpoch issued. They share one counter. */
  long getLastEpoch();

  /** Raises a tail's startOffset, and removes a sealed tail that becomes empty. */
  void advanceTailStart(long partitionId, int leaderEpoch, long startOffset);

  /** Raises a partition's logStartOffset, unless it is already as high. */
  void advanceLogStartOffset(long partitionId, long logStartOffset);
}
