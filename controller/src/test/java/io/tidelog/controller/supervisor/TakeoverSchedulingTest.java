package io.tidelog.controller.supervisor;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.service.FakeVolumeService;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Takeovers that coincide with a scale-out, a restart or a drain. Durations are simulated time. */
class TakeoverSchedulingTest {
  private static final int PARTITIONS_PER_BROKER = 1333;
  private static final Map<String, String> SLOW_CREATION = Map.of("volume.create.ms", "40000");

  @ParameterizedTest
  @CsvSource({"2, 1, 5", "3, 2, 10"})
  void takesOverWhileNewBrokersWaitForVolumes(int initialCount, int killedCount, int finalCount) {
    var fleet = new SimulatedFleet(1, initialCount, SLOW_CREATION);
    fleet.createTopic(initialCount * PARTITIONS_PER_BROKER);
    IntStream.range(initialCount, finalCount).forEach(fleet::startBroker);
    fleet.scheduler.runFor(1000);

    IntStream.range(0, killedCount).forEach(brokerId -> fleet.getBroker(brokerId).killProcess());

    assertTrue(fleet.runUntil(fleet::isAvailable) <= 2000);
  }

  @Test
  void limitsTheFirstBrokersOfARestartedFleetToTwiceTheirShare() {
    var fleet = new SimulatedFleet(1, 8, SLOW_CREATION);
    fleet.createTopic(8 * PARTITIONS_PER_BROKER);
    fleet.scheduler.runFor(60_000);
    fleet.getRunningBrokers().forEach(SimulatedBroker::killProcess);
    fleet.scheduler.runFor(20_000);

    IntStream.range(0, 8).forEach(fleet::startBroker);
    fleet.scheduler.runFor(30_000);

    assertEquals(2 * PARTITIONS_PER_BROKER, fleet.describeCluster().unavailablePartitionCount());
    assertTrue(fleet.runUntil(fleet::isAvailable) <= 20_000);
  }

  /** The drains of a graceful stop leave all partitions in the WALs of the last brokers. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void limitsARestartedFleetWhosePartitionsWereInFewWals(int sourceCount) {
    var fleet = new SimulatedFleet(1, sourceCount, SLOW_CREATION);
    fleet.createTopic(8 * PARTITIONS_PER_BROKER);
    fleet.scheduler.runFor(60_000);

    assertRestartKeepsLimit(fleet);
  }

  @Test
  void limitsARestartedFleetWhileCommitsAreSlow() {
    var fleet = new SimulatedFleet(1, 8, SLOW_CREATION);
    fleet.createTopic(8 * PARTITIONS_PER_BROKER);
    fleet.scheduler.runFor(60_000);
    fleet.commitDelayMs = 350;

    assertRestartKeepsLimit(fleet);
  }

  @Test
  void drainsWhileALargeWalAwaitsRecovery() {
    var fleet = new SimulatedFleet(1, 4, Map.of());
    fleet.createTopic(4 * PARTITIONS_PER_BROKER);
    fleet.volumes.destroyVolume(fleet.getWal(3).volumeId());
    fleet.getBroker(3).killProcess();

    assertDrainCompletes(fleet);
  }

  @Test
  void drainsWhileEveryAttemptOfATakeoverIsAborted() {
    var fleet = new SimulatedFleet(1, 4, Map.of());
    fleet.createTopic(4 * PARTITIONS_PER_BROKER);
    long walEpoch = fleet.getWal(3).walEpoch();
    fleet.getBroker(3).stuck = true;
    fleet.submitCommand(new BrokerCommand.RetireWal(walEpoch, true));
    abortAttemptsPeriodically(fleet, walEpoch, 500);

    assertDrainCompletes(fleet);
  }

  @Test
  void resumesADrainOnlyAfterTheClientsOfATakeoverHaveCaughtUp() {
    var fleet = new SimulatedFleet(1, 4, Map.of());
    fleet.createTopic(4 * PARTITIONS_PER_BROKER);
    long drainedWalEpoch = fleet.getWal(2).walEpoch();
    // A real recoverer keeps the WAL for at least 2 s, and the simulated one uploads it at once.
    fleet.objectStoreAvailable = false;
    fleet.getBroker(3).killProcess();
    fleet.runUntil(() -> fleet.fencedCount == 1 && fleet.isAvailable());
    int ownedCount = fleet.state.getPartitions().getOwnedIds(drainedWalEpoch).size();

    fleet.drainBrokers(List.of(2));
    fleet.scheduler.runFor(500);

    assertEquals(ownedCount, fleet.state.getPartitions().getOwnedIds(drainedWalEpoch).size());
    fleet.scheduler.runFor(1_000);
    assertTrue(fleet.state.getPartitions().getOwnedIds(drainedWalEpoch).size() < ownedCount);
  }

  @Test
  void drainsTheRecovererOfAWalThatAwaitsRecovery() {
    var fleet = new SimulatedFleet(1, 4, Map.of());
    fleet.createTopic(40);
    long walEpoch = fleet.getWal(3).walEpoch();
    fleet.getRunningBrokers().forEach(broker -> broker.volumeStalledWalEpoch = walEpoch);
    fleet.getBroker(3).killProcess();
    fleet.scheduler.runFor(200_000);
    int recovererId = fleet.getHolderId(walEpoch);

    fleet.drainBrokers(List.of(recovererId));

    assertTrue(fleet.runUntil(() -> !fleet.getBroker(recovererId).isRunning()) <= 20_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsARecovererAndItsAttemptsWhileItsUpdatesAreDelayed(boolean endCommitted) {
    var fleet = new SimulatedFleet(1, 4, Map.of());
    fleet.createTopic(40);
    long walEpoch = fleet.getWal(3).walEpoch();
    fleet.getRunningBrokers().forEach(broker -> broker.updatesDelayed = true);
    fleet.getBroker(3).killProcess();
    fleet.scheduler.runFor(200);
    long holderEpoch = fleet.state.getFleet().findWal(walEpoch).holderEpoch();
    if (endCommitted) {
      fleet.applyCommand(new BrokerCommand.CommitWalEnd(walEpoch, holderEpoch, 4096));
    }

    fleet.scheduler.runFor(25_000);

    assertEquals(holderEpoch, fleet.state.getFleet().findWal(walEpoch).holderEpoch());
    assertEquals(10, fleet.attemptCount);
    fleet.getRunningBrokers().forEach(broker -> broker.updatesDelayed = false);
    assertTrue(fleet.runUntil(fleet::isAvailable) <= 100);
  }

  @Test
  void keepsASlowRecovererUntilItStopsReading() {
    var fleet = new SimulatedFleet(1, 4, Map.of());
    fleet.createTopic(40);
    long walEpoch = fleet.getWal(3).walEpoch();
    fleet.getRunningBrokers().forEach(broker -> broker.stuck = true);
    fleet.getBroker(3).killProcess();
    fleet.scheduler.runFor(200);
    int recovererId = fleet.getHolderId(walEpoch);
    long holderEpoch = fleet.state.getFleet().findWal(walEpoch).holderEpoch();

    fleet.getBroker(recovererId).recoveredBytesPerSecond = 8 << 20;
    fleet.scheduler.runFor(20_000);

    assertEquals(holderEpoch, fleet.state.getFleet().findWal(walEpoch).holderEpoch());
    fleet.getBroker(recovererId).recoveredBytesPerSecond = 0;
    assertTrue(fleet.runUntil(() -> fleet.getHolderId(walEpoch) != recovererId) <= 3_500);
  }

  @Test
  void backsOffWhileEveryTargetRefusesAndUsesANewOneAtOnce() {
    var fleet = new SimulatedFleet(1, 2, Map.of());
    fleet.createTopic(200);
    long walEpoch = fleet.getWal(1).walEpoch();
    fleet.getBroker(0).storesNoState = true;
    fleet.getBroker(1).killProcess();
    abortAttemptsPeriodically(fleet, walEpoch, 30);

    fleet.scheduler.runFor(21_000);

    assertTrue(fleet.attemptCount <= 15 * 100, "attemptCount=" + fleet.attemptCount);
    fleet.getBroker(0).storesNoState = false;
    fleet.startBroker(2);
    fleet.runUntil(() -> fleet.state.getFleet().findOpenWal(2) != null);
    assertTrue(fleet.runUntil(fleet::isAvailable) <= 200);
  }

  @Test
  void fencesABrokerThatEndedWithThePreviousLeaderWithoutATimeout() {
    var fleet = new SimulatedFleet(1, 4, Map.of());
    fleet.createTopic(40);
    // The cloud's listing then shows the attachments to the new leader.
    fleet.scheduler.runFor(10_000);
    fleet.getBroker(3).killProcess();
    fleet.replaceLeader();

    long durationMs = fleet.runUntil(fleet::isAvailable);

    assertTrue(durationMs <= 300, "durationMs=" + durationMs);
  }

  @Test
  void keepsABrokerThatIsBrieflyPausedDuringAnElection() {
    var fleet = new SimulatedFleet(1, 4, Map.of());
    fleet.getBroker(3).paused = true;
    fleet.replaceLeader();
    fleet.scheduler.runFor(600);
    fleet.getBroker(3).paused = false;
    fleet.scheduler.runFor(2_000);

    assertEquals(0, fleet.fencedCount);
  }

  @ParameterizedTest
  @CsvSource({"12, 1", "24, 1", "12, 3"})
  void takesOverAThirdOfTheFleetWithoutACloudCall(int brokerCount, int replicaCount) {
    var fleet =
        new SimulatedFleet(
            1,
            brokerCount,
            replicaCount == 1 ? Map.of() : Map.of(FakeVolumeService.NODE_COUNT_KEY, "3"));
    if (replicaCount > 1) {
      WalRedundancyTest.finishUpgrade(fleet);
    }
    fleet.createTopic(10 * brokerCount);
    fleet.scheduler.runFor(60_000);
    assertEquals(replicaCount, fleet.getWal(0).getVolumeIds().size());
    int writerId = brokerCount - 1;

    fleet.getStandbyIds(writerId).stream()
        .limit(brokerCount / 3 - 1)
        .forEach(brokerId -> fleet.getBroker(brokerId).killProcess());
    fleet.getBroker(writerId).killProcess();

    long durationMs = fleet.runUntil(fleet::isAvailable);
    assertTrue(durationMs <= 300, "durationMs=" + durationMs);
  }

  private static void assertRestartKeepsLimit(SimulatedFleet fleet) {
    List<Long> oldWalEpochs = fleet.state.getFleet().getWals().stream().map(Wal::walEpoch).toList();
    fleet.getRunningBrokers().forEach(SimulatedBroker::killProcess);
    fleet.scheduler.runFor(20_000);
    fleet.replaceLeader();
    IntStream.range(0, 8).forEach(fleet::startBroker);

    fleet.runUntil(
        () -> {
          int maxCount =
              fleet.state.getFleet().getTargetWals().stream()
                  .filter(wal -> !oldWalEpochs.contains(wal.walEpoch()))
                  .mapToInt(wal -> fleet.state.getPartitions().getOwnedIds(wal.walEpoch()).size())
                  .max()
                  .orElse(0);
          assertTrue(maxCount <= 2 * PARTITIONS_PER_BROKER, "maxCount=" + maxCount);
          return fleet.isSettled()
              && oldWalEpochs.stream()
                  .allMatch(epoch -> fleet.state.getFleet().findWal(epoch) == null);
        });
  }

  private static void assertDrainCompletes(SimulatedFleet fleet) {
    fleet.scheduler.runFor(50_000);
    fleet.drainBrokers(List.of(2));

    long durationMs = fleet.runUntil(() -> fleet.state.getFleet().findOpenWal(2) == null);
    assertTrue(durationMs <= 2000, "durationMs=" + durationMs);
    assertFalse(fleet.isAvailable());
  }

  private static void abortAttemptsPeriodically(
      SimulatedFleet fleet, long walEpoch, long intervalMs) {
    fleet.submitCommand(
        new BrokerCommand.AbortHandoffs(
            fleet.getAttemptedPartitions(walEpoch).stream()
                .map(
                    partition ->
                        new BrokerCommand.Handoff(
                            partition.partitionId(), partition.attempt().leaderEpoch(), 0))
                .toList()));
    fleet.scheduler.scheduleMs(
        intervalMs, () -> abortAttemptsPeriodically(fleet, walEpoch, intervalMs));
  }
}
