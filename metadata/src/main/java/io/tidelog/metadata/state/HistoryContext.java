package io.tidelog.metadata.state;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** The part of the controller's state that the history commands read and change. */
public interface HistoryContext {
  String getClusterId();

  @Nullable Broker findBroker(int brokerId);

  @Nullable Wal findWal(long walEpoch);

  /** Returns every WAL in walEpoch order. */
  Collection<Wal> getWals();

  /**
   * Returns whether {@code holderEpoch} holds the WAL. If so, the holder's view will reach the
   * version of the current command, even if the command changes nothing.
   */
  boolean verifyHolder(long walEpoch, long holderEpoch);

  @Nullable Partition findPartition(long partitionId);

  @Nullable Topic findTopic(int topicNumber);

  /** Returns every topic in topicNumber order. */
  Collection<Topic> getTopics();

  /** Returns a new epoch, above every broker, WAL and holder epoch. */
  long allocateEpoch();

  /** Raises the startOffset of a tail if it exists, and removes a sealed tail that becomes empty. */
  void raiseTailStartOffset(long partitionId, int leaderEpoch, long offset);

  /** Raises a partition's logStartOffset and its tails' startOffset, and notifies the history. */
  void raiseLogStartOffset(long partitionId, long offset);
}
