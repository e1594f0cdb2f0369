package io.tidelog.broker.warmup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.controller.client.ControllerProtocol.Heartbeat;
import io.tidelog.controller.client.ControllerProtocol.UpdatePoll;
import io.tidelog.controller.client.SessionClient;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.Volume.Attachment;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.ClockQuery;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.HistoryQuery;
import io.tidelog.metadata.protocol.Query;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.SupervisorCommand.Move;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.metadata.state.ClusterState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * The controller of a warm-up: the real state machine in memory. It gives each broker a WAL, and
 * neither maintenance jobs nor the right to change topics. Thread-safe.
 */
final class ScratchController implements SessionClient {
  private final ClusterState state = new ClusterState();
  private final Map<UpdatePoll, CompletableFuture<ClusterUpdate>> responsesByPoll = new HashMap<>();

  ScratchController() {
    state.assignClusterId(UUID.randomUUID());
  }

  synchronized int getOpenWalCount() {
    return state.getFleet().getTargetWals().size();
  }

  synchronized void createTopic(TopicCommand.NewTopic topic) {
    applyCommand(new TopicCommand.CreateTopics(List.of(topic)));
  }

  /** Begins the moves of all other partitions to the broker. Returns whether it owns all. */
  synchronized boolean movePartitionsTo(int brokerId) {
    long targetEpoch = requireNonNull(state.getFleet().findOpenWal(brokerId)).walEpoch();
    List<Move> moves =
        state.getFleet().getWals().stream()
            .map(Wal::walEpoch)
            .filter(walEpoch -> walEpoch != targetEpoch)
            .flatMap(
                walEpoch ->
                    state.getPartitions().getOwnedIds(walEpoch).stream()
                        .map(partitionId -> new Move(partitionId, walEpoch, targetEpoch)))
            .toList();
    if (!moves.isEmpty() && state.getPartitions().getIncomingIds(targetEpoch).isEmpty()) {
      applyCommand(new SupervisorCommand.BeginHandoffs(moves));
    }
    return moves.isEmpty();
  }

  @Override
  public synchronized CompletableFuture<CommandResult> submitCommand(Command command) {
    if (command instanceof TopicCommand) {
      return new CompletableFuture<>();
    }
    CommandResult result = applyCommand(command);
    if (command instanceof BrokerCommand.RegisterBroker registration) {
      assignWal(registration, result.value());
    }
    return completedFuture(result);
  }

  @Override
  public synchronized <R> CompletableFuture<R> runQuery(Query<R> query) {
    if (query instanceof ClockQuery.ExchangeTime exchange) {
      var time =
          new ClockQuery.AgreedTime(
              exchange.wallTimeMs(),
              exchange.wallTimeMs(),
              new ClockQuery.LeaderTime(0, 0),
              new ClockQuery.TimeBounds(exchange.wallTimeMs(), exchange.wallTimeMs()));
      return completedFuture(query.getResultType().cast(time));
    }
    return query instanceof HistoryQuery.FindJob
        ? new CompletableFuture<>()
        : completedFuture(state.runQuery(query));
  }

  @Override
  public CompletableFuture<Void> sendHeartbeat(Heartbeat heartbeat) {
    return completedFuture(null);
  }

  @Override
  public synchronized CompletableFuture<ClusterUpdate> pollUpdate(UpdatePoll poll) {
    var response = new CompletableFuture<ClusterUpdate>();
    responsesByPoll.put(poll, response);
    answerPolls();
    return response;
  }

  private void assignWal(BrokerCommand.RegisterBroker registration, long brokerEpoch) {
    String hostId = registration.hostId();
    long volumeNumber =
        applyCommand(
                new SupervisorCommand.RequestVolume(hostId, ScratchBackends.VOLUME_BYTES, false))
            .value();
    applyCommand(new SupervisorCommand.RecordVolumeId(volumeNumber, hostId));
    applyCommand(
        new SupervisorCommand.UpdateAttachment(
            volumeNumber, hostId, Attachment.ATTACHING, Attachment.ATTACHED));
    applyCommand(
        new SupervisorCommand.AssignWal(registration.brokerId(), brokerEpoch, volumeNumber));
  }

  @CanIgnoreReturnValue
  private CommandResult applyCommand(Command command) {
    CommandResult result = state.applyCommand(state.getVersion() + 1, command);
    answerPolls();
    return result;
  }

  private void answerPolls() {
    Map.copyOf(responsesByPoll)
        .forEach(
            (poll, response) -> {
              if (state.hasUpdate(poll.brokerId(), poll.knownVersion())) {
                responsesByPoll.remove(poll, response);
                response.complete(state.getUpdate(poll.brokerId(), poll.knownVersion()));
              }
            });
  }
}
