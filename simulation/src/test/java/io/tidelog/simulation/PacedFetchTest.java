package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.broker.control.TopicLookup;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tail consumers of a broker whose load starts and ends its cycles. All times are simulated. */
class PacedFetchTest {
  private static final int PARTITION_COUNT = 100;
  private static final int BROKER_ID = 0;
  private static final int PRODUCE_VERSION = 12;
  private static final int FETCH_VERSION = 17;
  private static final int LOAD_MS = 1000;

  /** Partition 0 gets a record at this interval, and the others every 5 ms. */
  private static final int QUIET_INTERVAL_MS = 330;

  /** Far below the maxWaitMs that would end the wait of a consumer whose change was missed. */
  private static final long MAX_DELAY_MS = 50;

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          new SplittableRandom(1),
          new ClusterConfiguration(2, 64 << 20, Map.of("balancer.enabled", "false"))
              .toAged(new SplittableRandom(1)));

  /** Follows one partition with a session. */
  private final class TailConsumer {
    final SimulatedConnection connection = new SimulatedConnection(cluster, BROKER_ID, "test");
    final ArrayDeque<Long> sendTimesNs = new ArrayDeque<>();
    final Topic topic;
    final int partitionIndex;
    int maxWaitMs = 1500;
    long requestTimeNs;
    long maxRoundTripNs;
    int sessionId;
    int responseCount;
    long nextOffset;
    long maxDelayNs;

    TailConsumer(Topic topic, int partitionIndex) {
      this.topic = topic;
      this.partitionIndex = partitionIndex;
    }

    void sendFetch() {
      var partition =
          new FetchRequestData.FetchPartition()
              .setPartition(partitionIndex)
              .setFetchOffset(nextOffset)
              .setPartitionMaxBytes(1 << 20);
      var request =
          new FetchRequestData()
              .setMaxWaitMs(maxWaitMs)
              .setMinBytes(1)
              .setSessionId(sessionId)
              .setSessionEpoch(responseCount)
              .setTopics(
                  List.of(
                      new FetchRequestData.FetchTopic()
                          .setTopicId(TopicLookup.toKafkaId(topic.topicId()))
                          .setPartitions(List.of(partition))));
      requestTimeNs = getTimeNs();
      connection.sendRequest(
          request,
          FETCH_VERSION,
          Long.MAX_VALUE,
          response -> handleResponse((FetchResponseData) response.orElseThrow()));
    }

    private void handleResponse(FetchResponseData response) {
      responseCount++;
      sessionId = response.sessionId();
      maxRoundTripNs = Math.max(maxRoundTripNs, getTimeNs() - requestTimeNs);
      for (var topicResponse : response.responses()) {
        var partition = topicResponse.partitions().getFirst();
        for (Record record : FetchResponse.recordsOrFail(partition).records()) {
          assertEquals(nextOffset++, record.offset());
          maxDelayNs = Math.max(maxDelayNs, getTimeNs() - sendTimesNs.remove());
        }
      }
      sendFetch();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {12, PARTITION_COUNT})
  void deliversEveryRecordSoonInFewResponses(int consumerCount) {
    Topic topic = createTopic();
    List<TailConsumer> consumers =
        IntStream.range(0, consumerCount)
            .mapToObj(index -> new TailConsumer(topic, index))
            .toList();
    consumers.forEach(TailConsumer::sendFetch);
    var producer = new SimulatedConnection(cluster, BROKER_ID, "test");
    int earlyResponseCount = 0;
    for (int timeMs = 0; timeMs < LOAD_MS; timeMs += 5) {
      int firstIndex = timeMs % QUIET_INTERVAL_MS == 0 ? 0 : 1;
      produceRecords(producer, topic, firstIndex);
      consumers.stream().skip(firstIndex).forEach(each -> each.sendTimesNs.add(getTimeNs()));
      cluster.getScheduler().runFor(5);
      earlyResponseCount =
          timeMs < LOAD_MS / 2 ? consumers.getLast().responseCount : earlyResponseCount;
    }
    int lateResponseCount = consumers.getLast().responseCount - earlyResponseCount;
    cluster.getScheduler().runFor(MAX_DELAY_MS);

    for (TailConsumer consumer : consumers) {
      assertEquals(0, consumer.sendTimesNs.size(), "partitionIndex=" + consumer.partitionIndex);
      long maxDelayMs = TimeUnit.NANOSECONDS.toMillis(consumer.maxDelayNs);
      assertTrue(maxDelayMs < MAX_DELAY_MS, "maxDelayMs=" + maxDelayMs);
    }
    // Without pacing, the second half of the load would take 100 responses.
    assertTrue(lateResponseCount <= 35, "lateResponseCount=" + lateResponseCount);
  }

  @Test
  void answersBeforeTheDeadline() {
    Topic topic = createTopic();
    List<TailConsumer> consumers =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(index -> new TailConsumer(topic, index))
            .toList();
    TailConsumer consumer = consumers.getLast();
    consumer.maxWaitMs = 3;
    consumers.forEach(TailConsumer::sendFetch);
    var producer = new SimulatedConnection(cluster, BROKER_ID, "test");
    for (int timeMs = 0; timeMs < LOAD_MS; timeMs += 5) {
      produceRecords(producer, topic, 0);
      consumers.forEach(each -> each.sendTimesNs.add(getTimeNs()));
      cluster.getScheduler().runFor(5);
    }

    // Beyond maxWaitMs, a round trip takes only the simulated network's delays.
    long maxRoundTripMs = TimeUnit.NANOSECONDS.toMillis(consumer.maxRoundTripNs);
    assertTrue(maxRoundTripMs < 8, "maxRoundTripMs=" + maxRoundTripMs);
  }

  private long getTimeNs() {
    return cluster.getClientProcess().getTimeNs();
  }

  private Topic createTopic() {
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
                Collections.nCopies(PARTITION_COUNT, BROKER_ID)));
    Topic topic = cluster.listTopics().getFirst();
    cluster.runUntil(
        "the broker serves every partition",
        () ->
            IntStream.range(0, PARTITION_COUNT)
                .mapToLong(index -> PartitionIds.of(topic.topicNumber(), index))
                .allMatch(id -> cluster.getBroker(BROKER_ID).findActivePartition(id) != null));
    return topic;
  }

  private static void produceRecords(SimulatedConnection connection, Topic topic, int firstIndex) {
    var data = new ProduceRequestData.TopicProduceData().setName(topic.name());
    for (int index = firstIndex; index < PARTITION_COUNT; index++) {
      data.partitionData()
          .add(
              new ProduceRequestData.PartitionProduceData()
                  .setIndex(index)
                  .setRecords(
                      MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]))));
    }
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(10_000);
    request.topicData().add(data);
    connection.sendRequest(request, PRODUCE_VERSION, Long.MAX_VALUE, _ -> {});
  }
}
