package io.tidelog.controller.supervisor;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AutoscalerTest {
  private static final int PARTITION_COUNT = 600;

  private final SimulatedFleet fleet =
      new SimulatedFleet(1, 3, Map.of("autoscale.max.brokers", "10"));

  @BeforeEach
  void createTopic() {
    fleet.createTopic(PARTITION_COUNT);
  }

  @Test
  void followsLoadUpAtOnceAndDownAfterDelay() {
    setTotalRate(140e6);
    fleet.runUntil(() -> fleet.provisionerCalls.contains(6));
    IntStream.range(3, 6).forEach(fleet::startBroker);
    fleet.scheduler.runFor(1000);
    fleet.provisionerCalls.clear();
    fleet.scheduler.runFor(120_000);
    assertEquals(List.of(), fleet.provisionerCalls);

    setTotalRate(10e6);
    assertTrue(fleet.runUntil(() -> !fleet.provisionerCalls.isEmpty()) >= 60_000);
    fleet.runUntil(() -> fleet.provisionerCalls.contains(3));
  }

  @Test
  void limitsDesiredCountToMaximum() {
    setTotalRate(1e9);
    fleet.scheduler.runFor(60_000);

    assertEquals(10, fleet.describeCluster().desiredBrokerCount());
  }

  @Test
  void replacesFailedBroker() {
    fleet.getBroker(2).killProcess();
    fleet.runUntil(() -> !fleet.provisionerCalls.isEmpty());

    assertEquals(List.of(3), fleet.provisionerCalls);
  }

  @Test
  void doesNotShrinkBecauseNewLeaderKnowsNoLoad() {
    setTotalRate(140e6);
    IntStream.range(3, 6).forEach(fleet::startBroker);
    fleet.scheduler.runFor(60_000);
    fleet.provisionerCalls.clear();
    fleet.replaceLeader();
    fleet.scheduler.runFor(120_000);

    assertEquals(List.of(), fleet.provisionerCalls);
  }

  private void setTotalRate(double bytesPerSecond) {
    fleet.bytesPerSecondByPartitionId = _ -> bytesPerSecond / PARTITION_COUNT;
  }
}
