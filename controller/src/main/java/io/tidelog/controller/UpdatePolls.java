package io.tidelog.controller;

import io.tidelog.common.Scheduler;
import io.tidelog.controller.client.ControllerProtocol.UpdatePoll;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.state.ClusterState;
import io.tidelog.metadata.state.PreparedUpdate;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Answers the brokers' long polls for updates during one term. Confined to the state's scheduler.
 */
final class UpdatePolls implements AutoCloseable {
  private record PendingPoll(
      UpdatePoll request, long startTimeNs, CompletableFuture<ClusterUpdate> response) {}

  /** An unchanged state is sent this often, so that a broker's version follows the controller's. */
  private static final long POLL_TIMEOUT_MS = 1000;

  /**
   * Times the broker count, the least time between two updates that only report other brokers'
   * moves. Otherwise each of a resize's thousands of commits would be sent to every broker.
   */
  private static final long ROUTE_INTERVAL_PER_BROKER_NS = 1_000_000;

  /** Encoding a smaller update takes less time than waking another thread. */
  private static final int MAX_INLINE_ITEM_COUNT = 64;

  private final Scheduler scheduler;
  private final ClusterState state;
  private final DeferredTasks deferredTasks;
  private final Workers workers;
  private final List<PendingPoll> polls = new ArrayList<>();

  /** The polls that wait for the scanner, which removes them. */
  private final Map<Integer, PendingPoll> fullPollsByBrokerId = new ConcurrentHashMap<>();

  private boolean pollCheckScheduled;
  private boolean routeCheckScheduled;
  private boolean closed;

  UpdatePolls(
      Scheduler scheduler, ClusterState state, DeferredTasks deferredTasks, Workers workers) {
    this.scheduler = scheduler;
    this.state = state;
    this.deferredTasks = deferredTasks;
    this.workers = workers;
    scheduler.scheduleTick(POLL_TIMEOUT_MS, this::answerAllPolls);
  }

  void onStateChanged() {
    if (!pollCheckScheduled) {
      pollCheckScheduled = true;
      scheduler.execute(this::answerPolls);
    }
  }

  /**
   * Fails if this leader is behind the broker, which shows that it has been replaced. A worker
   * completes a large update, and so also encodes it.
   */
  CompletableFuture<ClusterUpdate> pollUpdate(UpdatePoll poll) {
    if (state.getVersion() < Math.max(poll.minVersion(), poll.knownVersion())) {
      return CompletableFuture.failedFuture(
          new IOException(
              "The controller's version=%d is below minVersion=%d or knownVersion=%d"
                  .formatted(state.getVersion(), poll.minVersion(), poll.knownVersion())));
    }
    var pending = new PendingPoll(poll, scheduler.getTimeNs(), new CompletableFuture<>());
    if (isUpdateDue(pending)) {
      queueAnswer(pending);
    } else {
      polls.add(pending);
    }
    return pending.response();
  }

  @Override
  public void close() {
    closed = true;
    queueAnswers(_ -> true);
  }

  /** Schedules another check if there is an update that is not due yet. */
  private boolean isUpdateDue(PendingPoll pending) {
    UpdatePoll poll = pending.request();
    if (poll.knownVersion() == 0 || state.hasUrgentUpdate(poll.brokerId(), poll.knownVersion())) {
      return true;
    }
    if (!state.hasUpdate(poll.brokerId(), poll.knownVersion())) {
      return false;
    }
    long intervalNs = state.getFleet().getBrokers().size() * ROUTE_INTERVAL_PER_BROKER_NS;
    boolean due = scheduler.getTimeNs() - pending.startTimeNs() >= intervalNs;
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
    queueAnswers(this::isUpdateDue);
  }

  /** One timer for all brokers wakes this thread and the network's once instead of for each. */
  private void answerAllPolls() {
    if (!closed) {
      scheduler.scheduleTick(POLL_TIMEOUT_MS, this::answerAllPolls);
      queueAnswers(_ -> true);
    }
  }

  private void queueAnswers(Predicate<PendingPoll> isDue) {
    polls.removeIf(
        poll -> {
          boolean due = isDue.test(poll);
          if (due) {
            queueAnswer(poll);
          }
          return due;
        });
  }

  /** The recoverer and the targets of a takeover precede the brokers that only learn of it. */
  private void queueAnswer(PendingPoll poll) {
    if (state.hasOwnUpdate(poll.request().brokerId(), poll.request().knownVersion())) {
      deferredTasks.addUrgentTask(() -> answerPoll(poll));
    } else {
      deferredTasks.addTask(() -> answerPoll(poll));
    }
  }

  private void answerPoll(PendingPoll poll) {
    if (closed) {
      poll.response().completeExceptionally(Leadership.createNotLeaderError());
      return;
    }
    PreparedUpdate update =
        state.prepareUpdate(poll.request().brokerId(), poll.request().knownVersion());
    if (update.countItems() <= MAX_INLINE_ITEM_COUNT) {
      poll.response().complete(update.buildUpdate());
    } else if (update.isFull()) {
      int brokerId = poll.request().brokerId();
      PendingPoll previous = fullPollsByBrokerId.put(brokerId, poll);
      if (previous != null) {
        // Its sender has timed out. Building it would make the repeated polls time out too.
        previous.response().completeExceptionally(new IOException("A later poll has replaced it"));
      }
      var _ =
          poll.response()
              .completeAsync(update::buildUpdate, workers.scanner())
              .whenComplete((_, _) -> fullPollsByBrokerId.remove(brokerId, poll));
    } else {
      var _ = poll.response().completeAsync(update::buildUpdate, workers.encoder());
    }
  }
}
