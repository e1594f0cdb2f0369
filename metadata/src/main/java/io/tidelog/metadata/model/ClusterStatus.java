package io.tidelog.metadata.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A summary of the cluster for operators. Load, events and {@code desiredBrokerCount} come from the
 * memory of the controller leader, and restart when the leader changes.
 *
 * @param unavailablePartitionCount partitions whose owning WAL is not OPEN, or whose owner has
 *     exceeded its session timeout
 * @param movingPartitionCount partitions with a handoff attempt
 * @param events the most recent first
 * @param warnings the conditions of the fleet on which an operator should act, as sentences
 * @param notices explanations of a healthy fleet, as sentences
 * @param volumeServices null for another back end, or from a leader of 0.3.0
 * @param liveness null from a leader before 0.5.0
 */
public record ClusterStatus(
    String clusterId,
    long version,
    int topicCount,
    int partitionCount,
    int unavailablePartitionCount,
    int movingPartitionCount,
    int desiredBrokerCount,
    List<BrokerStatus> brokers,
    List<WalStatus> wals,
    List<Volume> volumes,
    List<Event> events,
    List<String> warnings,
    List<String> notices,
    @Nullable VolumeServicesStatus volumeServices,
    @Nullable Liveness liveness) {

  /** Creates a status without the leader's view of the brokers' processes. */
  public ClusterStatus(
      String clusterId,
      long version,
      int topicCount,
      int partitionCount,
      int unavailablePartitionCount,
      int movingPartitionCount,
      int desiredBrokerCount,
      List<BrokerStatus> brokers,
      List<WalStatus> wals,
      List<Volume> volumes,
      List<Event> events,
      List<String> warnings,
      List<String> notices,
      @Nullable VolumeServicesStatus volumeServices) {
    this(
        clusterId,
        version,
        topicCount,
        partitionCount,
        unavailablePartitionCount,
        movingPartitionCount,
        desiredBrokerCount,
        brokers,
        wals,
        volumes,
        events,
        warnings,
        notices,
        volumeServices,
        null);
  }

  /**
   * What the leader knows about the brokers' processes.
   *
   * @param expectedBrokerCount what the load and autoscale.min.brokers need, but no more brokers
   *     than the cluster has ever had
   * @param suspectedBrokerIds registered brokers whose connection has closed or whose heartbeats
   *     are late
   */
  public record Liveness(int expectedBrokerCount, List<Integer> suspectedBrokerIds) {}

  public List<WalStatus> listUnderReplicatedWals() {
    return wals.stream().filter(wal -> wal.missingReplicaCount() > 0).toList();
  }

  /** A broker, the partitions of the WALs that it holds, and its last reported load. */
  public record BrokerStatus(
      Broker broker,
      boolean hasOpenWal,
      int partitionCount,
      long unuploadedBytes,
      long walUsedBytes,
      long bytesInPerSecond,
      long bytesOutPerSecond,
      long batchesPerSecond) {}

  /**
   * A WAL.
   *
   * @param sealedPartitionCount partitions that it does not own but of which it has a sealed tail
   * @param standbyBrokerIds running brokers, other than the holder, to which enough volumes are
   *     attached
   * @param missingReplicaCount by how many its working replicas in distinct failure domains fall
   *     short of wal.replicas
   * @param unavailableVolumeIds its volumes whose service does not answer the leader
   */
  public record WalStatus(
      Wal wal,
      int partitionCount,
      int sealedPartitionCount,
      List<Integer> standbyBrokerIds,
      int missingReplicaCount,
      List<String> unavailableVolumeIds) {
    /** Creates a status without the leader's observations. */
    public WalStatus(
        Wal wal, int partitionCount, int sealedPartitionCount, List<Integer> standbyBrokerIds) {
      this(wal, partitionCount, sealedPartitionCount, standbyBrokerIds, 0, List.of());
    }

    /** Returns the volumes that are not dropped, declared lost or unavailable. */
    public List<String> listWorkingVolumeIds() {
      return wal.listIntactVolumeIds().stream()
          .filter(id -> !unavailableVolumeIds.contains(id))
          .toList();
    }
  }

  /** The cause of an ownership change. */
  public enum EventType {
    /** One batch of planned moves, from its attempts to its last commit. */
    MOVE,
    /** From the revocation of a WAL until it owns no partition. */
    TAKEOVER,
    /** From the retirement of a slow or failed WAL until it owns no partition. */
    EVACUATION,
    /** From the drain request until the broker may exit. */
    DRAIN
  }

  /** A completed ownership change. {@code brokerId} is the source, or -1 for several or unknown. */
  public record Event(
      EventType type, long startTimeMs, long durationMs, int brokerId, int partitionCount) {}
}
