package io.tidelog.tools.failover;

import static java.util.Objects.requireNonNull;

import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.metadata.model.ClusterStatus.WalStatus;
import io.tidelog.metadata.model.Wal;
import io.tidelog.tools.bench.BenchResult;
import io.tidelog.tools.harness.ClusterHarness;
import io.tidelog.tools.harness.VirtualNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Gives all brokers or all volume services the same fault, which no move can mitigate. */
final class FleetFaultScenario implements Scenario {
  /** Exceeds broker.session.timeout.ms. */
  private static final int DEFAULT_FAULT_SECONDS = 11;

  private final int brokerCount;
  private final Duration faultDuration;
  private final PartialFault fault;
  private @Nullable VirtualNetwork network;
  private List<Long> initialWalEpochs = List.of();

  FleetFaultScenario(ScenarioOptions options, PartialFault fault) {
    this.fault = fault;
    brokerCount = options.brokerCount;
    faultDuration =
        Duration.ofSeconds(
            options.faultSeconds == 0 ? DEFAULT_FAULT_SECONDS : options.faultSeconds);
  }

  @Override
  public Map<String, String> getSettings() {
    return Map.of();
  }

  @Override
  public String getLoadArguments() {
    return "--duration " + (faultDuration.toSeconds() + 10);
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

  @Override
  public void prepareRun(ClusterHarness harness) {
    harness.waitUntilSettled(brokerCount);
    initialWalEpochs = listWritableWalEpochs(harness);
  }

  @Override
  public void runEvent(ClusterHarness harness, Figures figures) {
    List<Runnable> endFaults =
        fault.listNodes(harness).stream()
            .map(node -> fault.injectFault(harness, requireNonNull(network), node))
            .toList();
    Polling.sleepFor(faultDuration);
    endFaults.forEach(Runnable::run);
  }

  @Override
  public void finishRun(ClusterHarness harness, BenchResult result, Figures figures) {
    List<Long> walEpochs = listWritableWalEpochs(harness);
    figures.addFigure(
        "WALs retired or revoked",
        (double) initialWalEpochs.stream().filter(epoch -> !walEpochs.contains(epoch)).count());
    figures.addFigure(
        "longest write pause beyond the fault, ms",
        Math.max(0, result.longestPauseMs().write() - (double) faultDuration.toMillis()));
  }

  private static List<Long> listWritableWalEpochs(ClusterHarness harness) {
    return harness.getAdmin().describeCluster().wals().stream()
        .map(WalStatus::wal)
        .filter(Wal::isWritable)
        .map(Wal::walEpoch)
        .toList();
  }
}
