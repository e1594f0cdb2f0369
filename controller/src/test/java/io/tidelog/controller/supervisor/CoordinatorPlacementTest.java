package io.tidelog.controller.supervisor;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.CoordinatorState;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CoordinatorPlacementTest {
  @Test
  void movesNoCoordinatorInResize() {
    var fleet = new SimulatedFleet(1, 3, Map.of());
    List<Long> coordinatorIds = fleet.createTopic(Topic.CONSUMER_OFFSETS, 50);
    List<Long> userIds = fleet.createTopic(90);
    List<Integer> leaderEpochs = listLeaderEpochs(fleet, coordinatorIds);

    IntStream.range(3, 9).forEach(fleet::startBroker);
    fleet.scheduler.runFor(60_000);
    assertEquals(Set.of(10), Set.copyOf(countByOwner(fleet, userIds).values()));
    fleet.drainBrokers(IntStream.range(3, 9).boxed().toList());
    fleet.runUntil(() -> fleet.getRunningBrokers().size() == 3);

    assertEquals(leaderEpochs, listLeaderEpochs(fleet, coordinatorIds));
  }

  @Test
  void movesCoordinatorsToNewBrokerOnlyOnceClientsKnowIt() {
    var fleet = new SimulatedFleet(1, 1, Map.of());
    List<Long> coordinatorIds = fleet.createTopic(Topic.CONSUMER_OFFSETS, 50);
    fleet.startBroker(1);
    fleet.startBroker(2);

    fleet.scheduler.runFor(600_000);
    assertEquals(Map.of(0, 50), countByOwner(fleet, coordinatorIds));

    fleet.scheduler.runFor(90_000);
    assertEquals(Set.of(0, 1, 2), countByOwner(fleet, coordinatorIds).keySet());
  }

  @Test
  void anElectionDoesNotEndTheWaitOfANewBroker() {
    var fleet = new SimulatedFleet(1, 1, Map.of());
    List<Long> coordinatorIds = fleet.createTopic(Topic.CONSUMER_OFFSETS, 50);
    fleet.scheduler.runFor(2000);
    fleet.startBroker(1);
    fleet.startBroker(2);
    fleet.scheduler.runFor(500);

    fleet.replaceLeader();

    fleet.scheduler.runFor(600_000);
    assertEquals(Map.of(0, 50), countByOwner(fleet, coordinatorIds));
    fleet.scheduler.runFor(90_000);
    assertEquals(Set.of(0, 1, 2), countByOwner(fleet, coordinatorIds).keySet());
  }

  @Test
  void anElectionDoesNotDelayCoordinatorsForAKnownBroker() {
    var fleet = new SimulatedFleet(1, 3, Map.of());
    fleet.scheduler.runFor(2000);
    List<Long> coordinatorIds = fleet.createTopic(Topic.CONSUMER_OFFSETS, 50, 0);

    fleet.replaceLeader();

    fleet.scheduler.runFor(60_000);
    assertEquals(Set.of(0, 1, 2), countByOwner(fleet, coordinatorIds).keySet());
  }

  @Test
  void gathersUnpinnedCoordinatorsOnLowestIds() {
    var fleet = new SimulatedFleet(1, 10, Map.of());
    List<Long> coordinatorIds = fleet.createTopic(Topic.CONSUMER_OFFSETS, 49);
    fleet.submitCommand(new TopicCommand.ReassignPartitions(Map.of(coordinatorIds.getFirst(), 9)));

    fleet.scheduler.runFor(30_000);

    assertEquals(Map.of(0, 16, 1, 16, 2, 16, 9, 1), countByOwner(fleet, coordinatorIds));
  }

  @Test
  void keepsCoordinatorsOnLowestIdsThroughTakeoverAndDrain() {
    var fleet = new SimulatedFleet(1, 8, Map.of());
    List<Long> coordinatorIds = fleet.createTopic(Topic.CONSUMER_OFFSETS, 50, 0, 1, 2);
    fleet.createTopic(80);

    fleet.getBroker(0).killProcess();
    fleet.runUntil(() -> fleet.fencedCount == 1 && fleet.isAvailable());
    fleet.startBroker(0);
    fleet.scheduler.runFor(60_000);
    assertEquals(Map.of(1, 25, 2, 25), countByOwner(fleet, coordinatorIds));

    fleet.drainBrokers(List.of(1));
    fleet.runUntil(() -> !fleet.getBroker(1).isRunning());
    assertEquals(Map.of(0, 25, 2, 25), countByOwner(fleet, coordinatorIds));

    fleet.drainBrokers(List.of(0, 2));
    fleet.runUntil(() -> fleet.getRunningBrokers().size() == 5);
    assertEquals(Map.of(3, 25, 4, 25), countByOwner(fleet, coordinatorIds));
  }

  @Test
  void addsBrokersBeforeTheStateReachesItsLimit() {
    var fleet = new SimulatedFleet(1, 9, Map.of("autoscale.down.delay.ms", "5000"));
    List<Long> coordinatorIds = fleet.createTopic(Topic.CONSUMER_OFFSETS, 48, 0, 1, 2);

    reportState(fleet, coordinatorIds, 1, 32);
    fleet.scheduler.runFor(60_000);

    Map<Integer, Integer> counts = countByOwner(fleet, coordinatorIds);
    assertEquals(Set.of(0, 1, 2, 3, 4), counts.keySet());
    assertTrue(Collections.max(counts.values()) <= 12, counts::toString);
    assertEquals(5, fleet.describeCluster().desiredBrokerCount());
  }

  @Test
  void separatesLargeGroupsAndThenMovesNothing() {
    var fleet = new SimulatedFleet(1, 3, Map.of());
    List<Long> coordinatorIds = fleet.createTopic(Topic.CONSUMER_OFFSETS, 48, 0, 1, 2);
    List<Long> largeIds = List.of(coordinatorIds.get(0), coordinatorIds.get(3));

    reportState(fleet, largeIds, 7, 32);
    fleet.scheduler.runFor(60_000);

    assertNotEquals(fleet.getOwnerId(largeIds.get(0)), fleet.getOwnerId(largeIds.get(1)));
    assertEquals(1, fleet.committedMoveCount);
  }

  private static void reportState(
      SimulatedFleet fleet, List<Long> partitionIds, long sizeMib, long capacityMib) {
    Map<Long, Long> sizes =
        partitionIds.stream().collect(Collectors.toMap(id -> id, _ -> sizeMib << 20));
    for (SimulatedBroker broker : fleet.getRunningBrokers()) {
      broker.coordinatorState =
          new CoordinatorState(sizes, Map.of(broker.brokerId, capacityMib << 20));
    }
  }

  private static Map<Integer, Integer> countByOwner(SimulatedFleet fleet, List<Long> partitionIds) {
    return partitionIds.stream().collect(Collectors.toMap(fleet::getOwnerId, _ -> 1, Integer::sum));
  }

  private static List<Integer> listLeaderEpochs(SimulatedFleet fleet, List<Long> partitionIds) {
    return partitionIds.stream()
        .map(partitionId -> fleet.state.getPartitions().getPartition(partitionId).leaderEpoch())
        .toList();
  }
}
