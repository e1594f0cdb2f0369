package io.tidelog.tools.harness;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.network.ListenerSettings;
import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.OptionChecks;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.ClusterDefinition;
import io.tidelog.cli.local.ClusterDirectory;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cloud.s3.ObjectFault;
import io.tidelog.cloud.s3.ObjectServiceAdmin;
import io.tidelog.emulator.volume.VolumeServiceAdmin;
import io.tidelog.emulator.volume.model.VolumeFault;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.ClusterStatus.WalStatus;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.TopicCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * Operates a local cluster for the fault test, the failover benchmark and the system tests.
 * Thread-safe. Closing it closes its clients, and leaves the nodes running.
 */
public final class ClusterHarness implements AutoCloseable {
  public static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final Duration DEFAULT_CALL_TIMEOUT = Duration.ofSeconds(30);

  private final LocalCluster cluster;
  private final ClusterAdmin admin;
  private final VolumeServiceAdmin volumes;
  private final ObjectServiceAdmin objects;

  public ClusterHarness(LocalCluster cluster) {
    this(cluster, DEFAULT_CALL_TIMEOUT);
  }

  /** {@code callTimeout} limits each call to the controllers. */
  public ClusterHarness(LocalCluster cluster, Duration callTimeout) {
    this.cluster = cluster;
    admin = new ClusterAdmin(cluster.getClientSettings(), callTimeout);
    volumes = new VolumeServiceAdmin(cluster.getClientSettings());
    objects = new ObjectServiceAdmin(cluster.getClientSettings());
  }

  /** Creates a stopped cluster from the first of {@code definitions} whose ports are free. */
  public static LocalCluster createCluster(Path directory, Stream<ClusterDefinition> definitions) {
    OptionChecks.checkOption(
        !new ClusterDirectory(directory).hasCluster(),
        "--dir " + directory + " already holds a cluster. This command creates its own.");
    return LocalCluster.createOnFreePorts(directory, definitions);
  }

  /** Returns the sum of the node's samples of a metric that have all {@code labels}. */
  public static double sumMetric(LocalNode node, String name, String... labels) {
    try {
      return node.scrapeMetrics().getSum(name, labels);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  public ClusterAdmin getAdmin() {
    return admin;
  }

  public VolumeServiceAdmin getVolumeService() {
    return volumes;
  }

  public ObjectServiceAdmin getObjectService() {
    return objects;
  }

  /** Returns the bootstrap port on the host of broker 0. */
  public String getBootstrap() {
    return cluster.getNode(Role.BROKER, 0).getAddress(ListenerSettings.BOOTSTRAP_PORT).toString();
  }

  /** Returns the partitions of the selected topics, in the order of their names and indexes. */
  public List<Long> listPartitionIds(Predicate<Topic> isSelected) {
    return admin
        .fetchView()
        .streamVisibleTopics()
        .filter(topic -> isSelected.test(topic.topic()))
        .sorted(Comparator.comparing(topic -> topic.topic().name()))
        .flatMap(topic -> topic.partitions().stream())
        .map(Partition::partitionId)
        .toList();
  }

  public List<TopicPartition> toTopicPartitions(List<Long> partitionIds) {
    ClusterView view = admin.fetchView();
    return partitionIds.stream()
        .map(
            id ->
                new TopicPartition(
                    requireNonNull(view.findTopic(id)).name(), PartitionIds.getPartitionIndex(id)))
        .toList();
  }

  public int getLeaderId(long partitionId) {
    ClusterView view = admin.fetchView();
    return view.getLeaderId(requireNonNull(view.findPartition(partitionId)));
  }

  /** Starts the moves, and pins the partitions. {@link Broker#NO_BROKER} unpins one. */
  public void requestMoves(Map<Long, Integer> brokerIdByPartitionId) {
    admin.submitCommand(new TopicCommand.ReassignPartitions(brokerIdByPartitionId));
  }

  /** Moves the partitions, and leaves none of them pinned. */
  public void assignPartitions(Map<Long, Integer> brokerIdByPartitionId) {
    requestMoves(brokerIdByPartitionId);
    Polling.waitUntil(
        "the partitions have their assigned owners",
        TIMEOUT,
        () -> {
          ClusterView view = admin.fetchView();
          return brokerIdByPartitionId.entrySet().stream()
              .allMatch(
                  entry ->
                      view.getLeaderId(requireNonNull(view.findPartition(entry.getKey())))
                          == entry.getValue());
        });
    Map<Long, Integer> cancellations = new HashMap<>(brokerIdByPartitionId);
    cancellations.replaceAll((_, _) -> Broker.NO_BROKER);
    requestMoves(cancellations);
  }

  /** All controllers must be running. */
  public Optional<LocalNode> findControllerLeader() {
    return cluster.getNodes(Role.CONTROLLER).stream()
        .filter(node -> sumMetric(node, "tidelog_controller_leader") > 0)
        .findFirst();
  }

  /** Returns the WAL that the broker writes. */
  public Optional<WalStatus> findWritableWal(int brokerId) {
    return admin.describeCluster().wals().stream()
        .filter(status -> status.wal().holderBrokerId() == brokerId && status.wal().isWritable())
        .findFirst();
  }

  /** Returns whether the WAL owns no partition. */
  public boolean isEvacuated(Wal wal) {
    return admin.describeCluster().wals().stream()
        .noneMatch(
            status -> status.wal().walEpoch() == wal.walEpoch() && status.partitionCount() > 0);
  }

  /**
   * Waits until the only WALs are one OPEN WAL per broker, each with a standby and all replicas.
   */
  public void waitUntilSettled(int brokerCount) {
    Polling.waitUntil(
        "each of " + brokerCount + " brokers has one WAL, with a standby",
        TIMEOUT,
        () -> {
          ClusterStatus status = admin.describeCluster();
          return status.movingPartitionCount() == 0
              && status.wals().size() == brokerCount
              && status.wals().stream()
                  .allMatch(
                      wal ->
                          wal.wal().phase() == Wal.Phase.OPEN
                              && !wal.standbyBrokerIds().isEmpty()
                              && wal.missingReplicaCount() == 0);
        });
  }

  public void setVolumeStalled(Wal wal, boolean stalled) {
    wal.getVolumeIds()
        .forEach(id -> volumes.setFaultProbability(VolumeFault.STALL, id, stalled ? 1 : 0));
  }

  public void setObjectStoreAvailable(boolean available) {
    objects.setFaultProbability(ObjectFault.UNAVAILABLE, available ? 0 : 1);
  }

  @Override
  public void close() {
    admin.close();
    volumes.close();
    objects.close();
  }
}
