package io.tidelog.tools.failover;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.tools.bench.BenchResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;

/** Kills or freezes the controller leader, and requests a move at once. */
record ControllerFailureScenario(ScenarioOptions options, boolean freezes) implements Scenario {
  @Override
  public String getLoadArguments() {
    return "--duration 6";
  }

  @Override
  public void prepareRun(Testbed testbed) {
    Polling.waitUntil("a controller leads", Testbed.TIMEOUT, () -> findLeader(testbed).isPresent());
  }

  @Override
  public void runEvent(Testbed testbed, Figures figures) {
    // The clients' figures should show the controller's failure, and not this move.
    long partitionId = testbed.listLoadedPartitions().getLast();
    LocalNode leader =
        findLeader(testbed).orElseThrow(() -> new OperationException("No controller leads."));
    long startTimeNs = System.nanoTime();
    if (freezes) {
      leader.pauseProcess();
    } else {
      leader.killProcess();
    }
    figures.addFigure(
        "failure to the next committed move, ms",
        testbed.measureMove(partitionId, options.brokerCount, startTimeNs));
  }

  @Override
  public void finishRun(Testbed testbed, BenchResult result, Figures figures) {
    List<LocalNode> controllers = testbed.cluster.getNodes(Role.CONTROLLER);
    controllers.forEach(LocalNode::resumeProcess);
    testbed.cluster.startCluster();
  }

  private static Optional<LocalNode> findLeader(Testbed testbed) {
    return testbed.cluster.getNodes(Role.CONTROLLER).stream()
        .filter(ControllerFailureScenario::isLeader)
        .findFirst();
  }

  private static boolean isLeader(LocalNode controller) {
    try {
      return controller.scrapeMetrics().getSum("tidelog_controller_leader") > 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
