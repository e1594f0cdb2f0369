package io.tidelog.broker.discovery;

import io.tidelog.broker.compatibility.ClientProfile;
import io.tidelog.broker.compatibility.ClientTrait;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * Keeps a move from starting a rebalance. A classic Java or librdkafka consumer with {@code
 * client.rack} rejoins its group when the racks of a partition's replicas change (KIP-881), and
 * loses its uncommitted positions. It takes those racks from the brokers of the same Metadata
 * response, so a response with partitions has no racks if such a consumer may have requested it.
 * See journal/decisions/racks-and-assignment.md.
 */
final class RackOmission {
  /** Every release that compares racks sends this version or a later one. */
  private static final short MIN_VERSION = 9;

  private RackOmission() {}

  static boolean omitsRacks(ClientProfile client, RequestHeader header, MetadataRequest request) {
    return client.hasTrait(ClientTrait.REJOINS_AFTER_RACK_CHANGE)
        && request.version() >= MIN_VERSION
        && (request.isAllTopics() || !request.data().topics().isEmpty())
        && !request.data().includeTopicAuthorizedOperations()
        && !client.hasTrait(ClientTrait.NEVER_JOINS_GROUP, header);
  }
}
