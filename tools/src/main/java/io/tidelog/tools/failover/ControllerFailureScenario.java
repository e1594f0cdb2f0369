package io.tidelog.tools.failover;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.tools.bench.BenchResult;
import io.tidelog.tools.harness.ClusterHarness;
import java.util.List;

/** Kills or freezes the controller leader, and requests a move at once. */
record ControllerFailureScenario(ScenarioOptions options, boolean freezes) implements Scenario {
  @Override
  public String getLoadArguments() {
    return "--duration 6";
  }

  @Override
  public void prepareRun(ClusterHarness harness) {
    Polling.waitUntil(
        "a controller leads",
        ClusterHarness.TIMEOUT,
        () -> harness.findControllerLeader().isPresent());
  }

  @Override
  public void runEvent(ClusterHarness harness, Figures figures) {
    // The clients' figures should show the controller's failure, and not this move.
    long partitionId = Measurements.listLoadedPartitions(harness).getLast();
    LocalNode leader =
        harness
            .findControllerLeader()
            .orElseThrow(() -> new OperationException("No controller leads."));
    long startTimeNs = System.nanoTime();
    if (freezes) {
      leader.pauseProcess();
    } else {
      leader.killProcess();
    }
    figures.addFigure(
        "failure to the next committed move, ms",
        Measurements.measureMove(harness, partitionId, options.brokerCount, startTimeNs));
  }

  @Override
  public void finishRun(ClusterHarness harness, BenchResult result, Figures figures) {
    List<LocalNode> controllers = harness.getCluster().getNodes(Role.CONTROLLER);
    controllers.forEach(LocalNode::resumeProcess);
    harness.getCluster().startCluster();
  }
}
