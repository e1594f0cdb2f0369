package io.tidelog.controller.client;

import io.tidelog.metadata.model.Actor;
import io.tidelog.metadata.protocol.ClusterQuery;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.ConditionalCommand;
import io.tidelog.metadata.protocol.ControllerClient;
import io.tidelog.metadata.protocol.Precondition;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Submits a command that is right in any state, but only while its submitter still waits. */
public final class ConditionalSubmission {
  private final ControllerClient client;
  private final ConditionalCommand command;
  private final Actor actor;
  private final CompletableFuture<CommandResult> outcome = new CompletableFuture<>();

  private ConditionalSubmission(ControllerClient client, ConditionalCommand command, Actor actor) {
    this.actor = actor;
    this.client = client;
    this.command = command;
  }

  /**
   * Submits {@code command} with the leader's current version, and again after each conflict until
   * the caller completes the returned future. A delayed copy then undoes no later command.
   */
  public static CompletableFuture<CommandResult> submitCommand(
      ControllerClient client, ConditionalCommand command) {
    return submitCommand(client, command, Actor.NODE);
  }

  /**
   * As {@link #submitCommand(ControllerClient, ConditionalCommand)}, on behalf of {@code actor}.
   */
  public static CompletableFuture<CommandResult> submitCommand(
      ControllerClient client, ConditionalCommand command, Actor actor) {
    var submission = new ConditionalSubmission(client, command, actor);
    submission.startAttempt();
    return submission.outcome;
  }

  private void startAttempt() {
    awaitCall(
        client.runQuery(new ClusterQuery.DescribeCluster()),
        status ->
            awaitCall(
                client.submitCommand(
                    command.withPrecondition(new Precondition(status.version(), 0)), actor),
                this::handleResult));
  }

  private void handleResult(CommandResult result) {
    if (result.status() == CommandResult.Status.CONFLICT) {
      startAttempt();
    } else {
      outcome.complete(result);
    }
  }

  private <T> void awaitCall(CompletableFuture<T> call, Consumer<T> nextStep) {
    var _ = outcome.whenComplete((_, _) -> call.cancel(false));
    var _ =
        call.thenAccept(nextStep)
            .exceptionally(
                failure -> {
                  outcome.completeExceptionally(failure);
                  return null;
                });
  }
}
