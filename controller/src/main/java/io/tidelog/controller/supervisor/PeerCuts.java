package io.tidelog.controller.supervisor;

import io.tidelog.controller.supervisor.DegradationDetector.Sample;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.BrokerHealth;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Selects the brokers whose evacuation leaves no cut between the others. */
final class PeerCuts {
  private PeerCuts() {}

  /**
   * Returns the brokers that most of their probing peers do not reach, although those peers reach
   * others. Such a broker's own connections may work, as behind a firewall, but no home can use it.
   */
  static Set<Integer> findUnreachableBrokerIds(List<Sample> samples, int baselineMs, long nowMs) {
    if (samples.size() == 2) {
      for (int index = 0; index < 2; index++) {
        if (isCutOneWay(samples.get(1 - index), samples.get(index), baselineMs, nowMs)) {
          return Set.of(samples.get(index).broker().brokerId());
        }
      }
    }
    Map<Integer, Integer> voteSumsByBrokerId = new HashMap<>();
    for (Sample sample : samples) {
      BrokerHealth health = sample.report().health();
      boolean reachesAnyPeer =
          health.roundTripMsByPeerId().values().stream()
              .anyMatch(timeMs -> !DegradationDetector.isSlowPath(timeMs, baselineMs));
      health
          .roundTripMsByPeerId()
          .forEach(
              (peerId, timeMs) -> {
                boolean isCut =
                    reachesAnyPeer
                        && health.unreachablePeerIds().contains(peerId)
                        && DegradationDetector.isSlowPath(timeMs, baselineMs);
                voteSumsByBrokerId.merge(peerId, isCut ? 1 : -1, Integer::sum);
              });
    }
    // A single report cannot tell which end of its path has the fault.
    voteSumsByBrokerId.values().removeIf(voteSum -> voteSum < 2);
    return voteSumsByBrokerId.keySet();
  }

  /**
   * Returns whether {@code source} does not reach its only peer, although that currently reaches
   * it. Both then run and have a network, so either can serve alone, whichever end has the fault.
   */
  private static boolean isCutOneWay(Sample source, Sample target, int baselineMs, long nowMs) {
    BrokerHealth sourceHealth = source.report().health();
    BrokerHealth targetHealth = target.report().health();
    Integer reverseTimeMs = targetHealth.roundTripMsByPeerId().get(source.broker().brokerId());
    return sourceHealth.roundTripMsByPeerId().size() == 1
        && sourceHealth.unreachablePeerIds().contains(target.broker().brokerId())
        && !targetHealth.unreachablePeerIds().contains(source.broker().brokerId())
        && reverseTimeMs != null
        && !DegradationDetector.isSlowPath(reverseTimeMs, baselineMs)
        && nowMs - Math.min(source.report().timeMs(), target.report().timeMs())
            <= DegradationDetector.LATE_REPORT_AGE_MS;
  }

  /**
   * Returns one end of each cut. A broker that reaches no peer, or that no peer reaches, has
   * another fault and is ignored.
   *
   * @param samples the brokers with a current report and without a fault of most of their paths
   * @param baselineMs the round-trip time of a healthy path
   */
  static Set<Integer> selectBrokerIds(List<Sample> samples, int baselineMs) {
    Map<Integer, Broker> brokersById = new HashMap<>();
    Set<Integer> reachedIds = new HashSet<>();
    for (Sample sample : samples) {
      sample
          .report()
          .health()
          .roundTripMsByPeerId()
          .forEach(
              (peerId, timeMs) -> {
                if (!sample.report().health().unreachablePeerIds().contains(peerId)
                    && !DegradationDetector.isSlowPath(timeMs, baselineMs)) {
                  brokersById.put(sample.broker().brokerId(), sample.broker());
                  reachedIds.add(peerId);
                }
              });
    }
    brokersById.keySet().retainAll(reachedIds);
    Map<Broker, Set<Broker>> cutPeersByBroker = new HashMap<>();
    for (Sample sample : samples) {
      for (int peerId : sample.report().health().unreachablePeerIds()) {
        Broker peer = brokersById.get(peerId);
        if (peer != null && brokersById.containsKey(sample.broker().brokerId())) {
          cutPeersByBroker.computeIfAbsent(sample.broker(), _ -> new HashSet<>()).add(peer);
          cutPeersByBroker.computeIfAbsent(peer, _ -> new HashSet<>()).add(sample.broker());
        }
      }
    }
    Set<Integer> selectedIds = new HashSet<>();
    while (!cutPeersByBroker.isEmpty()) {
      Broker selected =
          Collections.max(
                  cutPeersByBroker.entrySet(),
                  Comparator.<Map.Entry<Broker, Set<Broker>>>comparingInt(
                          entry -> entry.getValue().size())
                      .thenComparingDouble(entry -> -entry.getKey().getWeight())
                      .thenComparingInt(entry -> entry.getKey().brokerId()))
              .getKey();
      selectedIds.add(selected.brokerId());
      cutPeersByBroker.remove(selected);
      cutPeersByBroker.values().removeIf(peers -> peers.remove(selected) && peers.isEmpty());
    }
    return selectedIds;
  }
}
