package io.tidelog.metadata.state;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.PartitionKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Records what each version changed and which brokers that concerns. It is not part of a snapshot:
 * a broker whose version precedes the loaded snapshot receives a full update.
 */
final class ChangeTracker {
  private static final int MAX_TOPIC_CHANGE_COUNT = 20_000;
  private static final int MIN_DETAIL_CHANGE_COUNT = 30_000;

  /**
   * Divided among the brokers. If a takeover overflows a log, each update is full, which slows the
   * broker and overflows the log again.
   */
  private static final int TOTAL_DETAIL_CHANGE_COUNT = 1_200_000;

  private static final int MAX_FLEET_CHANGE_COUNT = 20_000;

  private final class BrokerChanges {
    final ChangeLog<PartitionKey> partitionIds =
        new ChangeLog<>(
            () ->
                Math.max(
                    MIN_DETAIL_CHANGE_COUNT, TOTAL_DETAIL_CHANGE_COUNT / changesByBrokerId.size()));
    long lastVersion;
  }

  private final ChangeLog<Integer> topicNumbers = new ChangeLog<>(() -> MAX_TOPIC_CHANGE_COUNT);
  private final RouteLog routes = new RouteLog();
  private final Map<Integer, BrokerChanges> changesByBrokerId = new HashMap<>();
  private final ChangeLog<Integer> brokerIds = new ChangeLog<>(() -> MAX_FLEET_CHANGE_COUNT);
  private final ChangeLog<Long> walEpochs = new ChangeLog<>(() -> MAX_FLEET_CHANGE_COUNT);
  private long entriesVersion;
  private long initialVersion;
  private long broadcastVersion;
  private long version;

  long getVersion() {
    return version;
  }

  /** Returns the version of the loaded snapshot, or 0. */
  long getInitialVersion() {
    return initialVersion;
  }

  /** Returns the version of the last change of a broker, a WAL, a topic or the entries. */
  long getBroadcastVersion() {
    return broadcastVersion;
  }

  void beginVersion(long newVersion) {
    version = newVersion;
  }

  /** Declares that the changes up to the current version are unknown. */
  void markSnapshotLoaded() {
    initialVersion = version;
    notifyAllBrokers();
  }

  void notifyAllBrokers() {
    broadcastVersion = version;
  }

  void notifyBroker(int brokerId) {
    getBrokerChanges(brokerId).lastVersion = version;
  }

  void removeBroker(int brokerId) {
    changesByBrokerId.remove(brokerId);
    recordBrokerChange(brokerId);
  }

  void recordBrokerChange(int brokerId) {
    brokerIds.recordChange(brokerId, version);
    notifyAllBrokers();
  }

  void recordWalChange(long walEpoch) {
    walEpochs.recordChange(walEpoch, version);
    notifyAllBrokers();
  }

  void recordEntriesChange() {
    entriesVersion = version;
    notifyAllBrokers();
  }

  void recordTopicChange(int topicNumber) {
    topicNumbers.recordChange(topicNumber, version);
    notifyAllBrokers();
  }

  /** Records a new partition or a new owner, which concerns every broker. */
  void recordRouteChange(long partitionId) {
    routes.recordChange(partitionId, version);
  }

  /** Records a change of a partition that concerns one broker, which may be NO_BROKER. */
  void recordDetailChange(int brokerId, long partitionId) {
    if (brokerId != Broker.NO_BROKER) {
      BrokerChanges changes = getBrokerChanges(brokerId);
      changes.partitionIds.recordChange(new PartitionKey(partitionId), version);
      changes.lastVersion = version;
    }
  }

  boolean hasRouteChangeAfter(long knownVersion) {
    return routes.hasChangeAfter(knownVersion);
  }

  /** Ignores the new owners of partitions in which the broker has no role. */
  boolean hasUrgentChangeAfter(int brokerId, long knownVersion) {
    return broadcastVersion > knownVersion || hasOwnChangeAfter(brokerId, knownVersion);
  }

  boolean hasOwnChangeAfter(int brokerId, long knownVersion) {
    BrokerChanges changes = changesByBrokerId.get(brokerId);
    return changes != null && changes.lastVersion > knownVersion;
  }

  boolean isCompleteAfter(int brokerId, long knownVersion) {
    BrokerChanges changes = changesByBrokerId.get(brokerId);
    return knownVersion > 0
        && knownVersion >= initialVersion
        && brokerIds.isCompleteAfter(knownVersion)
        && walEpochs.isCompleteAfter(knownVersion)
        && topicNumbers.isCompleteAfter(knownVersion)
        && routes.isCompleteAfter(knownVersion)
        && (changes == null || changes.partitionIds.isCompleteAfter(knownVersion));
  }

  boolean hasEntriesChangeAfter(long knownVersion) {
    return entriesVersion > knownVersion;
  }

  List<Integer> getBrokerIdsAfter(long knownVersion) {
    return brokerIds.getKeysAfter(knownVersion);
  }

  List<Long> getWalEpochsAfter(long knownVersion) {
    return walEpochs.getKeysAfter(knownVersion);
  }

  List<Integer> getTopicNumbersAfter(long knownVersion) {
    return topicNumbers.getKeysAfter(knownVersion);
  }

  RouteLog.Range getRouteChangesAfter(long knownVersion) {
    return routes.getChangesAfter(knownVersion);
  }

  List<PartitionKey> getDetailChangesAfter(int brokerId, long knownVersion) {
    BrokerChanges changes = changesByBrokerId.get(brokerId);
    return changes == null ? List.of() : changes.partitionIds.getKeysAfter(knownVersion);
  }

  private BrokerChanges getBrokerChanges(int brokerId) {
    return changesByBrokerId.computeIfAbsent(brokerId, _ -> new BrokerChanges());
  }
}
