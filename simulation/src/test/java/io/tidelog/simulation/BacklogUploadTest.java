package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.log.BrokerLog;
import io.tidelog.log.LogEvent;
import io.tidelog.metadata.model.Wal;
import java.util.Map;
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

  @Test
  void keepsARecovererThatUploadsForMinutes() {
    var scenario = new Scenario(3, 1, 4 << 20, Map.of("cache.hot.bytes", "262144"));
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
}
