package io.tidelog.controller.supervisor;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.HomeLoad;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HomePlannerTest {
  /** The connected clients. Each refreshes its metadata once a second. */
  private final Map<Integer, Integer> homeIdBySlot = new TreeMap<>();

  private long clientBytesPerSecond = 1_000_000;
  private int homeChangeCount;

  @Test
  void givesNewClientsNewHomesAndKeepsConnectedOnes() {
    var fleet = new SimulatedFleet(1, 8, Map.of());
    connectClients(0, 46);
    runClients(fleet, 40);
    fleet.replaceLeader();
    runClients(fleet, 150);
    assertEquals(List.of(0, 1, 2, 3), fleet.state.getHomes().brokerIds());
    assertEquals(Set.of(0, 1, 2), Set.copyOf(homeIdBySlot.values()));

    clientBytesPerSecond = 700_000;
    connectClients(46, 70);
    runClients(fleet, 20);

    assertEquals(Set.of(0, 1, 2, 3), Set.copyOf(homeIdBySlot.values()));
    assertEquals(0, homeChangeCount);
  }

  @Test
  void spreadsOverloadedHomesOverTheFleet() {
    var fleet = new SimulatedFleet(1, 30, Map.of());
    clientBytesPerSecond = 500_000;
    connectClients(0, 1_000);
    runClients(fleet, 60);

    assertEquals(30, fleet.state.getHomes().brokerIds().size());
    List<Integer> clientCounts =
        IntStream.range(0, 30)
            .mapToObj(brokerId -> Collections.frequency(homeIdBySlot.values(), brokerId))
            .toList();
    assertTrue(Collections.max(clientCounts) <= 50, clientCounts::toString);
    homeChangeCount = 0;
    runClients(fleet, 90);
    assertEquals(0, homeChangeCount);
  }

  @Test
  void keepsClientsWhereTheyAreWhenTheirFormerHomeReturns() {
    var fleet = new SimulatedFleet(1, 5, Map.of());
    connectClients(0, 20);
    runClients(fleet, 3);
    fleet.getBroker(1).killProcess();
    runClients(fleet, 10);

    fleet.startBroker(1);
    runClients(fleet, 150);
    assertEquals(Set.of(0, 2), Set.copyOf(homeIdBySlot.values()));

    homeIdBySlot.clear();
    runClients(fleet, 125);
    assertEquals(Map.of(), fleet.state.getHomes().pinnedSlotsByBrokerId());
  }

  @Test
  void keepsHomeWithClientInTheFleetAndReportsIt() {
    var fleet = new SimulatedFleet(1, 8, Map.of("autoscale.down.delay.ms", "5000"));
    connectClients(0, 70);
    runClients(fleet, 60);
    connectClients(70, 120);
    runClients(fleet, 1);
    homeIdBySlot.values().removeIf(brokerId -> brokerId != 5);
    clientBytesPerSecond = 0;
    runClients(fleet, 150);

    assertEquals(List.of(0, 1, 2), fleet.state.getHomes().brokerIds());
    assertEquals(Set.of(5), Set.copyOf(homeIdBySlot.values()));
    assertEquals(6, fleet.describeCluster().desiredBrokerCount());
    assertEquals(
        List.of(
            "The load needs 3 brokers, but autoscaling keeps 6, because broker 5 is the home of connected clients. Stop those clients for two minutes, or drain that broker."),
        fleet.describeCluster().notices());
    assertEquals(List.of(), fleet.describeCluster().warnings());

    homeIdBySlot.clear();
    runClients(fleet, 30);
    assertEquals(3, fleet.describeCluster().desiredBrokerCount());
    assertEquals(List.of(), fleet.describeCluster().notices());
  }

  private void connectClients(int firstSlot, int endSlot) {
    IntStream.range(firstSlot, endSlot).forEach(slot -> homeIdBySlot.put(slot, Broker.NO_BROKER));
  }

  private void runClients(SimulatedFleet fleet, int durationSeconds) {
    for (int second = 0; second < durationSeconds; second++) {
      ClusterView view = ClusterView.EMPTY.applyUpdate(fleet.state.getUpdate(Broker.NO_BROKER, 0));
      homeIdBySlot.replaceAll(
          (slot, previousId) -> {
            int homeId = requireNonNull(view.selectHome(slot, _ -> true)).brokerId();
            homeChangeCount += previousId != Broker.NO_BROKER && previousId != homeId ? 1 : 0;
            return homeId;
          });
      for (SimulatedBroker broker : fleet.getRunningBrokers()) {
        List<Integer> slots =
            homeIdBySlot.entrySet().stream()
                .filter(entry -> entry.getValue() == broker.brokerId)
                .map(Map.Entry::getKey)
                .toList();
        broker.homeLoad = new HomeLoad(slots.size() * clientBytesPerSecond, 0, 0, slots);
      }
      fleet.scheduler.runFor(1_000);
    }
  }
}
