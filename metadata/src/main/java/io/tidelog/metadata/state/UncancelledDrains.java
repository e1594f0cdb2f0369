package io.tidelog.metadata.state;

import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.OperatorCommand;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The version of each broker's first drain since its last cancellation. Unlike {@link
 * ConflictTracker}, it is part of a snapshot. An earlier release omits it there, so no transition
 * reads it.
 */
final class UncancelledDrains {
  private final Map<Integer, Long> versionsByBrokerId = new TreeMap<>();

  void recordDrains(List<Integer> brokerIds, long version) {
    brokerIds.forEach(brokerId -> versionsByBrokerId.putIfAbsent(brokerId, version));
  }

  void recordCancellations(List<Integer> brokerIds) {
    brokerIds.forEach(versionsByBrokerId::remove);
  }

  /** Returns whether a broker resumes a drain that has no cancellation after its baseVersion. */
  boolean isResumedBy(Command command) {
    return command instanceof OperatorCommand.DrainBrokers drain
        && drain.precondition().brokerEpoch() != 0
        && drain.brokerIds().stream()
            .map(brokerId -> versionsByBrokerId.getOrDefault(brokerId, Long.MAX_VALUE))
            .allMatch(version -> version <= drain.precondition().baseVersion());
  }

  Map<Integer, Long> createSnapshot() {
    return new TreeMap<>(versionsByBrokerId);
  }

  void loadSnapshot(Map<Integer, Long> snapshot) {
    versionsByBrokerId.putAll(snapshot);
  }
}
