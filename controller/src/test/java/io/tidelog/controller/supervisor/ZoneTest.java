package io.tidelog.controller.supervisor;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Twelve brokers in three zones, with four consecutive ids in each. */
class ZoneTest {
  @Test
  void takesOverAWholeZoneWithoutACloudCall() {
    SimulatedFleet fleet = createFleet(12, false);
    IntStream.range(0, 12).forEach(id -> assertEquals(3, countAttachedZones(fleet, id)));
    IntStream.range(0, 4).forEach(id -> fleet.getBroker(id).paused = true);
    assertTrue(fleet.runUntil(fleet::isAvailable) <= 1_700);
  }

  @Test
  void addsAStandbyInAZoneThatStartsLater() {
    SimulatedFleet fleet = createFleet(4, false);
    IntStream.range(4, 12).forEach(fleet::startBroker);
    fleet.scheduler.runFor(60_000);
    IntStream.range(0, 12).forEach(id -> assertTrue(countAttachedZones(fleet, id) >= 2));
  }

  @Test
  void keepsZonalVolumesInTheirZoneAndDrainsItsStandbys() {
    SimulatedFleet fleet = createFleet(12, true);
    fleet.drainBrokers(List.of(9, 10, 11));
    fleet.runUntil(() -> fleet.getRunningBrokers().size() == 9);
    IntStream.range(0, 9).forEach(id -> assertEquals(1, countAttachedZones(fleet, id)));
  }

  private static long countAttachedZones(SimulatedFleet fleet, int brokerId) {
    return Stream.concat(Stream.of(brokerId), fleet.getStandbyIds(brokerId).stream())
        .map(fleet::getZone)
        .distinct()
        .count();
  }

  private static SimulatedFleet createFleet(int brokerCount, boolean zonalVolumes) {
    var fleet =
        new SimulatedFleet(1, brokerCount, Map.of(), 10_000, id -> "zone-" + id / 4, zonalVolumes);
    fleet.createTopic(1200);
    return fleet;
  }
}
