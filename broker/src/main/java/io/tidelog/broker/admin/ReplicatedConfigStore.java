package io.tidelog.broker.admin;

import io.tidelog.broker.control.ConfigChange;
import io.tidelog.broker.control.ControllerAccess;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.protocol.Command;
import java.util.concurrent.CompletableFuture;

/** Settings that the controller stores. */
interface ReplicatedConfigStore extends ConfigStore {
  Command buildCommand(ClusterView view, ConfigChange change);

  @Override
  default CompletableFuture<Void> applyChange(
      ClusterView view, ConfigChange change, ControllerAccess controller) {
    return controller
        .submitAndAwaitView(buildCommand(view, change), ControllerAccess.DEFAULT_TIMEOUT_MS)
        .thenAccept(_ -> {});
  }
}
