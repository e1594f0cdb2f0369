package io.tidelog.metadata.model;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The controller's state at {@code version}, as a difference from the broker's previous update.
 * Intermediate states may be skipped; versions only increase.
 *
 * @param full whether brokers, WALs, topics, partitions and entries replace all earlier ones
 * @param brokers the changed brokers, or null if none changed or was removed
 * @param wals the changed WALs, or null if none changed or was removed
 * @param topics the changed topics; each new partition is also in {@code partitions}
 * @param entries every key-value entry (credentials, quotas, dynamic configs), or null if none
 *     changed
 * @param acls null if none changed, or if the ACLs are {@link AclEntries}
 */
public record ClusterUpdate(
    long version,
    boolean full,
    String clusterId,
    @Nullable List<Broker> brokers,
    @Nullable List<Wal> wals,
    List<Topic> topics,
    List<Integer> deletedTopicNumbers,
    List<Partition> partitions,
    @Nullable Map<String, byte[]> entries,
    List<Integer> removedBrokerIds,
    List<Long> removedWalEpochs,
    @Nullable AclChanges acls) {
  public ClusterUpdate(
      long version,
      boolean full,
      String clusterId,
      @Nullable List<Broker> brokers,
      @Nullable List<Wal> wals,
      List<Topic> topics,
      List<Integer> deletedTopicNumbers,
      List<Partition> partitions,
      @Nullable Map<String, byte[]> entries,
      List<Integer> removedBrokerIds,
      List<Long> removedWalEpochs) {
    this(
        version,
        full,
        clusterId,
        brokers,
        wals,
        topics,
        deletedTopicNumbers,
        partitions,
        entries,
        removedBrokerIds,
        removedWalEpochs,
        null);
  }
}
