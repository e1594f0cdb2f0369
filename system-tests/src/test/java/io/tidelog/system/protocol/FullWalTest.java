package io.tidelog.system.protocol;

import static io.tidelog.system.protocol.ProtocolFixture.assertAppended;
import static io.tidelog.system.protocol.ProtocolFixture.assertError;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.Topic;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An object store outage that fills a WAL with small batches of many partitions. */
class FullWalTest {
  private static final String TOPIC = "many";
  private static final int PARTITION_COUNT = 13_333;

  /**
   * An object for each partition and segment would take 290 MB in the writer, and more in a
   * recoverer.
   */
  @AutoClose
  private final ProtocolFixture fixture =
      new ProtocolFixture(
          2,
          Map.of(
              "broker/jvm.options",
              "-Xmx320m -XX:SoftMaxHeapSize=256m",
              "wal.overflow.factor",
              "0",
              "object.timeout.ms",
              "2000"));

  @Test
  void producersWaitWhileGroupsConsumeAndAllResumesAfterATakeover() {
    try (WireClient client = fixture.createTopic(TOPIC, PARTITION_COUNT, Map.of());
        WireClient small = fixture.createTopic("small", 1)) {
      assertAppended(0, ProtocolFixture.produceBatch(small, "small", Batches.createBatch("first")));
      consumeAndCommit("before");
      fixture.failover.moveTopic(Topic.CONSUMER_OFFSETS, 0);
      fixture.failover.restoreBrokers();
      fixture.failover.setObjectStoreAvailable(false);
      long roundCount = 0;
      while (produceToAllPartitions(client) == Errors.NONE) {
        roundCount++;
      }
      assertTrue(roundCount > 80, "roundCount=" + roundCount);
      assertEquals(Errors.REQUEST_TIMED_OUT, produceToAllPartitions(client));

      consumeAndCommit("while-full");

      fixture.failover.getBroker(0).killProcess();
      try (WireClient successor = fixture.awaitOwner(TOPIC, 1)) {
        fixture.failover.setObjectStoreAvailable(true);
        TestCluster.waitUntil(
            "the backlog is uploaded", () -> fixture.failover.admin.fetchView().wals().size() == 1);
        assertEquals(Errors.NONE, produceToAllPartitions(successor));
        FetchResponseData response =
            successor.callBroker(
                Batches.createFetchRequest(TOPIC, roundCount + 1, PARTITION_COUNT),
                ProtocolFixture.FETCH_VERSION);
        for (var partition : response.responses().getFirst().partitions()) {
          assertError(Errors.NONE, partition.errorCode());
          assertTrue(partition.highWatermark() > roundCount, partition::toString);
        }
      }
    }
  }

  /** Returns the error of the last partition. */
  private static Errors produceToAllPartitions(WireClient client) {
    MemoryRecords batch = Batches.createBatch("x".repeat(75));
    ProduceRequestData request = Batches.createProduceRequest(TOPIC, batch).setTimeoutMs(5_000);
    request
        .topicData()
        .iterator()
        .next()
        .setPartitionData(
            IntStream.range(0, PARTITION_COUNT)
                .mapToObj(
                    index ->
                        new ProduceRequestData.PartitionProduceData()
                            .setIndex(index)
                            .setRecords(batch))
                .toList());
    ProduceResponseData response = client.callBroker(request, ProtocolFixture.PRODUCE_VERSION);
    return Errors.forCode(
        response.responses().iterator().next().partitionResponses().getLast().errorCode());
  }

  private void consumeAndCommit(String groupId) {
    Map<String, Object> configs =
        Map.of(
            "bootstrap.servers",
            fixture.failover.cluster.getBootstrap(),
            "group.id",
            groupId,
            "auto.offset.reset",
            "earliest");
    try (var consumer =
        new KafkaConsumer<>(configs, new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(List.of("small"));
      TestCluster.waitUntil(
          "the group receives the record", () -> !consumer.poll(Duration.ofMillis(200)).isEmpty());
      consumer.commitSync();
      var partition = new TopicPartition("small", 0);
      assertEquals(1, consumer.committed(Set.of(partition)).get(partition).offset());
    }
  }
}
