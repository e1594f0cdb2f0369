package io.tidelog.controller;

import static java.util.Objects.requireNonNull;

import io.tidelog.common.Scheduler;
import io.tidelog.controller.client.ControllerProtocol.UpdatePoll;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.state.ClusterState;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Answers the brokers' long polls for updates during one term. Confined to the state's scheduler.
 */
final class UpdatePolls implements AutoCloseable {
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
  private final Map<Long, PendingPoll> pollsByNumber = new LinkedHashMap<>();
  private long nextPollNumber;
  private boolean pollCheckScheduled;
  private boolean routeCheckScheduled;

  UpdatePolls(Scheduler scheduler, ClusterState state) {
    this.scheduler = scheduler;
    this.state = state;
  }

  void onStateChanged() {
    if (!pollCheckScheduled) {
      pollCheckScheduled = true;
      scheduler.execute(this::answerPolls);
    }
  }

  /** Fails if this leader is behind the broker, which shows that it has been replaced. */
  CompletableFuture<ClusterUpdate> pollUpdate(UpdatePoll poll) {
    if (state.getVersion() < Math.max(poll.minVersion(), poll.knownVersion())) {
      return CompletableFuture.failedFuture(
          new IOException(
              "The controller's version=%d is below minVersion=%d or knownVersion=%d"
                  .formatted(state.getVersion(), poll.minVersion(), poll.knownVersion())));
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
    List<PendingPoll> polls = List.copyOf(pollsByNumber.values());
    pollsByNumber.clear();
    for (PendingPoll poll : polls) {
      poll.timer().cancelTask();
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
      scheduler.scheduleNs(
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
    poll.timer().cancelTask();
    poll.response()
        .complete(state.getUpdate(poll.request().brokerId(), poll.request().knownVersion()));
  }
}
