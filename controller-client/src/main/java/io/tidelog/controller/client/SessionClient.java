package io.tidelog.controller.client;

import io.tidelog.controller.client.ControllerProtocol.Heartbeat;
import io.tidelog.controller.client.ControllerProtocol.UpdatePoll;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.protocol.ControllerClient;
import java.util.concurrent.CompletableFuture;

/** The calls of a {@link ControllerSession}, with the retry rules of {@link ControllerClient}. */
public interface SessionClient extends ControllerClient, AutoCloseable {
  CompletableFuture<Void> sendHeartbeat(Heartbeat heartbeat);

  CompletableFuture<ClusterUpdate> pollUpdate(UpdatePoll poll);

  /** Returns whether any controller, leader or not, is known to have answered recently. */
  default boolean hasControllerContact() {
    return false;
  }

  @Override
  default void close() {}
}
