package io.tidelog.controller.mirror;

import static java.util.Objects.requireNonNull;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.controller.backup.BackupSource;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.metadata.state.ClusterState;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// One term as the Raft leader, from the mirror's side. Confined to the scheduler. The controller
/// serves only after these steps, and never again in this term once one reports a conflict.
///
/// 1. Without a generation: check the bucket, create a set and start a generation.
/// 2. If the last entry starts a generation: store that generation with a conditional put, and mark
///    the bucket.
/// 3. Unless a majority has a verified log: run a [MirrorCheck].
/// 4. Write the unconfirmed entries, and apply them once they are confirmed.
public final class MirrorLeader implements AutoCloseable {
  /** Receives the events of the term. */
  public interface Listener {
    /** The state now has every decision that any node has seen. */
    void onServingStarted(
        Function<Command, CompletableFuture<CommandResult>> submit, BackupSource backupSource);

    void onCommandApplied(Command command, CommandResult result);

    void onServingStopped();
  }

  private static final Logger LOG = LoggerFactory.getLogger(MirrorLeader.class);

  /** Exceeds the timeout of an operation that was lost before its service returned. */
  private static final long THIRD_VOLUME_TIMEOUT_MS = MirrorVolume.OPERATION_TIMEOUT_MS + 1_000;

  /** One task applies no further entry after this many bytes, which take about 5 ms. */
  private static final int MAX_STEP_BYTES = 32 << 10;

  private final MirrorContext context;
  private final MirroredState state;
  private final CurrentSet volumeSet;
  private final ConsensusLog consensus;
  private final long leaderTerm;
  private final Listener listener;
  private final TaskScope scope;
  private final Proposer proposer;
  private final Generations generations;
  private final BucketMonitor bucketMonitor;
  private final AddressCheck addressCheck;
  private final VolumeStorageCheck storageCheck;
  private List<MirrorWriter> writers = List.of();

  /** Not null while the controller serves. */
  private @Nullable MirrorRotation rotation;

  private @Nullable MirrorCheck check;
  private int heartbeatParity;
  private long thirdVolumeWaitMs;
  private @Nullable CompletableFuture<?> bucketProbe;
  private boolean verified;
  private boolean creatingSet;

  /** Whether the former set was in use with a verified log, and no other set has been proposed. */
  private boolean mayResumeFormerSet;

  private long rollbackCount;
  private String conflict = "";

  MirrorLeader(
      MirrorContext context,
      MirroredState state,
      CurrentSet volumeSet,
      ConsensusLog consensus,
      long leaderTerm,
      Listener listener) {
    this.context = context;
    this.state = state;
    this.volumeSet = volumeSet;
    this.consensus = consensus;
    this.leaderTerm = leaderTerm;
    this.listener = listener;
    scope = new TaskScope(context.scheduler());
    proposer = new Proposer(context, state, consensus, leaderTerm);
    generations = new Generations(scope, context.backups());
    storageCheck = new VolumeStorageCheck(scope, context.volumeManager());
    addressCheck = new AddressCheck(scope, state, consensus);
    bucketMonitor = new BucketMonitor(scope, context.backups());
  }

  void startTerm() {
    MirroredState.Generation generation = state.getGeneration();
    if (generation == null) {
      startGeneration();
    } else if (state.getCommittedIndex() == generation.startIndex()) {
      storeGeneration();
    } else {
      verifyLog();
    }
  }

  /** Returns a leader of the same term that has started a generation from the local log. */
  MirrorLeader replaceMirror() {
    LOG.warn("Starting a new generation without the mirror: {}", volumeSet.describeFailures());
    close();
    var successor = new MirrorLeader(context, state, volumeSet, consensus, leaderTerm, listener);
    successor.mayResumeFormerSet = verified;
    successor.startGeneration();
    return successor;
  }

  /**
   * Returns whether the set that this leader replaces can confirm entries again. The new volumes
   * may need space that only a decision frees.
   */
  boolean canResumeFormerSet() {
    return mayResumeFormerSet && !scope.isClosed() && volumeSet.isReachable();
  }

  /**
   * Returns a leader of the same term that starts on the former set, as that of a new term would.
   */
  MirrorLeader resumeFormerSet() {
    LOG.info("The mirror's volumes answer again, so no new generation is needed");
    close();
    var successor = new MirrorLeader(context, state, volumeSet, consensus, leaderTerm, listener);
    successor.startTerm();
    return successor;
  }

  void acceptAddresses() {
    addressCheck.skipCheck();
  }

  void onFrameCommitted(MirrorFrame frame) {
    writers.forEach(writer -> writer.addFrame(frame));
    if (check != null) {
      check.onFrameCommitted(frame);
    }
  }

  void onEntryApplied(MirroredState.AppliedEntry applied) {
    if (rotation != null && state.getRollbackCount() != rollbackCount) {
      listener.onServingStopped();
      notifyServingStarted(rotation);
    }
    Command command = applied.entry().findCommand();
    if (rotation != null && command != null) {
      listener.onCommandApplied(command, requireNonNull(applied.result()));
    }
    proposer.completeProposal(applied);
  }

  /** Reacts to what the heartbeats have found. */
  void checkVolumes() {
    if (scope.isClosed()) {
      return;
    }
    if (!volumeSet.getMissingVolumeIds().isEmpty()) {
      storageCheck.listVolumesIfDue(state.getClusterId());
      // A restarted volume counts once the third is known to be missing.
      confirmEntries();
    }
    boolean waiting =
        !creatingSet && volumeSet.lacksOneAnswer() && (!verified || volumeSet.isUnreachable());
    thirdVolumeWaitMs = waiting ? thirdVolumeWaitMs + MirroredLog.CHECK_INTERVAL_MS : 0;
    boolean volumeLost = waiting && !volumeSet.getMissingVolumeIds().isEmpty();
    if (thirdVolumeWaitMs < THIRD_VOLUME_TIMEOUT_MS && !volumeLost) {
      bucketProbe = null;
    } else if (bucketProbe == null) {
      bucketProbe = generations.listGenerations();
    }
    if (volumeSet.isFenced()) {
      reportConflict(MirrorConflictException.reportFence());
    } else if (volumeSet.isUnreachable()) {
      consensus.requestStepDown();
    } else if (rotation != null) {
      sendHeartbeats();
      addressCheck.recordAddresses(proposer);
      rotation.reconcileSets();
    }
  }

  /**
   * Returns whether a new generation should replace a mirror that cannot confirm entries without
   * one failed volume. A verified log is complete, and the conditional put excludes a restore as
   * the fence would. During an outage of the bucket the leader keeps waiting, since the volume may
   * return first.
   */
  boolean needsNewGeneration() {
    return verified && !scope.isClosed() && bucketProbe != null && bucketProbe.isDone();
  }

  /** Each volume gets a heartbeat in every second interval. */
  private void sendHeartbeats() {
    heartbeatParity ^= 1;
    for (int index = heartbeatParity; index < volumeSet.getVolumes().size(); index += 2) {
      volumeSet.getVolumes().get(index).sendLeaderHeartbeat();
      if (!writers.isEmpty()) {
        writers.get(index).checkForTakeover();
      }
    }
  }

  MirrorStatus getStatus() {
    if (!conflict.isEmpty() || (rotation != null && !volumeSet.isUnreachable())) {
      return new MirrorStatus(
          volumeSet.isReachable(),
          false,
          conflict,
          bucketMonitor.getProblem(),
          false,
          false,
          rotation == null ? "" : rotation.getSharedServiceId(),
          rotation == null ? "" : rotation.describeMissingRedundancy(),
          false,
          rotation == null ? Set.of() : rotation.listRequiredServiceIds());
    }
    boolean otherLeaderActive = check != null && check.isOtherLeaderActive();
    boolean volumeMissing =
        !creatingSet && !otherLeaderActive && storageCheck.hasResult() && volumeSet.isIncomplete();
    String addressProblem = verified ? "" : addressCheck.getProblem();
    String problem;
    if (otherLeaderActive) {
      problem = MirrorCheck.OTHER_LEADER_PROBLEM;
    } else if (!addressProblem.isEmpty()) {
      problem = addressProblem;
    } else if (thirdVolumeWaitMs >= THIRD_VOLUME_TIMEOUT_MS) {
      volumeMissing = true;
      problem =
          volumeSet.describeFailures()
              + ". Start that volume's service, with an empty disk if necessary. If you cannot and the controllers kept their disks, run `tidelog quorum open-gate --confirm`.";
    } else if (volumeMissing) {
      problem =
          "The mirror's volumes %s do not exist. First check that the volume.* settings name this cluster's storage. If they do and the controllers kept their disks, run `tidelog quorum open-gate --confirm`. If the disks are older copies, run `tidelog quorum restore`."
              .formatted(volumeSet.getMissingVolumeIds());
    } else {
      problem =
          scope.getLastFailure().isEmpty() ? volumeSet.describeFailures() : scope.getLastFailure();
    }
    return new MirrorStatus(
        volumeSet.isReachable(),
        volumeMissing,
        problem,
        bucketMonitor.getProblem(),
        rotation == null,
        volumeMissing && volumeSet.isIncomplete() && !storageCheck.isVerified(),
        "",
        "",
        !addressProblem.isEmpty(),
        Set.of());
  }

  @Override
  public void close() {
    scope.close();
    writers = List.of();
    if (rotation != null) {
      rotation = null;
      listener.onServingStopped();
    }
    proposer.close();
  }

  private void startGeneration() {
    long number = state.getNextGenerationNumber();
    // A generation's first set is not probed, and a service may create volumes that it cannot read.
    Set<String> avoidedServiceIds = volumeSet.listUnreadableServiceIds();
    creatingSet = true;
    awaitStep(
        generations
            .verifyNoNewerState(state)
            .thenCompose(_ -> activateLevelOfVersion1State())
            .thenCompose(_ -> assignClusterId())
            .thenCompose(
                _ -> new SetCreation(context, scope, state, number).createSet(0, avoidedServiceIds))
            .thenCompose(
                newSet -> {
                  mayResumeFormerSet = false;
                  return proposer.submitAction(new LogEntry.StartGeneration(number, newSet));
                }),
        () -> {
          // Only the winner of the conditional put writes to the new set.
          verified = true;
          creatingSet = false;
          storeGeneration();
        });
  }

  /**
   * Only release 0.1.0 applied commands without a generation. Its upgrade stops every node and has
   * no rollback, so the cluster starts at this release's level, as a new one does.
   */
  private CompletableFuture<Void> activateLevelOfVersion1State() {
    ClusterState cluster = state.getClusterState();
    if (state.getGeneration() != null
        || cluster.getVersion() == 0
        || cluster.getFeatureLevel() != FeatureLevel.INITIAL) {
      return CompletableFuture.completedFuture(null);
    }
    return proposer.submitAction(
        LogEntry.createAction(
            new TopicCommand.UpdateEntries(
                ActiveFeatureLevel.createEntry(FeatureLevel.getSupportedLevel()), List.of())));
  }

  /** Precedes the creation of the set, so that the next leader would use the same client tokens. */
  private CompletableFuture<Void> assignClusterId() {
    return state.getClusterId().isEmpty()
        ? proposer.submitAction(
            new LogEntry.CreateCluster(
                new UUID(context.random().nextLong(), context.random().nextLong()),
                FeatureLevel.getSupportedLevel()))
        : CompletableFuture.completedFuture(null);
  }

  private void storeGeneration() {
    awaitStep(
        generations
            .storeGeneration(state, context.cipher())
            .thenAccept(
                stored -> {
                  if (!stored) {
                    throw MirrorConflictException.requireRestore(
                        "Other controllers or a restore have started generation %d in the bucket."
                            .formatted(requireNonNull(state.getGeneration()).number()));
                  }
                })
            .thenCompose(_ -> generations.markBucket(state.getClusterId())),
        this::verifyLog);
  }

  /** Starts the writers after the peers' confirmation or the volumes' check, whichever is first. */
  private void verifyLog() {
    writers = List.of();
    if (verified) {
      startWriters();
      return;
    }
    var first = new CompletableFuture<Void>();
    scope.onCompletion(
        consensus.confirmVerifiedMajority(),
        _ -> verified |= first.complete(null),
        error -> LOG.debug("The mirror's volumes must be checked: {}", error.toString()));
    var newCheck = new MirrorCheck(scope, state, consensus, proposer, leaderTerm);
    check = newCheck;
    scope.onCompletion(
        newCheck.checkVolumes(volumeSet.getVolumes(), addressCheck),
        first::complete,
        first::completeExceptionally);
    awaitStep(first.thenRun(newCheck::close), this::startWriters);
  }

  private void startWriters() {

    writers =
        volumeSet.getVolumes().stream()
            .map(
                volume ->
                    new MirrorWriter(
                        scope,
                        volume,
                        state,
                        this::confirmEntries,
                        () -> reportConflict(MirrorConflictException.reportTakeover())))
            .toList();
    state.getUnconfirmedFrames().forEach(this::onFrameCommitted);
    serveIfConfirmed();
  }

  private void confirmEntries() {
    if (writers.isEmpty()) {
      return;
    }
    VolumeSet writtenSet = state.getAppliedCursor().volumeSet();
    long confirmedIndex =
        WriteQuorum.computeConfirmedIndex(
            writers.stream().map(MirrorWriter::getProgress).toList(), writtenSet.getWriteQuorum());
    if (confirmedIndex <= state.getAppliedIndex()) {
      return;
    }
    long index = state.limitConfirmedIndex(confirmedIndex, MAX_STEP_BYTES);
    if (index < confirmedIndex) {
      scope.scheduleMs(0, this::confirmEntries);
    }
    state.confirmEntries(index);
    writers.forEach(writer -> writer.trimQueue(index));
    if (state.getAppliedCursor().volumeSet().equals(writtenSet)) {
      serveIfConfirmed();
    } else {
      verifyLog();
    }
  }

  private void serveIfConfirmed() {
    if (rotation != null || state.hasUnconfirmedEntries()) {
      return;
    }
    verified = true;
    consensus.markLogVerified(leaderTerm);
    if (state.getAppliedIndex() == requireNonNull(state.getGeneration()).startIndex()) {
      // Any later entry tells the next leader that the generation is in the bucket.
      var _ = proposer.submitAction(new LogEntry.PublishConfirmedIndex());
    }
    addressCheck.recordAddresses(proposer);
    bucketMonitor.monitorBucket(state.getClusterId());
    new MirrorAuditor(context.volumeManager(), scope, state).scheduleAudit();
    rotation = new MirrorRotation(context, scope, state, volumeSet, proposer);
    notifyServingStarted(rotation);
  }

  private void notifyServingStarted(MirrorRotation serving) {
    rollbackCount = state.getRollbackCount();
    listener.onServingStarted(serving::submitCommand, serving);
  }

  private void awaitStep(CompletableFuture<Void> step, Runnable nextStep) {
    scope.onCompletion(
        step,
        _ -> nextStep.run(),
        error -> {
          if (!(error instanceof MirrorConflictException mirrorConflict)) {
            throw new IllegalStateException(error);
          }
          reportConflict(mirrorConflict);
        });
  }

  private void reportConflict(MirrorConflictException error) {
    conflict = requireNonNull(error.getMessage());
    LOG.error("This controller refuses to lead. {}", conflict);
    close();
  }
}
