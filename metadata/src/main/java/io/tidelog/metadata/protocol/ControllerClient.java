package io.tidelog.metadata.protocol;

import io.tidelog.common.Address;
import io.tidelog.metadata.model.Actor;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Access to the controller quorum. Thread-safe. A call follows the leader and is retried until a
 * leader answers or its future is cancelled, so a command may be applied more than once. A query
 * also fails if one leader keeps rejecting it.
 */
public interface ControllerClient {
  CompletableFuture<CommandResult> submitCommand(Command command);

  /** As {@link #submitCommand(Command)}, and names {@code actor} in the audit log. */
  default CompletableFuture<CommandResult> submitCommand(Command command, Actor actor) {
    return submitCommand(command);
  }

  <R> CompletableFuture<R> runQuery(Query<R> query);

  /** Returns the controllers' last known addresses by node id, or none if it uses no network. */
  default List<Address> getControllerAddresses() {
    return List.of();
  }
}
