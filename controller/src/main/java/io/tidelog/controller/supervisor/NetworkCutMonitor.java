package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Broker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Finds the network cuts that no evacuation has ended, as in a fleet of two or after the evacuation
 * budget is used. Confined to the supervisor's scheduler.
 */
final class NetworkCutMonitor {
  /** Exceeds the time for an evacuation, and for a rotation of the probes among 120 brokers. */
  private static final long MIN_DURATION_MS = 15_000;

  private record PeerPath(int sourceId, int targetId) {}

  private final LeaderContext context;
  private final FailureDetector failures;
  private final LoadTracker loads;
  private final DegradationDetector symptoms;
  private final Map<PeerPath, Long> cutTimeMsByPeerPath = new HashMap<>();

  NetworkCutMonitor(
      LeaderContext context,
      FailureDetector failures,
      LoadTracker loads,
      DegradationDetector symptoms) {
    this.context = context;
    this.failures = failures;
    this.loads = loads;
    this.symptoms = symptoms;
  }

  /**
   * Must be called periodically, because a cut's duration starts at the first call that sees it.
   */
  List<String> listWarnings() {
    long nowMs = context.getTimeMs();
    Set<PeerPath> cutPaths = listCutPeerPaths();
    cutTimeMsByPeerPath.keySet().retainAll(cutPaths);
    cutPaths.forEach(path -> cutTimeMsByPeerPath.putIfAbsent(path, nowMs));
    cutPaths.removeIf(
        path -> nowMs - cutTimeMsByPeerPath.getOrDefault(path, nowMs) < MIN_DURATION_MS);
    List<String> warnings = new ArrayList<>();
    if (!cutPaths.isEmpty()) {
      warnings.add(
          "Brokers %s cannot reach brokers %s, so transactions and reads of moved partitions can stall. Repair the network between them."
              .formatted(
                  listIds(cutPaths, PeerPath::sourceId), listIds(cutPaths, PeerPath::targetId)));
    }
    List<Integer> clientCutIds = symptoms.listBrokersWithClientCuts(nowMs - MIN_DURATION_MS);
    if (!clientCutIds.isEmpty()) {
      warnings.add(
          "Brokers %s cannot reach client hosts that other brokers reach. Repair the network, or drain them."
              .formatted(clientCutIds));
    }
    return warnings;
  }

  private Set<PeerPath> listCutPeerPaths() {
    Set<PeerPath> paths = new HashSet<>();
    for (Broker source : context.getFleet().getBrokers()) {
      LoadTracker.Report report = loads.findReport(source);
      if (report != null && isServing(source)) {
        for (int targetId : report.health().unreachablePeerIds()) {
          Broker target = context.getFleet().findBroker(targetId);
          if (target != null && isServing(target)) {
            paths.add(new PeerPath(source.brokerId(), targetId));
          }
        }
      }
    }
    return paths;
  }

  /** Silent and evacuated brokers have warnings of their own. */
  private boolean isServing(Broker broker) {
    return broker.isRunning() && !broker.isEvacuated() && failures.isResponsive(broker);
  }

  private static List<Integer> listIds(Set<PeerPath> paths, Function<PeerPath, Integer> getId) {
    return paths.stream().map(getId).distinct().sorted().toList();
  }
}
