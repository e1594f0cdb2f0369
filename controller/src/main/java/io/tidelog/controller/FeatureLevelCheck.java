package io.tidelog.controller;

import io.tidelog.common.codec.RecordCodec;
import io.tidelog.metadata.protocol.AuditCommand;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.state.ClusterState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Keeps a command out of the Raft log while a node of an earlier release may have to apply it. */
record FeatureLevelCheck(
    ClusterState state, Function<Command, CompletableFuture<CommandResult>> submit) {

  /** Runs on the thread that owns the state. */
  CompletableFuture<CommandResult> submitCommand(Command command) {
    int requiredLevel = RecordCodec.of(Command.class).getRequiredLevel(command);
    if (requiredLevel <= state.getFeatureLevel()) {
      return submit.apply(command);
    }
    String message =
        "%s needs feature level %d. Upgrade every node, then run `tidelog finish-upgrade`"
            .formatted(
                AuditCommand.unwrapCommand(command).getClass().getSimpleName(), requiredLevel);
    return CompletableFuture.completedFuture(
        new CommandResult(CommandResult.Status.INVALID, message, state.getVersion(), 0, List.of()));
  }
}
