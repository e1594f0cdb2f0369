package io.tidelog.simulation;

import static io.tidelog.simulation.ClusterConfiguration.drawValue;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.Unpooled;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.log.LogEvent;
import io.tidelog.log.PeerRequest;
import io.tidelog.log.PeerResponse;
import io.tidelog.log.TailKey;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.ProducerDescription;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.wal.Frames;
import io.tidelog.wal.Ring;
import io.tidelog.wal.WalLayout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Broker 1 recovers a WAL of broker 0 that violates an invariant, and keeps its own partition. */
class WalContainmentTest {
  private static final int CASE_COUNT = Integer.getInteger("fuzz.cases", 2_000);
  private static final int RECOVERER_ID = 1;

  @Test
  void closesOnlyTheWalWhenALaterViewNamesATailThatItLacks() {
    Scenario scenario = createScenario();
    SimulatedCluster cluster = scenario.cluster;
    ReferenceLog ownReference = cluster.getReferences().getLast();
    scenario.produceBytes(scenario.createProducer(100), 10_000, 1_000);
    long walEpoch = scenario.getPartition().walEpoch();
    cluster.getBroker(0).killProcess(false);
    scenario.runUntil(() -> scenario.isServedBy(RECOVERER_ID));

    SimulatedBroker recoverer = cluster.getBroker(RECOVERER_ID);
    ClusterView view = recoverer.getView();
    Partition partition = scenario.getPartition();
    List<Tail> tails = new ArrayList<>(partition.tails());
    tails.addFirst(new Tail(partition.leaderEpoch() + 1, walEpoch, 0, 1));
    var inconsistent =
        new Partition(
            partition.partitionId(), partition.leaderEpoch(), partition.walEpoch(), null, 0, tails);
    cluster.getTrace().tolerateErrors("has no state for Tail");
    recoverer.applyUpdate(
        new ClusterUpdate(
            view.version(),
            false,
            view.clusterId(),
            null,
            null,
            List.of(),
            List.of(),
            List.of(inconsistent),
            null,
            List.of(),
            List.of()));

    assertEquals(1, recoverer.getLog().getEventCount(LogEvent.WAL_CORRUPT));
    var read = new PeerRequest.ReadTail(walEpoch, new TailKey(partition.partitionId(), 0), 0, 1, 1);
    assertInstanceOf(PeerResponse.Refused.class, recoverer.getLog().handlePeerRequest(read).join());
    assertAcceptsAppends(scenario, ownReference);
  }

  @Test
  void repeatsARecoveryThatRanOutOfDirectMemory() {
    Scenario scenario = createScenario();
    SimulatedCluster cluster = scenario.cluster;
    SimulatedBroker recoverer = cluster.getBroker(RECOVERER_ID);
    scenario.produceBytes(scenario.createProducer(100), 10_000, 1_000);
    cluster.getTrace().tolerateErrors("Injected lack of direct memory");
    recoverer.failNextTransfer();
    cluster.getBroker(0).killProcess(false);

    scenario.runUntil(() -> scenario.isServedBy(RECOVERER_ID));
    assertEquals(1, recoverer.getLog().getEventCount(LogEvent.WAL_RECOVERED_AT_COMMITTED_END));
    assertEquals(0, recoverer.getLog().getEventCount(LogEvent.WAL_CORRUPT));
    assertAcceptsAppends(scenario, scenario.getReference());
  }

  @Test
  void leavesAWalWhoseOwnFlushFindsACorruptFrame() {
    var scenario =
        new Scenario(
            2, 1, 512 << 10, Map.of("cache.hot.bytes", "65536", "wal.follower.memory.bytes", "0"));
    SimulatedCluster cluster = scenario.cluster;
    cluster.getObjects().setUnavailable(true);
    scenario.produceBytes(scenario.createProducer(100), 200_000, 10_000);
    cluster.getScheduler().runFor(1_000);
    Wal wal = cluster.getBroker(0).getView().wals().get(scenario.getPartition().walEpoch());
    cluster.getTrace().tolerateErrors("CorruptWalException|A flush has found a corrupt frame");
    cluster.getVolumes().getStorage().getBlocks(wal.volumeId()).values().stream()
        .map(StoredFrame::new)
        .filter(frame -> frame.getChecksumSeed() == WalLayout.of(wal).dataRing().checksumSeed())
        .forEach(frame -> frame.block()[Frames.HEADER_SIZE_BYTES] ^= 1);
    cluster.getObjects().setUnavailable(false);

    scenario.runUntil(() -> scenario.getPartition().walEpoch() != wal.walEpoch());
    assertAcceptsAppends(scenario, scenario.getReference());
  }

  @Test
  void refusesAHandoffWhoseStateIsInvalid() {
    Scenario scenario = createScenario();
    SimulatedBroker target = scenario.cluster.getBroker(0);
    var state =
        new PeerRequest.TransferredState(
            new TailKey(scenario.cluster.getReferences().getLast().getPartitionId(), 1),
            new byte[] {1});
    var request =
        new PeerRequest.TransferStates(
            scenario.getPartition().walEpoch(), target.getView().version(), List.of(state));

    assertInstanceOf(PeerResponse.Refused.class, target.getLog().handlePeerRequest(request).join());
    assertEquals(1, target.getLog().getEventCount(LogEvent.WAL_CORRUPT));
    assertAcceptsAppends(scenario, scenario.getReference());
  }

  /** No reference log checks the damaged partitions, so that wrong content ends no case early. */
  @Test
  @Timeout(value = 30, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void keepsRunningWhateverTheStateRingContains() {
    long reportedCount =
        IntStream.range(0, CASE_COUNT)
            .parallel()
            .filter(WalContainmentTest::isCorruptionReported)
            .count();
    System.out.println("caseCount=" + CASE_COUNT + ", reportedCount=" + reportedCount);
    assertTrue(reportedCount > 0);
  }

  private static boolean isCorruptionReported(int seed) {
    try {
      SimulatedBroker recoverer = recoverDamagedWal(new SplittableRandom(seed));
      return recoverer.getLog().getEventCount(LogEvent.WAL_CORRUPT) > 0;
    } catch (RuntimeException | Violation e) {
      throw new AssertionError("seed=" + seed, e);
    }
  }

  /** The last reference is the partition that broker 1 owns. Nothing is uploaded. */
  private static Scenario createScenario() {
    // A follower would have read the state before the damage.
    var scenario = new Scenario(2, 1, 512 << 10, Map.of("wal.follower.memory.bytes", "0"));
    SimulatedCluster cluster = scenario.cluster;
    cluster.getObjects().setUnavailable(true);
    cluster
        .getScheduler()
        .awaitResult(cluster.createTopic(Topic.CONSUMER_OFFSETS, 1, Map.of(), List.of(0)));
    cluster
        .getScheduler()
        .awaitResult(cluster.createTopic("own", 1, Map.of(), List.of(RECOVERER_ID)));
    scenario.runUntil(scenario::isEveryPartitionServed);
    return scenario;
  }

  private static SimulatedBroker recoverDamagedWal(RandomGenerator random) {
    Scenario scenario = createScenario();
    SimulatedCluster cluster = scenario.cluster;
    var workload = new Workload(cluster, 5, 3_000);
    cluster.getScheduler().runFor(random.nextInt(300, 600));
    workload.finishProducers();
    cluster.getScheduler().runFor(1_500);
    Wal wal = cluster.getBroker(0).getView().wals().get(scenario.getPartition().walEpoch());
    cluster.getBroker(0).killProcess(false);
    damageStateFrame(cluster, wal, random);

    List<ReferenceLog> damagedReferences = List.copyOf(cluster.getReferences().subList(0, 2));
    cluster.getReferences().removeAll(damagedReferences);
    cluster.getTrace().tolerateCorruption();
    // The decoders of a snapshot leave their range checks to the JDK.
    cluster
        .getTrace()
        .tolerateErrors(
            "^Cannot recover walEpoch="
                + wal.walEpoch()
                + " .*(BufferUnderflow|IndexOutOfBounds|NoSuchElement|IllegalArgument)Exception");
    cluster.getObjects().setUnavailable(false);
    SimulatedBroker recoverer = cluster.getBroker(RECOVERER_ID);
    for (int round = 0; round < 4; round++) {
      cluster.getScheduler().runFor(1_000);
      damagedReferences.forEach(reference -> startRequests(recoverer, reference, random));
    }
    assertAcceptsAppends(scenario, cluster.getReferences().getLast());
    return recoverer;
  }

  /** Changes a few bytes of one of the newest frames, which has the snapshots or follows them. */
  private static void damageStateFrame(SimulatedCluster cluster, Wal wal, RandomGenerator random) {
    Ring ring = WalLayout.of(wal).stateRing();
    List<StoredFrame> frames =
        cluster.getVolumes().getStorage().getBlocks(wal.volumeId()).values().stream()
            .map(StoredFrame::new)
            .filter(frame -> frame.getChecksumSeed() == ring.checksumSeed())
            .filter(frame -> frame.getUsedBytes() < BlockVolume.BLOCK_SIZE_BYTES)
            .sorted(Comparator.comparingLong(StoredFrame::getPosition).reversed())
            .limit(3)
            .toList();
    StoredFrame frame = frames.get(random.nextInt(frames.size()));
    for (int count = random.nextInt(1, 3); count > 0; count--) {
      // A snapshot starts with the tail's offsets in each segment.
      int endIndex = Math.min(frame.getUsedBytes(), drawValue(random, 128, Integer.MAX_VALUE));
      int index = random.nextInt(Frames.HEADER_SIZE_BYTES, endIndex);
      frame.block()[index] = drawValue(random, 0, 1, 2, 126, random.nextInt()).byteValue();
    }
    frame.updateChecksum();
  }

  private static void startRequests(
      SimulatedBroker broker, ReferenceLog reference, RandomGenerator random) {
    LeaderPartition partition = broker.findActivePartition(reference.getPartitionId());
    if (partition != null && partition.getHighWatermark() > 0) {
      long endOffset = partition.getHighWatermark();
      var _ = partition.readCold(random.nextLong(endOffset), endOffset, 1 << 20);
      var _ = partition.findMaxTimestamp();
      for (ProducerDescription producer : partition.describeProducers()) {
        if (producer.producerId() < 0 || producer.producerEpoch() < 0) {
          continue; // Kafka's builder has no such marker.
        }
        MemoryRecords marker =
            MemoryRecords.withEndTransactionMarker(
                producer.producerId(),
                producer.producerEpoch(),
                new EndTransactionMarker(ControlRecordType.ABORT, 0));
        partition.appendBatch(
            Unpooled.wrappedBuffer(marker.buffer()), 0, marker.sizeInBytes(), new AppendResult());
      }
    }
  }

  private static void assertAcceptsAppends(Scenario scenario, ReferenceLog reference) {
    long endOffset = reference.getEndOffset();
    var producer =
        new SimulatedProducer(scenario.cluster, reference, SimulatedProducer.Mode.IDEMPOTENT, 200);
    scenario.produceBytes(producer, 100, 100);
    assertTrue(reference.getEndOffset() > endOffset);
  }
}
