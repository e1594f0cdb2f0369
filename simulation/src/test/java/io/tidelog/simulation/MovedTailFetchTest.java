package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.broker.control.TopicLookup;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;

/** A consumer is one batch behind in each of many partitions when they move. */
class MovedTailFetchTest {
  private static final int PARTITION_COUNT = 100;
  private static final int SOURCE_ID = 0;
  private static final int TARGET_ID = 1;
  private static final int PRODUCE_VERSION = 12;
  private static final int FETCH_VERSION = 17;

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          new SplittableRandom(1),
          new ClusterConfiguration(2, 64 << 20, Map.of("balancer.enabled", "false"))
              .toAged(new SplittableRandom(1)));
  private final ClientConnections connections = new ClientConnections(cluster);

  @Test
  void readsAllTailsBeforeTheConsumersSecondRequest() {
    cluster.runUntil(
        "both brokers take partitions",
        () -> cluster.getState().getFleet().getTargetWals().size() == 2);
    cluster
        .getScheduler()
        .awaitResult(
            cluster.createTopic(
                "events",
                PARTITION_COUNT,
                Map.of(),
                Collections.nCopies(PARTITION_COUNT, SOURCE_ID)));
    Topic topic = cluster.listTopics().getFirst();
    List<Long> partitionIds =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(index -> PartitionIds.of(topic.topicNumber(), index))
            .toList();
    runUntilServed(partitionIds, SOURCE_ID);
    cluster.getObjects().setUnavailable(true);
    produceRecords(topic);
    cluster.submitCommand(
        new TopicCommand.ReassignPartitions(
            partitionIds.stream().collect(Collectors.toMap(id -> id, _ -> TARGET_ID))));
    runUntilServed(partitionIds, TARGET_ID);

    Set<Integer> unreadIndexes =
        new TreeSet<>(IntStream.range(0, PARTITION_COUNT).boxed().toList());
    fetchPartitions(topic, unreadIndexes);
    cluster.getScheduler().runFor(100);
    fetchPartitions(topic, unreadIndexes);
    assertEquals(0, unreadIndexes.size());
  }

  private void runUntilServed(List<Long> partitionIds, int brokerId) {
    SimulatedBroker broker = cluster.getBroker(brokerId);
    cluster.runUntil(
        "brokerId=" + brokerId + " serves every partition",
        () -> partitionIds.stream().allMatch(id -> broker.findActivePartition(id) != null));
  }

  private void produceRecords(Topic topic) {
    var data = new ProduceRequestData.TopicProduceData().setName(topic.name());
    for (int index = 0; index < PARTITION_COUNT; index++) {
      data.partitionData()
          .add(
              new ProduceRequestData.PartitionProduceData()
                  .setIndex(index)
                  .setRecords(
                      MemoryRecords.withRecords(
                          Compression.NONE, new SimpleRecord(new byte[1000]))));
    }
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(10_000);
    request.topicData().add(data);
    callBroker(SOURCE_ID, request, PRODUCE_VERSION);
  }

  private ApiMessage callBroker(int brokerId, ApiMessage request, int version) {
    var result = new CompletableFuture<ApiMessage>();
    connections
        .getConnection(brokerId)
        .sendRequest(
            request, version, Long.MAX_VALUE, response -> result.complete(response.orElseThrow()));
    return cluster.getScheduler().awaitResult(result);
  }

  /** Sends one Fetch, and removes the partitions that get records from {@code unreadIndexes}. */
  private void fetchPartitions(Topic topic, Set<Integer> unreadIndexes) {
    var fetchTopic =
        new FetchRequestData.FetchTopic().setTopicId(TopicLookup.toKafkaId(topic.topicId()));
    for (int index : unreadIndexes) {
      fetchTopic
          .partitions()
          .add(
              new FetchRequestData.FetchPartition()
                  .setPartition(index)
                  .setPartitionMaxBytes(1 << 20));
    }
    var request = new FetchRequestData().setMaxWaitMs(500).setMinBytes(1);
    request.topics().add(fetchTopic);
    ((FetchResponseData) callBroker(TARGET_ID, request, FETCH_VERSION))
        .responses().stream()
            .flatMap(response -> response.partitions().stream())
            .filter(partition -> FetchResponse.recordsSize(partition) > 0)
            .forEach(partition -> unreadIndexes.remove(partition.partitionIndex()));
  }
}
