package io.tidelog.tools.failover;

import static java.util.Objects.requireNonNull;

import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.ClusterStatus.BrokerStatus;
import io.tidelog.metadata.model.ClusterStatus.WalStatus;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.tools.harness.ClusterHarness;
import io.tidelog.tools.harness.VirtualNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Gives the last broker or the last volume service a fault under which it keeps running. */
final class DegradedNodeScenario implements Scenario {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);

  private final ScenarioOptions options;
  private final PartialFault fault;
  private @Nullable VirtualNetwork network;

  DegradedNodeScenario(ScenarioOptions options, PartialFault fault) {
    this.options = options;
    this.fault = fault;
  }

  @Override
  public Map<String, String> getSettings() {
    return Map.of();
  }

  @Override
  public String getLoadArguments() {
    return "--duration " + (options.faultSeconds == 0 ? 10 : options.faultSeconds + 70);
  }

  @Override
  public int getVolumeServiceCount() {
    return PartialFault.VOLUME_SERVICE_COUNT;
  }

  @Override
  public boolean needsSandbox() {
    return true;
  }

  @Override
  public void configureCluster(LocalCluster cluster) throws IOException {
    network = PartialFault.configureCluster(cluster);
  }

  /** Skips the refill after the previous run. The last broker coordinates every group. */
  @Override
  public void prepareRun(ClusterHarness harness) {
    for (Broker broker : harness.getAdmin().fetchView().brokers().values()) {
      harness
          .getAdmin()
          .submitCommand(
              new SupervisorCommand.SetDegradation(broker.brokerId(), broker.brokerEpoch(), null));
    }
    harness.waitUntilSettled(options.brokerCount);
    Map<Long, Integer> brokerIds = new HashMap<>();
    for (long partitionId : Measurements.listLoadedPartitions(harness)) {
      brokerIds.put(partitionId, brokerIds.size() % options.brokerCount);
    }
    for (long partitionId : harness.listPartitionIds(Topic::isInternal)) {
      brokerIds.put(partitionId, options.brokerCount - 1);
    }
    harness.assignPartitions(brokerIds);
  }

  @Override
  public void runEvent(ClusterHarness harness, Figures figures) {
    LocalNode node = fault.listNodes(harness).getLast();
    int initialCount = countPartitions(harness, node);
    figures.addFigure("partitions on the node", initialCount);
    // A congested broker keeps the load that its link can carry.
    int maxCount = fault == PartialFault.CONGESTED_LINK ? initialCount / 2 : 0;
    long startTimeNs = System.nanoTime();
    Runnable endFault = fault.injectFault(harness, requireNonNull(network), node);
    figures.addFigure(
        "fault to the last move off the node, ms",
        Measurements.measureUntil(
            startTimeNs,
            node + " has at most " + maxCount + " partitions",
            () -> countPartitions(harness, node) <= maxCount));
    if (options.faultSeconds == 0) {
      Polling.sleepFor(Duration.ofSeconds(4));
      endFault.run();
      return;
    }
    int returnedCount = 0;
    while (System.nanoTime() - startTimeNs < TimeUnit.SECONDS.toNanos(options.faultSeconds)) {
      returnedCount = Math.max(returnedCount, countPartitions(harness, node));
      Polling.sleepFor(SAMPLE_INTERVAL);
    }
    figures.addFigure("most partitions on it until the fault ends", returnedCount);
    endFault.run();
    measureRefill(harness, figures);
  }

  private static boolean isOnNode(Wal wal, LocalNode node) {
    return node.getId().role() == Role.VOLUME_SERVICE
        ? wal.volumeId().startsWith("vol-" + node.getId().id() + "-")
        : wal.holderBrokerId() == node.getId().id();
  }

  private static void measureRefill(ClusterHarness harness, Figures figures) {
    long startTimeNs = System.nanoTime();
    for (int percent : List.of(10, 40, 85)) {
      double durationMs =
          Measurements.measureUntil(
              startTimeNs,
              "every broker has " + percent + "% of the mean partition count",
              () -> {
                ClusterStatus status = harness.getAdmin().describeCluster();
                return status.brokers().stream()
                    .map(BrokerStatus::partitionCount)
                    .allMatch(
                        count ->
                            100L * count * status.brokers().size()
                                >= (long) percent * status.partitionCount());
              });
      figures.addFigure("end of the fault to a refill of " + percent + "%, s", durationMs / 1e3);
    }
  }

  /** A revoked WAL has another holder, but its partitions still wait for the node's takeover. */
  private static int countPartitions(ClusterHarness harness, LocalNode node) {
    return harness.getAdmin().describeCluster().wals().stream()
        .filter(status -> !status.wal().isWritable() || isOnNode(status.wal(), node))
        .mapToInt(WalStatus::partitionCount)
        .sum();
  }
}
