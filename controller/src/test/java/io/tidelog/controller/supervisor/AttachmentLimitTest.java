package io.tidelog.controller.supervisor;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.service.FakeVolumeService;
import io.tidelog.metadata.model.Broker;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In an object store outage, each takeover leaves a WAL whose volume stays attached. */
class AttachmentLimitTest {
  private SimulatedFleet fleet = new SimulatedFleet(1, 3, Map.of());

  @ParameterizedTest
  @CsvSource({"60, 3", "40, 1"})
  void continuesTakeoversInAnObjectStoreOutage(int takeoverCount, int victimCount) {
    runTakeovers(takeoverCount, victimCount);

    assertTrue(
        fleet.state.getFleet().getWals().stream()
            .noneMatch(wal -> wal.holderBrokerId() == Broker.NO_BROKER));
    fleet.objectStoreAvailable = true;
    fleet.runUntil(fleet::isSettled);
  }

  @ParameterizedTest
  @CsvSource({"81, 3, 1", "60, 1, 3"})
  void continuesTakeoversBeyondTheAttachmentLimitOfAllHosts(
      int takeoverCount, int victimCount, int serviceCount) {
    fleet = new SimulatedFleet(1, 3, Map.of(FakeVolumeService.NODE_COUNT_KEY, "" + serviceCount));
    WalRedundancyTest.finishUpgrade(fleet);
    runTakeovers(takeoverCount, victimCount);

    fleet.objectStoreAvailable = true;
    fleet.runUntil(fleet::isSettled);
  }

  private void runTakeovers(int takeoverCount, int victimCount) {
    fleet.createTopic(30);
    fleet.objectStoreAvailable = false;
    for (int number = 0; number < takeoverCount; number++) {
      SimulatedBroker victim = fleet.getBroker(number % victimCount);
      victim.paused = true;
      fleet.scheduler.runFor(2_000);
      assertTrue(fleet.isAvailable(), "takeoverNumber=" + number);
      victim.paused = false;
      fleet.scheduler.runFor(30_000);
      assertTrue(fleet.getPartitionCount(victim.brokerId) > 0, "takeoverNumber=" + number);
    }
  }
}
