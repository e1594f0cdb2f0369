package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tidelog.log.LogEvent;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.metadata.model.PartitionIds;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A partition is paused for a handoff to a successor WAL, and has acknowledged a dual write. */
class PausedFetchTest {
  private static final String TOPIC_NAME = "events";
  private static final int VERSION = 12;

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          new SplittableRandom(1),
          new ClusterConfiguration(3, 8 << 20, ClusterConfiguration.REPLICATED_WAL_SETTINGS)
              .toAged(new SplittableRandom(1)));
  private final SimulatedBroker broker = cluster.getBroker(0);
  private final ClientConnections connections = new ClientConnections(cluster);
  private int sessionId;

  @BeforeEach
  void acknowledgeADualWrite() {
    cluster.runUntil(
        "all brokers take partitions",
        () -> cluster.getState().getFleet().getTargetWals().size() == 3);
    cluster.getScheduler().awaitResult(cluster.createTopic(TOPIC_NAME, 1, Map.of(), List.of(0)));
    long partitionId = PartitionIds.of(cluster.listTopics().getFirst().topicNumber(), 0);
    cluster.runUntil(
        "the partition is served", () -> broker.findActivePartition(partitionId) != null);
    sessionId = cluster.getScheduler().awaitResult(sendFetch(0, 0)).sessionId();
    produceRecord();
    cluster
        .getVolumes()
        .getNode(cluster.getState().getFleet().findOpenWal(0).volumeId())
        .restartProcess();
    LeaderPartition partition = broker.findActivePartition(partitionId);
    cluster
        .getScheduler()
        .runUntil(
            () ->
                partition.getStatus() == LeaderPartition.Status.PAUSED
                    && partition.acceptsProducerBatches(),
            60_000);
    cluster.getController().getProcess().setPaused(true);
    produceRecord();
    assertEquals(1, broker.getLog().getEventCount(LogEvent.HANDOFF_DUAL_WRITE));
  }

  @Test
  void answersAFullRequestAsSoonAsTheHandoffIsDecided() {
    var response = sendFetch(0, -1);
    cluster.getScheduler().runFor(100);
    assertFalse(response.isDone());

    cluster.getController().getProcess().setPaused(false);
    cluster.getScheduler().runFor(300);

    assertEquals(2, getHighWatermark(response.resultNow()));
  }

  @Test
  void omitsThePartitionFromAnIncrementalResponse() {
    assertEquals(
        List.of(), cluster.getScheduler().awaitResult(sendFetch(sessionId, 1)).responses());

    cluster.getController().getProcess().setPaused(false);
    cluster.getScheduler().runFor(300);

    assertEquals(2, getHighWatermark(cluster.getScheduler().awaitResult(sendFetch(sessionId, 2))));
  }

  private void produceRecord() {
    var records = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[10]));
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(10_000);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(TOPIC_NAME)
                .setPartitionData(
                    List.of(new ProduceRequestData.PartitionProduceData().setRecords(records))));
    cluster.getScheduler().awaitResult(sendRequest(request));
  }

  private CompletableFuture<FetchResponseData> sendFetch(int id, int epoch) {
    var topic =
        new FetchRequestData.FetchTopic()
            .setTopic(TOPIC_NAME)
            .setPartitions(List.of(new FetchRequestData.FetchPartition()));
    return sendRequest(
            new FetchRequestData()
                .setSessionId(id)
                .setSessionEpoch(epoch)
                .setTopics(List.of(topic)))
        .thenApply(FetchResponseData.class::cast);
  }

  private CompletableFuture<ApiMessage> sendRequest(ApiMessage request) {
    var result = new CompletableFuture<ApiMessage>();
    connections
        .getConnection(0)
        .sendRequest(
            request, VERSION, Long.MAX_VALUE, response -> result.complete(response.orElseThrow()));
    return result;
  }

  private static long getHighWatermark(FetchResponseData response) {
    return response.responses().getFirst().partitions().getFirst().highWatermark();
  }
}
