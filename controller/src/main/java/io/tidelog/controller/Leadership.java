package io.tidelog.controller;

import io.tidelog.common.Scheduler;
import io.tidelog.controller.backup.BackupWriter;
import io.tidelog.controller.client.ControllerProtocol.Heartbeat;
import io.tidelog.controller.client.ControllerProtocol.UpdatePoll;
import io.tidelog.controller.supervisor.Supervisor;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.protocol.ClockQuery;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.HistoryQuery;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.Query;
import io.tidelog.metadata.state.ClusterState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a controller does during one term as the leader: it runs the supervisor and answers the
 * brokers' update polls. Confined to the state's scheduler, and free of I/O.
 */
public final class Leadership implements AutoCloseable {

  private final UpdatePolls polls;
  private final ClockAgreement clocks;
  private final JobTimeCheck jobTimes;
  private final Supervisor supervisor;
  private final BackupWriter backups;
  private final TrimFailures trimFailures;

  /** Of the policies in this term's FindJob queries, or 0. */
  private long minEraseDelayMs;

  public Leadership(
      Scheduler scheduler,
      String hostId,
      List<Integer> followerIds,
      ClusterState state,
      Function<Command, CompletableFuture<CommandResult>> submit,
      Supervisor supervisor,
      BackupWriter backups) {
    this.backups = backups;
    trimFailures = new TrimFailures(state);
    polls = new UpdatePolls(scheduler, state);
    clocks = new ClockAgreement(scheduler, hostId, followerIds, state, submit);
    jobTimes = new JobTimeCheck(clocks, state::getVersion);
    this.supervisor = supervisor;
    supervisor.startSupervision(backups::mayRecoverLostWal);
  }

  /** See {@link Supervisor#findRefusal}. */
  public @Nullable CommandResult findRefusal(Command command) {
    return supervisor.findRefusal(command);
  }

  /** See {@link ClockAgreement#confirmTime} and {@link JobTimeCheck#submitCommand}. */
  public CompletableFuture<CommandResult> submitAfterTimeCheck(
      Command command, Function<Command, CompletableFuture<CommandResult>> submit) {
    return command instanceof OperatorCommand.ConfirmTime(long timeMs)
        ? clocks.confirmTime(timeMs)
        : jobTimes.submitCommand(command, submit);
  }

  public void onCommandApplied(Command command, CommandResult result) {
    supervisor.onCommandApplied(command, result);
    trimFailures.onCommandApplied(command, result);
    polls.onStateChanged();
  }

  public void onHeartbeat(Heartbeat heartbeat) {
    supervisor.onHeartbeat(heartbeat.brokerId(), heartbeat.brokerEpoch(), heartbeat.load());
  }

  public void onConnectionClosed(int brokerId, long brokerEpoch) {
    supervisor.onConnectionClosed(brokerId, brokerEpoch);
  }

  /** The result is linearizable only if the caller has confirmed the leadership. */
  public <R> R runQuery(Query<R> query) {
    if (query instanceof ClockQuery<R> clockQuery) {
      return clocks.answerQuery(clockQuery);
    }
    if (query instanceof HistoryQuery.DescribeIndexes request) {
      return query.getResultType().cast(backups.describeIndexes(request));
    }
    if (query instanceof HistoryQuery.ListJobProblems) {
      var request = new HistoryQuery.ListJobProblems(minEraseDelayMs);
      List<String> problems = new ArrayList<>(supervisor.runQuery(request).problems());
      problems.addAll(backups.listProblems());
      problems.addAll(trimFailures.listProblems());
      return query.getResultType().cast(new HistoryQuery.JobProblems(problems));
    }
    if (query instanceof HistoryQuery.FindJob request) {
      long eraseDelayMs = request.policy().eraseDelayMs();
      minEraseDelayMs =
          minEraseDelayMs == 0 ? eraseDelayMs : Math.min(minEraseDelayMs, eraseDelayMs);
      HistoryQuery.FoundJob found = backups.findJob(request);
      return query
          .getResultType()
          .cast(
              jobTimes.mayRunJob(found.job(), request.timeMs())
                  ? new HistoryQuery.FoundJob(
                      jobTimes.addOutageDuration(found.job(), request.policy()))
                  : new HistoryQuery.FoundJob(null));
    }
    return supervisor.runQuery(query);
  }

  public CompletableFuture<ClusterUpdate> pollUpdate(UpdatePoll poll) {
    supervisor.onUpdatePoll(poll.brokerId(), poll.knownVersion());
    return polls.pollUpdate(poll);
  }

  @Override
  public void close() {
    supervisor.close();
    backups.close();
    polls.close();
    clocks.close();
  }
}
