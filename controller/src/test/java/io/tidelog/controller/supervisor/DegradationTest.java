package io.tidelog.controller.supervisor;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.BrokerHealth;
import io.tidelog.metadata.model.Degradation;
import io.tidelog.metadata.model.Degradation.Cause;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Brokers that send heartbeats but serve clients badly. Durations are simulated time. */
class DegradationTest {
  private static final int SHARE_COUNT = 100;
  private static final int UNREACHABLE_MS = BrokerHealth.MAX_ROUND_TRIP_MS;

  @ParameterizedTest
  @CsvSource({
    "3, 1000, 0, PEER_NETWORK",
    "3, 0, 1000, CLIENT_NETWORK",
    "3, 200, 200, PEER_NETWORK",
    "12, 1000, 0, PEER_NETWORK",
    "12, 0, 1000, CLIENT_NETWORK",
    "12, 0, 200, CLIENT_NETWORK"
  })
  void evacuatesABrokerWithANetworkFaultAndRefillsItInSteps(
      int brokerCount, int peerRoundTripMs, int clientRoundTripMs, Cause expectedCause) {
    SimulatedFleet fleet = createLoadedFleet(brokerCount);
    setRoundTrips(fleet.getBroker(1), peerRoundTripMs, clientRoundTripMs);
    assertTrue(
        fleet.runUntil(() -> fleet.getPartitionCount(1) == 0 && fleet.isAvailable()) <= 3_500);
    assertEquals(new Degradation(expectedCause, 0), fleet.getDegradation(1));
    setRoundTrips(fleet.getBroker(1), 0, 0);
    fleet.runUntil(() -> fleet.getPartitionCount(1) > 0);
    fleet.scheduler.runFor(8_000);
    assertTrue(
        fleet.getPartitionCount(1) <= SHARE_COUNT / 5, () -> "count=" + fleet.getPartitionCount(1));
    assertTrue(fleet.runUntil(() -> fleet.computeImbalance() < 0.1) >= 20_000);
    assertNull(fleet.getDegradation(1));
  }

  @Test
  void keepsALossyBrokerEmptyAcrossARestartAndAnElection() {
    SimulatedFleet fleet = createLoadedFleet(5);
    setRoundTrips(fleet.getBroker(1), 200, 200);
    fleet.runUntil(() -> fleet.getPartitionCount(1) == 0 && fleet.isAvailable());
    fleet.getBroker(1).killProcess();
    fleet.replaceLeader();
    fleet.startBroker(1);
    setRoundTrips(fleet.getBroker(1), 200, 200);
    fleet.scheduler.runFor(300_000);
    assertEquals(SHARE_COUNT, fleet.committedMoveCount);
  }

  @Test
  void givesOnlyShortTrialsToABrokerThatClientsCannotConnectTo() {
    SimulatedFleet fleet = createLoadedFleet(5);
    fleet.getBroker(1).clientRoundTripMs = UNREACHABLE_MS;
    fleet.runUntil(() -> fleet.getPartitionCount(1) == 0);
    int trialSeconds = 0;
    for (int second = 0; second < 600; second++) {
      fleet.scheduler.runFor(1000);
      assertTrue(fleet.getPartitionCount(1) <= SHARE_COUNT / 5);
      trialSeconds += Integer.signum(fleet.getPartitionCount(1));
    }
    assertTrue(trialSeconds < 90, "trialSeconds=" + trialSeconds);
  }

  @Test
  void usesAnEvacuatedBrokerIfNoOtherSurvives() {
    SimulatedFleet fleet = createLoadedFleet(3);
    setRoundTrips(fleet.getBroker(1), 200, 200);
    fleet.scheduler.runFor(10_000);
    fleet.getBroker(0).killProcess();
    fleet.getBroker(2).killProcess();
    assertTrue(fleet.runUntil(fleet::isAvailable) <= 10_000);
  }

  @ParameterizedTest
  @CsvSource({"1000, 0, 1", "0, 1000, 1", "200, 200, 1", "0, 0, 900"})
  void movesNothingForAFaultOfAllBrokers(
      int peerRoundTripMs, int clientRoundTripMs, int writeLatencyMs) {
    SimulatedFleet fleet = createLoadedFleet(6);
    fleet
        .getRunningBrokers()
        .forEach(broker -> setRoundTrips(broker, peerRoundTripMs, clientRoundTripMs));
    fleet.writeLatencyMsByWal = _ -> writeLatencyMs;
    assertStateUnchangedFor(fleet, 120_000);
  }

  @Test
  void waitsForTheLastRetransmissionsAfterACutOfAllBrokers() {
    SimulatedFleet fleet = createLoadedFleet(4);
    fleet.getRunningBrokers().forEach(broker -> broker.clientRoundTripMs = UNREACHABLE_MS);
    fleet.scheduler.runFor(30_000);
    List.of(0, 1, 2).forEach(id -> fleet.getBroker(id).clientRoundTripMs = 0);

    assertEquals(35_000, (double) fleet.runUntil(() -> fleet.getDegradation(3) != null), 5_000);
  }

  @Test
  void warnsWhileAllWalsStayStalled() {
    SimulatedFleet fleet = createLoadedFleet(4);
    fleet.volumesStalled = true;
    fleet.scheduler.runFor(2_000);
    assertEquals(List.of(), fleet.describeCluster().warnings());

    fleet.scheduler.runFor(8_000);
    assertTrue(
        fleet
            .describeCluster()
            .warnings()
            .toString()
            .contains("Brokers [0, 1, 2, 3] complete no write"));

    fleet.volumesStalled = false;
    fleet.scheduler.runFor(5_000);
    assertEquals(List.of(), fleet.describeCluster().warnings());
  }

  @Test
  void keepsTheWalThatIsFirstToReportACommonSlowdown() {
    SimulatedFleet fleet = createLoadedFleet(4);
    long moveCount = fleet.committedMoveCount;
    fleet.writeLatencyMsByWal = _ -> 1_000;

    assertNotNull(
        fleet
            .getSupervisor()
            .findRefusal(new BrokerCommand.RetireSlowWal(fleet.getWal(1).walEpoch())));
    fleet.scheduler.runFor(10_000);

    assertEquals(moveCount, fleet.committedMoveCount);
  }

  @Test
  void fencesNoBrokerForLostHeartbeatsWhileEveryProbeTimesOut() {
    SimulatedFleet fleet = createLoadedFleet(4);
    fleet.getRunningBrokers().forEach(broker -> setRoundTrips(broker, 400, 200));
    for (int silentCount : List.of(1, 0, 3, 0, 2, 0)) {
      fleet
          .getRunningBrokers()
          .forEach(broker -> broker.cutOffFromController = broker.brokerId < silentCount);
      fleet.scheduler.runFor(3_000);
    }
    assertEquals(0, fleet.fencedCount);
  }

  @Test
  void retiresAStalledWalOnlyAfterTheFleetsNetworkHasRecovered() {
    SimulatedFleet fleet = createLoadedFleet(4);
    fleet.getRunningBrokers().forEach(broker -> setRoundTrips(broker, 400, 200));
    fleet.scheduler.runFor(1_500);
    fleet.getBroker(1).volumeStalledWalEpoch = fleet.getWal(1).walEpoch();
    assertStateUnchangedFor(fleet, 20_000);

    fleet.getRunningBrokers().forEach(broker -> setRoundTrips(broker, 0, 0));

    assertTrue(fleet.runUntil(() -> fleet.getDegradation(1) != null) <= 30_000);
  }

  @Test
  void movesNothingInThirtyMinutesOfOverloadWithUnevenLatencies() {
    SimulatedFleet fleet = createLoadedFleet(6);
    fleet.getRunningBrokers().forEach(broker -> broker.maxBytesPerSecond = 5e6);
    fleet.writeLatencyMsByWal = _ -> 400;
    assertStateUnchangedFor(fleet, 1_200);
    fleet.writeLatencyMsByWal = _ -> fleet.random.nextInt(400, 2000);
    assertStateUnchangedFor(fleet, 1_800_000);
  }

  @Test
  void retiresOnlyTheWalThatMakesNoProgressInAnOverloadedFleet() {
    SimulatedFleet fleet = createLoadedFleet(6);
    fleet.writeLatencyMsByWal = _ -> 400;
    fleet.scheduler.runFor(2_000);
    fleet.writeLatencyMsByWal = _ -> 3_000;
    List<Wal> wals = fleet.state.getFleet().getTargetWals();
    Wal stalledWal = fleet.getWal(1);
    fleet.getBroker(1).volumeStalledWalEpoch = stalledWal.walEpoch();
    fleet.scheduler.runFor(15_000);
    assertEquals(
        List.of(stalledWal),
        wals.stream()
            .filter(wal -> !fleet.state.getFleet().getTargetWals().contains(wal))
            .toList());
  }

  @Test
  void movesWalsOffASlowVolumeServiceAndCreatesNoneThere() {
    SimulatedFleet fleet = createLoadedFleet(6);
    String slowServiceId = fleet.getServiceId(fleet.getWal(0).volumeId());
    Predicate<Wal> isSlow = wal -> fleet.getServiceId(wal.volumeId()).equals(slowServiceId);
    List<Wal> slowWals = fleet.state.getFleet().getWals().stream().filter(isSlow).toList();
    fleet.writeLatencyMsByWal = wal -> isSlow.test(wal) ? 200 : 1;
    long durationMs =
        fleet.runUntil(
            () ->
                fleet.isAvailable()
                    && fleet.state.getFleet().getTargetWals().stream().noneMatch(isSlow));
    assertTrue(
        durationMs <= 5_000, "durationMs=" + durationMs + ", slowWalCount=" + slowWals.size());
    long refillMs =
        fleet.runUntil(
            () -> {
              assertTrue(fleet.state.getFleet().getTargetWals().stream().noneMatch(isSlow));
              return fleet.computeImbalance() < 0.1;
            });
    assertTrue(refillMs >= 30_000, "refillMs=" + refillMs);
  }

  @ParameterizedTest
  @CsvSource({"4, 600", "30, 600", "30, 3000"})
  void retiresAllWalsOfAFailingVolumeServiceTogether(int brokerCount, int latencyMs) {
    SimulatedFleet fleet = createLoadedFleet(brokerCount);
    String slowServiceId = fleet.getServiceId(fleet.getWal(0).volumeId());
    Predicate<Wal> isSlow = wal -> fleet.getServiceId(wal.volumeId()).equals(slowServiceId);
    fleet.writeLatencyMsByWal = wal -> isSlow.test(wal) ? latencyMs : 1;

    fleet.scheduler.runFor(3_000);

    assertTrue(fleet.isAvailable());
    assertEquals(
        List.of(), fleet.state.getFleet().getTargetWals().stream().filter(isSlow).toList());
  }

  @ParameterizedTest
  @CsvSource({"false, 50", "true, 13"})
  void keepsTheWalOfABrokerWhoseBusyThreadsDelayItsWrites(
      boolean reportsWriteDelay, int expectedPercent) {
    SimulatedFleet fleet = createLoadedFleet(4);
    fleet.getBroker(1).reportsWriteDelay = reportsWriteDelay;
    Wal busyWal = fleet.getWal(1);
    fleet.getBroker(1).taskDelayMs = 200;
    fleet.writeLatencyMsByWal = wal -> wal.equals(busyWal) ? 2_000 : 1;

    fleet.scheduler.runFor(8_000);

    assertEquals(busyWal, fleet.getWal(1));
    assertEquals(new Degradation(Cause.SLOW_REQUESTS, expectedPercent), fleet.getDegradation(1));
  }

  @Test
  void evacuatesALossyBrokerWhoseReportsDoNotArrive() {
    SimulatedFleet fleet = createLoadedFleet(4);
    setRoundTrips(fleet.getBroker(1), 200, 200);
    fleet.getBroker(1).cutOffFromController = true;

    fleet.scheduler.runFor(3_500);

    assertEquals(new Degradation(Cause.PEER_NETWORK, 0), fleet.getDegradation(1));
  }

  @Test
  void replacesAWalOnlyOnceIfEveryVolumeOfItsHostSaturates() {
    SimulatedFleet fleet = createLoadedFleet(6);
    fleet.writeLatencyMsByWal =
        wal ->
            wal.holderBrokerId() == 1 && fleet.getPartitionCount(1) > 0.7 * SHARE_COUNT ? 200 : 1;
    fleet.scheduler.runFor(20_000);
    Wal secondWal = fleet.getWal(1);

    fleet.scheduler.runFor(600_000);

    assertEquals(secondWal.walEpoch(), fleet.getWal(1).walEpoch());
    assertEquals(new Degradation(Cause.SLOW_VOLUME, 50), fleet.getDegradation(1));
  }

  @Test
  void takesLoadFromCongestedBrokersUntilTheyRecover() {
    SimulatedFleet fleet = createLoadedFleet(6);
    List.of(1, 2).forEach(id -> fleet.getBroker(id).congestionMs = 1800);
    fleet.scheduler.runFor(30_000);
    assertTrue(fleet.getPartitionCount(1) + fleet.getPartitionCount(2) <= SHARE_COUNT / 2);
    assertStateUnchangedFor(fleet, 120_000);
    fleet.getRunningBrokers().forEach(broker -> broker.congestionMs = 0);
    fleet.runUntil(() -> fleet.computeImbalance() < 0.1);
  }

  @Test
  void rarelyRefillsABrokerWhoseVolumeSaturatesBelowItsShare() {
    SimulatedFleet fleet = createLoadedFleet(6);
    int saturatedSeconds = 0;
    for (int second = 0; second < 1800; second++) {
      boolean saturated = fleet.getPartitionCount(1) > 0.7 * SHARE_COUNT;
      fleet.getBroker(1).congestionMs = saturated ? 1800 : 0;
      saturatedSeconds += saturated ? 1 : 0;
      fleet.scheduler.runFor(1000);
    }
    assertTrue(saturatedSeconds < 40, "saturatedSeconds=" + saturatedSeconds);
  }

  @Test
  void delaysTheRefillOfASlowBrokerAfterAnElection() {
    SimulatedFleet fleet = createLoadedFleet(6);
    fleet.getBroker(1).congestionMs = 1800;
    fleet.runUntil(() -> fleet.getDegradation(1) != null);
    fleet.getBroker(1).congestionMs = 0;

    fleet.replaceLeader();

    assertTrue(fleet.runUntil(() -> fleet.getDegradation(1) == null) >= 40_000);
  }

  @Test
  void rarelyEvacuatesABrokerWhoseLinkFailsUnderLoad() {
    SimulatedFleet fleet = createLoadedFleet(6);
    for (int second = 0; second < 900; second++) {
      fleet.getBroker(1).peerRoundTripMs = fleet.getPartitionCount(1) > SHARE_COUNT / 3 ? 200 : 0;
      fleet.scheduler.runFor(1000);
    }
    assertTrue(fleet.committedMoveCount < 8 * SHARE_COUNT, "count=" + fleet.committedMoveCount);
  }

  @Test
  void givesBrokersOfHalfTheSpeedHalfTheLoadAlsoAfterAnElection() {
    SimulatedFleet fleet = createLoadedFleet(6);
    fleet
        .getRunningBrokers()
        .forEach(broker -> broker.maxBytesPerSecond = broker.brokerId < 3 ? 24e6 : 12e6);
    fleet.scheduler.runFor(180_000);
    assertEquals(2, (double) fleet.getPartitionCount(0) / fleet.getPartitionCount(5), 0.25);
    fleet.replaceLeader();
    assertStateUnchangedFor(fleet, 300_000);
  }

  private static void assertStateUnchangedFor(SimulatedFleet fleet, long durationMs) {
    long commandCount = fleet.broadcastCommandCount;
    fleet.scheduler.runFor(durationMs);
    assertEquals(
        commandCount, fleet.broadcastCommandCount, () -> fleet.describeCluster().toString());
  }

  private static void setRoundTrips(
      SimulatedBroker broker, int peerRoundTripMs, int clientRoundTripMs) {
    broker.peerRoundTripMs = peerRoundTripMs;
    broker.clientRoundTripMs = clientRoundTripMs;
  }

  private static SimulatedFleet createLoadedFleet(int brokerCount) {
    var fleet = new SimulatedFleet(1, brokerCount, Map.of());
    fleet.createTopic(SHARE_COUNT * brokerCount);
    fleet.bytesPerSecondByPartitionId = _ -> 100_000;
    fleet.scheduler.runFor(20_000);
    return fleet;
  }
}
