package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.protocol.BrokerCommand.RegisterBroker;
import io.tidelog.metadata.protocol.CommandResult;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a second process with the node.id of a responsive broker from replacing it. Confined to the
 * supervisor's scheduler.
 */
final class DuplicateBrokerIds {
  /** Exceeds the interval at which a refused or replaced broker registers again. */
  private static final long CONFLICT_LIFETIME_MS = 10_000;

  /**
   * With an equal address, the first replacement may be a restart. If it came from a cloned
   * machine, the second returns the id to the original.
   */
  private static final int MAX_REPLACEMENT_COUNT = 2;

  /** {@code refusal} is empty while no registration was refused. */
  private record Conflict(int replacementCount, String refusal, long expiryMs) {}

  private final LeaderContext context;
  private final FailureDetector detector;
  private final Map<Integer, Conflict> conflictsByBrokerId = new TreeMap<>();

  DuplicateBrokerIds(LeaderContext context, FailureDetector detector) {
    this.context = context;
    this.detector = detector;
  }

  @Nullable CommandResult findRefusal(RegisterBroker registration) {
    int brokerId = registration.brokerId();
    Broker current = context.getFleet().findBroker(brokerId);
    if (current == null
        || !detector.isResponsive(current)
        || context
            .getFleet()
            .getRegistrationIds(brokerId)
            .contains(registration.registrationId())) {
      return null;
    }
    removeExpiredConflicts();
    Conflict previous = conflictsByBrokerId.get(brokerId);
    int count = previous == null ? 0 : previous.replacementCount();
    long expiryMs = context.getTimeMs() + CONFLICT_LIFETIME_MS;
    if (current.rpcAddress().equals(registration.rpcAddress()) && count < MAX_REPLACEMENT_COUNT) {
      conflictsByBrokerId.put(brokerId, new Conflict(count + 1, "", expiryMs));
      return null;
    }
    String refusal =
        "Two processes have node.id=%d. The one that advertises %s is refused, because the one at %s still runs. Give each broker its own node.id"
            .formatted(brokerId, registration.rpcAddress(), current.rpcAddress());
    conflictsByBrokerId.put(brokerId, new Conflict(count, refusal, expiryMs));
    return new CommandResult(
        CommandResult.Status.CONFLICT, refusal, context.getVersion(), 0, List.of());
  }

  List<String> listWarnings() {
    removeExpiredConflicts();
    return conflictsByBrokerId.values().stream()
        .filter(conflict -> !conflict.refusal().isEmpty())
        .map(conflict -> conflict.refusal() + ".")
        .toList();
  }

  private void removeExpiredConflicts() {
    conflictsByBrokerId.values().removeIf(conflict -> conflict.expiryMs() <= context.getTimeMs());
  }
}
