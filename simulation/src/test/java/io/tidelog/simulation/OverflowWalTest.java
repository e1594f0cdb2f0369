package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.controller.supervisor.SupervisorSettings;
import io.tidelog.log.LogEvent;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Outages of the object store that outlast an ordinary WAL. Sizes are the defaults divided by
 * SCALE. Each broker receives the equally scaled bytes of an hour at 33 MB/s within DURATION_S.
 * docs/internals/verification.md has the properties for a whole hour.
 */
class OverflowWalTest {
  private static final int SCALE = Integer.getInteger("outage.scale", 4096);
  private static final int DURATION_S = Integer.getInteger("outage.seconds", 600);
  private static final int PARTITIONS_PER_BROKER = Integer.getInteger("outage.partitions", 5);
  private static final int BROKER_COUNT = 3;
  private static final int PRODUCE_VERSION = 12;
  private static final long WAL_BYTES = (4L << 30) / SCALE;
  private static final long HOT_CACHE_BYTES = (1L << 30) / SCALE;
  private static final long BYTES_PER_SECOND = 33_000_000L * 3600 / SCALE / DURATION_S;
  private static final int BATCH_COUNT_PER_SECOND = Math.min(PARTITIONS_PER_BROKER, 32);

  private SimulatedCluster cluster;
  private List<SimulatedProducer> producers;
  private int nextProducerIndex;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesClientsThroughAnOutageOfAnHourAndReturnsTheSpace(boolean replicated) {
    startCluster(replicated ? ClusterConfiguration.REPLICATED_WAL_SETTINGS : Map.of());
    cluster.getObjects().setUnavailable(true);

    produceWithoutDelay(DURATION_S / 2);
    assertEquals(BROKER_COUNT, listOverflowWals().size());
    long movedId = cluster.getReferences().getLast().getPartitionId();
    cluster.submitCommand(new TopicCommand.ReassignPartitions(Map.of(movedId, 0)));
    produceWithoutDelay(DURATION_S / 4);
    assertEquals(cluster.getBroker(0), cluster.findHolder(movedId));
    cluster.getBroker(1).killProcess(false);
    sendBatches();
    cluster.getScheduler().runUntil(this::areProducersIdle, 4_000);
    cluster.restartBroker(1);
    produceWithoutDelay(DURATION_S / 4);
    readAllPartitions();
    for (SimulatedBroker broker : cluster.getBrokers()) {
      assertEquals(0, broker.getLog().getEventCount(LogEvent.FLUSH_COMMITTED));
    }

    cluster.getObjects().setUnavailable(false);
    for (int second = 0; hasOverflowVolume(); second++) {
      assertTrue(second < DURATION_S, "The overflow volumes remain");
      produceWithoutDelay(1);
    }
    readAllPartitions();
    checkCluster();
  }

  @Test
  void overflowsWhileOneOfThreeVolumeServicesIsDown() {
    startCluster(ClusterConfiguration.REPLICATED_WAL_SETTINGS);
    cluster.getVolumes().stopNode(2, false);
    cluster.getScheduler().runFor(30_000);
    cluster.getObjects().setUnavailable(true);

    produceWithoutDelay(DURATION_S / 10);

    assertEquals(BROKER_COUNT, listOverflowWals().size());
  }

  @Test
  void makesProducersWaitOnceTheOverflowWalIsFull() {
    startCluster(Map.of(SupervisorSettings.WAL_OVERFLOW_FACTOR.key(), "5"));
    cluster.getObjects().setUnavailable(true);

    for (int second = 0; second < DURATION_S / 4; second++) {
      sendBatches();
      cluster.getScheduler().runFor(1_000);
    }

    assertFalse(areProducersIdle());
    assertEquals(2 * BROKER_COUNT, cluster.getState().getFleet().getWals().size());
    readAllPartitions();
    cluster.getObjects().setUnavailable(false);
    cluster.runUntil("the producers continue", this::areProducersIdle);
    checkCluster();
  }

  @Test
  void refusesAWaitingBatchThatExceedsTheLimitOfTheOverflowWalsSuccessor() {
    Map<String, String> settings = new HashMap<>(ClusterConfiguration.REPLICATED_WAL_SETTINGS);
    settings.put(SupervisorSettings.WAL_OVERFLOW_FACTOR.key(), "5");
    // Gives the broker its real Produce path.
    settings.put("producer.retry.window.ms", "300000");
    cluster =
        new SimulatedCluster(
            new SplittableRandom(1), new ClusterConfiguration(1, WAL_BYTES, settings));
    cluster.getScheduler().awaitResult(cluster.createTopic("load", 1, Map.of(), List.of(0)));
    cluster.getScheduler().runFor(10_000);
    int limitBytes = cluster.getBroker(0).getLog().getMaxBatchSizeBytes();
    cluster.getObjects().setUnavailable(true);
    while (cluster.getBroker(0).getLog().getMaxBatchSizeBytes() == limitBytes) {
      assertEquals(Errors.NONE, cluster.getScheduler().awaitResult(sendBatchToBrokerZero(10_000)));
      cluster.getScheduler().runFor(1_000);
    }
    CompletableFuture<Errors> error;
    do {
      error = sendBatchToBrokerZero(limitBytes + 1);
      cluster.getScheduler().runFor(1_000);
    } while (error.getNow(null) == Errors.NONE);
    assertFalse(error.isDone());

    cluster.getVolumes().getNode(2).restartProcess();

    assertEquals(Errors.MESSAGE_TOO_LARGE, cluster.getScheduler().awaitResult(error));
  }

  @Test
  void overflowsAfterASuccessorHasFailed() {
    startCluster(Map.of());
    cluster.getObjects().setUnavailable(true);
    var assignedWal = new CompletableFuture<Wal>();
    cluster
        .getController()
        .addCommandListener(_ -> listOverflowWals().forEach(assignedWal::complete));
    var _ = assignedWal.thenAccept(wal -> cluster.getVolumes().destroyVolume(wal.volumeId()));

    produceWithoutDelay(DURATION_S / 10);

    assertEquals(BROKER_COUNT, listOverflowWals().stream().filter(Wal::isWritable).count());
    assertFalse(listOverflowWals().contains(assignedWal.getNow(null)));
  }

  @Test
  void overflowsAfterADeletionHasRemovedTheRecordsOfTheStalledFlush() {
    var scenario = new Scenario(1, 1, WAL_BYTES, Map.of());
    cluster = scenario.cluster;
    UUID deletedTopicId = scenario.getReference().getTopic().topicId();
    cluster.getObjects().setUnavailable(true);
    scenario.produceBytes(scenario.createProducer(1_000_000), 1_000, 1_000);
    cluster.getScheduler().runFor(20_000);
    cluster.submitCommand(new TopicCommand.DeleteTopics(List.of(deletedTopicId)));
    cluster.getScheduler().awaitResult(cluster.createTopic("load", 1, Map.of(), List.of(0)));
    cluster.getScheduler().runFor(40_000);
    var producer =
        new SimulatedProducer(
            cluster, cluster.getReferences().getLast(), SimulatedProducer.Mode.IDEMPOTENT, 7);

    scenario.produceBytes(producer, 2 * WAL_BYTES, 10_000);

    assertEquals(1, listOverflowWals().size());
  }

  @Test
  void keepsTheRecordsOfMoreTakeoversThanTheHostsCanAttach() {
    var scenario = new Scenario(2, 1);
    cluster = scenario.cluster;
    cluster.getObjects().setUnavailable(true);
    SimulatedProducer producer = scenario.createProducer(1_000_000);

    for (int round = 0; round < 60; round++) {
      scenario.produceBytes(producer, 1_000, 1_000);
      int ownerId = scenario.getOwningWal().holderBrokerId();
      cluster.getBroker(ownerId).killProcess(false);
      cluster.getScheduler().runUntil(() -> scenario.isServedBy(1 - ownerId), 5_000);
      cluster.restartBroker(ownerId);
      cluster.getScheduler().runFor(5_000);
    }

    cluster.getObjects().setUnavailable(false);
    checkCluster();
  }

  @Test
  void keepsEveryInvariantUnderFaultsDuringAndAfterAnOutage() {
    assertTrue(
        LongStream.range(0, 24)
                .parallel()
                .mapToObj(index -> Simulation.runSeed(Simulation.FIRST_OUTAGE_SEED + index))
                .filter(trace -> trace.getCounts().containsKey("wal.overflow"))
                .count()
            >= 12);
  }

  private void startCluster(Map<String, String> overrides) {
    Map<String, String> settings = new HashMap<>(overrides);
    settings.put("cache.hot.bytes", Long.toString(HOT_CACHE_BYTES));
    settings.put("flush.interval.ms", "30000");
    cluster = new Scenario(BROKER_COUNT, 1, WAL_BYTES, settings).cluster;
    List<Integer> brokerIds =
        IntStream.range(0, BROKER_COUNT * PARTITIONS_PER_BROKER)
            .mapToObj(index -> index % BROKER_COUNT)
            .toList();
    cluster
        .getScheduler()
        .awaitResult(cluster.createTopic("load", brokerIds.size(), Map.of(), brokerIds));
    producers =
        cluster.getReferences().stream()
            .skip(1)
            .map(
                log ->
                    new SimulatedProducer(
                        cluster, log, SimulatedProducer.Mode.IDEMPOTENT, 1_000_000))
            .toList();
    cluster.getScheduler().runFor(1_000);
  }

  /** Fails if a batch is not acknowledged within its second. */
  private void produceWithoutDelay(int durationS) {
    for (int second = 0; second < durationS; second++) {
      sendBatches();
      cluster.getScheduler().runFor(1_000);
      assertTrue(areProducersIdle(), "A producer waits at second=" + second);
      for (SimulatedBroker broker : cluster.getBrokers()) {
        assertEquals(0, broker.getLog().getEventCount(LogEvent.WAL_FAILED));
      }
    }
  }

  private void sendBatches() {
    for (int index = 0; index < BROKER_COUNT * BATCH_COUNT_PER_SECOND; index++) {
      producers
          .get(nextProducerIndex++ % producers.size())
          .produceBatch((int) (BYTES_PER_SECOND / BATCH_COUNT_PER_SECOND));
    }
  }

  private CompletableFuture<Errors> sendBatchToBrokerZero(int sizeBytes) {
    var topic = new ProduceRequestData.TopicProduceData().setName("load");
    topic
        .partitionData()
        .add(
            new ProduceRequestData.PartitionProduceData()
                .setRecords(
                    MemoryRecords.withRecords(
                        Compression.NONE, new SimpleRecord(new byte[sizeBytes]))));
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    request.topicData().add(topic);
    var response = new CompletableFuture<Optional<ApiMessage>>();
    new SimulatedConnection(cluster, 0, "test")
        .withTimeout(60_000)
        .sendRequest(request, PRODUCE_VERSION, Long.MAX_VALUE, response::complete);
    return response.thenApply(
        message ->
            Errors.forCode(
                ((ProduceResponseData) message.orElseThrow())
                    .responses()
                    .iterator()
                    .next()
                    .partitionResponses()
                    .getFirst()
                    .errorCode()));
  }

  private boolean areProducersIdle() {
    return producers.stream().allMatch(SimulatedProducer::isIdle);
  }

  /** Reads the hottest and the oldest records, and checks them against the reference. */
  private void readAllPartitions() {
    for (ReferenceLog reference : cluster.getReferences()) {
      CompletableFuture<Void> read = new SimulatedReader(cluster, reference).readWholeLog();
      cluster.runUntil("the partition is read", read::isDone);
    }
  }

  private void checkCluster() {
    FinalChecks.waitUntilFleetIsStable(cluster);
    cluster.runUntil("the overflow volumes are deleted", () -> !hasOverflowVolume());
    FinalChecks.checkCluster(cluster, new Workload(cluster, 5, 2_000));
  }

  private List<Wal> listOverflowWals() {
    return cluster.getState().getFleet().getWals().stream()
        .filter(wal -> wal.capacityBytes() > getOrdinaryBytes())
        .toList();
  }

  private boolean hasOverflowVolume() {
    return cluster.getState().getFleet().getVolumes().stream()
        .mapToLong(Volume::capacityBytes)
        .anyMatch(sizeBytes -> sizeBytes > getOrdinaryBytes());
  }

  private long getOrdinaryBytes() {
    return cluster.getSettings().getValue(SupervisorSettings.WAL_CAPACITY_BYTES);
  }
}
