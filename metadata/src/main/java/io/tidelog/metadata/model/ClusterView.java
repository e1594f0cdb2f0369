package io.tidelog.metadata.model;

import static java.util.Objects.requireNonNull;

import io.tidelog.common.codec.FeatureLevel;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A broker's immutable copy of the controller's state. A component that an update does not change
 * keeps its identity, and every map iterates in a deterministic order. Only {@code topicsByNumber}
 * has the {@link Topic#deleted} topics.
 */
public record ClusterView(
    long version,
    String clusterId,
    Map<Integer, Broker> brokers,
    Map<Long, Wal> wals,
    Map<Integer, TopicView> topicsByNumber,
    Map<String, Topic> topicsByName,
    Map<UUID, Topic> topicsById,
    Map<String, byte[]> entries,
    Homes homes,
    AclSet acls) {
  public static final ClusterView EMPTY =
      new ClusterView(0, "", Map.of(), Map.of(), Map.of(), Map.of(), Map.of(), Map.of());

  /** Creates a view without ACLs. */
  public ClusterView(
      long version,
      String clusterId,
      Map<Integer, Broker> brokers,
      Map<Long, Wal> wals,
      Map<Integer, TopicView> topicsByNumber,
      Map<String, Topic> topicsByName,
      Map<UUID, Topic> topicsById,
      Map<String, byte[]> entries) {
    this(
        version,
        clusterId,
        brokers,
        wals,
        topicsByNumber,
        topicsByName,
        topicsById,
        entries,
        Homes.readEntry(entries),
        AclSet.EMPTY);
  }

  /** Returns the view after {@code update}. */
  public ClusterView applyUpdate(ClusterUpdate update) {
    if (update.entries() != null) {
      ActiveFeatureLevel.requireSupported(update.entries());
    }
    boolean topicsChanged =
        update.full() || !update.topics().isEmpty() || !update.deletedTopicNumbers().isEmpty();
    Map<Integer, TopicView> newTopics =
        topicsChanged || !update.partitions().isEmpty() ? mergeTopics(update) : topicsByNumber;
    List<Topic> allTopics =
        topicsChanged
            ? newTopics.values().stream()
                .map(TopicView::topic)
                .filter(topic -> !topic.deleted())
                .toList()
            : null;
    return new ClusterView(
        update.version(),
        update.clusterId(),
        update.brokers() == null
            ? brokers
            : mergeChanges(
                update.full() ? Map.of() : brokers,
                update.brokers(),
                update.removedBrokerIds(),
                Broker::brokerId),
        update.wals() == null
            ? wals
            : mergeChanges(
                update.full() ? Map.of() : wals,
                update.wals(),
                update.removedWalEpochs(),
                Wal::walEpoch),
        newTopics,
        allTopics == null ? topicsByName : indexBy(allTopics, Topic::name),
        allTopics == null ? topicsById : indexBy(allTopics, Topic::topicId),
        update.entries() == null ? entries : update.entries(),
        update.entries() == null ? homes : Homes.readEntry(update.entries()),
        mergeAcls(update));
  }

  /** Returns this view without WALs, and with other brokers, each of which is a home. */
  public ClusterView withOnlyBrokers(Map<Integer, Broker> newBrokers) {
    return new ClusterView(
        version,
        clusterId,
        newBrokers,
        Map.of(),
        topicsByNumber,
        topicsByName,
        topicsById,
        entries,
        new Homes(List.copyOf(newBrokers.keySet()), List.of(), Map.of()),
        acls);
  }

  /** See {@link Homes#selectHome}. */
  public @Nullable Broker selectHome(int slot, Predicate<Broker> isUsable) {
    return homes.selectHome(slot, brokers, isUsable);
  }

  public @Nullable Topic findTopic(long partitionId) {
    TopicView topicView = topicsByNumber.get(PartitionIds.getTopicNumber(partitionId));
    return topicView == null ? null : topicView.topic();
  }

  public @Nullable Partition findPartition(long partitionId) {
    TopicView topicView = topicsByNumber.get(PartitionIds.getTopicNumber(partitionId));
    int index = PartitionIds.getPartitionIndex(partitionId);
    return topicView == null || index >= topicView.partitions().size()
        ? null
        : topicView.partitions().get(index);
  }

  /** As {@link #findPartition}, but returns null if the topic is deleted. */
  public @Nullable Partition findVisiblePartition(long partitionId) {
    Topic topic = findTopic(partitionId);
    return topic == null || topic.deleted() ? null : findPartition(partitionId);
  }

  /** Returns the topics that are not deleted. */
  public Stream<TopicView> streamVisibleTopics() {
    return topicsByNumber.values().stream().filter(topicView -> !topicView.topic().deleted());
  }

  /** Returns the leader that clients are told, which is NO_BROKER once the WAL is revoked. */
  public int getLeaderId(Partition partition) {
    Wal wal = wals.get(partition.walEpoch());
    return wal == null || wal.phase() == Wal.Phase.REVOKED
        ? Broker.NO_BROKER
        : wal.holderBrokerId();
  }

  private AclSet mergeAcls(ClusterUpdate update) {
    AclChanges changes = update.acls();
    if (changes != null) {
      return (changes.full() ? AclSet.EMPTY : acls)
          .applyChanges(changes.added(), changes.removed());
    }
    return update.entries() == null
            || ActiveFeatureLevel.getLevel(update.entries()) >= FeatureLevel.ACL_TABLE
        ? acls
        : AclSet.EMPTY.applyChanges(AclEntries.readAcls(update.entries()), List.of());
  }

  private Map<Integer, TopicView> mergeTopics(ClusterUpdate update) {
    Map<Integer, TopicView> merged = new LinkedHashMap<>(update.full() ? Map.of() : topicsByNumber);
    update.deletedTopicNumbers().forEach(merged::remove);
    for (Topic topic : update.topics()) {
      TopicView previous = merged.get(topic.topicNumber());
      merged.put(
          topic.topicNumber(),
          new TopicView(topic, previous == null ? List.of() : previous.partitions()));
    }
    Map<Integer, List<Partition>> changesByTopic =
        update.partitions().stream()
            .collect(
                Collectors.groupingBy(
                    partition -> PartitionIds.getTopicNumber(partition.partitionId())));
    changesByTopic.forEach(
        (topicNumber, changes) -> {
          TopicView previous = requireNonNull(merged.get(topicNumber));
          Partition[] partitions =
              previous.partitions().toArray(new Partition[previous.topic().partitionCount()]);
          changes.forEach(
              partition ->
                  partitions[PartitionIds.getPartitionIndex(partition.partitionId())] = partition);
          merged.put(topicNumber, new TopicView(previous.topic(), List.of(partitions)));
        });
    return Collections.unmodifiableMap(merged);
  }

  /** Returns a map in key order. */
  private static <K extends Comparable<K>, V> Map<K, V> mergeChanges(
      Map<K, V> previous, List<V> changedValues, List<K> removedKeys, Function<V, K> getKey) {
    Map<K, V> merged = new TreeMap<>(previous);
    removedKeys.forEach(merged::remove);
    changedValues.forEach(value -> merged.put(getKey.apply(value), value));
    return Collections.unmodifiableMap(new LinkedHashMap<>(merged));
  }

  private static <K, V> Map<K, V> indexBy(List<V> values, Function<V, K> getKey) {
    Map<K, V> index = LinkedHashMap.newLinkedHashMap(values.size());
    values.forEach(value -> index.put(getKey.apply(value), value));
    return Collections.unmodifiableMap(index);
  }
}
