package io.tidelog.metadata.protocol;

import java.util.concurrent.CompletableFuture;

/**
 * Access to the controller quorum. Thread-safe. A call follows the leader and is retried until a
 * leader answers or its future is cancelled, so a command may be applied more than once. A query
 * also fails if one leader keeps rejecting it.
 */
public interface ControllerClient {
  CompletableFuture<CommandResult> submitCommand(Command command);

  <R> CompletableFuture<R> runQuery(Query<R> query);
}
