package io.tidelog.broker.admin;

import io.tidelog.broker.control.ConfigChange;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.protocol.ConditionalCommand;

/** Settings that the controller stores. */
interface ReplicatedConfigStore extends ConfigStore {
  ConditionalCommand buildCommand(ClusterView view, ConfigChange change);
}
