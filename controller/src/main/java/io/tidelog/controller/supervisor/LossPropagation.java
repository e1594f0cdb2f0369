package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.PartitionLosses;
import io.tidelog.metadata.protocol.CommandResult;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Delays AbandonWal until every running broker has the entries of {@link PartitionLosses}, without
 * which its coordinators would commit the affected transactions. Confined to the supervisor's
 * scheduler.
 */
final class LossPropagation {
  private final LeaderContext context;
  private final IntToLongFunction getAppliedVersion;
  private long requiredVersion;

  /** {@code getAppliedVersion} takes a broker id. */
  LossPropagation(LeaderContext context, IntToLongFunction getAppliedVersion) {
    this.context = context;
    this.getAppliedVersion = getAppliedVersion;
  }

  /** Records that the state may have received such an entry at or before {@code version}. */
  void requireVersion(long version) {
    requiredVersion = version;
  }

  @Nullable CommandResult findRefusal(long currentVersion) {
    List<Integer> brokerIds =
        context.getFleet().getBrokers().stream()
            .filter(Broker::isRunning)
            .map(Broker::brokerId)
            .filter(brokerId -> getAppliedVersion.applyAsLong(brokerId) < requiredVersion)
            .toList();
    return brokerIds.isEmpty()
        ? null
        : new CommandResult(
            CommandResult.Status.UNAVAILABLE,
            "Brokers " + brokerIds + " have neither learned of the loss nor been fenced",
            currentVersion,
            0,
            List.of());
  }
}
