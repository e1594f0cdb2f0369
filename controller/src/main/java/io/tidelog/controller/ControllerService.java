package io.tidelog.controller;

import static io.tidelog.controller.client.ControllerProtocol.NOT_LEADER;
import static java.util.Objects.requireNonNull;

import io.tidelog.common.Completions;
import io.tidelog.common.Scheduler;
import io.tidelog.common.codec.CodecException;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.common.settings.LogLevels;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.audit.CommandAuditor;
import io.tidelog.controller.backup.BackupSource;
import io.tidelog.controller.backup.BackupStore;
import io.tidelog.controller.backup.ProbeVotes;
import io.tidelog.controller.client.ControllerProtocol;
import io.tidelog.controller.client.ControllerProtocol.Heartbeat;
import io.tidelog.controller.client.ControllerProtocol.LeaderTerm;
import io.tidelog.controller.client.ControllerProtocol.QueryRequest;
import io.tidelog.controller.client.ControllerProtocol.QueryResponse;
import io.tidelog.controller.mirror.MirrorContext;
import io.tidelog.controller.mirror.MirrorLeader;
import io.tidelog.controller.mirror.MirrorStatus;
import io.tidelog.controller.mirror.MirroredLog;
import io.tidelog.controller.raft.RaftMember;
import io.tidelog.controller.raft.RaftProtocol;
import io.tidelog.controller.raft.ReplicatedState;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.Actor;
import io.tidelog.metadata.model.DynamicSettings;
import io.tidelog.metadata.model.Reader;
import io.tidelog.metadata.protocol.ClockQuery;
import io.tidelog.metadata.protocol.ClusterQuery;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.HistoryQuery;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.Query;
import io.tidelog.metadata.protocol.ReaderQuery;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.metadata.state.ClusterState;
import io.tidelog.metadata.state.SnapshotImage;
import io.tidelog.rpc.RpcConnection;
import io.tidelog.rpc.RpcServer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's state and the RPC endpoints that serve it. Confined to the state's scheduler, to
 * which Ratis's threads and the network's event loop hand their work. A snapshot or a large update
 * therefore delays no Raft heartbeat, and an unexpected exception halts the process.
 */
final class ControllerService implements ReplicatedState, MirrorLeader.Listener, AutoCloseable {
  /** Starts the work of one term as the leader. */
  interface LeadershipFactory {
    Leadership createLeadership(
        ClusterState state,
        Function<Command, CompletableFuture<CommandResult>> submit,
        BackupSource backupSource,
        BackupStore backups);
  }

  private record BrokerConnection(RpcConnection connection, long brokerEpoch) {}

  private static final Logger LOG = LoggerFactory.getLogger(ControllerService.class);

  private static final long MAX_CLOCK_CONFIRMATION_AGE_MS = 1_000;

  private final MirroredLog log;
  private final BackupStore backups;
  private final DynamicSettings settings;
  private final LeaderTermPolls leaderTermPolls = new LeaderTermPolls();
  private final Map<Integer, BrokerConnection> connectionsByBrokerId = new ConcurrentHashMap<>();
  private final Map<Integer, RpcConnection> connectionsByReaderId = new ConcurrentHashMap<>();
  private final Scheduler scheduler;
  private final Workers workers;
  private final LeadershipFactory leadershipFactory;
  private @Nullable RaftMember member;
  private volatile @Nullable Leadership leadership;
  private @Nullable CommandAdmission admission;
  private @Nullable CommandAuditor auditor;

  private volatile String clusterId = "";

  /** The term in which Raft has elected this controller, which may not serve yet. */
  private long electedTerm = NOT_LEADER;

  ControllerService(
      Settings staticSettings,
      MirrorContext context,
      Workers workers,
      LeadershipFactory leadershipFactory) {
    this.workers = workers;
    scheduler = context.scheduler();
    log = new MirroredLog(context);
    settings =
        DynamicSettings.forController(staticSettings, () -> log.getClusterState().getEntries());
    applyLogLevels();
    backups = context.backups();
    this.leadershipFactory = leadershipFactory;
  }

  /** Adds the handlers of {@link ControllerProtocol}. */
  void startService(RaftMember raftMember, RpcServer server) {
    server.addHandler(
        ControllerProtocol.AWAIT_LEADER_TERM,
        knownTerm ->
            leaderTermPolls
                .awaitChange(knownTerm)
                .thenApply(term -> term.withAddresses(raftMember.getAddresses())));
    server.addHandler(
        ControllerProtocol.SUBMIT,
        (command, connection) -> submitCommand(command, Actor.NODE, connection));
    server.addHandler(
        ControllerProtocol.SUBMIT_AS,
        (submission, connection) ->
            submitCommand(submission.command(), submission.actor(), connection));
    server.addHandler(
        RaftProtocol.DESCRIBE_MEMBER,
        override -> {
          if (override) {
            raftMember.overrideBarrier();
            scheduler.execute(log::replaceMissingMirror);
            scheduler.execute(log::acceptAddresses);
          }
          return CompletableFuture.completedFuture(raftMember.getStatus());
        });
    server.addHandler(
        ControllerProtocol.IS_BUCKET_PROBE_MISSING,
        key -> callLeadership(_ -> isProbeMissing(raftMember, key)));
    server.addHandler(
        RaftProtocol.IS_BUCKET_PROBE_MISSING,
        key ->
            clusterId.isEmpty()
                ? CompletableFuture.failedFuture(
                    new IOException("This controller has no cluster id yet"))
                : backups.isProbeMissing(clusterId, key));
    server.addHandler(
        ControllerProtocol.QUERY,
        (request, connection) -> answerQuery(raftMember, request, connection));
    server.addHandler(
        ControllerProtocol.POLL_UPDATE, poll -> callLeadership(leader -> leader.pollUpdate(poll)));
    server.addHandler(
        ControllerProtocol.HEARTBEAT,
        (heartbeat, connection) ->
            raftMember.getLeaderTerm() != NOT_LEADER && offerHeartbeat(heartbeat, connection)
                ? CompletableFuture.completedFuture(null)
                : callLeadership(leader -> handleHeartbeat(leader, heartbeat, connection)));
    scheduler.execute(
        () -> {
          member = raftMember;
          log.startMonitoring();
          updateLeadership();
        });
  }

  /** Thread-safe. */
  void onLeaderTermChanged() {
    scheduler.execute(this::updateLeadership);
  }

  @Override
  public void addCommittedEntry(long term, long index, byte[] entry) {
    awaitTask(
        () -> {
          log.addCommittedEntry(term, index, entry);
          applyLogLevels();
          publishClusterId();
        });
  }

  @Override
  public SnapshotImage captureSnapshot() {
    return runTask(log::captureSnapshot).join();
  }

  @Override
  public void loadSnapshot(byte[] snapshot) throws IOException {
    Optional<IOException> failure =
        runTask(
                () -> {
                  try {
                    log.loadSnapshot(snapshot);
                    applyLogLevels();
                    publishClusterId();
                    return Optional.<IOException>empty();
                  } catch (IOException e) {
                    return Optional.of(e);
                  }
                })
            .join();
    if (failure.isPresent()) {
      throw failure.get();
    }
  }

  @Override
  public String getClusterId() {
    return clusterId;
  }

  @Override
  public MirrorStatus getMirrorStatus() {
    return log.getStatus();
  }

  @Override
  public void onServingStarted(
      Function<Command, CompletableFuture<CommandResult>> termSubmit, BackupSource backupSource) {
    LOG.info("This controller is the leader in term={}", electedTerm);
    var levelCheck = new FeatureLevelCheck(log.getClusterState(), termSubmit);
    admission = new CommandAdmission(scheduler, log.getClusterState(), levelCheck::submitCommand);
    auditor =
        new CommandAuditor(
            log.getClusterState(), scheduler::getWallTimeMs, levelCheck::submitCommand);
    Function<Command, CompletableFuture<CommandResult>> submit = admission::submitCommand;
    publishClusterId();
    RaftMember raftMember = requireNonNull(member);
    leadership =
        leadershipFactory.createLeadership(
            log.getClusterState(),
            submit,
            backupSource,
            backups.withProbes(key -> isProbeMissing(raftMember, key)));
    if (log.getClusterState().getFeatureLevel() < FeatureLevel.MINIMUM) {
      // A node of release 0.2.0 exits when it reads this level.
      var _ =
          submit.apply(
              new TopicCommand.UpdateEntries(
                  ActiveFeatureLevel.createEntry(FeatureLevel.MINIMUM), List.of()));
    }
    leaderTermPolls.setLeaderTerm(
        new LeaderTerm(electedTerm, log.getClusterState().getFleet().getClusterId()));
  }

  @Override
  public void onCommandApplied(Command command, CommandResult result) {
    requireNonNull(leadership).onCommandApplied(command, result);
  }

  @Override
  public void onServingStopped() {
    LOG.info("This controller is no longer the leader of term={}", electedTerm);
    requireNonNull(leadership).close();
    leadership = null;
    connectionsByBrokerId.clear();
    leaderTermPolls.setLeaderTerm(LeaderTerm.NONE);
  }

  @Override
  public void close() {
    awaitTask(
        () -> {
          member = null;
          log.close();
        });
  }

  private void applyLogLevels() {
    LogLevels.applySetting(settings.getValue(LogLevels.LEVELS_BY_LOGGER));
  }

  private void publishClusterId() {
    clusterId = log.getClusterState().getFleet().getClusterId();
  }

  private CompletableFuture<Boolean> isProbeMissing(RaftMember raftMember, String key) {
    List<CompletableFuture<Boolean>> answers = new ArrayList<>();
    answers.add(backups.isProbeMissing(clusterId, key));
    answers.addAll(raftMember.sendBucketProbe(key));
    return ProbeVotes.combineAnswers(answers);
  }

  private void updateLeadership() {
    if (member == null) {
      return;
    }
    long term = member.getLeaderTerm();
    if (term != electedTerm) {
      log.endTerm();
      electedTerm = term;
      if (term != NOT_LEADER) {
        log.startTerm(term, member, this);
      }
    }
  }

  /** An exception from {@code task} halts the process, like any other of the scheduler. */
  private <R> CompletableFuture<R> runTask(Supplier<R> task) {
    var result = new CompletableFuture<R>();
    scheduler.execute(() -> result.complete(task.get()));
    return result;
  }

  private void awaitTask(Runnable task) {
    var finished = new CompletableFuture<Void>();
    scheduler.execute(
        () -> {
          task.run();
          finished.complete(null);
        });
    finished.join();
  }

  private <R> CompletableFuture<R> callLeadership(
      Function<Leadership, CompletableFuture<R>> action) {
    var started = new CompletableFuture<CompletableFuture<R>>();
    scheduler.execute(
        () ->
            started.complete(
                leadership == null
                    ? CompletableFuture.failedFuture(Leadership.createNotLeaderError())
                    : action.apply(leadership)));
    return started.thenCompose(response -> response);
  }

  /** Every command of another process passes through here, and so through the audit. */
  private CompletableFuture<CommandResult> submitCommand(
      Command command, Actor actor, RpcConnection connection) {
    String peerHost = connection.getRemoteHost();
    return callLeadership(
        leader -> {
          CommandResult refusal = leader.findRefusal(command);
          if (refusal != null) {
            return CompletableFuture.completedFuture(refusal);
          }
          CommandAdmission termAdmission = requireNonNull(admission);
          CommandAuditor termAuditor = requireNonNull(auditor);
          CompletableFuture<CommandResult> result =
              leader.submitAfterTimeCheck(
                  command,
                  checked ->
                      termAdmission.submitCommand(
                          checked,
                          admitted -> termAuditor.appendCommand(admitted, actor, peerHost)));
          return command instanceof OperatorCommand.ConfirmTime
              ? termAuditor.recordCommand(command, actor, peerHost, result)
              : result;
        });
  }

  /** A query changes nothing, so one that fails is reported to its sender only. */
  private CompletableFuture<QueryResponse> answerQuery(
      RaftMember raftMember, QueryRequest request, RpcConnection connection) {
    Query<?> query;
    try {
      query = RecordCodec.of(Query.class).decodeValue(request.query());
    } catch (CodecException e) {
      return describeQueryFailure(e);
    }
    if (query instanceof ReaderQuery.ReportReader report) {
      watchReader(report.reader(), connection);
    }
    // These reports are frequent, and tolerate an answer that is older than this confirmation.
    boolean confirmed =
        (query instanceof ClockQuery || query instanceof ReaderQuery)
            && raftMember.wasConfirmedWithin(MAX_CLOCK_CONFIRMATION_AGE_MS);
    return (confirmed ? CompletableFuture.completedFuture(null) : raftMember.confirmLeadership())
        .thenCompose(
            _ -> runQuery(query).exceptionallyCompose(ControllerService::describeQueryFailure));
  }

  /** Removes a killed reader before its report times out. A live one returns with its next. */
  private void watchReader(Reader reader, RpcConnection connection) {
    if (!connection.equals(connectionsByReaderId.put(reader.readerId(), connection))) {
      connection.addCloseListener(
          () -> {
            if (connectionsByReaderId.remove(reader.readerId(), connection)) {
              var _ = runQuery(new ReaderQuery.ReportReader(reader, /* stopping= */ true));
            }
          });
    }
  }

  private <R> CompletableFuture<QueryResponse> runQuery(Query<R> query) {
    // The answer to a clock report is small and frequent. A scan may return the whole state.
    Executor encoder =
        switch (query) {
          case ClockQuery<R> _, ReaderQuery _ -> Runnable::run;
          case ClusterQuery.GetUpdate _, HistoryQuery.DescribeHistory _ -> workers.scanner();
          default -> workers.encoder();
        };
    return callLeadership(leader -> leader.runQuery(query))
        .thenApplyAsync(
            result ->
                new QueryResponse(RecordCodec.of(query.getResultType()).encodeValue(result), null),
            encoder);
  }

  /** After an IOException, the client repeats the query with the next leader. */
  private static CompletableFuture<QueryResponse> describeQueryFailure(Throwable error) {
    Throwable cause = Completions.unwrapFailure(error);
    if (cause instanceof IOException) {
      return CompletableFuture.failedFuture(cause);
    }
    LOG.warn("A query failed", cause);
    return CompletableFuture.completedFuture(
        new QueryResponse(new byte[0], "The controller rejected the query: " + cause));
  }

  /** Runs on the network's event loop. The first heartbeat of a connection is not offered. */
  private boolean offerHeartbeat(Heartbeat heartbeat, RpcConnection connection) {
    Leadership leader = leadership;
    return leader != null
        && new BrokerConnection(connection, heartbeat.brokerEpoch())
            .equals(connectionsByBrokerId.get(heartbeat.brokerId()))
        && leader.offerHeartbeat(heartbeat);
  }

  private CompletableFuture<Void> handleHeartbeat(
      Leadership leader, Heartbeat heartbeat, RpcConnection connection) {
    leader.onHeartbeat(heartbeat);
    int brokerId = heartbeat.brokerId();
    var current = new BrokerConnection(connection, heartbeat.brokerEpoch());
    BrokerConnection previous = connectionsByBrokerId.get(brokerId);
    if (previous == null
        || (!previous.equals(current) && previous.brokerEpoch() <= current.brokerEpoch())) {
      connectionsByBrokerId.put(brokerId, current);
      connection.addCloseListener(
          () ->
              scheduler.execute(
                  () -> {
                    if (connectionsByBrokerId.remove(brokerId, current) && leadership != null) {
                      leadership.onConnectionClosed(brokerId, current.brokerEpoch());
                    }
                  }));
    }
    return CompletableFuture.completedFuture(null);
  }
}
