package io.tidelog.tools.failover;

import io.tidelog.tools.harness.ClusterHarness;
import io.tidelog.tools.harness.LocalZones;

/** Kills all nodes, and starts them again. */
record RestartScenario(ScenarioOptions options) implements Scenario {
  @Override
  public String getLoadArguments() {
    return "--duration 20";
  }

  @Override
  public void prepareRun(ClusterHarness harness) {
    harness.waitUntilSettled(options.brokerCount);
  }

  @Override
  public void runEvent(ClusterHarness harness, Figures figures) {
    long lastWalEpoch =
        harness.getAdmin().describeCluster().wals().stream()
            .mapToLong(status -> status.wal().walEpoch())
            .max()
            .orElseThrow();
    LocalZones.killNodes(harness.getCluster().getNodes());
    long startTimeMs = System.currentTimeMillis();
    harness.getCluster().startCluster();
    figures.addFigure(
        "start to all nodes ready, ms", (double) (System.currentTimeMillis() - startTimeMs));
    figures.addFigure(
        "start to all partitions writable, ms",
        Measurements.measureTakeovers(harness, wal -> wal.walEpoch() <= lastWalEpoch, startTimeMs));
  }
}
