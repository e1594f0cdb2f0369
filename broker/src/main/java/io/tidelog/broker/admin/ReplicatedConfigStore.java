package io.tidelog.broker.admin;

import io.tidelog.metadata.protocol.ConditionalCommand;
import io.tidelog.broker.control.ConfigChange;
import io.tidelog.broker.control.ControllerAccess;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.protocol.Command;
import java.util.concurrent.CompletableFuture;

/** Settings that the controller stores. */
interface ReplicatedConfigStore extends ConfigStore {
  ConditionalCommand buildCommand(ClusterView view, ConfigChange change);
}
