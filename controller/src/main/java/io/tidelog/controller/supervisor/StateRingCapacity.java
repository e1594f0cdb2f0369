package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.metadata.state.ClusterState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The capacity rules for partition state, which a WAL accepts up to a third of its state ring. The
 * sizes come from the brokers' reports, so only the leader applies these rules.
 */
final class StateRingCapacity {
  /** What a broker counts for a partition without producers or keyed records. */
  private static final int MIN_PARTITION_BYTES = 64;

  /** Topic creation leaves 5/8 of the capacity for producers, groups and transactional ids. */
  private static final int CAPACITY_BYTES_PER_PARTITION = MIN_PARTITION_BYTES * 8 / 3;

  private static final long MAX_STATE_SEGMENT_BYTES = 4 << 20;
  private static final String REMEDY = "Add brokers, or raise wal.capacity.bytes and restart them";

  private final LeaderContext context;
  private final LoadTracker loads;

  StateRingCapacity(LeaderContext context, LoadTracker loads) {
    this.context = context;
    this.loads = loads;
  }

  /**
   * Returns null unless {@code command} drains brokers or creates partitions beyond the capacity.
   */
  @Nullable CommandResult findRefusal(Command command, ClusterState state) {
    String message =
        command instanceof OperatorCommand.DrainBrokers drain
            ? findDrainRefusal(drain.brokerIds())
            : findCreationRefusal(countNewPartitions(command, state));
    return message == null
        ? null
        : new CommandResult(
            CommandResult.Status.INSUFFICIENT_CAPACITY, message, state.getVersion(), 0, List.of());
  }

  List<String> listWarnings() {
    long totalBytes = computeTotalBytes();
    long capacityBytes = sumCapacityBytes(context.getFleet().getActiveBrokers());
    if (capacityBytes == 0 || computeCapacityAfterFailure() >= totalBytes) {
      return List.of();
    }
    return List.of(
        capacityBytes < totalBytes
            ? "The WALs of the active brokers hold %d of the %d bytes of partition state. %s."
                .formatted(capacityBytes, totalBytes, REMEDY)
            : "After another failure, the WALs would hold %d of the %d bytes of partition state. %s."
                .formatted(computeCapacityAfterFailure(), totalBytes, REMEDY));
  }

  /** Returns the broker count that holds the state after one failure, or that it fills by half. */
  double computeBrokerDemand() {
    double fullBrokerCount =
        (double) computeTotalBytes()
            / context.getFleet().getActiveBrokers().stream()
                .mapToLong(this::getCapacityBytes)
                .average()
                .orElse(Double.POSITIVE_INFINITY);
    return Math.min(2 * fullBrokerCount, fullBrokerCount + 1);
  }

  private @Nullable String findDrainRefusal(List<Integer> brokerIds) {
    List<Broker> activeBrokers = context.getFleet().getActiveBrokers();
    List<Broker> remainingBrokers =
        activeBrokers.stream().filter(broker -> !brokerIds.contains(broker.brokerId())).toList();
    long capacityBytes = sumCapacityBytes(remainingBrokers);
    return remainingBrokers.isEmpty()
            || remainingBrokers.size() == activeBrokers.size()
            || capacityBytes >= computeTotalBytes()
        ? null
        : "Draining brokers %s would leave WALs for %d of the %d bytes of partition state. %s"
            .formatted(brokerIds, capacityBytes, computeTotalBytes(), REMEDY);
  }

  private @Nullable String findCreationRefusal(long partitionCount) {
    if (partitionCount <= 0 || context.getFleet().getActiveBrokers().isEmpty()) {
      return null;
    }
    // The last 1/16 holds the reserves for transactions and small offset commits.
    long freeBytes =
        sumCapacityBytes(context.getFleet().getActiveBrokers()) * 15 / 16 - computeTotalBytes();
    long creatableCount =
        Math.min(
            freeBytes / MIN_PARTITION_BYTES,
            computeCapacityAfterFailure() / CAPACITY_BYTES_PER_PARTITION
                - context.getPartitions().getPartitionCount());
    return partitionCount <= creatableCount
        ? null
        : "Cannot create %d partitions: with a reserve for one failure, the WALs hold the state of %d more. %s."
            .formatted(partitionCount, Math.max(0, creatableCount), REMEDY);
  }

  /** Omits the internal topics, and what an earlier copy of the command has created. */
  private static long countNewPartitions(Command command, ClusterState state) {
    return switch (command) {
      case TopicCommand.CreateTopics create ->
          create.topics().stream()
              .filter(topic -> !Topic.isInternalName(topic.name()))
              .filter(topic -> state.findTopicById(topic.topicId()) == null)
              .mapToLong(TopicCommand.NewTopic::partitionCount)
              .sum();
      case TopicCommand.CreatePartitions create -> {
        Topic topic = state.findTopicById(create.topicId());
        yield topic == null ? 0 : create.partitionCount() - topic.partitionCount();
      }
      default -> 0;
    };
  }

  long computeTotalBytes() {
    return context.getFleet().getWals().stream().mapToLong(this::estimateStateBytes).sum();
  }

  /** Partitions that the WAL has gained since its last report count as empty. */
  long estimateStateBytes(Wal wal) {
    LoadTracker.StateReport report = loads.getStateReport(wal.walEpoch());
    long ownedCount = context.getOwnedCount(wal);
    long reportedCount = Math.min(ownedCount, report.partitionCount());
    return reportedCount * report.meanBytes() + (ownedCount - reportedCount) * MIN_PARTITION_BYTES;
  }

  private long computeCapacityAfterFailure() {
    return context.getPlacement().computeCapacityAfterFailure(this::getCapacityBytes);
  }

  private long sumCapacityBytes(List<Broker> brokers) {
    return brokers.stream().mapToLong(this::getCapacityBytes).sum();
  }

  private long getCapacityBytes(Broker broker) {
    Wal wal = context.getFleet().findOpenWal(broker.brokerId());
    long minBytes = context.settings.getValue(SupervisorSettings.WAL_CAPACITY_BYTES);
    // The room of an overflow WAL ends with the outage.
    return getStateLimitBytes(
        wal == null
            ? minBytes
            : Math.min(wal.capacityBytes(), minBytes * WalSizing.MAX_GROWTH_FACTOR));
  }

  /** The state ring is a quarter of the volume, in whole segments. */
  static long getStateLimitBytes(long volumeBytes) {
    return volumeBytes / 4 / MAX_STATE_SEGMENT_BYTES * MAX_STATE_SEGMENT_BYTES / 3;
  }
}
