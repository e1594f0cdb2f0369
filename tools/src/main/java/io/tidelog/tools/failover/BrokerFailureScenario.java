package io.tidelog.tools.failover;

import static java.util.Objects.requireNonNull;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.ProcessSettings;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cli.local.NodeId;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.controller.supervisor.SupervisorSettings;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.tools.bench.BenchResult;
import io.tidelog.tools.bench.VerifiedRecords;
import io.tidelog.tools.bench.traffic.Payload;
import io.tidelog.tools.harness.ClusterHarness;
import io.tidelog.tools.harness.LocalZones;
import io.tidelog.tools.harness.VirtualNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Kills, freezes, pauses or cuts off the last broker that is not draining, or stalls its volume.
 */
final class BrokerFailureScenario implements Scenario {
  /** What happens to the broker. */
  enum Fault {
    KILL,
    FREEZE,
    PAUSE,
    CUT_OFF,
    STALL
  }

  /** Longer than any target, so that the end of the fault cannot be what resumes a client. */
  private static final Duration FAULT_DURATION = Duration.ofSeconds(6);

  /** Too short for a takeover. */
  private static final Duration PAUSE_DURATION = Duration.ofMillis(600);

  /** The drains have begun their moves by then. */
  private static final Duration DRAIN_LEAD_TIME = Duration.ofMillis(100);

  private static final String VICTIM_HOST = "victim";

  private final ScenarioOptions options;
  private final Fault fault;
  private final int victimId;
  private @Nullable VerifiedRecords backlog;
  private @Nullable VirtualNetwork network;

  BrokerFailureScenario(ScenarioOptions options, Fault fault) {
    this.options = options;
    this.fault = fault;
    victimId = options.brokerCount - 1;
  }

  /**
   * The draining brokers are new processes in each run. The optimizing compilers of 20 would take 5
   * to 9 cores from the others during the event, which separate machines rule out.
   */
  @Override
  public Map<String, String> getSettings() {
    Map<String, String> settings = new HashMap<>(Scenario.super.getSettings());
    for (int brokerId : listDrainingIds()) {
      settings.put(
          new NodeId(Role.BROKER, brokerId) + "/" + ProcessSettings.JVM_OPTIONS.key(),
          "-XX:TieredStopAtLevel=1");
    }
    return settings;
  }

  @Override
  public String getLoadArguments() {
    return "--duration 10";
  }

  @Override
  public boolean needsSandbox() {
    return fault == Fault.CUT_OFF;
  }

  @Override
  public void configureCluster(LocalCluster cluster) throws IOException {
    if (fault == Fault.CUT_OFF) {
      NodeId victim = cluster.getNode(Role.BROKER, victimId).getId();
      network = new VirtualNetwork();
      network.assignHosts(
          cluster, node -> node.getId().equals(victim) ? VICTIM_HOST : VirtualNetwork.CLIENTS);
      if (options.haproxy != null) {
        ResettingProxy.startProxy(options.haproxy, cluster);
      }
    }
  }

  @Override
  public void prepareRun(ClusterHarness harness) {
    int brokerCount = options.brokerCount + options.drainingCount;
    harness.getCluster().scaleBrokers(brokerCount);
    if (options.withLeader) {
      harness.getCluster().startCluster();
    }
    harness.waitUntilSettled(brokerCount);
    if (!options.furtherVictimIds.isEmpty()) {
      waitForStandbys(harness, brokerCount);
    }
    new IdlePartitions(options).restoreOwners(harness);
    List<Long> victimPartitionIds = assignPartitions(harness, brokerCount);
    if (options.backlogMb > 0) {
      harness.setObjectStoreAvailable(false);
      backlog =
          new VerifiedRecords(
              harness.getBootstrap(),
              harness.toTopicPartitions(victimPartitionIds),
              Payload.RANDOM,
              ClusterHarness.TIMEOUT);
      backlog.skipExistingRecords();
      backlog.writeRecords(
          sentCount ->
              sentCount * VerifiedRecords.VALUE_SIZE_BYTES < options.backlogMb * 1_000_000L);
      backlog.requireNoViolation(
          "Cannot write the backlog, which must fit into wal.capacity.bytes");
    }
  }

  @Override
  public void runEvent(ClusterHarness harness, Figures figures) {
    ClusterStatus status = harness.getAdmin().describeCluster();
    Wal wal = harness.findWritableWal(victimId).orElseThrow().wal();
    figures.addFigure(
        "unuploaded data of the broker, MB",
        status.brokers().get(victimId).unuploadedBytes() / 1e6);
    Set<Long> failedWalEpochs =
        status.wals().stream()
            .map(ClusterStatus.WalStatus::wal)
            .filter(
                held ->
                    held.walEpoch() == wal.walEpoch()
                        || options.furtherVictimIds.contains(held.holderBrokerId()))
            .map(Wal::walEpoch)
            .collect(Collectors.toSet());
    List<LocalNode> furtherVictims = listFurtherVictims(harness);
    harness.setObjectStoreAvailable(!options.objectStoreDown);
    if (options.drainingCount > 0) {
      harness.getAdmin().requestDrain(listDrainingIds());
      Polling.sleepFor(DRAIN_LEAD_TIME);
    }
    LocalNode victim = harness.getCluster().getNode(Role.BROKER, victimId);
    long startTimeNs = System.nanoTime();
    long startTimeMs = System.currentTimeMillis();
    Runnable endFault = injectFault(victim, harness, wal);
    LocalZones.killNodes(furtherVictims);
    if (fault == Fault.PAUSE) {
      Polling.sleepFor(PAUSE_DURATION);
      endFault.run();
      figures.addFigure("pause of the broker, ms", (System.nanoTime() - startTimeNs) / 1e6);
      return;
    }
    Polling.sleepFor(FAULT_DURATION);
    figures.addFigure(
        "failure to all partitions writable, ms",
        Measurements.measureTakeovers(
            harness, failed -> failedWalEpochs.contains(failed.walEpoch()), startTimeMs));
    endFault.run();
  }

  @Override
  public void finishRun(ClusterHarness harness, BenchResult result, Figures figures) {
    if (backlog != null) {
      long startTimeNs = System.nanoTime();
      backlog.verifyRecords();
      figures.addFigure("reading back the backlog, s", (System.nanoTime() - startTimeNs) / 1e9);
      backlog.deleteRecords();
    }
    harness.setObjectStoreAvailable(true);
    List<Integer> drainingIds = new ArrayList<>(listDrainingIds());
    drainingIds.removeAll(options.furtherVictimIds);
    if (!drainingIds.isEmpty()) {
      harness.getCluster().drainBrokers(drainingIds);
    }
  }

  /** The brokers that a run starts get their further standbys at four attachments a second. */
  private static void waitForStandbys(ClusterHarness harness, int brokerCount) {
    int standbyCount =
        Math.min(
            brokerCount / 3,
            harness
                .getCluster()
                .getClientSettings()
                .getValue(SupervisorSettings.MAX_STANDBY_COUNT));
    Polling.waitUntil(
        "each WAL has " + standbyCount + " standbys",
        ClusterHarness.TIMEOUT,
        () ->
            harness.getAdmin().describeCluster().wals().stream()
                .allMatch(wal -> wal.standbyBrokerIds().size() >= standbyCount));
  }

  private List<LocalNode> listFurtherVictims(ClusterHarness harness) {
    List<LocalNode> nodes = new ArrayList<>();
    options.furtherVictimIds.forEach(
        id -> nodes.add(harness.getCluster().getNode(Role.BROKER, id)));
    if (options.withLeader) {
      nodes.add(
          harness
              .findControllerLeader()
              .orElseThrow(() -> new OperationException("No controller leads.")));
    }
    return nodes;
  }

  /** Returns the task that ends the fault. The next run restarts a killed broker. */
  private Runnable injectFault(LocalNode victim, ClusterHarness harness, Wal wal) {
    return switch (fault) {
      case KILL -> {
        ProcessHandle.of(requireNonNull(victim.getPid())).ifPresent(ProcessHandle::destroyForcibly);
        yield () -> {};
      }
      case FREEZE, PAUSE -> {
        victim.pauseMainProcess();
        yield victim::resumeProcess;
      }
      case CUT_OFF -> {
        List<String> hosts = List.of(VICTIM_HOST, VirtualNetwork.CLIENTS);
        yield requireNonNull(network).dropPackets(hosts, hosts);
      }
      case STALL -> {
        harness.setVolumeStalled(wal, true);
        yield () -> harness.setVolumeStalled(wal, false);
      }
    };
  }

  private List<Integer> listDrainingIds() {
    return IntStream.range(0, options.drainingCount)
        .mapToObj(index -> options.brokerCount + index)
        .toList();
  }

  /** Gives the victim an even sample of the loaded partitions, and returns that sample. */
  private List<Long> assignPartitions(ClusterHarness harness, int brokerCount) {
    List<Long> partitionIds = Measurements.listLoadedPartitions(harness);
    if (options.victimPartitionCount > partitionIds.size()) {
      throw new ConfigurationException(
          "--victim-partitions exceeds the load's " + partitionIds.size() + " partitions.");
    }
    Map<Long, Integer> brokerIds = new HashMap<>();
    List<Long> victimPartitionIds = new ArrayList<>();
    for (int index = 0; index < partitionIds.size(); index++) {
      long partitionId = partitionIds.get(index);
      if ((long) victimPartitionIds.size() * partitionIds.size()
          <= (long) index * options.victimPartitionCount) {
        victimPartitionIds.add(partitionId);
        brokerIds.put(partitionId, victimId);
      } else {
        int rank = (index - victimPartitionIds.size()) % (brokerCount - 1);
        brokerIds.put(partitionId, rank < victimId ? rank : rank + 1);
      }
    }
    harness.listPartitionIds(Topic::isInternal).forEach(id -> brokerIds.put(id, victimId));
    harness.assignPartitions(brokerIds);
    return victimPartitionIds;
  }
}
