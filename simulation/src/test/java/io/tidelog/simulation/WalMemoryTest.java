package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.log.LogEvent;
import io.tidelog.log.PeerRequest;
import io.tidelog.log.PeerResponse;
import io.tidelog.log.TailKey;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.protocol.BrokerCommand;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The memory of broker 0 during an outage of the object store. */
class WalMemoryTest {
  private static final int SEGMENT_BYTES = 64 << 10;
  private static final int HOT_CACHE_BYTES = 8 * SEGMENT_BYTES;
  private static final int UPLOAD_BUDGET_BYTES = HOT_CACHE_BYTES / 2;

  private final Scenario scenario =
      new Scenario(
          1, 1, 32 * SEGMENT_BYTES, Map.of("cache.hot.bytes", Integer.toString(HOT_CACHE_BYTES)));
  private final SimulatedCluster cluster = scenario.cluster;
  private final SimulatedProducer producer = scenario.createProducer(100);

  WalMemoryTest() {
    cluster.getObjects().setUnavailable(true);
  }

  @Test
  void cachesNoMoreSpanningBatchesThanTheReadersBudgetHolds() {
    scenario.produceBytes(producer, 8 * 100_000, 100_000);
    cluster.getScheduler().runFor(5_000);
    Tail tail = scenario.getPartition().tails().getFirst();
    awaitBatches(readTail(tail, awaitBatches(readTail(tail, 0)).nextOffset()));

    long loadCount = getLoadCount();
    awaitBatches(readTail(tail, 0));
    assertEquals(loadCount + 1, getLoadCount());
    awaitBatches(readTail(tail, 0));
    assertEquals(loadCount + 1, getLoadCount());
    checkClusterAfterOutage();
  }

  @Test
  void loadsNoMoreForTheFlushesOfAllRecoveredWalsThanOneBudget() {
    recoverWals(6);
    cluster.getScheduler().runFor(10_000);

    assertEquals(7, cluster.getBroker(0).getLog().getStatistics().heldWalCount());
    assertEquals(UPLOAD_BUDGET_BYTES / SEGMENT_BYTES, getLoadCount());
    for (Tail tail : scenario.getPartition().tails().subList(0, 6)) {
      awaitBatches(readTail(tail, tail.startOffset()));
    }
    checkClusterAfterOutage();
  }

  @Test
  void readsOtherWalsWhileAReadThatHoldsTheBudgetHangs() {
    for (int round = 0; round < 2; round++) {
      scenario.produceBytes(producer, 100_000, 100_000);
      recoverWals(1);
    }
    cluster.getScheduler().runFor(5_000);
    List<Tail> tails = scenario.getPartition().tails();
    cluster.getBroker(0).delayNextWorkerTask(20_000);
    CompletableFuture<PeerResponse> hanging = readTail(tails.get(0), 0);

    awaitBatches(readTail(tails.get(1), tails.get(1).startOffset()));
    assertTrue(hanging.isCompletedExceptionally());
    checkClusterAfterOutage();
  }

  @Test
  void keepsTheHotCachesOfAllRetiredWalsWithinOneLimit() {
    for (int round = 0; round < 12; round++) {
      scenario.produceBytes(producer, HOT_CACHE_BYTES, 20_000);
      retireWal();
    }

    long sizeBytes = cluster.getBroker(0).getFailures().getAllocatedBytes();
    assertTrue(sizeBytes <= 2 * HOT_CACHE_BYTES, "sizeBytes=" + sizeBytes);
    checkClusterAfterOutage();
  }

  @Test
  void limitsTheHotSegmentsThatTheFlushesOfRetiredWalsRetain() {
    for (int round = 0; round < 12; round++) {
      scenario.produceBytes(producer, 100_000, 20_000);
      retireWal();
    }

    long sizeBytes = cluster.getBroker(0).getFailures().getAllocatedBytes();
    assertTrue(sizeBytes <= 2 * HOT_CACHE_BYTES, "sizeBytes=" + sizeBytes);
    checkClusterAfterOutage();
  }

  private void retireWal() {
    long walEpoch = scenario.getPartition().walEpoch();
    cluster.submitCommand(new BrokerCommand.RetireWal(walEpoch, true));
    scenario.runUntil(
        () -> scenario.getPartition().walEpoch() != walEpoch && scenario.isServedBy(0));
  }

  private void recoverWals(int walCount) {
    for (int round = 0; round < walCount; round++) {
      scenario.produceBytes(producer, 4 * SEGMENT_BYTES, 20_000);
      cluster.getBroker(0).killProcess(false);
      cluster.restartBroker(0);
      scenario.runUntil(() -> scenario.isServedBy(0));
    }
  }

  private long getLoadCount() {
    return cluster.getBroker(0).getLog().getEventCount(LogEvent.SEGMENT_LOADED);
  }

  private CompletableFuture<PeerResponse> readTail(Tail tail, long offset) {
    var key = new TailKey(scenario.getPartition().partitionId(), tail.leaderEpoch());
    return cluster
        .getBroker(0)
        .getLog()
        .handlePeerRequest(
            new PeerRequest.ReadTail(
                tail.walEpoch(),
                key,
                offset,
                Math.min(tail.endOffset(), scenario.getReference().getEndOffset()),
                1));
  }

  private PeerResponse.TailBatches awaitBatches(CompletableFuture<PeerResponse> response) {
    return assertInstanceOf(
        PeerResponse.TailBatches.class, cluster.getScheduler().awaitResult(response));
  }

  private void checkClusterAfterOutage() {
    cluster.getObjects().setUnavailable(false);
    FinalChecks.checkCluster(cluster, new Workload(cluster, 5, 2_000));
  }
}
