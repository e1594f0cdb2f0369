package io.tidelog.controller.supervisor;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.service.FakeVolumeService;
import io.tidelog.metadata.model.Degradation;
import io.tidelog.metadata.model.Degradation.Cause;
import io.tidelog.metadata.model.PartitionIds;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The responses to the write delays in the heartbeats. Durations are simulated time. */
class CongestionReliefTest {
  private static final int BROKER_COUNT = 12;
  private static final int TOPIC_COUNT = 100;
  private static final int VICTIM_ID = 5;

  private final SimulatedFleet fleet =
      new SimulatedFleet(
          1, BROKER_COUNT, Map.of(FakeVolumeService.NODE_COUNT_KEY, "4", "wal.replicas", "1"));

  /** Each broker has one partition of each topic, and the topics' rates follow Zipf's law. */
  CongestionReliefTest() {
    WalRedundancyTest.finishUpgrade(fleet);
    int[] brokerIds = IntStream.range(0, BROKER_COUNT).toArray();
    IntStream.range(0, TOPIC_COUNT).forEach(_ -> fleet.createTopic(BROKER_COUNT, brokerIds));
    fleet.bytesPerSecondByPartitionId = id -> 2e6 / PartitionIds.getTopicNumber(id);
    fleet.scheduler.runFor(20_000);
  }

  @Test
  void handsOffTheLoadOfAStarvedBrokerBeforeItsDelayRises() {
    double shareRate = computeRate(VICTIM_ID);
    long walEpoch = fleet.getWal(VICTIM_ID).walEpoch();
    fleet.getBroker(VICTIM_ID).cpuWaitPercent = 90;

    assertTrue(fleet.runUntil(() -> computeRate(VICTIM_ID) <= 0.3 * shareRate) <= 1_000);

    fleet.scheduler.runFor(30_000);
    assertEquals(walEpoch, fleet.getWal(VICTIM_ID).walEpoch());
  }

  /** A fenced broker leaves requests unanswered, so producers lose or repeat records. */
  @ParameterizedTest
  @CsvSource({"90, 0", "0, 40", "90, 40"})
  void keepsTheWalOfAStarvedBrokerWithASevereDelay(int cpuWaitPercent, int stealPercent) {
    double shareRate = computeRate(VICTIM_ID);
    long walEpoch = fleet.getWal(VICTIM_ID).walEpoch();
    fleet.getBroker(VICTIM_ID).cpuWaitPercent = cpuWaitPercent;
    fleet.getBroker(VICTIM_ID).stealPercent = stealPercent;
    fleet.getBroker(VICTIM_ID).taskDelayMs = 900;

    long durationMs = fleet.runUntil(() -> computeRate(VICTIM_ID) <= 0.3 * shareRate);
    fleet.scheduler.runFor(60_000);

    assertTrue(durationMs <= 1_000, "durationMs=" + durationMs);
    assertEquals(0, fleet.fencedCount);
    assertEquals(walEpoch, fleet.getWal(VICTIM_ID).walEpoch());
  }

  @Test
  void refillsAStarvedBrokerOnlyOnceItsWaitHasEnded() {
    fleet.getBroker(VICTIM_ID).cpuWaitPercent = 90;
    fleet.scheduler.runFor(300_000);
    assertEquals(new Degradation(Cause.SLOW_REQUESTS, 25), fleet.getDegradation(VICTIM_ID));

    fleet.getBroker(VICTIM_ID).cpuWaitPercent = 0;

    assertTrue(fleet.runUntil(() -> fleet.getDegradation(VICTIM_ID) == null) <= 40_000);
  }

  /** The delay is no symptom, and does not depend on the load. */
  @ParameterizedTest
  @CsvSource({"100, 0", "0, 45"})
  void refillsABrokerThatIsAlwaysSomewhatSlower(int delayMs, int cpuWaitPercent) {
    fleet.getBroker(VICTIM_ID).cpuWaitPercent = 90;
    fleet.runUntil(() -> fleet.getDegradation(VICTIM_ID) != null);
    fleet.getBroker(VICTIM_ID).cpuWaitPercent = cpuWaitPercent;
    fleet.getBroker(VICTIM_ID).congestionMs = delayMs;

    fleet.scheduler.runFor(25_000);

    assertNull(fleet.getDegradation(VICTIM_ID));
  }

  @ParameterizedTest
  @CsvSource({"90, 90", "90, 55", "70, 0"})
  void movesNothingForAWaitThatIsCommonOrModerate(int victimPercent, int otherPercent) {
    fleet.getRunningBrokers().forEach(broker -> broker.cpuWaitPercent = otherPercent);
    fleet.getBroker(VICTIM_ID).cpuWaitPercent = victimPercent;

    fleet.scheduler.runFor(30_000);

    assertEquals(0, fleet.committedMoveCount);
  }

  @Test
  void keepsABrokerThatWaitsForItsOwnThreads() {
    fleet.getRunningBrokers().forEach(broker -> broker.maxBytesPerSecond = 15e6);
    fleet.scheduler.runFor(2_000);
    fleet.getBroker(VICTIM_ID).cpuWaitPercent = 90;

    fleet.scheduler.runFor(10_000);

    assertNull(fleet.getDegradation(VICTIM_ID));
  }

  @Test
  void givesUpAtMostAFifthOfTheWeight() {
    for (SimulatedBroker broker : fleet.getRunningBrokers().subList(0, 5)) {
      broker.cpuWaitPercent = 90;
      broker.taskDelayMs = 900;
    }

    for (int second = 0; second < 60; second++) {
      fleet.scheduler.runFor(1_000);
      double lostWeight =
          fleet.state.getFleet().getBrokers().stream()
              .mapToDouble(broker -> 1 - broker.getWeight())
              .sum();
      assertTrue(lostWeight >= 2 && lostWeight <= BROKER_COUNT / 5.0, "lostWeight=" + lostWeight);
    }
  }

  @Test
  void movesTheBusiestPartitionsOfASaturatedLinkInOneRound() {
    double shareRate = computeRate(VICTIM_ID);
    long walEpoch = fleet.getWal(VICTIM_ID).walEpoch();
    fleet.getBroker(VICTIM_ID).handoffIntervalMs = 500;
    fleet.writeLatencyMsByWal =
        wal -> wal.walEpoch() == walEpoch && computeRate(VICTIM_ID) > 0.3 * shareRate ? 900 : 5;

    long durationMs = fleet.runUntil(() -> computeRate(VICTIM_ID) <= 0.3 * shareRate);

    assertTrue(durationMs <= 1_500, "durationMs=" + durationMs);
    assertTrue(fleet.committedMoveCount <= TOPIC_COUNT / 3, "count=" + fleet.committedMoveCount);
    IntStream.range(0, BROKER_COUNT).forEach(id -> assertTrue(computeRate(id) < 1.25 * shareRate));
    fleet.scheduler.runFor(5_000);
    assertEquals(walEpoch, fleet.getWal(VICTIM_ID).walEpoch());
    assertEquals(new Degradation(Cause.SLOW_REQUESTS, 25), fleet.getDegradation(VICTIM_ID));
  }

  @Test
  void retiresAWalWhoseDelayOutlastsTheShedding() {
    long walEpoch = fleet.getWal(VICTIM_ID).walEpoch();
    fleet.writeLatencyMsByWal = wal -> wal.walEpoch() == walEpoch ? 900 : 5;

    long durationMs = fleet.runUntil(() -> fleet.getPartitionCount(VICTIM_ID) == 0);

    assertTrue(durationMs <= 3_700, "durationMs=" + durationMs);
  }

  @ParameterizedTest
  @CsvSource({"1, 500", "7, 30000"})
  void movesNothingForAShortOrACommonDelay(int brokerCount, int durationMs) {
    List<SimulatedBroker> brokers = fleet.getRunningBrokers().subList(0, brokerCount);
    brokers.forEach(broker -> broker.taskDelayMs = 900);
    fleet.scheduler.runFor(durationMs);
    brokers.forEach(broker -> broker.taskDelayMs = 0);

    fleet.scheduler.runFor(10_000);

    assertEquals(0, fleet.committedMoveCount);
  }

  @Test
  void ignoresTheStealTimeOfABrokerWithoutTraffic() {
    fleet.bytesPerSecondByPartitionId = _ -> 0;
    fleet.scheduler.runFor(15_000);
    fleet.getBroker(VICTIM_ID).stealPercent = 40;

    fleet.scheduler.runFor(20_000);

    assertNull(fleet.getDegradation(VICTIM_ID));
  }

  @Test
  void ignoresACommonStealTimeWhileMostBrokersRestart() {
    fleet.getRunningBrokers().forEach(broker -> broker.stealPercent = 45);
    fleet.scheduler.runFor(20_000);

    for (int brokerId = 0; brokerId < 7; brokerId++) {
      fleet.getBroker(brokerId).killProcess();
      fleet.startBroker(brokerId);
      fleet.getBroker(brokerId).stealPercent = 45;
    }

    for (int second = 0; second < 20; second++) {
      fleet.scheduler.runFor(1_000);
      IntStream.range(0, BROKER_COUNT).forEach(id -> assertNull(fleet.getDegradation(id)));
    }
  }

  private double computeRate(int brokerId) {
    return fleet.state.getPartitions().getOwnedIds(fleet.getWal(brokerId).walEpoch()).stream()
        .mapToDouble(fleet.bytesPerSecondByPartitionId::applyAsDouble)
        .sum();
  }
}
