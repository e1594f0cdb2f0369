package io.tidelog.controller.supervisor;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.volume.ServiceDisk;
import io.tidelog.metadata.model.UploadState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three brokers with WALs of 4 GiB on one volume service. */
class OverflowSizingTest {
  private final SimulatedFleet fleet = new SimulatedFleet(1, 3, Map.of());

  OverflowSizingTest() {
    fleet.createTopic(30);
    fleet.objectStoreAvailable = false;
    fleet.getRunningBrokers().forEach(broker -> broker.statePartitionCount = 10);
  }

  /** Five ordinary volumes are reserved. A sparse disk also receives the upload. */
  @ParameterizedTest
  @CsvSource({"2000, true, 256", "200, true, 60", "200, false, 28"})
  void dividesTheDiskEvenlyAmongBrokersThatOverflowInTurn(
      long availableGib, boolean preallocates, long expectedGib) {
    WalRedundancyTest.finishUpgrade(fleet);
    for (int brokerId = 0; brokerId < 3; brokerId++) {
      setAvailableGib(availableGib - (preallocates ? brokerId * expectedGib : 0), preallocates);
      fleet.getBroker(brokerId).uploadState = UploadState.OVERFLOWING;
      fleet.scheduler.runFor(20_000);
      fleet.replaceLeader();
    }
    fleet.scheduler.runFor(20_000);

    assertEquals(List.of(expectedGib, expectedGib, expectedGib), listCapacitiesGib());
  }

  @Test
  void reportsAFullDiskAndOverflowsOnceItHasRoom() {
    WalRedundancyTest.finishUpgrade(fleet);
    setAvailableGib(70, true);
    fleet.getBroker(0).uploadState = UploadState.OVERFLOWING;
    fleet.scheduler.runFor(20_000);
    assertEquals(List.of(4L, 4L, 4L), listCapacitiesGib());
    assertTrue(fleet.describeCluster().warnings().toString().contains("lack the space"));

    setAvailableGib(80, true);
    fleet.scheduler.runFor(20_000);
    assertEquals(List.of(20L, 4L, 4L), listCapacitiesGib());
  }

  @Test
  void keepsTheOverflowWalUntilItsBrokerHasCaughtUp() {
    WalRedundancyTest.finishUpgrade(fleet);
    fleet.getBroker(0).uploadState = UploadState.OVERFLOWING;
    fleet.scheduler.runFor(20_000);
    fleet.objectStoreAvailable = true;
    fleet.getBroker(0).uploadState = UploadState.BEHIND;
    fleet.replaceLeader();
    fleet.scheduler.runFor(60_000);
    assertEquals(List.of(256L, 4L, 4L), listCapacitiesGib());

    fleet.getBroker(0).uploadState = UploadState.CURRENT;
    fleet.runUntil(
        () ->
            fleet.state.getFleet().getVolumes().stream()
                .allMatch(volume -> volume.capacityBytes() == 4L << 30));
  }

  @Test
  void assignsNoOverflowWalBeforeTheUpgradeIsFinished() {
    fleet.getBroker(0).uploadState = UploadState.OVERFLOWING;
    fleet.scheduler.runFor(20_000);

    assertEquals(List.of(4L, 4L, 4L), listCapacitiesGib());
  }

  private void setAvailableGib(long availableGib, boolean preallocates) {
    fleet.diskByServiceId =
        Map.of("service-0", new ServiceDisk(4096L << 30, availableGib << 30, 0, preallocates, ""));
  }

  private List<Long> listCapacitiesGib() {
    return fleet.getRunningBrokers().stream()
        .map(broker -> fleet.getWal(broker.brokerId).capacityBytes() >> 30)
        .toList();
  }
}
