package io.tidelog.broker.fetch;

import io.tidelog.log.api.Log;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import java.util.Map;
import java.util.OptionalLong;

/** Records when a broker last stopped serving. Any thread may read the time. */
final class BrokerDepartures implements Log.Listener {
  private Map<Integer, Broker> previousBrokers;
  private volatile OptionalLong lastTimeNs = OptionalLong.empty();

  BrokerDepartures(ClusterView view) {
    previousBrokers = view.brokers();
  }

  /** Returns a value of {@link System#nanoTime}, or none before the first departure. */
  OptionalLong getLastTimeNs() {
    return lastTimeNs;
  }

  @Override
  public void onViewChanged(ClusterView view) {
    for (Broker previous : previousBrokers.values()) {
      Broker current = view.brokers().get(previous.brokerId());
      if (previous.isRunning()
          && (current == null
              || !current.isRunning()
              || current.brokerEpoch() != previous.brokerEpoch())) {
        lastTimeNs = OptionalLong.of(System.nanoTime());
      }
    }
    previousBrokers = view.brokers();
  }
}
