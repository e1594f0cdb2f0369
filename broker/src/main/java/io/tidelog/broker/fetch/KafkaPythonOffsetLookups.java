package io.tidelog.broker.fetch;

import io.tidelog.broker.compatibility.ClientTrait;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.broker.partition.PartitionDirectory;
import io.tidelog.broker.protocol.MalformedRequestException;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import org.apache.kafka.common.protocol.Errors;

/**
 * Lets the offset lookups of kafka-python 2 follow a move. After a partition's error in
 * ListOffsets, {@code end_offsets()} raises AttributeError and keeps its metadata. After a
 * disconnect, it refreshes the metadata and retries.
 */
final class KafkaPythonOffsetLookups {

  private KafkaPythonOffsetLookups() {}

  /**
   * Throws, which closes the connection, only if a refresh would name another leader. The request's
   * other partitions therefore get their answers while one is unavailable.
   */
  static void disconnectIfMoved(
      KafkaRequest request, PartitionDirectory directory, OffsetLookups.Query query, Errors error) {
    if (error != Errors.NOT_LEADER_OR_FOLLOWER
        || !request.hasTrait(ClientTrait.IGNORES_LIST_OFFSETS_ERRORS)) {
      return;
    }
    ClusterView view = directory.getLog().getView();
    long partitionId = TopicLookup.findPartitionId(view, query.topicName(), query.partitionIndex());
    Broker leader = TopicLookup.findLeader(view, partitionId);
    if (leader != null && leader.brokerId() != directory.getBrokerId()) {
      throw new MalformedRequestException(
          "kafka-python would not refresh its metadata after error=" + error + " in ListOffsets");
    }
  }
}
