package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.protocol.SupervisorCommand;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Repeats one move under load, and fails a node one event later in each repetition. */
class HandoffFailureTest {
  private enum Step {
    ATTEMPT_BEGUN,
    SOURCE_FROZEN,
    TARGET_HAS_STATE,
    COMMITTED,
    TARGET_ACTIVE
  }

  private static final int SOURCE_ID = 0;
  private static final int TARGET_ID = 1;
  private static final long MAX_UNAVAILABILITY_NS = TimeUnit.SECONDS.toNanos(5);

  @ParameterizedTest(name = "brokerId={0}, powerLoss={1}")
  @CsvSource({"0, false", "0, true", "1, false", "1, true"})
  void survivesTheFailureOfEitherSideAtEveryStep(int failedBrokerId, boolean powerLoss) {
    Set<Step> reachedSteps = EnumSet.noneOf(Step.class);
    for (int eventCount = 0; !reachedSteps.contains(Step.TARGET_ACTIVE); eventCount++) {
      var scenario = new Scenario(3, 1);
      SimulatedCluster cluster = scenario.cluster;
      var workload = new Workload(cluster, 3, 2_000);
      cluster.getScheduler().runFor(200);
      scenario.movePartition(TARGET_ID);
      scenario.runUntilApplied(SupervisorCommand.BeginHandoffs.class);
      scenario.runEvents(eventCount);
      Step step = getStep(scenario);
      reachedSteps.add(step);

      long failureTimeNs = cluster.getScheduler().getTimeNs();
      cluster.getBroker(failedBrokerId).killProcess(powerLoss);
      scenario.runUntil(
          () -> scenario.getPartition().attempt() == null && scenario.isEveryPartitionServed());
      long durationNs = cluster.getScheduler().getTimeNs() - failureTimeNs;
      assertTrue(durationNs < MAX_UNAVAILABILITY_NS, "step=" + step + ", durationNs=" + durationNs);
      cluster.restartBroker(failedBrokerId);
      FinalChecks.checkCluster(cluster, workload);
    }
    assertEquals(EnumSet.allOf(Step.class), reachedSteps);
  }

  private static Step getStep(Scenario scenario) {
    Partition partition = scenario.getPartition();
    long partitionId = partition.partitionId();
    if (partition.leaderEpoch() > scenario.getReference().getTopic().firstLeaderEpoch()) {
      return scenario.isServedBy(TARGET_ID) ? Step.TARGET_ACTIVE : Step.COMMITTED;
    }
    if (scenario.cluster.getBroker(TARGET_ID).getLog().findPartition(partitionId) != null) {
      return Step.TARGET_HAS_STATE;
    }
    return scenario.isServedBy(SOURCE_ID) ? Step.ATTEMPT_BEGUN : Step.SOURCE_FROZEN;
  }
}
