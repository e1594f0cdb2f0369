package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Homes;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Pins the slots of connected clients to their current home, so that only new clients follow a
 * change of the homes or a home's return. Confined to the supervisor's scheduler.
 */
final class HomePins {
  /** How long a pin outlasts its clients' connections, and how often such pins are removed. */
  private static final long RETENTION_MS = 60_000;

  private final LeaderContext context;
  private final LoadTracker loads;

  /** The pinned slots that their brokers have reported since the last removal. */
  private final BitSet usedSlots = new BitSet();

  /** Caches the rendezvous winners among {@code cachedHomeIds}. */
  private final Map<Integer, Integer> unpinnedHomeIdBySlot = new HashMap<>();

  private List<Integer> cachedHomeIds = List.of();
  private long nextRemovalTimeMs;

  HomePins(LeaderContext context, LoadTracker loads) {
    this.context = context;
    this.loads = loads;
    nextRemovalTimeMs = context.getTimeMs() + RETENTION_MS;
  }

  /** Returns the pins for {@code homeIds}. A broker that is overloaded or not ACTIVE has none. */
  Map<Integer, List<Integer>> planPins(
      Homes stored, List<Integer> homeIds, IntPredicate isOverloaded) {
    if (!homeIds.equals(cachedHomeIds)) {
      cachedHomeIds = homeIds;
      unpinnedHomeIdBySlot.clear();
    }
    boolean removalDue = context.getTimeMs() >= nextRemovalTimeMs;
    Map<Integer, Broker> brokers =
        context.getFleet().getBrokers().stream()
            .collect(Collectors.toMap(Broker::brokerId, broker -> broker));
    Map<Integer, List<Integer>> planned = new TreeMap<>();
    for (Broker broker : context.getFleet().getBrokers()) {
      if (broker.acceptsLoad() && !isOverloaded.test(broker.brokerId())) {
        BitSet slots = collectPinnedSlots(broker, stored, brokers);
        if (removalDue) {
          slots.and(usedSlots);
        }
        if (!slots.isEmpty()) {
          planned.put(broker.brokerId(), slots.stream().boxed().toList());
        }
      }
    }
    if (removalDue) {
      usedSlots.clear();
      nextRemovalTimeMs = context.getTimeMs() + RETENTION_MS;
    }
    return planned;
  }

  private BitSet collectPinnedSlots(Broker broker, Homes stored, Map<Integer, Broker> brokers) {
    var slots = new BitSet();
    stored.pinnedSlotsByBrokerId().getOrDefault(broker.brokerId(), List.of()).forEach(slots::set);
    LoadTracker.Report report = loads.findReport(broker);
    for (int slot : report == null ? List.<Integer>of() : report.homeLoad().clientSlots()) {
      // A client that has not yet learned its new home must not pin the former one.
      if (slots.get(slot)
          || (getUnpinnedHomeId(slot) != broker.brokerId()
              && broker.equals(stored.selectHome(slot, brokers, _ -> true)))) {
        slots.set(slot);
        usedSlots.set(slot);
      }
    }
    return slots;
  }

  private int getUnpinnedHomeId(int slot) {
    return unpinnedHomeIdBySlot.computeIfAbsent(
        slot, _ -> Homes.selectByScore(slot, cachedHomeIds.stream()));
  }
}
