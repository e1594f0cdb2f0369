package io.tidelog.broker.discovery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.common.Address;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Homes;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicView;
import io.tidelog.metadata.model.Wal;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.common.requests.MetadataRequest;
import org.junit.jupiter.api.Test;

class StableBrokerListingTest {
  private static final Address ADDRESS = new Address("localhost", 1);
  private static final Topic OFFSETS =
      new Topic(1, new UUID(1, 1), Topic.CONSUMER_OFFSETS, 1, Map.of());

  /** Brokers 0 and 1 are the homes, and broker 4 coordinates groups. */
  private final ClusterView view =
      new ClusterView(
          1,
          "cluster",
          Map.of(),
          Map.of(9L, new Wal(9, "volume", 0, Wal.Phase.OPEN, 4, 0, Wal.UNKNOWN_END)),
          Map.of(
              1,
              new TopicView(
                  OFFSETS,
                  List.of(new Partition(PartitionIds.of(1, 0), 1, 9, null, 0, List.of())))),
          Map.of(OFFSETS.name(), OFFSETS),
          Map.of(),
          new Homes(List.of(0, 1), List.of(0, 1), Map.of()).createEntry());

  @Test
  void listsOnlyHomesAndCoordinatorsForNamedTopics() {
    assertEquals(List.of(0, 1, 2, 4), listIds(new MetadataRequest.Builder(List.of("topic"), true)));
  }

  @Test
  void listsAllBrokersForARequestWithoutNamedTopics() {
    assertEquals(List.of(0, 1, 2, 3, 4, 5), listIds(MetadataRequest.Builder.allTopics()));
    assertEquals(List.of(0, 1, 2, 3, 4, 5), listIds(new MetadataRequest.Builder(List.of(), true)));
  }

  private List<Integer> listIds(MetadataRequest.Builder request) {
    List<Broker> brokers =
        IntStream.range(0, 6)
            .mapToObj(id -> new Broker(id, 1, "host", ADDRESS, ADDRESS, Broker.Phase.ACTIVE))
            .toList();
    return StableBrokerListing.selectBrokers(
            brokers, view, request.build((short) 6), /* homeId= */ 2)
        .stream()
        .map(Broker::brokerId)
        .toList();
  }
}
