package io.tidelog.simulation;

import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A cluster for directed tests, with one topic whose partitions are all on broker 0. */
final class Scenario {
  private static final long TIMEOUT_MS = 60_000;

  final SimulatedCluster cluster;

  Scenario(int brokerCount, int partitionCount) {
    this(brokerCount, partitionCount, 1 << 20, Map.of());
  }

  Scenario(
      int brokerCount, int partitionCount, long walCapacityBytes, Map<String, String> overrides) {
    Map<String, String> settings =
        new HashMap<>(
            Map.of(
                "balancer.enabled", "false",
                "flush.interval.ms", "2000",
                "volume.create.ms", "10",
                "volume.attach.min.ms", "10",
                "volume.attach.max.ms", "50",
                "volume.attach.hangs.per.thousand", "0"));
    settings.putAll(overrides);
    cluster =
        new SimulatedCluster(
            new SplittableRandom(1),
            new ClusterConfiguration(brokerCount, walCapacityBytes, settings));
    cluster.runUntil(
        "every WAL has its standbys",
        () ->
            cluster.getState().getFleet().getWals().stream()
                .allMatch(
                    wal ->
                        cluster.getState().getFleet().getStandbys(wal).size()
                            == Math.min(2, brokerCount - 1)));
    cluster
        .getScheduler()
        .awaitResult(
            cluster.createTopic(
                "events", partitionCount, Map.of(), Collections.nCopies(partitionCount, 0)));
    runUntil(() -> isServedBy(0));
  }

  ReferenceLog getReference() {
    return cluster.getReferences().getFirst();
  }

  /** Returns the controller's state of the first partition. */
  Partition getPartition() {
    return cluster.getState().getPartitions().getPartition(getReference().getPartitionId());
  }

  Wal getOwningWal() {
    return cluster.getState().getFleet().findWal(getPartition().walEpoch());
  }

  void movePartition(int brokerId) {
    cluster.submitCommand(
        new TopicCommand.ReassignPartitions(Map.of(getReference().getPartitionId(), brokerId)));
  }

  /** Evaluates {@code condition} after every event. */
  void runUntil(BooleanSupplier condition) {
    cluster.getScheduler().runUntil(condition, TIMEOUT_MS);
  }

  void runUntilApplied(Class<? extends Command> commandType) {
    var applied = new CompletableFuture<Command>();
    cluster
        .getController()
        .addCommandListener(
            command -> {
              if (commandType.isInstance(
                  command instanceof HistoryCommand.FinishJob finish ? finish.result() : command)) {
                applied.complete(command);
              }
            });
    runUntil(applied::isDone);
  }

  /** Runs {@code eventCount} tasks of any process. */
  void runEvents(long eventCount) {
    long endCount = cluster.getTrace().getEventCount() + eventCount;
    runUntil(() -> cluster.getTrace().getEventCount() >= endCount);
  }

  /** Returns whether the broker is alive and the current owner of the first partition. */
  boolean isServedBy(int brokerId) {
    return isServed(getReference()) && getOwningWal().holderBrokerId() == brokerId;
  }

  boolean isEveryPartitionServed() {
    return cluster.getReferences().stream().allMatch(this::isServed);
  }

  /** Appends about {@code sizeBytes} to the first partition, and waits for the acknowledgements. */
  void produceBytes(SimulatedProducer producer, long sizeBytes, int batchSizeBytes) {
    for (long remainingBytes = sizeBytes; remainingBytes > 0; remainingBytes -= batchSizeBytes) {
      producer.produceBatch(batchSizeBytes);
      runUntil(producer::isIdle);
    }
  }

  SimulatedProducer createProducer(long producerId) {
    return new SimulatedProducer(
        cluster, getReference(), SimulatedProducer.Mode.IDEMPOTENT, producerId);
  }

  private boolean isServed(ReferenceLog reference) {
    SimulatedBroker holder = cluster.findHolder(reference.getPartitionId());
    var partition =
        holder == null || holder.getProcess().isKilled()
            ? null
            : holder.findActivePartition(reference.getPartitionId());
    return partition != null
        && partition.getLeaderEpoch()
            == cluster
                .getState()
                .getPartitions()
                .getPartition(reference.getPartitionId())
                .leaderEpoch();
  }
}
