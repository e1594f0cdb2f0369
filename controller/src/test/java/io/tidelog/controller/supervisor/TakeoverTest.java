package io.tidelog.controller.supervisor;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.PartitionLosses;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Failure detection and recovery. Durations are simulated time. */
class TakeoverTest {
  private static final int VICTIM_ID = 7;

  private final SimulatedFleet fleet = new SimulatedFleet(1, 8, Map.of());
  private final Wal wal = fleet.getWal(VICTIM_ID);
  private final SimulatedBroker victim = fleet.getBroker(VICTIM_ID);

  @BeforeEach
  void createTopic() {
    fleet.createTopic(560);
  }

  @Test
  void spreadsPartitionsOfKilledBrokerWithoutObjectStore() {
    fleet.objectStoreAvailable = false;
    victim.killProcess();

    assertTrue(fleet.runUntil(fleet::isAvailable) <= 100);
    assertEquals(0, fleet.computeImbalance());
    ClusterStatus.Event event = fleet.describeCluster().events().getFirst();
    assertEquals(
        List.of(ClusterStatus.EventType.TAKEOVER, VICTIM_ID, 70),
        List.of(event.type(), event.brokerId(), event.partitionCount()));
    fleet.scheduler.runFor(30_000);
    assertTrue(fleet.hasVolume(wal.volumeId()));
    fleet.objectStoreAvailable = true;
    fleet.runUntil(() -> !fleet.hasVolume(wal.volumeId()));
  }

  @Test
  void fencesPausedBrokerAndGivesItNewWalAfterItResumes() {
    victim.paused = true;

    assertTrue(fleet.runUntil(fleet::isAvailable) <= 1600);
    victim.paused = false;
    fleet.runUntil(() -> fleet.isSettled() && fleet.computeImbalance() < 0.1);
    assertNotEquals(wal.walEpoch(), fleet.getWal(VICTIM_ID).walEpoch());
  }

  @Test
  void keepsBrokerThatStandbyReachesUntilSessionTimeout() {
    victim.cutOffFromController = true;

    fleet.scheduler.runFor(9_000);
    assertEquals(0, fleet.fencedCount);
    fleet.scheduler.runFor(2_000);
    assertEquals(1, fleet.fencedCount);
  }

  @Test
  void fencesNoBrokerAfterLeaderChange() {
    fleet.replaceLeader();
    fleet.scheduler.runFor(20_000);

    assertEquals(List.of(0, 0L), List.of(fleet.fencedCount, fleet.committedMoveCount));
  }

  @Test
  void continuesTakeoverUnderNewLeader() {
    victim.killProcess();
    fleet.scheduler.runFor(10);
    fleet.replaceLeader();

    assertTrue(fleet.runUntil(fleet::isAvailable) <= 400);
  }

  @Test
  void usesSecondStandbyIfRecovererDies() {
    List<Integer> standbyIds = fleet.getStandbyIds(VICTIM_ID);
    standbyIds.forEach(id -> fleet.getBroker(id).stuck = true);
    int recovererId = killVictimAndGetRecovererId();
    fleet.getBroker(recovererId).killProcess();
    standbyIds.forEach(id -> fleet.getBroker(id).stuck = false);

    assertTrue(fleet.runUntil(fleet::isAvailable) <= 300);
  }

  @Test
  void replacesRecovererThatMakesNoProgress() {
    List<Integer> standbyIds = fleet.getStandbyIds(VICTIM_ID);
    standbyIds.forEach(id -> fleet.getBroker(id).stuck = true);
    int recovererId = killVictimAndGetRecovererId();
    standbyIds.forEach(id -> fleet.getBroker(id).stuck = id == recovererId);

    assertTrue(fleet.runUntil(fleet::isAvailable) <= 3500);
  }

  @Test
  void attachesAnotherBrokerIfOwnerAndBothStandbysDie() {
    fleet.getStandbyIds(VICTIM_ID).forEach(id -> fleet.getBroker(id).killProcess());
    victim.killProcess();

    assertTrue(fleet.runUntil(fleet::isAvailable) <= 5000);
    fleet.runUntil(fleet::isSettled);
  }

  @Test
  void recoversOnDrainingStandbyWhichExitsAfterwards() {
    List<Integer> standbyIds = fleet.getStandbyIds(VICTIM_ID);
    fleet.drainBrokers(standbyIds);
    fleet.scheduler.runFor(500);

    assertTrue(standbyIds.contains(killVictimAndGetRecovererId()));
    assertTrue(fleet.runUntil(fleet::isAvailable) <= 100);
    fleet.runUntil(
        () ->
            fleet.getRunningBrokers().size() == VICTIM_ID - standbyIds.size() && fleet.isSettled());
  }

  @Test
  void avoidsTargetThatIsPausedButNotYetSuspected() {
    int targetId =
        IntStream.range(0, VICTIM_ID)
            .filter(id -> !fleet.getStandbyIds(VICTIM_ID).contains(id))
            .max()
            .orElseThrow();
    fleet.getBroker(targetId).paused = true;
    victim.killProcess();

    assertTrue(fleet.runUntil(fleet::isAvailable) <= 1700);
  }

  @Test
  void triesEachSlowTargetOnceAndKeepsRecoverer() {
    fleet.getStandbyIds(VICTIM_ID).forEach(id -> fleet.getBroker(id).stuck = true);
    int recovererId = killVictimAndGetRecovererId();
    fleet.getRunningBrokers().forEach(broker -> broker.stuck = false);
    fleet.getBroker(5).storesNoState = true;
    fleet.getBroker(6).storesNoState = true;

    assertTrue(fleet.runUntil(fleet::isAvailable) <= 4500);
    assertEquals(recovererId, fleet.getHolderId(wal.walEpoch()));
    fleet.scheduler.runFor(3000);
    fleet.getBroker(4).killProcess();
    assertTrue(fleet.runUntil(fleet::isAvailable) <= 200);
  }

  @Test
  void evacuatesRetiredWalAndAssignsNewOne() {
    fleet.submitCommand(new BrokerCommand.RetireSlowWal(wal.walEpoch()));

    assertTrue(fleet.runUntil(fleet::isAvailable) <= 100);
    fleet.runUntil(() -> fleet.isSettled() && fleet.computeImbalance() < 0.1);
    assertEquals(0, fleet.fencedCount);
  }

  @Test
  void restartsWholeFleetFromItsOwnVolumes() {
    fleet.getRunningBrokers().forEach(SimulatedBroker::killProcess);
    fleet.scheduler.runFor(20_000);
    IntStream.range(0, 8).forEach(fleet::startBroker);

    assertTrue(fleet.runUntil(fleet::isAvailable) <= 300);
    fleet.runUntil(() -> fleet.isSettled() && fleet.computeImbalance() < 0.1);
  }

  @Test
  void keepsPartitionsOfLostVolumeOfflineUntilOperatorAbandonsWal() {
    fleet.volumes.destroyVolume(wal.volumeId());
    victim.killProcess();
    fleet.scheduler.runFor(200_000);

    assertEquals(70, fleet.describeCluster().unavailablePartitionCount());
    fleet.submitCommand(new OperatorCommand.AbandonWal(wal.walEpoch()));
    assertTrue(fleet.runUntil(fleet::isAvailable) <= 200);
    fleet.runUntil(() -> fleet.isSettled() && fleet.describeCluster().volumes().size() == 10);
  }

  @Test
  void reopensPartitionsOfAbandonedWalOnlyAfterABackup() {
    fleet.walLossStored = false;
    fleet.volumes.destroyVolume(wal.volumeId());
    killVictimAndGetRecovererId();
    fleet.submitCommand(new OperatorCommand.AbandonWal(wal.walEpoch()));
    fleet.scheduler.runFor(20_000);

    assertEquals(70, fleet.describeCluster().unavailablePartitionCount());
    fleet.walLossStored = true;
    assertTrue(fleet.runUntil(fleet::isAvailable) <= 1000);
  }

  @Test
  void refusesToAbandonAWalUntilEveryRunningBrokerHasItsLoss() {
    fleet.volumes.destroyVolume(wal.volumeId());
    killVictimAndGetRecovererId();
    fleet.applyCommand(
        new TopicCommand.UpdateEntries(
            Map.of(PartitionLosses.getKey(wal.walEpoch()), new byte[0]), List.of()));
    long version = fleet.describeCluster().version();
    Supervisor supervisor = fleet.getSupervisor();
    for (int brokerId = 0; brokerId < VICTIM_ID; brokerId++) {
      supervisor.onUpdatePoll(brokerId, brokerId == 3 ? version - 1 : version);
    }
    var abandonment = new OperatorCommand.AbandonWal(wal.walEpoch());

    assertEquals(
        "Brokers [3] have neither learned of the loss nor been fenced",
        supervisor.findRefusal(abandonment).message());
    supervisor.onUpdatePoll(3, version);
    assertNull(supervisor.findRefusal(abandonment));
  }

  @Test
  void refusesToAbandonAWalUntilTheWalOfAnIsolatedCoordinatorIsFenced() {
    Wal isolatedWal = loseWalAndIsolateOwner(Topic.TRANSACTION_STATE);

    CommandResult refusal = findAbandonmentRefusal(wal);
    assertNotNull(refusal);
    assertTrue(refusal.message().startsWith("WALs [" + isolatedWal.walEpoch() + "]"));
    fleet.replaceLeader();
    assertNotNull(findAbandonmentRefusal(wal));

    fleet.volumesStalled = false;
    fleet.runUntil(() -> !fleet.state.getFleet().findWal(isolatedWal.walEpoch()).awaitsRecovery());
    assertNull(findAbandonmentRefusal(wal));
  }

  @Test
  void abandonsAWalWhileAnotherWithoutCoordinatorsIsNotFenced() {
    loseWalAndIsolateOwner("orders");

    assertNull(findAbandonmentRefusal(wal));
  }

  @Test
  void abandonsAWalOnceTheVolumeOfAnIsolatedCoordinatorIsMissingToo() {
    Wal isolatedWal = loseWalAndIsolateOwner(Topic.TRANSACTION_STATE);
    assertNotNull(findAbandonmentRefusal(wal));

    fleet.volumes.destroyVolume(isolatedWal.volumeId());

    assertNull(findAbandonmentRefusal(wal));
  }

  @Test
  void abandonsUnreachableWalsOfCoordinatorsOnlyWhileEachIsRequested() {
    Wal otherWal = fleet.getWal(3);
    var _ = fleet.createTopic(Topic.TRANSACTION_STATE, 2, 3, VICTIM_ID);
    fleet.volumesStalled = true;
    fleet.getBroker(3).killProcess();
    victim.killProcess();
    fleet.scheduler.runFor(2000);

    assertNotNull(findAbandonmentRefusal(wal));
    // The first command has given up, so the coordinators of its WAL may commit for any time.
    assertNotNull(findAbandonmentRefusal(otherWal));
    for (Wal requested : List.of(wal, otherWal)) {
      fleet.scheduler.runFor(500);
      assertNull(
          fleet.getSupervisor().findRefusal(new OperatorCommand.AbandonWal(requested.walEpoch())));
    }
  }

  @Test
  void drainsBrokerWhileAnotherWalCannotBeRecovered() {
    fleet.volumes.destroyVolume(wal.volumeId());
    killVictimAndGetRecovererId();
    fleet.drainBrokers(List.of(6));

    // Planned moves yield to each new recoverer for 3 s.
    assertTrue(fleet.runUntil(() -> fleet.getPartitionCount(6) == 0) <= 7000);
    assertFalse(fleet.isAvailable());
  }

  /** Returns the WAL of the owner of {@code topicName}, which no recoverer can reach. */
  @CanIgnoreReturnValue
  private Wal loseWalAndIsolateOwner(String topicName) {
    Wal isolatedWal = fleet.getWal(3);
    var _ = fleet.createTopic(topicName, 1, 3);
    fleet.volumes.destroyVolume(wal.volumeId());
    killVictimAndGetRecovererId();
    fleet.volumesStalled = true;
    fleet.getBroker(3).paused = true;
    fleet.runUntil(() -> fleet.state.getFleet().findWal(isolatedWal.walEpoch()).awaitsRecovery());
    return isolatedWal;
  }

  /**
   * Returns the result of the last of 12 attempts, before which all running brokers have polled.
   * They outlast two queries of a volume, which take up to 4 s each.
   */
  private CommandResult findAbandonmentRefusal(Wal lostWal) {
    CommandResult refusal = null;
    for (int attempt = 0; attempt < 12; attempt++) {
      fleet.scheduler.runFor(1000);
      for (int brokerId = 0; brokerId < VICTIM_ID; brokerId++) {
        if (fleet.state.getFleet().findBroker(brokerId).isRunning()) {
          fleet.getSupervisor().onUpdatePoll(brokerId, fleet.state.getVersion());
        }
      }
      refusal =
          fleet.getSupervisor().findRefusal(new OperatorCommand.AbandonWal(lostWal.walEpoch()));
    }
    return refusal;
  }

  @CanIgnoreReturnValue
  private int killVictimAndGetRecovererId() {
    victim.killProcess();
    fleet.scheduler.runUntil(
        () -> {
          int holderId = fleet.getHolderId(wal.walEpoch());
          return holderId != VICTIM_ID && holderId != Broker.NO_BROKER;
        },
        1000);
    return fleet.getHolderId(wal.walEpoch());
  }
}
