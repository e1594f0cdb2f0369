package io.tidelog.cli.admin;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.ClusterStatus.BrokerStatus;
import io.tidelog.metadata.model.ClusterStatus.WalStatus;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.model.Wal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The remaining work of a drain in one {@link ClusterStatus}. A broker has drained once it is not
 * running and no WAL that it wrote has a partition or a tail, whoever holds that WAL now.
 */
public final class DrainProgress {
  private final ClusterStatus cluster;
  private final List<BrokerStatus> brokers;
  private final List<WalStatus> wals;

  /** The fenced brokers that may register again, and would then get partitions. */
  private final List<Integer> silentBrokerIds;

  public DrainProgress(ClusterStatus cluster, List<Integer> brokerIds, boolean awaitsExit) {
    this.cluster = cluster;
    brokers =
        cluster.brokers().stream()
            .filter(status -> brokerIds.contains(status.broker().brokerId()))
            .toList();
    silentBrokerIds =
        listBrokers(Broker.Phase.FENCED).stream()
            .filter(broker -> awaitsExit && !BrokerExits.hasExited(broker))
            .map(Broker::brokerId)
            .toList();
    // The controller removes a failed broker after some minutes, even if its WAL remains.
    boolean hasRemovedBroker = brokers.size() < Set.copyOf(brokerIds).size();
    Set<String> hostIds = collectHostIds(brokers);
    Set<String> listedHostIds = collectHostIds(cluster.brokers());
    Set<String> writtenVolumeIds =
        cluster.volumes().stream()
            .filter(
                volume ->
                    hostIds.contains(volume.writerHostId())
                        || (hasRemovedBroker && !listedHostIds.contains(volume.writerHostId())))
            .map(Volume::volumeId)
            .collect(Collectors.toSet());
    wals =
        cluster.wals().stream()
            .filter(status -> status.partitionCount() + status.sealedPartitionCount() > 0)
            .filter(
                status ->
                    brokerIds.contains(status.wal().holderBrokerId())
                        || (status.wal().phase() == Wal.Phase.REVOKED
                            && writtenVolumeIds.contains(status.wal().volumeId())))
            .toList();
  }

  List<Broker> listBrokers(Broker.Phase phase) {
    return brokers.stream()
        .map(BrokerStatus::broker)
        .filter(broker -> broker.phase() == phase)
        .toList();
  }

  boolean isComplete() {
    return wals.isEmpty()
        && silentBrokerIds.isEmpty()
        && brokers.stream().noneMatch(status -> status.broker().isRunning());
  }

  /** Returns what an incomplete drain waits for. */
  public String describeRemainingWork() {
    List<String> reasons = new ArrayList<>();
    int movingCount = 0;
    for (WalStatus status : wals) {
      if (status.wal().phase() == Wal.Phase.OPEN) {
        movingCount += status.partitionCount();
      } else if (status.partitionCount() > 0) {
        reasons.add(
            "%d partitions of WAL %d are offline, %s"
                .formatted(
                    status.partitionCount(),
                    status.wal().walEpoch(),
                    describeTakeover(status.wal())));
      }
    }
    if (movingCount > 0) {
      reasons.add(movingCount + " partitions are " + describeHandoff());
    }
    if (wals.isEmpty() && !silentBrokerIds.isEmpty()) {
      reasons.add(
          "brokers "
              + silentBrokerIds
              + " are fenced, but may still run; waiting until they exit, return or are removed");
    }
    if (!reasons.isEmpty()) {
      return String.join("; ", reasons)
          + (cluster.warnings().isEmpty() ? "" : " (" + String.join(" ", cluster.warnings()) + ")");
    }
    return wals.isEmpty()
        ? "other brokers must replace them as standbys, which needs volume attachments"
        : describeUpload();
  }

  private String describeTakeover(Wal wal) {
    if (wal.holderBrokerId() == Broker.NO_BROKER) {
      return "waiting for a running broker that is attached to volume " + wal.volumeId();
    }
    return wal.awaitsRecovery()
        ? "waiting for broker %d to read volume %s (if it is lost, see `tidelog abandon-wal`)"
            .formatted(wal.holderBrokerId(), wal.volumeId())
        : describeHandoff();
  }

  private String describeHandoff() {
    return cluster.brokers().stream()
            .anyMatch(
                status ->
                    status.broker().phase() == Broker.Phase.ACTIVE
                        && status.hasOpenWal()
                        && status.partitionCount() < status.broker().getMaxPartitionCount())
        ? "moving to other brokers"
        : "waiting for an active broker that has a WAL and free capacity";
  }

  private String describeUpload() {
    Set<Integer> holderIds =
        wals.stream().map(status -> status.wal().holderBrokerId()).collect(Collectors.toSet());
    if (holderIds.contains(Broker.NO_BROKER)) {
      return "a WAL waits for a running broker to upload it";
    }
    long sizeBytes =
        cluster.brokers().stream()
            .filter(status -> holderIds.contains(status.broker().brokerId()))
            .mapToLong(BrokerStatus::unuploadedBytes)
            .sum();
    return TextFormats.formatBytes(sizeBytes) + " to upload, which needs the object store";
  }

  private static Set<String> collectHostIds(List<BrokerStatus> brokers) {
    return brokers.stream().map(status -> status.broker().hostId()).collect(Collectors.toSet());
  }
}
