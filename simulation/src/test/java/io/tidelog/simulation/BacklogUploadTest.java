package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.ExpectedFailure;
import io.tidelog.log.BrokerLog;
import io.tidelog.log.LogEvent;
import io.tidelog.log.PeerRequest;
import io.tidelog.log.TailKey;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Wal;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Uploads of segments that have left the hot cache. */
class BacklogUploadTest {
  private static final int HOT_CACHE_BYTES = 1 << 20;

  /** A flush within the shared budget has a quarter of the cache, and is slower than the writer. */
  @Test
  void catchesUpWithAWriterThatFillsAThirdOfTheCacheDuringEachPut() {
    var scenario =
        new Scenario(1, 1, 4 << 20, Map.of("cache.hot.bytes", Integer.toString(HOT_CACHE_BYTES)));
    SimulatedCluster cluster = scenario.cluster;
    BrokerLog log = cluster.getBroker(0).getLog();
    SimulatedProducer producer = scenario.createProducer(1_000_000);
    cluster.getObjects().setLatencyMs(1_000, 1_000);

    long loadCount = 0;
    for (int step = 0; step < 600; step++) {
      cluster.getObjects().setUnavailable(step < 20);
      producer.produceBatch(HOT_CACHE_BYTES / 32 - 4096);
      cluster.getScheduler().runFor(100);
      assertTrue(log.getStatistics().chargedBytes() <= HOT_CACHE_BYTES * 3 / 2);
      loadCount = step == 500 ? log.getEventCount(LogEvent.SEGMENT_LOADED) : loadCount;
    }

    assertTrue(loadCount > 0);
    assertEquals(0, log.getEventCount(LogEvent.WAL_FULL));
    assertTrue(log.getStatistics().unuploadedBytes() <= HOT_CACHE_BYTES);
    FinalChecks.checkCluster(cluster, new Workload(cluster, 5, 2_000));
  }

  /** A WAL has one flush at a time, of at most half of the cache. */
  @Test
  @ExpectedFailure(bug = "uploads-1")
  void catchesUpWithAWriterThatFillsOverHalfOfTheCacheDuringEachPut() {
    var scenario =
        new Scenario(1, 1, 8 << 20, Map.of("cache.hot.bytes", Integer.toString(HOT_CACHE_BYTES)));
    SimulatedCluster cluster = scenario.cluster;
    SimulatedProducer producer = scenario.createProducer(1_000_000);
    cluster.getObjects().setLatencyMs(1_000, 1_000);

    for (int step = 0; step < 600; step++) {
      cluster.getObjects().setUnavailable(step < 20);
      producer.produceBatch(HOT_CACHE_BYTES * 11 / 200);
      cluster.getScheduler().runFor(100);
    }

    long backlogBytes = cluster.getBroker(0).getLog().getStatistics().unuploadedBytes();
    assertTrue(backlogBytes <= HOT_CACHE_BYTES, "backlogBytes=" + backlogBytes);
  }

  /** Loads that take turns would each take the volume's latency. */
  @Test
  void loadsABacklogBesideTheSegmentsOfALaggingConsumer() {
    var scenario =
        new Scenario(
            1,
            1,
            16 << 20,
            Map.of(
                "cache.hot.bytes",
                "2097152",
                "volume.latency.us",
                "400000",
                "wal.stall.timeout.ms",
                "10000",
                "wal.overflow.factor",
                "0"));
    SimulatedCluster cluster = scenario.cluster;
    BrokerLog log = cluster.getBroker(0).getLog();
    cluster.getObjects().setUnavailable(true);
    scenario.produceBytes(scenario.createProducer(1_000_000), 10 << 20, 120_000);
    cluster.getObjects().setUnavailable(false);
    scenario.runUntil(() -> log.getEventCount(LogEvent.FLUSH_COMMITTED) >= 2);
    long initialLoadCount = log.getEventCount(LogEvent.SEGMENT_LOADED);

    CompletableFuture<?> read = readRandomBatch(scenario);
    for (int elapsedMs = 0; elapsedMs < 16_000; elapsedMs += 5) {
      read = read.isDone() ? readRandomBatch(scenario) : read;
      cluster.getScheduler().runFor(5);
    }

    long loadCount = log.getEventCount(LogEvent.SEGMENT_LOADED) - initialLoadCount;
    assertTrue(loadCount >= 16_000 / 400 * 115 / 100, "loadCount=" + loadCount);
  }

  @Test
  void keepsARecovererThatUploadsForMinutes() {
    var scenario =
        new Scenario(
            3, 1, 16 << 20, Map.of("cache.hot.bytes", "262144", "wal.overflow.factor", "0"));
    SimulatedCluster cluster = scenario.cluster;
    cluster.getObjects().setUnavailable(true);
    scenario.produceBytes(scenario.createProducer(1_000_000), 6 << 20, 30_000);
    long walEpoch = scenario.getOwningWal().walEpoch();
    cluster.getBroker(0).killProcess(false);
    scenario.runUntil(scenario::isEveryPartitionServed);
    Wal recovered = cluster.getState().getFleet().findWal(walEpoch);

    cluster.getObjects().setUnavailable(false);
    cluster.getObjects().setLatencyMs(40_000, 40_000);
    cluster.getScheduler().runFor(130_000);

    assertEquals(recovered, cluster.getState().getFleet().findWal(walEpoch));
  }

  private static CompletableFuture<?> readRandomBatch(Scenario scenario) {
    Tail tail = scenario.getPartition().tails().getFirst();
    long endOffset = scenario.getReference().getEndOffset();
    long offset = scenario.cluster.getRandom().nextLong(tail.startOffset(), endOffset);
    var key = new TailKey(scenario.getPartition().partitionId(), tail.leaderEpoch());
    return scenario
        .cluster
        .getBroker(0)
        .getLog()
        .handlePeerRequest(new PeerRequest.ReadTail(tail.walEpoch(), key, offset, endOffset, 1));
  }
}
