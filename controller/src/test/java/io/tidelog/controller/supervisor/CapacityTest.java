package io.tidelog.controller.supervisor;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.BrokerHealth;
import io.tidelog.metadata.model.BrokerLoad;
import io.tidelog.metadata.model.CoordinatorState;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.CommandResult.Status;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No decision gives a broker more partitions than its memory holds. */
class CapacityTest {
  private static final int CAPACITY = 1000;

  @Test
  void refusesTopicsBeyondTheCapacityThatRemainsAfterOneFailure() {
    SimulatedFleet fleet = createFleet(3, 212_992);
    assertEquals(
        Stream.concat(
                Collections.nCopies(4, Status.OK).stream(),
                Collections.nCopies(5, Status.INSUFFICIENT_CAPACITY).stream())
            .toList(),
        IntStream.range(0, 9)
            .mapToObj(index -> createTopic(fleet, "large-" + index, 100_000))
            .toList());
    fleet.getBroker(2).killProcess();
    fleet.runUntil(fleet::isAvailable);
  }

  @Test
  void raisesTheLimitWithTheFleetAndAlwaysCreatesInternalTopics() {
    SimulatedFleet fleet = createFleet(3, CAPACITY);
    assertEquals(Status.OK, createTopic(fleet, "first", 1900));
    assertEquals(Status.INSUFFICIENT_CAPACITY, createTopic(fleet, "second", 1));
    assertEquals(
        Status.INSUFFICIENT_CAPACITY,
        fleet
            .applyCommand(new TopicCommand.CreatePartitions(getTopicId("first"), 1901, List.of()))
            .status());
    assertEquals(Status.OK, createTopic(fleet, Topic.CONSUMER_OFFSETS, 50));
    fleet.startBroker(3);
    fleet.runUntil(fleet::isSettled);
    assertEquals(Status.OK, createTopic(fleet, "second", CAPACITY));
  }

  @Test
  void reservesCapacityForTheLossOfAZone() {
    var fleet = new SimulatedFleet(1, 6, Map.of(), CAPACITY, id -> "zone-" + id % 3, false);
    assertEquals(Status.INSUFFICIENT_CAPACITY, createTopic(fleet, "first", 3901));
    assertEquals(Status.OK, createTopic(fleet, "first", 3900));
  }

  @Test
  void ignoresAssignmentsAndReassignmentsToAFullBroker() {
    SimulatedFleet fleet = createFleet(3, CAPACITY);
    List<Long> partitionIds = fleet.createTopic(1500, 0);
    assertEquals(CAPACITY, fleet.getPartitionCount(0));
    fleet.submitCommand(
        new TopicCommand.ReassignPartitions(
            partitionIds.stream().collect(Collectors.toMap(id -> id, _ -> 1))));
    fleet.scheduler.runFor(60_000);
    assertEquals(CAPACITY, fleet.getPartitionCount(1));
  }

  @Test
  void keepsTheBalancerWithinTheCapacityOfAFastBroker() {
    SimulatedFleet fleet = createFleet(3, CAPACITY);
    fleet.createTopic(1900);
    fleet.bytesPerSecondByPartitionId = _ -> 10_000;
    fleet
        .getRunningBrokers()
        .forEach(broker -> broker.maxBytesPerSecond = broker.brokerId == 0 ? 40e6 : 8e6);
    fleet.scheduler.runFor(120_000);
    assertEquals(CAPACITY, fleet.getPartitionCount(0));
  }

  @Test
  void servesWhatFitsWithAllCoordinatorsAndReportsTheRest() {
    SimulatedFleet fleet = createFleet(3, CAPACITY);
    fleet.createTopic(1900);
    List<Long> coordinatorIds = fleet.createTopic(Topic.CONSUMER_OFFSETS, 50);
    fleet.getBroker(1).killProcess();
    fleet.getBroker(2).killProcess();
    fleet.scheduler.runFor(5_000);
    List<Wal> wals = List.copyOf(fleet.state.getFleet().getWals());
    fleet.scheduler.runFor(200_000);
    assertEquals(wals, List.copyOf(fleet.state.getFleet().getWals()), "a WAL was recovered again");
    Set<Long> servedIds = fleet.state.getPartitions().getOwnedIds(fleet.getWal(0).walEpoch());
    assertTrue(servedIds.containsAll(coordinatorIds));
    assertTrue(
        servedIds.size() >= CAPACITY && servedIds.size() <= CAPACITY + 50,
        () -> "servedCount=" + servedIds.size());
    assertEquals(1950 - servedIds.size(), fleet.describeCluster().unavailablePartitionCount());
    assertEquals(
        List.of(
            "The active brokers have memory for 1000 of the 1950 partitions. Start more brokers."),
        fleet.describeCluster().warnings());
    fleet.startBroker(3);
    fleet.runUntil(fleet::isAvailable);
  }

  @Test
  void refusesAScaleInBeyondTheCapacityForCoordinatorState() {
    SimulatedFleet fleet = createFleet(3, CAPACITY);
    reportCoordinatorState(
        fleet, fleet.createTopic(Topic.CONSUMER_OFFSETS, 12), Map.of(0, 9, 1, 4, 2, 9));

    assertEquals(
        Status.INSUFFICIENT_CAPACITY,
        fleet.applyCommand(new OperatorCommand.DrainBrokers(List.of(1, 2))).status());

    fleet.drainBrokers(List.of(2));
    fleet.runUntil(() -> !fleet.getBroker(2).isRunning());
    assertEquals(List.of(8, 4), List.of(fleet.getPartitionCount(0), fleet.getPartitionCount(1)));
  }

  @Test
  void takesOverTheCoordinatorStateThatFitsUnderANewLeader() {
    SimulatedFleet fleet = createFleet(3, CAPACITY);
    reportCoordinatorState(
        fleet, fleet.createTopic(Topic.CONSUMER_OFFSETS, 12), Map.of(0, 8, 1, 8, 2, 8));
    fleet.createTopic(30);

    fleet.getBroker(1).killProcess();
    fleet.getBroker(2).killProcess();
    fleet.replaceLeader();
    fleet.scheduler.runFor(120_000);

    assertEquals(4, fleet.describeCluster().unavailablePartitionCount());
    assertTrue(
        fleet.describeCluster().warnings().toString().contains("8388608 of the 12582912 bytes"));

    fleet.startBroker(3);
    fleet.scheduler.runFor(1000);
    reportCoordinatorState(fleet, List.of(), Map.of(3, 8));
    fleet.runUntil(fleet::isAvailable);
  }

  /** All brokers have room for the stored bytes, but broker 0 has heap for only five partitions. */
  @Test
  void givesABrokerWithLessMemoryOnlyTheGroupsThatFitItsHeap() {
    SimulatedFleet fleet = createFleet(3, CAPACITY);
    WalRedundancyTest.finishUpgrade(fleet);
    List<Long> partitionIds = fleet.createTopic(Topic.CONSUMER_OFFSETS, 12);
    for (SimulatedBroker broker : fleet.getRunningBrokers()) {
      broker.coordinatorState =
          new CoordinatorState(
              partitionIds.stream().collect(Collectors.toMap(id -> id, _ -> 1L << 20)),
              Map.of(broker.brokerId, 64L << 20),
              new CoordinatorState.Heap(
                  partitionIds.stream().collect(Collectors.toMap(id -> id, _ -> 10L << 20)),
                  Map.of(broker.brokerId, broker.brokerId == 0 ? 50L << 20 : 400L << 20)));
    }
    fleet.scheduler.runFor(3000);
    assertEquals(
        Status.INSUFFICIENT_CAPACITY,
        fleet.applyCommand(new OperatorCommand.DrainBrokers(List.of(1, 2))).status());

    fleet.getBroker(1).killProcess();
    fleet.replaceLeader();
    fleet.runUntil(() -> fleet.fencedCount == 1 && fleet.isAvailable());
    fleet.getBroker(2).killProcess();
    fleet.scheduler.runFor(60_000);

    assertEquals(5, fleet.state.getPartitions().getOwnedIds(fleet.getWal(0).walEpoch()).size());
    assertTrue(fleet.describeCluster().warnings().toString().contains("52428800 of the 125829120"));
  }

  @Test
  void refusesAScaleInThatCannotFit() {
    SimulatedFleet fleet = createFleet(4, CAPACITY);
    fleet.createTopic(2500);
    CommandResult result = fleet.applyCommand(new OperatorCommand.DrainBrokers(List.of(2, 3)));
    assertEquals(
        "Draining brokerIds=[2, 3] would leave memory for 2000 of the 2500 partitions",
        result.message());
    fleet.drainBrokers(List.of(3));
    fleet.runUntil(() -> !fleet.getBroker(3).isRunning());
    assertEquals(
        Status.INSUFFICIENT_CAPACITY,
        fleet.applyCommand(new OperatorCommand.DrainBrokers(List.of(2))).status());
  }

  @Test
  void refusesADrainAndWarnsBeyondTheCapacityOfTheStateRings() {
    SimulatedFleet fleet = createFleet(2, CAPACITY);
    fleet.createTopic(200);
    var drain = new OperatorCommand.DrainBrokers(List.of(1));
    reportMeanStateBytes(fleet, 1 << 20);
    assertNull(fleet.getSupervisor().findRefusal(drain));
    assertEquals(List.of(), fleet.describeCluster().warnings());

    reportMeanStateBytes(fleet, 2 << 20);
    assertEquals(Status.INSUFFICIENT_CAPACITY, fleet.getSupervisor().findRefusal(drain).status());
    assertTrue(
        fleet.describeCluster().warnings().toString().contains("357913941 of the 419430400 bytes"));
  }

  @Test
  void refusesMorePartitionsThanTheStateRingHoldsButNotARepeatedCommand() {
    var fleet =
        new SimulatedFleet(1, 1, Map.of("wal.capacity.bytes", "67108864"), 200_000, _ -> "", false);
    var creation =
        new TopicCommand.CreateTopics(
            List.of(
                new TopicCommand.NewTopic(
                    getTopicId("first"), "first", 32_000, Map.of(), List.of())));
    assertNull(fleet.getSupervisor().findRefusal(creation));
    assertEquals(Status.OK, fleet.applyCommand(creation).status());

    assertNull(fleet.getSupervisor().findRefusal(creation));
    var extension = new TopicCommand.CreatePartitions(getTopicId("first"), 34_000, List.of());
    assertEquals(
        Status.INSUFFICIENT_CAPACITY, fleet.getSupervisor().findRefusal(extension).status());
  }

  @Test
  void countsPartitionsCreatedSinceTheLastReportAsEmpty() {
    SimulatedFleet fleet = createFleet(2, 200_000);
    fleet.createTopic(200);
    reportMeanStateBytes(fleet, 1 << 20);

    assertEquals(Status.OK, createTopic(fleet, "first", 4_000));

    var extension = new TopicCommand.CreatePartitions(getTopicId("first"), 8_000, List.of());
    assertNull(fleet.getSupervisor().findRefusal(extension));
  }

  private static void reportMeanStateBytes(SimulatedFleet fleet, long sizeBytes) {
    var load =
        new BrokerLoad(
            List.of(),
            0,
            0,
            BrokerHealth.UNMEASURED,
            CoordinatorState.EMPTY,
            sizeBytes,
            List.of(),
            100);
    fleet
        .state
        .getFleet()
        .getBrokers()
        .forEach(
            broker ->
                fleet
                    .getSupervisor()
                    .onHeartbeat(broker.brokerId(), broker.brokerEpoch(), load, null));
  }

  /** Reports 1 MiB for each of {@code partitionIds}. */
  private static void reportCoordinatorState(
      SimulatedFleet fleet, List<Long> partitionIds, Map<Integer, Integer> capacityMibByBrokerId) {
    Map<Long, Long> sizes =
        partitionIds.stream().collect(Collectors.toMap(id -> id, _ -> 1L << 20));
    capacityMibByBrokerId.forEach(
        (brokerId, capacityMib) -> {
          var state = new CoordinatorState(sizes, Map.of(brokerId, (long) capacityMib << 20));
          fleet
              .getSupervisor()
              .onHeartbeat(
                  brokerId,
                  fleet.state.getFleet().findBroker(brokerId).brokerEpoch(),
                  new BrokerLoad(List.of(), 0, 0, BrokerHealth.UNMEASURED, state),
                  null);
        });
    fleet.scheduler.runFor(2000);
  }

  private static SimulatedFleet createFleet(int brokerCount, int partitionCapacity) {
    return new SimulatedFleet(1, brokerCount, Map.of(), partitionCapacity, _ -> "", false);
  }

  private static Status createTopic(SimulatedFleet fleet, String name, int partitionCount) {
    var topic =
        new TopicCommand.NewTopic(getTopicId(name), name, partitionCount, Map.of(), List.of());
    return fleet
        .applyCommand(new TopicCommand.CreateTopics(List.of(topic)))
        .items()
        .getFirst()
        .status();
  }

  private static UUID getTopicId(String name) {
    return new UUID(2, name.hashCode());
  }
}
