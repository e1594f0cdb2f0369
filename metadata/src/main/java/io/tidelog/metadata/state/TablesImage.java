package io.tidelog.metadata.state;

import io.tidelog.metadata.collections.SortedLongMap;
import io.tidelog.metadata.history.DefaultCandidates;
import io.tidelog.metadata.history.HistoryHost;
import io.tidelog.metadata.history.RetentionPolicy;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.OpenTransaction;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.RestorableDeletion;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** An immutable copy of what the history's queries read from the {@link Tables}. */
final class TablesImage implements HistoryHost {
  private record PolicyKey(Map<String, String> configs, boolean internal, boolean unpromoted) {}

  /** Most topics have equal configs, which a scan then parses once. */
  private final Map<PolicyKey, RetentionPolicy> policies = new ConcurrentHashMap<>();

  private final SortedLongMap<PartitionTable.Row> rows;
  private final SortedLongMap<Topic> topics;
  private final DefaultCandidates defaults;
  private final List<Broker> brokers;
  private final List<Wal> wals;
  private final long lastEpoch;
  private final DeletionTable.Snapshot deletions;

  TablesImage(Tables tables) {
    rows = tables.partitions.getRowSnapshot();
    topics = tables.topics.getTopicSnapshot();
    defaults = tables.staticDefaults.getCandidates();
    brokers = List.copyOf(tables.getBrokers());
    wals = List.copyOf(tables.getWals());
    lastEpoch = tables.getLastEpoch();
    deletions = tables.deletions.createSnapshot();
  }

  @Override
  public @Nullable Partition findPartition(long partitionId) {
    PartitionTable.Row row = rows.findValue(partitionId);
    return row == null ? null : row.partition();
  }

  @Override
  public @Nullable Topic findTopic(int topicNumber) {
    return topics.findValue(topicNumber);
  }

  @Override
  public RetentionPolicy getRetentionPolicy(int topicNumber) {
    Topic topic = findTopic(topicNumber);
    return topic == null || defaults.isSuspended(topic)
        ? defaults.resolvePolicy(topic)
        : policies.computeIfAbsent(
            new PolicyKey(topic.configs(), topic.isInternal(), topic.isUnpromoted()),
            _ -> defaults.resolvePolicy(topic));
  }

  @Override
  public Collection<Broker> getBrokers() {
    return brokers;
  }

  @Override
  public Collection<Wal> getWals() {
    return wals;
  }

  @Override
  public long getLastEpoch() {
    return lastEpoch;
  }

  @Override
  public void advanceTailStart(
      long partitionId, int leaderEpoch, long startOffset, List<OpenTransaction> open) {
    throw new UnsupportedOperationException("An image cannot be modified");
  }

  @Override
  public void advanceLogStartOffset(long partitionId, long logStartOffset) {
    throw new UnsupportedOperationException("An image cannot be modified");
  }

  @Override
  public void hideExpiredRecords(Map<Long, Long> offsetByPartitionId) {
    throw new UnsupportedOperationException("An image cannot be modified");
  }

  @Override
  public List<RestorableDeletion> getDeletions(int topicNumber) {
    return deletions.deletionsByTopicNumber().getOrDefault(topicNumber, List.of());
  }

  @Override
  public long getGraceMs(int topicNumber) {
    return DeletionTransitions.selectGraceMs(findTopic(topicNumber), deletions.graceMs());
  }
}
