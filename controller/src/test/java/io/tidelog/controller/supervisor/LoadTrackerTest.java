package io.tidelog.controller.supervisor;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.BrokerHealth;
import io.tidelog.metadata.model.BrokerLoad;
import io.tidelog.metadata.model.PartitionLoad;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LoadTrackerTest {
  private final SimulatedFleet fleet = new SimulatedFleet(1, 2, Map.of());
  private final long partitionId = fleet.createTopic(1, 0).getFirst();
  private final LoadTracker loads =
      new LoadTracker(
          new LeaderContext(
              new Settings(Map.of()),
              new SupervisorMetrics(new PrometheusRegistry()),
              fleet.scheduler,
              fleet.state,
              fleet::submitAsync,
              () -> {},
              () -> {}));

  private long timeMs;

  @Test
  void keepsNoEntryForAnIdlePartition() {
    recordReports(20, 0);
    assertEquals(0, loads.getEstimates().getEstimateCount());

    recordReports(1, 1_000_000);
    assertEquals(100_000, loads.getPartitionLoad(partitionId).bytesIn(), 1);
    assertEquals(100_000, loads.getTotalLoad().bytesIn(), 1);

    recordReports(400, 0);
    assertEquals(0, loads.getEstimates().getEstimateCount());
    assertEquals(0, loads.getTotalLoad().bytesIn(), 1e-6);
  }

  @Test
  void ignoresTheFirstFourReportsOfANewOwner() {
    recordReports(20, 1_000_000);
    fleet.submitCommand(new TopicCommand.ReassignPartitions(Map.of(partitionId, 1)));
    fleet.runUntil(() -> fleet.getOwnerId(partitionId) == 1);

    loads.getEstimates().updateOwner(partitionId);

    recordReports(4, 0);
    assertEquals(1_000_000, loads.getPartitionLoad(partitionId).bytesIn(), 1);

    recordReports(1, 0);
    assertEquals(900_000, loads.getPartitionLoad(partitionId).bytesIn(), 1);
  }

  private void recordReports(int reportCount, long bytesInPerSecond) {
    var load = new PartitionLoad(partitionId, bytesInPerSecond, 0, 0);
    for (int index = 0; index < reportCount; index++) {
      loads.recordReport(
          fleet.state.getFleet().findBroker(fleet.getOwnerId(partitionId)),
          new BrokerLoad(List.of(load), 0, 0, BrokerHealth.UNMEASURED),
          timeMs += 1000);
    }
  }
}
