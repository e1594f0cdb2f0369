package io.tidelog.controller.supervisor;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.controller.supervisor.SimulatedDay.Phase;
import io.tidelog.metadata.model.PartitionIds;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/** How many partitions move, and where to. Durations are simulated time. */
class MoveCountTest {
  private static final int BROKER_COUNT = 16;
  private static final int SLOW_BROKER_ID = BROKER_COUNT - 1;

  private final List<Long> partitionIds = new ArrayList<>();

  /**
   * Counts that are even after each step need about 1.3 moves of each partition in a resize by a
   * factor of 4. {@code -Dday.slow=TENTH} runs the full size with such machines, in three minutes.
   */
  @Test
  void movesEachPartitionAboutOnceInEachResizeOfADay() {
    boolean full = System.getProperty("day.slow") != null;
    var day =
        new SimulatedDay(
            Long.getLong("day.seed", 1),
            full ? 3 : 1,
            full ? 1_500 : 150,
            SimulatedDay.SlowMachines.valueOf(System.getProperty("day.slow", "NONE")));

    day.runDay();

    LoggerFactory.getLogger(MoveCountTest.class).info("{}", day);
    assertTrue(day.getMoveCount() < (full ? 4 : 3.25) * day.partitionCount, day::toString);
    assertEquals(0, day.resultsByPhase.get(Phase.GROWTH).desiredDecreaseCount, day::toString);
    assertTrue(day.resultsByPhase.get(Phase.PEAK).getMeanMaxShareRatio() < 1.1, day::toString);
    if (!full) {
      SimulatedDay.PhaseResult last = day.resultsByPhase.get(Phase.SHRINKING);
      assertEquals(10, last.finalBrokerCount, day::toString);
      assertTrue(last.finalCountDeviation < 0.08, day::toString);
    }
  }

  @Test
  void movesFewPartitionsForAHalvedWeightAndItsRefill() {
    SimulatedFleet fleet = createSkewedFleet(Map.of());
    double initialRate = computeRate(fleet, SLOW_BROKER_ID);

    fleet.getBroker(SLOW_BROKER_ID).stealPercent = 18;
    fleet.runUntil(() -> fleet.getDegradation(SLOW_BROKER_ID) != null);
    assertTrue(
        fleet.runUntil(() -> computeRate(fleet, SLOW_BROKER_ID) < 0.6 * initialRate) < 1_000);
    fleet.getBroker(SLOW_BROKER_ID).stealPercent = 0;
    fleet.scheduler.runFor(180_000);

    assertTrue(fleet.computeImbalance() < 0.08, () -> "imbalance=" + fleet.computeImbalance());
    assertTrue(fleet.committedMoveCount < 100, () -> "moveCount=" + fleet.committedMoveCount);
  }

  @Test
  void scalesThePartitionCountByTheWeightIfTrafficIsSparse() {
    var fleet = new SimulatedFleet(1, 6, Map.of());
    fleet.createTopic(600);
    fleet.bytesPerSecondByPartitionId = _ -> 20;
    fleet.requestSizeBytes = 20;

    fleet.getBroker(5).congestionMs = 400;
    fleet.scheduler.runFor(24_000);

    double weight = fleet.getDegradation(5).weightPercent() / 100.0;
    assertEquals(600 * weight / (5 + weight), fleet.getPartitionCount(5), 2);
  }

  @Test
  void keepsTheCountsEvenBetweenTheStepsOfAShrinkingFleet() {
    SimulatedFleet fleet = createSkewedFleet(Map.of("autoscale.down.delay.ms", "15000"));
    fleet.replaceLeader();
    fleet.runUntil(() -> fleet.describeCluster().desiredBrokerCount() == 12);

    fleet.drainBrokers(IntStream.range(12, BROKER_COUNT).boxed().toList());
    fleet.scheduler.runFor(10_000);

    assertTrue(fleet.computeImbalance() < 0.08, () -> "imbalance=" + fleet.computeImbalance());
    assertEquals(1, computeRate(fleet, 0) / computeRate(fleet, 11), 0.15);
  }

  @Test
  void givesANewBrokerItsShareOfTheCountWhileTheFleetGrows() {
    SimulatedFleet fleet = createSkewedFleet(Map.of());
    fleet.replaceLeader(Map.of("autoscale.min.brokers", String.valueOf(BROKER_COUNT)));
    fleet.scheduler.runFor(15_000);
    fleet.bytesPerSecondByPartitionId = id -> 3e7 / PartitionIds.getTopicNumber(id);
    fleet.runUntil(() -> fleet.describeCluster().desiredBrokerCount() > 2 * BROKER_COUNT);

    fleet.startBroker(BROKER_COUNT);
    fleet.scheduler.runFor(15_000);

    double shareCount = partitionIds.size() / (BROKER_COUNT + 1.0);
    assertEquals(shareCount, fleet.getPartitionCount(BROKER_COUNT), 0.08 * shareCount);
  }

  @Test
  void spreadsATakeoverOverTheTargetsOfASlowSourceWhoseMovesWereAborted() {
    var fleet = new SimulatedFleet(1, 8, Map.of());
    fleet.createTopic(800);
    fleet.bytesPerSecondByPartitionId = _ -> 10_000;
    fleet.getBroker(7).stuck = true;
    fleet.getBroker(7).congestionMs = 300;
    fleet.drainBrokers(List.of(7));
    fleet.scheduler.runFor(4_500);

    fleet.getBroker(0).killProcess();
    fleet.runUntil(() -> fleet.fencedCount == 1 && fleet.isAvailable());

    List<Integer> counts = IntStream.range(1, 7).mapToObj(fleet::getPartitionCount).toList();
    assertTrue(counts.stream().allMatch(count -> count > 105), counts::toString);
  }

  @Test
  void drainsASlowSourceAlthoughOneTargetStoresNoState() {
    var fleet = new SimulatedFleet(1, 4, Map.of());
    fleet.createTopic(120);
    fleet.bytesPerSecondByPartitionId = _ -> 10_000;
    fleet.getBroker(0).storesNoState = true;
    fleet.getBroker(3).congestionMs = 300;
    fleet.drainBrokers(List.of(3));

    assertTrue(fleet.runUntil(() -> fleet.getPartitionCount(3) == 0) <= 10_000);
  }

  @Test
  void shedsLoadOnceASlowSourceWhoseMovesToAllTargetsFailedCanHandOff() {
    var fleet = new SimulatedFleet(1, 3, Map.of());
    fleet.createTopic(300);
    fleet.bytesPerSecondByPartitionId = _ -> 10_000;
    fleet.scheduler.runFor(20_000);
    fleet.getBroker(2).stuck = true;
    fleet.getBroker(2).stealPercent = 18;
    fleet.runUntil(() -> fleet.attemptCount > 0);
    fleet.scheduler.runFor(12_000);

    fleet.getBroker(2).stuck = false;

    assertTrue(fleet.runUntil(() -> fleet.getPartitionCount(2) < 70) < 5_000);
  }

  /** Returns a balanced fleet with 333 partitions and about 3 MB/s on each broker. */
  private SimulatedFleet createSkewedFleet(Map<String, String> settings) {
    var fleet = new SimulatedFleet(1, BROKER_COUNT, settings);
    IntStream.range(0, 200).forEach(_ -> partitionIds.addAll(fleet.createTopic(27)));
    fleet.bytesPerSecondByPartitionId = id -> 3e5 / PartitionIds.getTopicNumber(id);
    fleet.scheduler.runFor(50_000);
    fleet.committedMoveCount = 0;
    return fleet;
  }

  private double computeRate(SimulatedFleet fleet, int brokerId) {
    return partitionIds.stream()
        .filter(id -> fleet.getOwnerId(id) == brokerId)
        .mapToDouble(fleet::getBytesPerSecond)
        .sum();
  }
}
