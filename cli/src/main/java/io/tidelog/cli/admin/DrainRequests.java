package io.tidelog.cli.admin;

import io.tidelog.metadata.model.Broker;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Requests one operation's drain for each registration, since a new one is ACTIVE again. */
final class DrainRequests {
  private final ClusterAdmin admin;
  private final Set<Long> drainingEpochs = new HashSet<>();

  DrainRequests(ClusterAdmin admin) {
    this.admin = admin;
  }

  /** Throws OperationException if a drain was cancelled. */
  void requestDrains(DrainProgress drain) {
    drain
        .listBrokers(Broker.Phase.DRAINING)
        .forEach(broker -> drainingEpochs.add(broker.brokerEpoch()));
    List<Broker> activeBrokers = drain.listBrokers(Broker.Phase.ACTIVE);
    for (Broker broker : activeBrokers) {
      if (!drainingEpochs.add(broker.brokerEpoch())) {
        throw new OperationException(
            "The drain of broker " + broker.brokerId() + " was cancelled.");
      }
    }
    if (!activeBrokers.isEmpty()) {
      admin.requestDrain(activeBrokers.stream().map(Broker::brokerId).toList());
    }
  }
}
