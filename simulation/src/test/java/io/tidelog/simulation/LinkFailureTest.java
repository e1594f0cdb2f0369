package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.log.api.LeaderPartition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.TopicLink;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The events of a link that {@link LinkWorkload} never or rarely has. */
class LinkFailureTest {
  private static final String TOPIC = "events";
  private static final short EPOCH = 0;
  private static final long OWN_PRODUCER_ID = 1L << 60;

  private SimulatedCluster cluster;
  private LinkOperator operator;
  private SourceLog source;
  private long partitionId;

  @Test
  void truncationStopsTheTopicEvenIfATakeoverAndNewRecordsHideIt() {
    startLink(Map.of(), Map.of(), 0);
    appendRecords(3);
    waitUntilCopied();
    SimulatedBroker owner = cluster.findHolder(partitionId);
    owner.killProcess(false);
    source.truncateLastBatch();
    appendRecords(5);
    assertFailure("truncated its log: its leader epoch 3 ends at offset 2, and the copy at 3");
    assertEquals(3, findPartition().getHighWatermark());
    assertEquals(Errors.POLICY_VIOLATION, getError(sendBatch(createBatch())));
  }

  @Test
  void aRecreatedTopicIsNeitherCopiedNorWritten() {
    startLink(Map.of(), Map.of(), 0);
    appendRecords(3);
    waitUntilCopied();
    var _ = cluster.getSource().createTopic(TOPIC, List.of(0L));
    source = cluster.getSource().getLog(TOPIC, 0);
    appendRecords(5);
    assertEquals(Errors.POLICY_VIOLATION, getError(sendBatch(createBatch())));
    assertFailure("was created again");
    assertEquals(List.of(3L, 5L), List.of(findPartition().getHighWatermark(), source.endOffset));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEmptyMarkerIsAGapUnlessItEndsACopiedTransaction(boolean hasTransaction) {
    startLink(Map.of(), Map.of(), 0);
    var _ =
        source.appendBatch(
            hasTransaction
                ? MemoryRecords.withTransactionalRecords(
                    Compression.NONE, 1, EPOCH, 0, createRecord())
                : createBatch());
    var _ =
        source.appendBatch(
            MemoryRecords.withEndTransactionMarker(
                0, 1, EPOCH, new EndTransactionMarker(ControlRecordType.COMMIT, 0)));
    source.emptyLastMarker();
    appendRecords(1);
    if (hasTransaction) {
      assertFailure("emptied the marker at offset 1");
    } else {
      waitUntilCopied();
    }
  }

  @ParameterizedTest
  @CsvSource({"660000, 60", "660000, 720", "1000, 20"})
  void aCompactedTopicStopsOnceItMayHaveMissedTombstones(int retentionMs, int pauseSeconds) {
    startLink(
        Map.of(),
        Map.of("cleanup.policy", "compact", "delete.retention.ms", String.valueOf(retentionMs)),
        0);
    appendRecords(1);
    waitUntilCopied();
    operator.setPaused(true);
    cluster.getScheduler().runFor(TimeUnit.SECONDS.toMillis(pauseSeconds));
    appendRecords(3);
    source.compactRecords();
    // The clock must not matter.
    cluster.findHolder(partitionId).getProcess().setWallTimeOffsetMs(TimeUnit.DAYS.toMillis(10));
    operator.setPaused(false);
    if (TimeUnit.SECONDS.toMillis(pauseSeconds) < retentionMs) {
      waitUntilCopied();
    } else {
      assertFailure("more than delete.retention.ms=" + retentionMs);
    }
  }

  @ParameterizedTest
  @CsvSource({"60", "720"})
  void theTimeWithoutBrokersCountsTowardsTheRetentionOfTombstones(int outageSeconds) {
    int retentionMs = 660_000;
    startLink(
        Map.of(),
        Map.of("cleanup.policy", "compact", "delete.retention.ms", String.valueOf(retentionMs)),
        0);
    appendRecords(1);
    waitUntilCopied();
    cluster.getBrokers().forEach(broker -> broker.killProcess(true));
    appendRecords(3);
    source.compactRecords();
    cluster.getScheduler().runFor(TimeUnit.SECONDS.toMillis(outageSeconds));
    cluster.restartBroker(0);
    cluster.restartBroker(1);
    if (TimeUnit.SECONDS.toMillis(outageSeconds) < retentionMs) {
      waitUntilCopied();
    } else {
      assertFailure("more than delete.retention.ms=" + retentionMs);
      assertEquals(1, findPartition().getHighWatermark());
    }
  }

  @Test
  void aFormerOwnerAcknowledgesNothingThatThePromotionHasMissed() {
    startLink(Map.of(), Map.of(), 0);
    appendRecords(1);
    waitUntilCopied();
    SimulatedBroker owner = cluster.findHolder(partitionId);
    String name = owner.getProcess().getNodeName();
    cluster.getNetwork().blockLink(name, "source");
    CompletableFuture<PartitionProduceResponse> write = sendBatch(createBatch());
    cluster.getScheduler().runFor(20);
    cluster.getNetwork().blockLink(SimulatedController.NODE_NAME, name);
    owner.getProcess().setPaused(true);
    cluster.runUntil(
        "another broker has taken over",
        () -> findPartition() != null && cluster.findHolder(partitionId) != owner);
    assertTrue(
        cluster
            .getScheduler()
            .awaitResult(operator.promoteTopics(List.of(operator.getTopic(TOPIC)))));
    cluster.getNetwork().unblockLink(name, "source");
    cluster.runUntil("the source has the batch", () -> source.endOffset == 2);
    owner.getProcess().setPaused(false);
    assertEquals(Errors.REQUEST_TIMED_OUT, getError(write));
    assertEquals(1, findPartition().getHighWatermark());
  }

  @Test
  void aRelayedWriteIsAcknowledgedOnlyWithItsCopyUnlessTheCopyLags() {
    startLink(Map.of(), Map.of(), 20_000);
    assertEquals(Errors.NONE, getError(sendBatch(createBatch())));
    assertEquals(1, findPartition().getHighWatermark());

    appendRecords(1000);
    long startNs = cluster.getScheduler().getTimeNs();
    cluster.getScheduler().runFor(1000);
    assertEquals(1001, cluster.getScheduler().awaitResult(sendBatch(createBatch())).baseOffset());
    assertTrue(findPartition().getHighWatermark() < 1000);
    waitUntilCopied();
    double bytesPerSecond =
        1000
            * createBatch().sizeInBytes()
            * 1e9
            / (double) (cluster.getScheduler().getTimeNs() - startNs);
    assertEquals(20_000, bytesPerSecond, 3000);
  }

  /** librdkafka would take a plain success to mean that the earlier batch is stored, too. */
  @Test
  void aBatchWithoutItsProducersFirstOneIsRelayedOnlyInTheThirdRoundAndAcknowledgedAlone() {
    startLink(Map.of(), Map.of(), 0);
    var connection =
        new SimulatedConnection(
            cluster, cluster.findHolder(partitionId).getBrokerId(), "librdkafka");
    assertEquals(
        List.of(
            Errors.NOT_ENOUGH_REPLICAS,
            Errors.NOT_ENOUGH_REPLICAS,
            Errors.DUPLICATE_SEQUENCE_NUMBER,
            Errors.DUPLICATE_SEQUENCE_NUMBER),
        Stream.of(1, 1, 1, 2)
            .map(
                sequence ->
                    getError(
                        sendBatch(connection, createIdempotentBatch(OWN_PRODUCER_ID, sequence))))
            .toList());
    assertEquals(2, source.endOffset);
    for (int sequence = 0; sequence < 2; sequence++) {
      assertEquals(
          Errors.NONE,
          getError(sendBatch(connection, createIdempotentBatch(OWN_PRODUCER_ID + 1, sequence))));
    }
  }

  @Test
  void recognizesARetryThatTheSourceHasForgotten() {
    startLink(Map.of(), Map.of(), 0);
    for (int sequence = 0; sequence < 7; sequence++) {
      assertEquals(
          Errors.NONE, getError(sendBatch(createIdempotentBatch(OWN_PRODUCER_ID, sequence))));
    }
    assertEquals(
        Errors.DUPLICATE_SEQUENCE_NUMBER,
        getError(sendBatch(createIdempotentBatch(OWN_PRODUCER_ID, 0))));
    assertEquals(7, source.endOffset);
  }

  @Test
  void aBackfillOfOldProducersLeavesMemoryForNewOnes() {
    startLink(
        Map.of("producer.state.max.bytes", "16384", "producer.retry.window.ms", "600000"),
        Map.of(),
        0);
    for (long producerId = 0; producerId < 2000; producerId++) {
      var _ =
          source.appendBatch(
              MemoryRecords.withIdempotentRecords(
                  Compression.NONE, producerId, EPOCH, 0, new SimpleRecord(1, new byte[1000])));
    }
    waitUntilCopied();
    assertTrue(
        cluster
            .getScheduler()
            .awaitResult(operator.promoteTopics(List.of(operator.getTopic(TOPIC)))));
    assertEquals(Errors.NONE, getError(sendBatch(createIdempotentBatch(OWN_PRODUCER_ID, 0))));
  }

  @Test
  void aNewClusterAcceptsTheSourcesProducerIds() {
    startLink(Map.of(), Map.of(), 0);
    assertEquals(Errors.NONE, getError(sendBatch(createIdempotentBatch(0, 0))));
  }

  private void startCluster(Map<String, String> settings) {
    Map<String, String> merged =
        new HashMap<>(
            Map.of(
                "balancer.enabled",
                "false",
                "flush.interval.ms",
                "2000",
                "producer.retry.window.ms",
                "6000",
                "volume.create.ms",
                "10",
                "volume.attach.min.ms",
                "10",
                "volume.attach.max.ms",
                "50",
                "volume.attach.hangs.per.thousand",
                "0"));
    merged.putAll(settings);
    cluster =
        new SimulatedCluster(new SplittableRandom(1), new ClusterConfiguration(2, 1 << 20, merged));
    cluster.getScheduler().runFor(2000);
  }

  private void startLink(
      Map<String, String> settings, Map<String, String> topicConfigs, long maxBytesPerSecond) {
    startCluster(settings);
    operator = new LinkOperator(cluster, maxBytesPerSecond);
    partitionId =
        PartitionIds.of(operator.createTopic(TOPIC, topicConfigs, List.of(0L)).topicNumber(), 0);
    source = cluster.getSource().getLog(TOPIC, 0);
    waitUntilCopied();
  }

  private void appendRecords(int count) {
    for (int index = 0; index < count; index++) {
      var _ = source.appendBatch(createBatch());
    }
  }

  private void waitUntilCopied() {
    cluster.runUntil(
        "the copy is complete",
        () -> findPartition() != null && findPartition().getHighWatermark() == source.endOffset);
  }

  private void assertFailure(String expectedText) {
    cluster.runUntil(
        "the topic has failed",
        () -> operator.getTopic(TOPIC).link().state() == TopicLink.State.FAILED);
    cluster.getScheduler().runFor(100);
    String failure = operator.getTopic(TOPIC).link().failure();
    assertTrue(failure.contains(expectedText), failure);
  }

  private LeaderPartition findPartition() {
    return cluster.findActivePartition(partitionId);
  }

  private Errors getError(CompletableFuture<PartitionProduceResponse> response) {
    return Errors.forCode(cluster.getScheduler().awaitResult(response).errorCode());
  }

  private CompletableFuture<PartitionProduceResponse> sendBatch(MemoryRecords batch) {
    return sendBatch(
        new SimulatedConnection(
                cluster, cluster.findHolder(partitionId).getBrokerId(), "apache-kafka-java")
            .withTimeout(60_000),
        batch);
  }

  private CompletableFuture<PartitionProduceResponse> sendBatch(
      SimulatedConnection connection, MemoryRecords batch) {
    var response = new CompletableFuture<PartitionProduceResponse>();
    connection.sendRequest(
        RetryingProducer.createRequest(new TopicPartition(TOPIC, 0), batch).setTimeoutMs(8000),
        12,
        Long.MAX_VALUE,
        data ->
            response.complete(
                ((ProduceResponseData) data.orElseThrow())
                    .responses()
                    .iterator()
                    .next()
                    .partitionResponses()
                    .getFirst()));
    return response;
  }

  private MemoryRecords createBatch() {
    return MemoryRecords.withRecords(Compression.NONE, createRecord());
  }

  private MemoryRecords createIdempotentBatch(long producerId, int sequence) {
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE, producerId, EPOCH, sequence, createRecord());
  }

  private SimpleRecord createRecord() {
    return new SimpleRecord(cluster.getScheduler().getWallTimeMs(), new byte[1], new byte[200]);
  }
}
