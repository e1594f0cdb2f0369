package io.tidelog.broker.discovery;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.storage.api.Log;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds failed brokers whose clients are still waiting for them. The kernel resets the connections
 * of a killed process, and refuses new ones; a frozen or unreachable broker does neither, and its
 * clients wait for their request timeout unless the healthy brokers intervene. Guarded by the log's
 * lock.
 */
public final class UnresponsiveBrokerDetector implements Log.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(UnresponsiveBrokerDetector.class);
  private static final int CONNECT_TIMEOUT_MS = 100;

  private final int brokerId;
  private final Runnable onUnresponsiveBroker;
  private Map<Integer, Broker> brokers;

  public UnresponsiveBrokerDetector(int brokerId, ClusterView view, Runnable onUnresponsiveBroker) {
    this.brokerId = brokerId;
    this.onUnresponsiveBroker = onUnresponsiveBroker;
    brokers = view.brokers();
  }

  @Override
  public void onViewChanged(ClusterView view) {
    for (Broker broker : view.brokers().values()) {
      Broker previous = brokers.get(broker.brokerId());
      if (broker.phase() == Broker.Phase.FENCED
          && broker.brokerId() != brokerId
          && previous != null
          && (previous.phase() == Broker.Phase.ACTIVE
              || previous.phase() == Broker.Phase.DRAINING)) {
        Thread.ofVirtual().name("kafka-probe").start(() -> probeBroker(broker));
      }
    }
    brokers = view.brokers();
  }

  private void probeBroker(Broker broker) {
    try (var socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(broker.kafkaAddress().host(), broker.kafkaAddress().port()),
          CONNECT_TIMEOUT_MS);
    } catch (ConnectException e) {
      return;
    } catch (IOException e) {
      LOGGER.debug("Broker {} is unreachable", broker.brokerId(), e);
    }
    LOGGER.info(
        "Broker {} failed without closing its connections; making clients refresh their metadata",
        broker.brokerId());
    onUnresponsiveBroker.run();
  }
}
