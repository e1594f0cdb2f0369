package io.tidelog.controller.mirror;

import static java.util.Objects.requireNonNull;

import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.controller.client.ControllerProtocol;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.HistoryCommand;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Appends entries to the Raft log, and reports each result once the entry has taken effect. Admits
 * only what fits in the mirror. Confined to the scheduler.
 */
final class Proposer implements AutoCloseable {
  private record Proposal(
      int frameSizeBytes, CompletableFuture<MirroredState.AppliedEntry> result) {}

  private static final long MAX_PENDING_BYTES = 32 << 20;
  private static final long RETRY_DELAY_MS = 100;

  private final MirrorContext context;
  private final TaskScope scope;
  private final MirroredState state;
  private final ConsensusLog consensus;
  private final long leaderTerm;
  private final Map<Long, Proposal> proposalsById = new LinkedHashMap<>();
  private long pendingBytes;

  Proposer(MirrorContext context, MirroredState state, ConsensusLog consensus, long leaderTerm) {
    this.context = context;
    this.state = state;
    this.consensus = consensus;
    this.leaderTerm = leaderTerm;
    scope = new TaskScope(context.scheduler());
  }

  CompletableFuture<CommandResult> submitCommand(Command command) {
    LogEntry entry = createEntry(LogEntry.createAction(command));
    if (entry.getRequiredLevel() > FeatureLevel.getSupportedLevel()) {
      return refuseCommand(
          "Cannot activate feature level %d. The controller leader supports only %d"
              .formatted(entry.getRequiredLevel(), FeatureLevel.getSupportedLevel()));
    }
    byte[] data = entry.encodeEntry();
    // An index update lists every partition of its shard, and cannot be split.
    if (data.length > ConsensusLog.MAX_ENTRY_SIZE_BYTES
        && command instanceof HistoryCommand.FinishJob
        && state.getClusterState().getFeatureLevel() >= FeatureLevel.DEFLATED_JOB_RESULTS) {
      entry = createEntry(LogEntry.ApplyDeflatedCommand.deflateCommand(command));
      data = entry.encodeEntry();
    }
    if (data.length > ConsensusLog.MAX_ENTRY_SIZE_BYTES) {
      String message =
          "A %s of sizeBytes=%d exceeds the limit of %d"
              .formatted(
                  command.getClass().getSimpleName(),
                  data.length,
                  ControllerProtocol.MAX_COMMAND_SIZE_BYTES);
      return refuseCommand(message);
    }
    return appendEntry(entry, data).thenApply(applied -> requireNonNull(applied.result()));
  }

  /**
   * Proposes {@code action} until Raft accepts it, and completes in a later task than its effect.
   */
  CompletableFuture<Void> submitAction(LogEntry.Action action) {
    var result = new CompletableFuture<Void>();
    attemptAction(action, result);
    return result;
  }

  void completeProposal(MirroredState.AppliedEntry applied) {
    removeProposal(applied.entry().proposalId())
        .ifPresent(proposal -> proposal.result().complete(applied));
  }

  @Override
  public void close() {
    scope.close();
    List.copyOf(proposalsById.keySet())
        .forEach(
            id -> failProposal(id, new IOException("This controller is no longer the leader")));
  }

  private static CompletableFuture<CommandResult> refuseCommand(String message) {
    return CompletableFuture.completedFuture(
        new CommandResult(CommandResult.Status.INVALID, message, 0, 0, List.of()));
  }

  private void attemptAction(LogEntry.Action action, CompletableFuture<Void> result) {
    LogEntry entry = createEntry(action);
    scope.onCompletion(
        appendEntry(entry, entry.encodeEntry()),
        _ -> result.complete(null),
        _ -> scope.scheduleMs(RETRY_DELAY_MS, () -> attemptAction(action, result)));
  }

  private LogEntry createEntry(LogEntry.Action action) {
    return new LogEntry(leaderTerm, context.random().nextLong(), state.getAppliedIndex(), action);
  }

  private CompletableFuture<MirroredState.AppliedEntry> appendEntry(LogEntry entry, byte[] data) {
    var proposal =
        new Proposal(MirrorFrame.computeSizeBytes(data.length), new CompletableFuture<>());
    boolean replacesSet =
        entry.action() instanceof LogEntry.SwitchMirror
            || entry.action() instanceof LogEntry.StartGeneration;
    if (scope.isClosed()
        || (!replacesSet && pendingBytes + proposal.frameSizeBytes() > getPendingLimitBytes())) {
      return CompletableFuture.failedFuture(
          new IOException("The mirror accepts no entry now: pendingBytes=" + pendingBytes));
    }
    proposalsById.put(entry.proposalId(), proposal);
    pendingBytes += proposal.frameSizeBytes();
    scope.onCompletion(
        consensus.appendEntry(data), _ -> {}, error -> failProposal(entry.proposalId(), error));
    return proposal.result();
  }

  /** Pending frames must fit in the next set, and leave one block of this one for the switch. */
  private long getPendingLimitBytes() {
    // Half of the space for frames, which is half of a volume that also has their copies.
    long limitBytes = Math.min(MAX_PENDING_BYTES, context.capacityBytes() / 4);
    if (state.getGeneration() == null) {
      return limitBytes;
    }
    MirrorCursor cursor = state.getAppliedCursor();
    return Math.min(
        limitBytes,
        cursor.volumeSet().getFrameLimit() - cursor.position() - BlockVolume.BLOCK_SIZE_BYTES);
  }

  private void failProposal(long proposalId, Throwable error) {
    removeProposal(proposalId)
        .ifPresent(proposal -> proposal.result().completeExceptionally(error));
  }

  private Optional<Proposal> removeProposal(long proposalId) {
    Optional<Proposal> proposal = Optional.ofNullable(proposalsById.remove(proposalId));
    proposal.ifPresent(removed -> pendingBytes -= removed.frameSizeBytes());
    return proposal;
  }
}
