package io.tidelog.controller.supervisor;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans while brokers hand their partitions to successor WALs. Durations are simulated time. */
class BalancingDuringReplacementTest {
  private static final int SHARE_COUNT = 3_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void givesAJoiningBrokerItsShare(int brokerCount) {
    SimulatedFleet fleet = createReplacingFleet(brokerCount);
    double shareCount = (double) brokerCount * SHARE_COUNT / (brokerCount + 1);

    fleet.startBroker(brokerCount);
    fleet.runUntil(() -> fleet.state.getFleet().findOpenWal(brokerCount) != null);
    long durationMs = fleet.runUntil(() -> fleet.getPartitionCount(brokerCount) > 0);
    assertTrue(durationMs <= 2_500, "durationMs=" + durationMs);
    fleet.runUntil(() -> fleet.getPartitionCount(brokerCount) > 0.92 * shareCount);

    assertEquals(2, fleet.state.getFleet().getWritableWals(0).size());
    fleet.scheduler.runFor(120_000);
    assertTrue(fleet.computeImbalance() < 0.08, () -> "imbalance=" + fleet.computeImbalance());
    assertEquals(1, fleet.state.getFleet().getWritableWals(0).size());
  }

  @Test
  void beginsADrain() {
    SimulatedFleet fleet = createReplacingFleet(3);

    fleet.drainBrokers(List.of(2));
    fleet.scheduler.runFor(5_000);

    assertTrue(fleet.getPartitionCount(2) < SHARE_COUNT);
    fleet.runUntil(() -> fleet.getPartitionCount(2) == 0);
    assertEquals(fleet.getPartitionCount(0), fleet.getPartitionCount(1), 0.08 * SHARE_COUNT);
  }

  @Test
  void movesNothingBetweenBalancedBrokersWhoseReplacementsDifferInSpeed() {
    SimulatedFleet fleet = createReplacingFleet(3);
    fleet.getBroker(0).handoffIntervalMs = 0;

    fleet.scheduler.runFor(120_000);

    assertEquals(3 * SHARE_COUNT, fleet.committedMoveCount);
  }

  /** Each replacement lasts about a minute. */
  private static SimulatedFleet createReplacingFleet(int brokerCount) {
    SimulatedFleet fleet = WalRedundancyTest.createFleet(brokerCount, "a,b,c", 3);
    WalRedundancyTest.finishUpgrade(fleet);
    fleet.scheduler.runFor(30_000);
    fleet.createTopic(brokerCount * SHARE_COUNT);
    fleet.bytesPerSecondByPartitionId = _ -> 2_000;
    fleet.scheduler.runFor(20_000);
    fleet.committedMoveCount = 0;
    fleet.getRunningBrokers().forEach(broker -> broker.handoffIntervalMs = 300);
    for (Wal wal : fleet.state.getFleet().getTargetWals()) {
      fleet.applyCommand(new BrokerCommand.DropWalReplicas(wal.walEpoch(), Set.of(wal.volumeId())));
    }
    fleet.runUntil(
        () ->
            IntStream.range(0, brokerCount)
                .mapToObj(id -> fleet.state.getFleet().getWritableWals(id).getFirst())
                .allMatch(wal -> fleet.state.getFleet().findSuccessor(wal) != null));
    return fleet;
  }
}
