package io.tidelog.controller.supervisor;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.PartitionLoad;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Planned moves. Reported rates have noise, and durations are simulated time. */
class BalancerTest {
  @Test
  void evensOutSkewedLoadAndThenMakesNoMove() {
    var fleet = new SimulatedFleet(1, 6, Map.of());
    IntStream.range(0, 60).forEach(index -> fleet.createTopic(4, index / 10));
    fleet.bytesPerSecondByPartitionId = id -> 2e6 / PartitionIds.getTopicNumber(id);

    fleet.runUntil(() -> fleet.computeImbalance() < 0.1);
    fleet.scheduler.runFor(30_000);
    long moveCount = fleet.committedMoveCount;
    fleet.scheduler.runFor(600_000);
    assertEquals(moveCount, fleet.committedMoveCount);
    assertTrue(fleet.computeImbalance() < 0.1);
  }

  @Test
  void movesTrafficAwayFromHotPartition() {
    var fleet = new SimulatedFleet(1, 4, Map.of());
    long hotId = fleet.createTopic(1).getFirst();
    List<Long> warmIds = fleet.createTopic(40);
    fleet.createTopic(200);
    fleet.bytesPerSecondByPartitionId = id -> id == hotId ? 30e6 : warmIds.contains(id) ? 1e6 : 0;

    fleet.scheduler.runFor(60_000);
    assertEquals(
        List.of(),
        warmIds.stream().filter(id -> fleet.getOwnerId(id) == fleet.getOwnerId(hotId)).toList());
    long moveCount = fleet.committedMoveCount;
    fleet.scheduler.runFor(600_000);
    assertEquals(moveCount, fleet.committedMoveCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void separatesHotPartitionsThatTogetherExceedTheMean(int seed) {
    var fleet = new SimulatedFleet(seed, 8, Map.of());
    List<Long> hotIds = fleet.createTopic(2, 0);
    List<Long> warmIds = fleet.createTopic(700, 1, 2, 3, 4, 5, 6, 7);
    fleet.createTopic(98, 0);
    fleet.bytesPerSecondByPartitionId =
        id -> hotIds.contains(id) ? 6e6 : warmIds.contains(id) ? 68e6 / 700 : 0;

    fleet.scheduler.runFor(60_000);
    assertTrue(fleet.computeImbalance() < 0.1, () -> "imbalance=" + fleet.computeImbalance());
  }

  @Test
  void keepsReassignedPartitionsAndBalancesTheOthers() {
    var fleet = new SimulatedFleet(1, 3, Map.of());
    List<Long> pinnedIds = fleet.createTopic(30);
    fleet.createTopic(30);
    fleet.submitCommand(
        new TopicCommand.ReassignPartitions(
            pinnedIds.stream().collect(Collectors.toMap(id -> id, _ -> 2))));

    fleet.scheduler.runFor(60_000);
    assertTrue(pinnedIds.stream().allMatch(id -> fleet.getOwnerId(id) == 2));
    assertEquals(
        List.of(15, 15, 30), IntStream.range(0, 3).mapToObj(fleet::getPartitionCount).toList());
  }

  @Test
  void movesCoordinatorsOnlyFromBrokerWithSurplus() {
    var fleet = new SimulatedFleet(1, 3, Map.of());
    List<Long> evenIds = fleet.createTopic(Topic.CONSUMER_OFFSETS, 50, 0, 1, 2);
    List<Long> surplusIds = fleet.createTopic(Topic.TRANSACTION_STATE, 50, 0);
    List<Long> userIds = fleet.createTopic(150, 0);
    List<Integer> ownerIds = evenIds.stream().map(fleet::getOwnerId).toList();

    fleet.scheduler.runFor(60_000);
    assertEquals(50, userIds.stream().filter(id -> fleet.getOwnerId(id) == 0).count());
    assertEquals(ownerIds, evenIds.stream().map(fleet::getOwnerId).toList());
    assertTrue(surplusIds.stream().anyMatch(id -> fleet.getOwnerId(id) != 0));
  }

  @Test
  void waitsForAWarmUpUnlessPartitionsHaveNoOtherBroker() {
    var fleet = new SimulatedFleet(1, 1, Map.of());
    fleet.createTopic(60);
    fleet.startBroker(1);
    fleet.getBroker(1).warmingUp = true;
    fleet.scheduler.runFor(15_000);
    assertEquals(0, fleet.getPartitionCount(1));

    fleet.getBroker(0).killProcess();

    assertTrue(fleet.runUntil(() -> fleet.fencedCount == 1 && fleet.isAvailable()) <= 1_000);
  }

  @Test
  void onlyDrainsIfDisabled() {
    var fleet = new SimulatedFleet(1, 3, Map.of("balancer.enabled", "false"));
    fleet.createTopic(60, 0, 0, 0, 0, 0, 2);

    fleet.scheduler.runFor(60_000);
    assertEquals(0, fleet.committedMoveCount);
    fleet.drainBrokers(List.of(2));
    fleet.runUntil(() -> fleet.getRunningBrokers().size() == 2);
    assertEquals(List.of(50, 10), List.of(fleet.getPartitionCount(0), fleet.getPartitionCount(1)));
  }

  @Test
  void drainsToOtherBrokersWhileOneTargetIsTooSlow() {
    var fleet = new SimulatedFleet(1, 4, Map.of());
    fleet.createTopic(120);
    fleet.getBroker(0).storesNoState = true;
    fleet.drainBrokers(List.of(3));

    assertTrue(fleet.runUntil(() -> fleet.getPartitionCount(3) == 0) <= 10_000);
    assertEquals(30, fleet.getPartitionCount(0));

    fleet.getBroker(0).storesNoState = false;
    fleet.runUntil(() -> fleet.getPartitionCount(0) == 40);
  }

  @Test
  void drainsAndBalancesWhileAReassignmentCannotComplete() {
    var fleet = new SimulatedFleet(1, 5, Map.of());
    long partitionId = fleet.createTopic(1, 0).getFirst();
    fleet.createTopic(499);
    fleet.getBroker(1).storesNoState = true;
    fleet.submitCommand(new TopicCommand.ReassignPartitions(Map.of(partitionId, 1)));
    fleet.scheduler.runFor(20_000);
    fleet.drainBrokers(List.of(4));
    assertTrue(fleet.runUntil(() -> fleet.getPartitionCount(4) == 0) <= 1_000);
    fleet.startBroker(5);
    assertTrue(fleet.runUntil(() -> fleet.getPartitionCount(5) >= 90) <= 30_000);
    assertEquals(0, fleet.getOwnerId(partitionId));
    fleet.getBroker(1).storesNoState = false;
    fleet.runUntil(() -> fleet.getOwnerId(partitionId) == 1);
  }

  @Test
  void refillsABrokerWhoseDrainIsCancelled() {
    var fleet = new SimulatedFleet(1, 3, Map.of());
    fleet.createTopic(60);
    fleet.objectStoreAvailable = false;
    fleet.drainBrokers(List.of(2));
    fleet.scheduler.runFor(10_000);
    fleet.submitCommand(new OperatorCommand.CancelDrains(List.of(2)));
    fleet.runUntil(() -> fleet.getPartitionCount(2) == 20);
    fleet.objectStoreAvailable = true;
    fleet.runUntil(fleet::isSettled);
    assertEquals(3, fleet.getRunningBrokers().size());
  }

  @ParameterizedTest
  @CsvSource({"1000, false", "4000, false", "20000, false", "60000, true"})
  void movesPartitionsOnlyForASustainedReplay(int durationMs, boolean expectsMoves) {
    var fleet = new SimulatedFleet(1, 3, Map.of());
    Set<Long> replayedIds = Set.copyOf(fleet.createTopic(1000, 0, 0, 1));
    fleet.createTopic(1000, 1, 2, 2);
    fleet.scheduler.runFor(60_000);
    fleet.loadSampler = id -> new PartitionLoad(id, 0, replayedIds.contains(id) ? 20_000 : 0, 0);
    fleet.scheduler.runFor(durationMs);
    fleet.loadSampler = id -> new PartitionLoad(id, 0, 0, 0);
    fleet.scheduler.runFor(120_000);
    assertEquals(expectsMoves, fleet.committedMoveCount > 0);
  }

  @Test
  void sharesPartitionsBetweenTwoBrokersThroughoutARollingRestart() {
    for (int seed = 0; seed < 10; seed++) {
      var fleet = new SimulatedFleet(seed, 3, Map.of());
      fleet.createTopic(300);
      for (int brokerId : List.of(0, 1, 2)) {
        fleet.drainBrokers(List.of(brokerId));
        fleet.runUntil(
            () -> {
              assertTrue(IntStream.range(0, 3).allMatch(id -> fleet.getPartitionCount(id) <= 160));
              return !fleet.getBroker(brokerId).isRunning();
            });
        fleet.startBroker(brokerId);
        fleet.runUntil(() -> fleet.state.getFleet().findOpenWal(brokerId) != null);
        assertFalse(fleet.getStandbyIds(brokerId).isEmpty());
      }
    }
  }

  @Test
  void keepsDrainingBrokerUntilItsTailsAreUploaded() {
    var fleet = new SimulatedFleet(1, 3, Map.of());
    fleet.createTopic(60);
    fleet.objectStoreAvailable = false;
    fleet.drainBrokers(List.of(2));

    assertTrue(fleet.runUntil(() -> fleet.getPartitionCount(2) == 0) <= 300);
    fleet.scheduler.runFor(60_000);
    assertTrue(fleet.getBroker(2).isRunning());
    fleet.objectStoreAvailable = true;
    fleet.runUntil(() -> !fleet.getBroker(2).isRunning());
    assertEquals(0, fleet.fencedCount);
  }

  @Test
  void growsFrom30To120BrokersAndShrinksBackWithin40SecondsEach() {
    var fleet = new SimulatedFleet(1, 30, Map.of());
    IntStream.range(0, 1500).forEach(index -> fleet.createTopic(index < 1000 ? 27 : 26));
    fleet.bytesPerSecondByPartitionId = id -> 4.7e6 / PartitionIds.getTopicNumber(id);
    fleet.runUntil(() -> fleet.computeImbalance() < 0.1);

    IntStream.range(30, 120).forEach(fleet::startBroker);
    long growthMs = fleet.runUntil(() -> isBalanced(fleet, 120));
    assertTrue(growthMs <= 40_000, () -> "growthMs=" + growthMs);
    fleet.runUntil(fleet::isSettled);
    fleet.drainBrokers(IntStream.range(30, 120).boxed().toList());
    long shrinkMs = fleet.runUntil(() -> isBalanced(fleet, 30));
    assertTrue(shrinkMs <= 40_000, () -> "shrinkMs=" + shrinkMs);
  }

  @Test
  void balancesBytesOfSparseAndBatchedTrafficWithFewMovesWhileBrokersJoinInTurn() {
    var fleet = new SimulatedFleet(1, 30, Map.of("volume.attach.hangs.per.thousand", "0"));
    IntStream.range(0, 1500).forEach(index -> fleet.createTopic(index < 1000 ? 27 : 26));
    fleet.bytesPerSecondByPartitionId = id -> 226e3 / PartitionIds.getTopicNumber(id);
    fleet.loadSampler = id -> sampleLingeringProducers(fleet, id);
    fleet.scheduler.runFor(20_000);
    fleet.committedMoveCount = 0;

    for (int brokerId = 30; brokerId < 120; brokerId++) {
      fleet.startBroker(brokerId);
      fleet.scheduler.runFor(200);
    }
    fleet.scheduler.runFor(8_000);
    assertTrue(fleet.state.getFleet().getTargetWals().size() < 120);
    assertEquals(333, fleet.getPartitionCount(30), 33);
    fleet.scheduler.runFor(14_000);
    assertTrue(fleet.computeImbalance() < 0.08, () -> "imbalance=" + fleet.computeImbalance());
    assertTrue(fleet.committedMoveCount < 34_000, () -> "moveCount=" + fleet.committedMoveCount);
  }

  @Test
  void movesPartitionsOfOneSourceToThreeTargetsAtOnce() {
    var fleet = new SimulatedFleet(1, 9, Map.of());
    fleet.createTopic(720);
    long walEpoch = fleet.getWal(8).walEpoch();
    fleet.drainBrokers(List.of(8));

    long maxTargetCount = 0;
    while (fleet.getPartitionCount(8) > 0) {
      fleet.scheduler.runFor(1);
      maxTargetCount =
          Math.max(
              maxTargetCount,
              fleet.getAttemptedPartitions(walEpoch).stream()
                  .map(partition -> partition.attempt().targetWalEpoch())
                  .distinct()
                  .count());
    }
    assertEquals(3, maxTargetCount);
  }

  @Test
  void limitsTheMovesInProgressWhileManyBrokersDrain() {
    var fleet = new SimulatedFleet(1, 80, Map.of());
    fleet.createTopic(24_000);
    List<Integer> brokerIds = IntStream.range(40, 80).boxed().toList();
    List<Long> walEpochs = brokerIds.stream().map(id -> fleet.getWal(id).walEpoch()).toList();
    fleet.drainBrokers(brokerIds);

    int maxAttemptCount = 0;
    while (brokerIds.stream().anyMatch(id -> fleet.getPartitionCount(id) > 0)) {
      fleet.scheduler.runFor(5);
      maxAttemptCount =
          Math.max(
              maxAttemptCount,
              walEpochs.stream()
                  .mapToInt(epoch -> fleet.getAttemptedPartitions(epoch).size())
                  .sum());
    }
    // The last source's round may exceed the limit.
    assertTrue(
        maxAttemptCount >= 1_024 && maxAttemptCount < 1_024 + 32, "count=" + maxAttemptCount);
  }

  @ParameterizedTest(name = "partitionsPerBroker={0}")
  @CsvSource({"500, 32", "6400, 100", "20000, 256"})
  void sizesARoundByThePartitionsOfItsSource(int partitionsPerBroker, int expectedMoveCount) {
    var fleet = new SimulatedFleet(1, 3, Map.of());
    fleet.createTopic(partitionsPerBroker, 2);
    long walEpoch = fleet.getWal(2).walEpoch();
    fleet.drainBrokers(List.of(2));
    fleet.runUntil(() -> !fleet.getAttemptedPartitions(walEpoch).isEmpty());
    assertEquals(expectedMoveCount, fleet.getAttemptedPartitions(walEpoch).size());
  }

  @Test
  void takesOverBrokerWhileRebalancing400000Partitions() {
    var fleet = new SimulatedFleet(1, 10, Map.of());
    IntStream.range(0, 40).forEach(_ -> fleet.createTopic(10_000, 0, 1, 2, 3, 4, 5, 6, 7));
    fleet.createTopic(500, 9);

    fleet.runUntil(() -> fleet.committedMoveCount > 0);
    fleet.getBroker(9).killProcess();
    assertTrue(fleet.runUntil(fleet::isAvailable) <= 100);
    fleet.runUntil(() -> fleet.getPartitionCount(8) > 42_000);
    assertTrue(isBalanced(fleet, 9));
  }

  @Test
  void makesFewMovesAfterATakeoverUnderLowAndSparseTraffic() {
    var fleet = new SimulatedFleet(1, 4, Map.of());
    fleet.createTopic(10_000, 0, 1);
    fleet.createTopic(10_000, 2, 3);
    fleet.bytesPerSecondByPartitionId = id -> PartitionIds.getTopicNumber(id) == 1 ? 50 : 25;
    fleet.loadSampler = id -> sampleLingeringProducers(fleet, id);
    fleet.scheduler.runFor(15_000);
    fleet.getBroker(3).killProcess();
    fleet.runUntil(() -> fleet.fencedCount == 1 && fleet.isAvailable());
    fleet.committedMoveCount = 0;

    fleet.scheduler.runFor(40_000);
    assertTrue(fleet.committedMoveCount < 500, () -> "moveCount=" + fleet.committedMoveCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void startsADrainOrAFillWithoutFinishingTheCurrentPlan(boolean drains) {
    var fleet = new SimulatedFleet(1, 4, Map.of("balancer.moves.per.broker", "1"));
    fleet.createTopic(8_000, 0);
    fleet.createTopic(10, 3);
    fleet.runUntil(() -> fleet.committedMoveCount > 0);

    if (drains) {
      fleet.drainBrokers(List.of(3));
      fleet.runUntil(() -> fleet.getPartitionCount(3) == 0);
    } else {
      fleet.startBroker(4);
      fleet.runUntil(() -> fleet.getPartitionCount(4) > 0);
    }
    assertTrue(fleet.committedMoveCount < 2_000, () -> "moveCount=" + fleet.committedMoveCount);
  }

  @Test
  void keepsTheRangesOfAllTopicsOnFewBrokersThroughResizesAndATakeover() {
    var fleet = new SimulatedFleet(1, 12, Map.of());
    fleet.applyCommand(
        new TopicCommand.UpdateEntries(
            ActiveFeatureLevel.createEntry(FeatureLevel.PARTITION_RANGES), List.of()));
    List<List<Long>> topics = IntStream.range(0, 50).mapToObj(_ -> fleet.createTopic(80)).toList();
    fleet.bytesPerSecondByPartitionId = id -> 3e5 / PartitionIds.getTopicNumber(id);
    assertRangesHaveFewBrokers(fleet, topics, 12, 2);

    IntStream.range(12, 36).forEach(fleet::startBroker);
    assertRangesHaveFewBrokers(fleet, topics, 36, 8);
    fleet.drainBrokers(IntStream.range(12, 36).boxed().toList());
    assertRangesHaveFewBrokers(fleet, topics, 12, 6);
    fleet.getBroker(5).killProcess();
    fleet.runUntil(() -> fleet.fencedCount == 1 && fleet.isAvailable());
    fleet.startBroker(5);
    assertRangesHaveFewBrokers(fleet, topics, 12, 7);
  }

  @Test
  void givesEachTargetOfATakeoverAdjacentPartitions() {
    var fleet = new SimulatedFleet(1, 12, Map.of());
    WalRedundancyTest.finishUpgrade(fleet);
    List<List<Long>> topics = IntStream.range(0, 50).mapToObj(_ -> fleet.createTopic(80)).toList();
    fleet.bytesPerSecondByPartitionId = id -> 3e5 / PartitionIds.getTopicNumber(id);
    assertRangesHaveFewBrokers(fleet, topics, 12, 2);

    fleet.getBroker(5).killProcess();

    assertRangesHaveFewBrokers(fleet, topics, 11, 2);
  }

  /** Checks the mean over the 40 consumers of a range assignor, once the fleet is balanced. */
  private static void assertRangesHaveFewBrokers(
      SimulatedFleet fleet, List<List<Long>> topics, int brokerCount, double maxMeanCount) {
    fleet.runUntil(() -> isBalanced(fleet, brokerCount));
    fleet.scheduler.runFor(10_000);
    double meanCount =
        IntStream.range(0, 40)
            .mapToLong(
                consumerIndex ->
                    topics.stream()
                        .flatMap(
                            ids -> ids.subList(2 * consumerIndex, 2 * consumerIndex + 2).stream())
                        .map(fleet::getOwnerId)
                        .distinct()
                        .count())
            .average()
            .orElseThrow();
    assertTrue(meanCount <= maxMeanCount, "meanCount=" + meanCount);
  }

  /** Returns one second of Poisson arrivals of 1 KiB records, in at most 20 batches. */
  private static PartitionLoad sampleLingeringProducers(SimulatedFleet fleet, long partitionId) {
    double meanIntervalSeconds = 1024 / fleet.getBytesPerSecond(partitionId);
    var batchIndexes = new BitSet();
    long sizeBytes = 0;
    for (double timeSeconds = fleet.random.nextExponential() * meanIntervalSeconds;
        timeSeconds < 1;
        timeSeconds += fleet.random.nextExponential() * meanIntervalSeconds) {
      batchIndexes.set((int) (timeSeconds * 20));
      sizeBytes += 1024;
    }
    return new PartitionLoad(partitionId, sizeBytes, sizeBytes, batchIndexes.cardinality());
  }

  private static boolean isBalanced(SimulatedFleet fleet, int brokerCount) {
    return fleet.getRunningBrokers().size() == brokerCount
        && fleet.state.getFleet().getTargetWals().size() == brokerCount
        && fleet.computeImbalance() < 0.1;
  }
}
