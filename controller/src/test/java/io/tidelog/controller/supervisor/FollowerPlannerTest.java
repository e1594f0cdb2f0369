package io.tidelog.controller.supervisor;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.Wal;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FollowerPlannerTest {
  @Test
  void spreadsFollowersOverAFleetThatHasGrown() {
    var fleet = new SimulatedFleet(1, 10, Map.of());
    IntStream.range(10, 40).forEach(fleet::startBroker);
    fleet.runUntil(fleet::isSettled);
    fleet.scheduler.runFor(1_000);

    Map<Long, Long> walCounts =
        IntStream.range(0, 40)
            .mapToObj(fleet::getWal)
            .collect(Collectors.groupingBy(Wal::followerEpoch, Collectors.counting()));
    assertFalse(walCounts.containsKey(Wal.NO_FOLLOWER));
    assertTrue(
        walCounts.size() >= 30 && Collections.max(walCounts.values()) <= 2, walCounts::toString);
    fleet.runUntil(
        () -> IntStream.range(0, 40).allMatch(id -> fleet.getStandbyIds(id).size() == 8));
    fleet.scheduler.runFor(1_000);
    long version = fleet.state.getVersion();
    fleet.scheduler.runFor(5_000);
    assertEquals(version, fleet.state.getVersion());
  }

  @Test
  void assignsARevokedWalToItsFollower() {
    for (int brokerId = 0; brokerId < 6; brokerId++) {
      var fleet = new SimulatedFleet(1, 6, Map.of());
      fleet.createTopic(60);
      fleet.objectStoreAvailable = false;
      Wal wal = fleet.getWal(brokerId);
      int followerId = getFollowerId(fleet, wal);

      fleet.getBroker(brokerId).killProcess();
      fleet.runUntil(fleet::isAvailable);

      assertEquals(followerId, fleet.getHolderId(wal.walEpoch()));
    }
  }

  @Test
  void replacesAFollowerThatFails() {
    var fleet = new SimulatedFleet(1, 6, Map.of());
    int followerId = getFollowerId(fleet, fleet.getWal(5));

    fleet.getBroker(followerId).killProcess();
    fleet.scheduler.runFor(200);

    assertNotEquals(followerId, getFollowerId(fleet, fleet.getWal(5)));
  }

  @Test
  void keepsADrainingFollowerWhileItHoldsAWal() {
    var fleet = new SimulatedFleet(1, 6, Map.of());
    fleet.createTopic(60);
    int followerId = getFollowerId(fleet, fleet.getWal(5));
    fleet.objectStoreAvailable = false;

    fleet.drainBrokers(List.of(followerId));
    fleet.scheduler.runFor(10_000);

    assertEquals(followerId, getFollowerId(fleet, fleet.getWal(5)));
    fleet.objectStoreAvailable = true;
    fleet.runUntil(() -> !fleet.getBroker(followerId).isRunning());
    assertNotEquals(followerId, getFollowerId(fleet, fleet.getWal(5)));
  }

  private static int getFollowerId(SimulatedFleet fleet, Wal wal) {
    return fleet.state.getFleet().getBrokers().stream()
        .filter(broker -> broker.brokerEpoch() == wal.followerEpoch())
        .findAny()
        .orElseThrow()
        .brokerId();
  }
}
