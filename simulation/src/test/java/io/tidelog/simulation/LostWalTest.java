package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostWalTest {
  private final Scenario scenario =
      new Scenario(
          3,
          1,
          1 << 20,
          Map.of(
              "history.poll.interval.ms",
              "200",
              "history.index.interval.ms",
              "1000",
              "undelete.grace.ms",
              "0"));
  private final SimulatedCluster cluster = scenario.cluster;
  private final long partitionId = scenario.getReference().getPartitionId();

  /** The controller removes a lost range that retention has deleted. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplacedRecovererDoesNotSkipOffsetsAgain(boolean deletesRange) {
    var producer =
        new SimulatedProducer(
            cluster, scenario.getReference(), SimulatedProducer.Mode.TRANSACTIONAL, 100);
    scenario.produceBytes(producer, 10_000, 1_000);
    scenario.runUntil(() -> !getPartition().tails().getLast().openAtStart().isEmpty());
    long walEpoch = getPartition().walEpoch();
    var topicId = scenario.getReference().getTopic().topicId();
    // A reference log does not allow the loss of records.
    cluster.getReferences().clear();
    // No handoff succeeds, so the first recoverer uploads the open tail.
    forEachBrokerLink(cluster.getNetwork()::blockLink);
    cluster.getBroker(0).killProcess(false);
    scenario.runUntil(() -> !cluster.getState().getFleet().findWal(walEpoch).isWritable());
    cluster.submitCommand(new OperatorCommand.AbandonWal(walEpoch));
    scenario.runUntil(() -> !getPartition().lostRanges().isEmpty());
    long endOffset = getStartOffset() + Wal.LOST_OFFSET_COUNT;
    scenario.runUntil(() -> getStartOffset() == endOffset);
    if (deletesRange) {
      cluster.submitCommand(
          new TopicCommand.AlterTopicConfigs(topicId, Map.of("retention.ms", "1"), List.of()));
      scenario.runUntil(() -> getPartition().lostRanges().isEmpty());
    }
    assertEquals(walEpoch, getPartition().walEpoch());

    cluster.findHolder(partitionId).killProcess(false);
    forEachBrokerLink(cluster.getNetwork()::unblockLink);
    scenario.runUntil(() -> cluster.getState().getFleet().findWal(walEpoch) == null);
    cluster.getScheduler().runFor(1000);

    var owned = cluster.findHolder(partitionId).findActivePartition(partitionId);
    assertEquals(endOffset, owned.getHighWatermark());
    assertEquals(endOffset, owned.getLastStableOffset());
  }

  private void forEachBrokerLink(BiConsumer<String, String> action) {
    for (int senderId = 0; senderId < 3; senderId++) {
      for (int receiverId = 0; receiverId < 3; receiverId++) {
        action.accept(
            SimulatedBroker.getNodeName(senderId), SimulatedBroker.getNodeName(receiverId));
      }
    }
  }

  private long getStartOffset() {
    return getPartition().tails().getLast().startOffset();
  }

  private Partition getPartition() {
    return cluster.getState().getPartitions().getPartition(partitionId);
  }
}
