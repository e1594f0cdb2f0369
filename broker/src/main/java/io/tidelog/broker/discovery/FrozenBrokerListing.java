package io.tidelog.broker.discovery;

import io.tidelog.broker.compatibility.ClientTrait;
import io.tidelog.broker.network.ClientState;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import java.util.List;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * Releases librdkafka before 2.10 from a frozen broker. It keeps its requests in flight to a broker
 * that Metadata omits, but disconnects from one whose host string has changed. The frozen broker is
 * therefore listed with another notation of its own host.
 */
final class FrozenBrokerListing {

  private FrozenBrokerListing() {}

  /**
   * Returns the fenced brokers to add. A request without topics may be for a call to each broker.
   */
  static List<Broker> listBrokers(
      ClientState client,
      RequestHeader header,
      MetadataRequest request,
      ClusterView view,
      UnresponsiveBrokerDetector detector) {
    return client.getProfile().hasTrait(ClientTrait.KEEPS_UNLISTED_BROKERS, header)
            && !request.isAllTopics()
            && detector.affectsProducersOf(request.topics())
        ? detector.listUnresponsiveBrokers(System.nanoTime()).stream()
            .filter(broker -> broker.equals(view.brokers().get(broker.brokerId())))
            .toList()
        : List.of();
  }
}
