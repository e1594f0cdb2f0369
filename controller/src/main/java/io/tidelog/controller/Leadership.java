package io.tidelog.controller;

import static java.util.Objects.requireNonNull;

import io.tidelog.common.Scheduler;
import io.tidelog.controller.backup.BackupWriter;
import io.tidelog.controller.client.ControllerProtocol.Heartbeat;
import io.tidelog.controller.client.ControllerProtocol.UpdatePoll;
import io.tidelog.controller.supervisor.Supervisor;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.HistoryQuery;
import io.tidelog.metadata.protocol.Query;
import io.tidelog.metadata.state.ClusterState;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a controller does during one term as the leader: it runs the supervisor and answers the
 * brokers' update polls. Confined to the state's scheduler, and free of I/O.
 */
public final class Leadership implements AutoCloseable {
  private record PendingPoll(
      UpdatePoll request,
      long startTimeNs,
      CompletableFuture<ClusterUpdate> response,
      Scheduler.Timer timer) {}

  /** An unchanged state is sent this often, so that a broker's version follows the controller's. */
  private static final long POLL_TIMEOUT_MS = 1000;

  /**
   * Times the broker count, the least time between two updates that only report other brokers'
   * moves. Otherwise each of a resize's thousands of commits would be sent to every broker.
   */
  private static final long ROUTE_INTERVAL_PER_BROKER_NS = 1_000_000;

  private final Scheduler scheduler;
  private final ClusterState state;
  private final Supervisor supervisor;
  private final @Nullable BackupWriter backups;
  private final Map<Long, PendingPoll> pollsByNumber = new LinkedHashMap<>();
  private long nextPollNumber;
  private boolean pollCheckScheduled;
  private boolean routeCheckScheduled;

  public Leadership(
      Scheduler scheduler,
      ClusterState state,
      Supervisor supervisor,
      @Nullable BackupWriter backups) {
    this.backups = backups;
    this.scheduler = scheduler;
    this.state = state;
    this.supervisor = supervisor;
    supervisor.start();
  }

  public void onCommandApplied(Command command, CommandResult result) {
    supervisor.onCommandApplied(command, result);
    if (!pollCheckScheduled) {
      pollCheckScheduled = true;
      scheduler.execute(this::answerPolls);
    }
  }

  public void onHeartbeat(Heartbeat heartbeat) {
    supervisor.onHeartbeat(heartbeat.brokerId(), heartbeat.brokerEpoch(), heartbeat.load());
  }

  public void onConnectionClosed(int brokerId, long brokerEpoch) {
    supervisor.onConnectionClosed(brokerId, brokerEpoch);
  }

  /** The result is linearizable only if the caller has confirmed the leadership. */
  public <R> R query(Query<R> query) {
    return backups != null && query instanceof HistoryQuery.FindJob request
        ? query.getResultType().cast(backups.findJob(request))
        : supervisor.query(query);
  }

  /** Fails if this leader is behind the broker, which shows that it has been replaced. */
  public CompletableFuture<ClusterUpdate> pollUpdate(UpdatePoll poll) {
    if (state.getVersion() < Math.max(poll.minVersion(), poll.knownVersion())) {
      return CompletableFuture.failedFuture(
          new IOException(
              "The controller's version=%d is below minVersion=%d"
                  .formatted(state.getVersion(), poll.minVersion())));
    }
    if (isUpdateDue(poll, scheduler.getTimeNs())) {
      return CompletableFuture.completedFuture(
          state.getUpdate(poll.brokerId(), poll.knownVersion()));
    }
    long number = nextPollNumber++;
    var response = new CompletableFuture<ClusterUpdate>();
    pollsByNumber.put(
        number,
        new PendingPoll(
            poll,
            scheduler.getTimeNs(),
            response,
            scheduler.scheduleMs(POLL_TIMEOUT_MS, () -> answerPoll(number))));
    return response;
  }

  @Override
  public void close() {
    supervisor.close();
    if (backups != null) {
      backups.close();
    }
    List<PendingPoll> polls = List.copyOf(pollsByNumber.values());
    pollsByNumber.clear();
    for (PendingPoll poll : polls) {
      poll.timer().cancel();
      poll.response()
          .completeExceptionally(new IOException("This controller is no longer the leader"));
    }
  }

  /** Schedules another check if there is an update that is not due yet. */
  private boolean isUpdateDue(UpdatePoll poll, long startTimeNs) {
    if (poll.knownVersion() == 0 || state.hasUrgentUpdate(poll.brokerId(), poll.knownVersion())) {
      return true;
    }
    if (!state.hasUpdate(poll.brokerId(), poll.knownVersion())) {
      return false;
    }
    long intervalNs = state.getFleet().getBrokers().size() * ROUTE_INTERVAL_PER_BROKER_NS;
    boolean due = scheduler.getTimeNs() - startTimeNs >= intervalNs;
    if (!due && !routeCheckScheduled) {
      routeCheckScheduled = true;
      scheduler.schedule(
          intervalNs / 4,
          () -> {
            routeCheckScheduled = false;
            answerPolls();
          });
    }
    return due;
  }

  private void answerPolls() {
    pollCheckScheduled = false;
    pollsByNumber.entrySet().stream()
        .filter(entry -> isUpdateDue(entry.getValue().request(), entry.getValue().startTimeNs()))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::answerPoll);
  }

  private void answerPoll(long number) {
    PendingPoll poll = requireNonNull(pollsByNumber.remove(number));
    poll.timer().cancel();
    poll.response()
        .complete(state.getUpdate(poll.request().brokerId(), poll.request().knownVersion()));
  }
}
