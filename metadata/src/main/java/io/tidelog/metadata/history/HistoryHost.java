package io.tidelog.metadata.history;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.OpenTransaction;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.RestorableDeletion;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The rest of the controller's state, as the history's state uses it. */
public interface HistoryHost {
  /** Returns the partition with its current tails, or null if its topic was deleted. */
  @Nullable Partition findPartition(long partitionId);

  @Nullable Topic findTopic(int topicNumber);

  /** Returns the policy under which maintenance may now remove a topic's records. */
  RetentionPolicy getRetentionPolicy(int topicNumber);

  Collection<Broker> getBrokers();

  Collection<Wal> getWals();

  /** Returns the highest brokerEpoch, walEpoch or holderEpoch issued. They share one counter. */
  long getLastEpoch();

  /** Raises a tail's startOffset, and removes a sealed tail that becomes empty. */
  void advanceTailStart(
      long partitionId, int leaderEpoch, long startOffset, List<OpenTransaction> open);

  /** Returns the deletions in a topic that can still be undone. */
  List<RestorableDeletion> getDeletions(int topicNumber);

  /** Returns for how long a topic's deleted records are kept. */
  long getGraceMs(int topicNumber);

  /** Raises the logStartOffset of existing partitions, and keeps the records for a restoration. */
  void hideExpiredRecords(Map<Long, Long> offsetByPartitionId);

  /** Raises a partition's retained start, unless it is already as high. */
  void advanceLogStartOffset(long partitionId, long logStartOffset);

  /** Returns the registration with {@code brokerEpoch}, unless it is fenced. */
  default @Nullable Broker findRegistration(long brokerEpoch) {
    return getBrokers().stream()
        .filter(
            broker -> broker.brokerEpoch() == brokerEpoch && broker.phase() != Broker.Phase.FENCED)
        .findFirst()
        .orElse(null);
  }

  /** Returns the epochs under which objects can still be committed. */
  default Set<Long> getWriterEpochs() {
    Set<Long> epochs = new TreeSet<>();
    getWals().forEach(wal -> epochs.add(wal.holderEpoch()));
    getBrokers().stream()
        .filter(broker -> broker.phase() != Broker.Phase.FENCED)
        .forEach(broker -> epochs.add(broker.brokerEpoch()));
    return epochs;
  }
}
