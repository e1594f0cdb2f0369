package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.ExpectedFailure;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The controllers lose their leader while a broker moves all its partitions to another. */
class LeaderlessHandoffTest {
  private static final int SOURCE_ID = 0;
  private static final int TARGET_ID = 1;
  private static final int PARTITION_COUNT = 300;

  private final Scenario scenario = new Scenario(3, PARTITION_COUNT, 64 << 20, Map.of());
  private final SimulatedCluster cluster = scenario.cluster;

  @ParameterizedTest(name = "receivedCount={0}")
  @ValueSource(ints = {1, 200})
  void pausesAtMost32PartitionsUntilTheNextElection(int receivedCount) {
    var workload = new Workload(cluster, 1, 200);
    deposeLeaderDuringMoves(receivedCount);
    long pausedCount = countPausedPartitions();
    assertTrue(pausedCount <= 32, "pausedCount=" + pausedCount);

    cluster.getController().electLeader();
    cluster.runUntil(
        "the target serves every partition",
        () -> countActivePartitions(TARGET_ID) == PARTITION_COUNT);
    FinalChecks.checkCluster(cluster, workload);
  }

  @Test
  @ExpectedFailure(bug = "core-7")
  void servesEveryPartitionWithoutALeader() {
    deposeLeaderDuringMoves(1);
    assertEquals(0, countPausedPartitions());
  }

  /** Deposes the leader once the target has the states of {@code receivedCount} partitions. */
  private void deposeLeaderDuringMoves(int receivedCount) {
    cluster.submitCommand(
        new TopicCommand.ReassignPartitions(
            cluster.getReferences().stream()
                .collect(Collectors.toMap(ReferenceLog::getPartitionId, _ -> TARGET_ID))));
    var target = cluster.getBroker(TARGET_ID).getLog();
    scenario.runUntil(
        () ->
            cluster.getReferences().stream()
                    .filter(reference -> target.findPartition(reference.getPartitionId()) != null)
                    .count()
                >= receivedCount);
    cluster.getController().deposeLeader(0);
    cluster.getScheduler().runFor(2_000);
  }

  private long countPausedPartitions() {
    return PARTITION_COUNT - countActivePartitions(SOURCE_ID) - countActivePartitions(TARGET_ID);
  }

  private long countActivePartitions(int brokerId) {
    SimulatedBroker broker = cluster.getBroker(brokerId);
    return cluster.getReferences().stream()
        .filter(reference -> broker.findActivePartition(reference.getPartitionId()) != null)
        .count();
  }
}
