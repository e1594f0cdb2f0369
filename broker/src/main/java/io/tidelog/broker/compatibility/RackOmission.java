package io.tidelog.broker.compatibility;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.ClusterView;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * Keeps a move from starting a rebalance. A classic Java or librdkafka consumer with {@code
 * client.rack} rejoins its group when the racks of a partition's replicas change (KIP-881), and
 * loses its uncommitted positions. It takes those racks from the brokers of the same Metadata
 * response, so a response with partitions has no racks if such a consumer may have requested it.
 * See journal/decisions/racks-and-assignment.md.
 */
public final class RackOmission {
  /** Every release that compares racks sends this version or a later one. */
  private static final short MIN_VERSION = 9;

  private RackOmission() {}

  /** Returns whether the client's Metadata and leader hints lack racks if it is a consumer. */
  public static boolean appliesTo(ClientProfile client, ClusterView view) {
    return client.hasTrait(ClientTrait.REJOINS_AFTER_RACK_CHANGE)
        && ActiveFeatureLevel.getLevel(view.entries()) >= FeatureLevel.OMITTED_RACKS;
  }

  public static boolean omitsRacks(
      ClientProfile client, ClusterView view, RequestHeader header, MetadataRequest request) {
    return appliesTo(client, view)
        && request.version() >= MIN_VERSION
        && (request.isAllTopics() || !request.data().topics().isEmpty())
        && !request.data().includeTopicAuthorizedOperations()
        && !client.hasTrait(ClientTrait.NEVER_JOINS_GROUP, header);
  }
}
