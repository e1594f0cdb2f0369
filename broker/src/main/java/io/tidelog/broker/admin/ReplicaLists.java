package io.tidelog.broker.admin;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.errors.InvalidReplicaAssignmentException;

/**
 * Maps Kafka's replica lists to owners: a partition has no replicas, so the first broker owns it.
 */
final class ReplicaLists {
  /** Bounds the size of Metadata responses. */
  static final int MAX_REPLICATION_FACTOR = 16;

  private ReplicaLists() {}

  /** Returns the first broker of the list, or throws {@link InvalidReplicaAssignmentException}. */
  static int selectOwner(ClusterView view, List<Integer> brokerIds) {
    if (brokerIds.size() > MAX_REPLICATION_FACTOR) {
      throw new InvalidReplicaAssignmentException(
          "The replica list has "
              + brokerIds.size()
              + " brokers; the limit is "
              + MAX_REPLICATION_FACTOR);
    }
    if (brokerIds.isEmpty() || Set.copyOf(brokerIds).size() != brokerIds.size()) {
      throw new InvalidReplicaAssignmentException(
          "The replica list " + brokerIds + " is empty or repeats a broker.");
    }
    Broker owner = view.brokers().get(brokerIds.getFirst());
    if (owner == null || owner.phase() != Broker.Phase.ACTIVE) {
      throw new InvalidReplicaAssignmentException(
          "The replica list "
              + brokerIds
              + " starts with broker "
              + brokerIds.getFirst()
              + ", which is not an active broker.");
    }
    return owner.brokerId();
  }
}
