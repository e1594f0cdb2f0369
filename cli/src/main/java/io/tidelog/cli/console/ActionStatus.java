package io.tidelog.cli.console;

import io.tidelog.cli.admin.DrainProgress;
import io.tidelog.cli.http.HttpException;
import io.tidelog.cli.status.StatusCollector;
import io.tidelog.cli.status.StatusReport.State;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.ClusterStatus.BrokerStatus;
import io.tidelog.metadata.model.ClusterStatus.EventType;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The state of a drain or a move. It is read from the controller leader on each request, because a
 * cached sample may precede the action.
 */
record ActionStatus(boolean isComplete, String description) {
  /** {@code initialDrainCount} is the number of the broker's DRAIN events before the request. */
  static ActionStatus describeDrain(ConsoleBackend backend, int brokerId, int initialDrainCount) {
    ClusterStatus cluster = backend.describeCluster();
    long drainCount =
        cluster.events().stream()
            .filter(event -> event.type() == EventType.DRAIN && event.brokerId() == brokerId)
            .count();
    // A process manager may start the broker again before a poll sees it DRAINED.
    Broker.Phase phase =
        drainCount > initialDrainCount
            ? Broker.Phase.DRAINED
            : findBroker(cluster, brokerId).map(status -> status.broker().phase()).orElse(null);
    String state =
        switch (phase) {
          case null -> "is not registered.";
          case ACTIVE -> "is running again: its drain was cancelled, or it has restarted.";
          case DRAINING ->
              "is draining: "
                  + new DrainProgress(cluster, List.of(brokerId), false).describeRemainingWork()
                  + ". That continues after this dialog is closed.";
          case DRAINED -> "has drained.";
          case FENCED ->
              "failed before its drain completed. Its remaining partitions and uploads need a takeover.";
        };
    return new ActionStatus(phase == Broker.Phase.DRAINED, "Broker " + brokerId + " " + state);
  }

  static ActionStatus describeMove(
      ConsoleBackend backend, String topicName, int partitionIndex, int targetId) {
    // In the opposite order, a move that completes between the two calls would appear cancelled.
    Map<Long, Integer> reassignments = backend.listReassignments();
    ClusterView view = backend.fetchView();
    List<Partition> partitions = OffsetSampler.requireTopic(view, topicName).partitions();
    if (partitionIndex >= partitions.size()) {
      throw new HttpException(
          404, "The topic has partitions 0 to " + (partitions.size() - 1) + ".");
    }
    Partition partition = partitions.get(partitionIndex);
    int leaderId = view.getLeaderId(partition);
    if (leaderId == targetId) {
      return new ActionStatus(true, "The partition has moved.");
    }
    String owner =
        leaderId == Broker.NO_BROKER
            ? "The partition is offline."
            : "The partition is on broker " + leaderId + ".";
    if (reassignments.getOrDefault(partition.partitionId(), Broker.NO_BROKER) != targetId) {
      return new ActionStatus(false, "The move was cancelled or replaced. " + owner);
    }
    State targetState =
        findBroker(backend.describeCluster(), targetId)
            .map(StatusCollector::getState)
            .orElse(State.STOPPED);
    if (targetState != State.RUNNING) {
      return new ActionStatus(
          false,
          "The move is blocked while broker %d is %s. %s".formatted(targetId, targetState, owner));
    }
    return new ActionStatus(
        false,
        leaderId == Broker.NO_BROKER
            ? "The move is blocked until a takeover completes. " + owner
            : "The partition is moving from broker %d to broker %d. That continues after this dialog is closed."
                .formatted(leaderId, targetId));
  }

  private static Optional<BrokerStatus> findBroker(ClusterStatus cluster, int brokerId) {
    return cluster.brokers().stream()
        .filter(status -> status.broker().brokerId() == brokerId)
        .findFirst();
  }
}
