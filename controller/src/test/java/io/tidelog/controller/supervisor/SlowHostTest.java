package io.tidelog.controller.supervisor;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.tidelog.metadata.model.Degradation;
import io.tidelog.metadata.model.Degradation.Cause;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small fleets on an overloaded host, where a move helps no client. Time is simulated. */
class SlowHostTest {
  private static final int LIGHT_BYTES_PER_SECOND = 5_000;
  private static final int HEAVY_BYTES_PER_SECOND = 1_000_000;

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void keepsTheWeightsOfLightlyLoadedBrokersWhileEachRestartsWithColdCode(int brokerCount) {
    SimulatedFleet fleet = createFleet(brokerCount, LIGHT_BYTES_PER_SECOND);

    for (int brokerId = 0; brokerId < brokerCount; brokerId++) {
      fleet.getBroker(brokerId).killProcess();
      fleet.startBroker(brokerId);
      SimulatedBroker broker = fleet.getBroker(brokerId);
      broker.congestionMs = 900;
      broker.cpuWaitPercent = 90;
      fleet.runUntil(() -> fleet.getPartitionCount(broker.brokerId) > 0);
      assertFullWeightsFor(fleet, 12);
      broker.congestionMs = 0;
      broker.cpuWaitPercent = 0;
      assertFullWeightsFor(fleet, 20);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void keepsTheWeightsOfLightlyLoadedBrokersThatAreSlowInTurns(int brokerCount) {
    SimulatedFleet fleet = createFleet(brokerCount, LIGHT_BYTES_PER_SECOND);

    for (int period = 0; period < 100; period++) {
      for (SimulatedBroker broker : fleet.getRunningBrokers()) {
        broker.congestionMs = (broker.brokerId + period) % brokerCount == 0 ? 10 : 600;
        broker.stealPercent = fleet.random.nextInt(10, 60);
      }
      assertFullWeightsFor(fleet, 4);
      fleet.getRunningBrokers().forEach(broker -> broker.congestionMs = 0);
      assertFullWeightsFor(fleet, 12);
    }
  }

  @Test
  void ignoresTheStealTimeOfALightlyLoadedBroker() {
    SimulatedFleet fleet = createFleet(3, LIGHT_BYTES_PER_SECOND);

    fleet.getBroker(1).stealPercent = 50;

    assertFullWeightsFor(fleet, 60);
  }

  @Test
  void comparesNoStealTimeWithAnOutdatedReport() {
    SimulatedFleet fleet = createFleet(2, HEAVY_BYTES_PER_SECOND);

    fleet.getBroker(0).cutOffFromController = true;
    fleet.getRunningBrokers().forEach(broker -> broker.stealPercent = 35);
    assertFullWeightsFor(fleet, 4);
    fleet.getBroker(0).cutOffFromController = false;

    assertFullWeightsFor(fleet, 20);
  }

  @Test
  void lowersTheWeightOfALightlyLoadedBrokerThatStaysSlow() {
    SimulatedFleet fleet = createFleet(3, LIGHT_BYTES_PER_SECOND);

    fleet.getBroker(1).congestionMs = 900;
    fleet.scheduler.runFor(18_000);

    assertEquals(new Degradation(Cause.SLOW_REQUESTS, 50), fleet.getDegradation(1));
  }

  @Test
  void shrinksAnIdleFleetWhoseFirstBrokersHaveLostWeight() {
    SimulatedFleet fleet = createFleet(3, HEAVY_BYTES_PER_SECOND);
    fleet.getBroker(0).stealPercent = 35;
    fleet.runUntil(() -> fleet.getDegradation(0) != null);
    fleet.replaceLeader(Map.of("autoscale.min.brokers", "1", "autoscale.down.delay.ms", "1000"));

    fleet.bytesPerSecondByPartitionId = _ -> 0;
    fleet.scheduler.runFor(20_000);

    assertEquals(1, fleet.describeCluster().desiredBrokerCount());
  }

  private static void assertFullWeightsFor(SimulatedFleet fleet, int durationSeconds) {
    for (int second = 0; second < durationSeconds; second++) {
      fleet.scheduler.runFor(1_000);
      fleet
          .getRunningBrokers()
          .forEach(broker -> assertNull(fleet.getDegradation(broker.brokerId)));
    }
  }

  private static SimulatedFleet createFleet(int brokerCount, int partitionBytesPerSecond) {
    var fleet = new SimulatedFleet(1, brokerCount, Map.of());
    fleet.createTopic(8 * brokerCount);
    fleet.requestSizeBytes = 500;
    fleet.bytesPerSecondByPartitionId = _ -> partitionBytesPerSecond;
    fleet.scheduler.runFor(20_000);
    return fleet;
  }
}
