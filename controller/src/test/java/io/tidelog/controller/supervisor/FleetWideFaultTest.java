package io.tidelog.controller.supervisor;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.Wal;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that affect most brokers at once cause no takeover storm. */
class FleetWideFaultTest {
  private static final int BROKER_COUNT = 30;
  private static final int PARTITION_COUNT = 333 * BROKER_COUNT;

  private final SimulatedFleet fleet = new SimulatedFleet(1, BROKER_COUNT, Map.of());

  @BeforeEach
  void createTopic() {
    fleet.createTopic(PARTITION_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {11_000, 300_000})
  void fencesNoBrokerWhileTheControllersReachNone(int durationMs) {
    fleet.getRunningBrokers().forEach(broker -> broker.cutOffFromController = true);
    fleet.scheduler.runFor(durationMs);
    assertEquals(PARTITION_COUNT, fleet.describeCluster().unavailablePartitionCount());
    for (SimulatedBroker broker : fleet.getRunningBrokers()) {
      broker.cutOffFromController = false;
      fleet.scheduler.runFor(300);
    }
    fleet.scheduler.runFor(30_000);
    assertEquals(List.of(0, 0L), List.of(fleet.fencedCount, fleet.committedMoveCount));
  }

  @Test
  void fencesAMajorityThatStaysCutOff() {
    IntStream.range(10, BROKER_COUNT)
        .forEach(id -> fleet.getBroker(id).cutOffFromController = true);
    assertTrue(fleet.runUntil(() -> fleet.fencedCount > 0) >= 120_000);
    fleet.runUntil(() -> fleet.fencedCount == 20 && fleet.isAvailable());
  }

  @Test
  void takesOverADeadMajorityAtOnce() {
    IntStream.range(10, BROKER_COUNT).forEach(id -> fleet.getBroker(id).paused = true);
    assertTrue(fleet.runUntil(() -> fleet.fencedCount == 20) <= 2_500);
  }

  /** The registrations hold the topic defaults with which the first broker must agree. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void removesNoRegistrationUntilABrokerResponds(int brokerCount) {
    var smallFleet = new SimulatedFleet(1, brokerCount, Map.of());
    for (SimulatedBroker broker : smallFleet.getRunningBrokers()) {
      broker.killProcess();
      smallFleet.scheduler.runFor(15_000);
    }
    smallFleet.scheduler.runFor(600_000);
    smallFleet.replaceLeader();
    smallFleet.scheduler.runFor(600_000);
    assertEquals(brokerCount, smallFleet.state.getFleet().getBrokers().size());

    smallFleet.startBroker(brokerCount - 1);
    assertTrue(
        smallFleet.runUntil(() -> smallFleet.state.getFleet().getBrokers().size() == 1) < 5_000);
  }

  @Test
  void spreadsPartitionsOverARestartingFleetAsItsWalsOpen() {
    fleet.getRunningBrokers().forEach(SimulatedBroker::killProcess);
    fleet.scheduler.runFor(20_000);
    IntStream.range(0, BROKER_COUNT).forEach(fleet::startBroker);
    fleet.runUntil(
        () -> {
          for (Wal wal : fleet.state.getFleet().getTargetWals()) {
            assertTrue(fleet.state.getPartitions().getOwnedIds(wal.walEpoch()).size() <= 2 * 333);
          }
          return fleet.isAvailable();
        });
  }

  @Test
  void replacesNoWalIfAllVolumesStallWhileAThirdOfTheBrokersIsSilent() {
    IntStream.range(0, BROKER_COUNT / 3)
        .forEach(id -> fleet.getBroker(id).cutOffFromController = true);
    fleet.scheduler.runFor(1_500);
    fleet.volumesStalled = true;
    fleet.scheduler.runFor(7_000);
    assertEquals(0, fleet.committedMoveCount);
  }

  @Test
  void replacesNoWalWhileAllVolumesStall() {
    fleet.volumesStalled = true;
    fleet.scheduler.runFor(60_000);
    fleet.volumesStalled = false;
    fleet.scheduler.runFor(20_000);
    assertEquals(0, fleet.committedMoveCount);
    assertTrue(fleet.isAvailable());
    assertEquals(0, fleet.fencedCount);
  }
}
