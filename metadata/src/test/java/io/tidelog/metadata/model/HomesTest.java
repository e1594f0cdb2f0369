package io.tidelog.metadata.model;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.Address;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HomesTest {
  private final Map<Integer, Broker> brokers = new TreeMap<>();

  HomesTest() {
    IntStream.rangeClosed(1, 6).forEach(brokerId -> setPhase(brokerId, Broker.Phase.ACTIVE));
  }

  @Test
  void spreadsClientsOfOneHostEvenly() {
    var homes = new Homes(List.of(1, 2, 3, 4), List.of(), Map.of());

    Map<Integer, Long> clientCounts =
        IntStream.range(0, 4_000)
            .map(
                index ->
                    Homes.computeSlot(
                        InetAddress.getLoopbackAddress().getAddress(), "client-" + index))
            .mapToObj(slot -> selectHomeId(homes, slot))
            .collect(Collectors.groupingBy(brokerId -> brokerId, Collectors.counting()));

    assertEquals(Set.of(1, 2, 3, 4), clientCounts.keySet());
    assertTrue(
        clientCounts.values().stream().allMatch(count -> count > 900 && count < 1_100),
        clientCounts::toString);
  }

  @Test
  void movesOnlyTheSlotsOfFailedHome() {
    var homes = new Homes(List.of(1, 2, 3), List.of(), Map.of());
    List<Integer> before = listHomeIds(homes);

    setPhase(2, Broker.Phase.FENCED);

    List<Integer> after = listHomeIds(homes);
    assertEquals(Set.of(1, 3), Set.copyOf(after));
    assertTrue(
        IntStream.range(0, before.size())
            .allMatch(slot -> before.get(slot) == 2 || before.get(slot).equals(after.get(slot))));
  }

  @Test
  void keepsPinnedSlotUntilItsBrokerDrains() {
    Homes homes =
        Homes.readEntry(new Homes(List.of(1), List.of(1), Map.of(5, List.of(7, 9))).createEntry());
    assertEquals(5, selectHomeId(homes, 9));
    assertEquals(1, selectHomeId(homes, 8));

    setPhase(5, Broker.Phase.DRAINING);

    assertEquals(1, selectHomeId(homes, 9));
  }

  @Test
  void usesLowestActiveIdsWithoutEntry() {
    setPhase(1, Broker.Phase.DRAINED);

    assertEquals(Set.of(2, 3, 4), Set.copyOf(listHomeIds(Homes.readEntry(Map.of()))));
  }

  private List<Integer> listHomeIds(Homes homes) {
    return IntStream.range(0, 300).mapToObj(slot -> selectHomeId(homes, slot)).toList();
  }

  private int selectHomeId(Homes homes, int slot) {
    Broker home = homes.selectHome(slot, brokers, _ -> true);
    return home == null ? Broker.NO_BROKER : home.brokerId();
  }

  private void setPhase(int brokerId, Broker.Phase phase) {
    var address = new Address("localhost", 9_000 + brokerId);
    brokers.put(brokerId, new Broker(brokerId, brokerId, "host", address, address, phase));
  }
}
