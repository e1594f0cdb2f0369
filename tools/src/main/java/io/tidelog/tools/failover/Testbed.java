package io.tidelog.tools.failover;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.network.ListenerSettings;
import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.emulator.object.ObjectFault;
import io.tidelog.emulator.object.ObjectServiceAdmin;
import io.tidelog.log.LogSettings;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicView;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.ClusterQuery;
import io.tidelog.metadata.protocol.TopicCommand;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;

/** A running local cluster, and the operations that the scenarios share. */
final class Testbed implements AutoCloseable {
  static final String TOPIC_PREFIX = "telemetry";
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  final LocalCluster cluster;
  final ClusterAdmin admin;

  Testbed(LocalCluster cluster) {
    this.cluster = cluster;
    admin = new ClusterAdmin(cluster.getClientSettings());
  }

  /** Returns the milliseconds from {@code startTimeNs} until {@code condition} holds. */
  static double measureUntil(long startTimeNs, String description, BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startTimeNs > TIMEOUT.toNanos()) {
        throw new OperationException("Timed out waiting until " + description + ".");
      }
      Polling.sleepFor(POLL_INTERVAL);
    }
    return (System.nanoTime() - startTimeNs) / 1e6;
  }

  /** Returns the bootstrap port on the host of broker 0, which never fails. */
  String getBootstrap() {
    return cluster.getNode(Role.BROKER, 0).getAddress(ListenerSettings.BOOTSTRAP_PORT).toString();
  }

  /** Returns the partitions of the load's topics, those of the busiest topic first. */
  List<Long> listLoadedPartitions() {
    return listPartitions(topic -> topic.name().startsWith(TOPIC_PREFIX));
  }

  List<Long> listPartitions(Predicate<Topic> isSelected) {
    return admin.fetchView().topicsByNumber().values().stream()
        .filter(topic -> isSelected.test(topic.topic()))
        .sorted(Comparator.comparing(topic -> topic.topic().name()))
        .map(TopicView::partitions)
        .flatMap(List::stream)
        .map(Partition::partitionId)
        .toList();
  }

  List<TopicPartition> toTopicPartitions(List<Long> partitionIds) {
    ClusterView view = admin.fetchView();
    return partitionIds.stream()
        .map(
            id ->
                new TopicPartition(
                    requireNonNull(view.findTopic(id)).name(), PartitionIds.getPartitionIndex(id)))
        .toList();
  }

  /** Moves a partition to the broker after its owner, among the first {@code brokerCount}. */
  double measureMove(long partitionId, int brokerCount, long startTimeNs) {
    int targetId = (getLeaderId(partitionId) + 1) % brokerCount;
    admin.submitCommand(new TopicCommand.ReassignPartitions(Map.of(partitionId, targetId)));
    return measureUntil(
        startTimeNs, "the move completes", () -> getLeaderId(partitionId) == targetId);
  }

  /** Moves the partitions, and leaves none of them pinned. */
  void assignPartitions(Map<Long, Integer> brokerIdByPartitionId) {
    admin.submitCommand(new TopicCommand.ReassignPartitions(brokerIdByPartitionId));
    Polling.waitUntil(
        "the partitions are assigned",
        TIMEOUT,
        () ->
            admin.runQuery(new ClusterQuery.ListReassignments()).brokerIdByPartitionId().isEmpty());
    Map<Long, Integer> cancellations = new HashMap<>(brokerIdByPartitionId);
    cancellations.replaceAll((_, _) -> -1);
    admin.submitCommand(new TopicCommand.ReassignPartitions(cancellations));
  }

  /** Waits until the only WALs are one OPEN WAL per broker, each with a standby. */
  void waitUntilSettled(int brokerCount) {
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
                          wal.wal().phase() == Wal.Phase.OPEN && !wal.standbyBrokerIds().isEmpty());
        });
  }

  /** Without this, successive runs with the object store down would fill the WALs. */
  void waitUntilUploadsCatchUp() {
    long flushBytes = cluster.getClientSettings().getValue(LogSettings.FLUSH_BYTES);
    Polling.waitUntil(
        "no broker has more than flush.bytes=" + flushBytes + " to upload",
        TIMEOUT,
        () ->
            admin.describeCluster().brokers().stream()
                .allMatch(broker -> broker.unuploadedBytes() <= flushBytes));
  }

  void setObjectStoreAvailable(boolean available) {
    try (var objects = new ObjectServiceAdmin(cluster.getClientSettings())) {
      objects.setFaultProbability(ObjectFault.UNAVAILABLE, available ? 0 : 1);
    }
  }

  @Override
  public void close() {
    admin.close();
  }

  private int getLeaderId(long partitionId) {
    ClusterView view = admin.fetchView();
    return view.getLeaderId(requireNonNull(view.findPartition(partitionId)));
  }
}
