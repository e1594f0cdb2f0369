package io.tidelog.controller;

import io.tidelog.common.Scheduler;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.state.AdmissionRules;
import io.tidelog.metadata.state.ClusterState;
import io.tidelog.metadata.state.ConflictKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Appends only the commands that pass the {@link AdmissionRules}. A check waits until the earlier
 * commands for the same resources are applied, so it sees the state that the command will change.
 * One instance serves one term, and is confined to the state's scheduler.
 */
public final class CommandAdmission {
  private record PendingCommand(
      Set<ConflictKey> writtenKeys, long growthBytes, CompletableFuture<CommandResult> result) {}

  private final Scheduler scheduler;
  private final ClusterState state;
  private final Function<Command, CompletableFuture<CommandResult>> append;

  // The log's limit on unapplied bytes bounds the size.
  private final List<PendingCommand> pendingCommands = new ArrayList<>();

  /** {@code append} completes its future after the command has been applied to {@code state}. */
  public CommandAdmission(
      Scheduler scheduler,
      ClusterState state,
      Function<Command, CompletableFuture<CommandResult>> append) {
    this.scheduler = scheduler;
    this.state = state;
    this.append = append;
  }

  public CompletableFuture<CommandResult> submitCommand(Command command) {
    return submitCommand(command, append);
  }

  /**
   * As {@link #submitCommand(Command)}, but passes an admitted command to {@code appendAdmitted}.
   */
  CompletableFuture<CommandResult> submitCommand(
      Command command, Function<Command, CompletableFuture<CommandResult>> appendAdmitted) {
    pendingCommands.removeIf(pending -> pending.result().isDone());
    AdmissionRules rules = state.getAdmissionRules();
    Set<ConflictKey> checkedKeys = rules.listCheckedKeys(command);
    for (PendingCommand pending : pendingCommands.reversed()) {
      if (!Collections.disjoint(pending.writtenKeys(), checkedKeys)) {
        var applied = new CompletableFuture<CommandResult>();
        scheduler.onCompletion(pending.result(), applied::complete, applied::completeExceptionally);
        return applied.thenCompose(_ -> submitCommand(command, appendAdmitted));
      }
    }
    CommandResult answer = rules.findAnswer(command);
    if (answer == null) {
      answer =
          rules.findGrowthRefusal(
              command, pendingCommands.stream().mapToLong(PendingCommand::growthBytes).sum());
    }
    if (answer != null) {
      return CompletableFuture.completedFuture(answer);
    }
    CompletableFuture<CommandResult> result = appendAdmitted.apply(command);
    Set<ConflictKey> writtenKeys = ConflictKey.listWrittenKeys(command);
    if (!writtenKeys.isEmpty()) {
      pendingCommands.add(
          new PendingCommand(writtenKeys, rules.computeGrowthBytes(command), result));
    }
    return result;
  }
}
