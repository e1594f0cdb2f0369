package io.tidelog.broker.discovery;

import static java.util.Objects.requireNonNullElse;

import io.tidelog.broker.network.ClientState;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Function;
import org.apache.kafka.common.requests.MetadataRequest;
import org.jspecify.annotations.Nullable;

/// Keeps KafkaJS from dropping the records of a partition that moves during a `send()`.
///
/// Its retry skips each broker that has already answered that call, even one that has since become
/// the leader of a refused partition. But it takes a broker whose rack has changed for a new one.
/// So its producers get racks that end with a hash of the broker's partitions. The replacement also
/// fails the requests in flight. That stops a consumer, and makes an idempotent producer reuse its
/// sequences, so both get the real racks. See `journal/kafkajs.md`.
final class KafkaJsRacks {
  /** KafkaJS sends no software name. No other current client's producer uses this version. */
  private static final short METADATA_VERSION = 6;

  private KafkaJsRacks() {}

  /** Returns the rack that the response to {@code request} reports for a broker. */
  static Function<Broker, @Nullable String> selectRacks(
      ClientState client, MetadataRequest request, ClusterView view) {
    if (request.version() != METADATA_VERSION
        || !client.isNonIdempotentProducer()
        || request.isAllTopics()) {
      return Broker::getRack;
    }
    Map<Integer, Long> hashesByBrokerId = new HashMap<>();
    for (String name : new TreeSet<>(request.topics())) {
      Topic topic = view.topicsByName().get(name);
      for (int index = 0; topic != null && index < topic.partitionCount(); index++) {
        Partition partition = view.findPartition(PartitionIds.of(topic.topicNumber(), index));
        if (partition != null) {
          hashesByBrokerId.merge(view.getLeaderId(partition), hashLeadership(partition), Long::sum);
        }
      }
    }
    return broker ->
        "%s#%x"
            .formatted(
                requireNonNullElse(broker.getRack(), ""),
                hashesByBrokerId.getOrDefault(broker.brokerId(), 0L));
  }

  private static long hashLeadership(Partition partition) {
    return new SplittableRandom(partition.partitionId() ^ Long.reverse(partition.leaderEpoch()))
        .nextLong();
  }
}
