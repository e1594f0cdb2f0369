package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.log.LogEvent;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.wal.Frames;
import io.tidelog.wal.WalLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Damages the volume of a dead broker before its takeover. The recoverer must keep running, and
 * either serve exactly the acknowledged records or report the corruption.
 *
 * <p>A commit is acknowledged after one write. Until a later write records its confirmation, damage
 * to it leaves the same bytes as a torn write, so recovery may then end exactly at that frame.
 * After an idle period, none may exist.
 */
class WalRecoveryFuzzTest {
  enum Damage {
    INVERTED_BIT,
    ZEROED_BLOCK,
    RANDOM_BLOCK,
    MISDIRECTED_BLOCK,
    /** Reaches the parsers behind the checksum. Wrong content cannot be detected then. */
    VALID_CHECKSUM
  }

  private enum Outcome {
    RECOVERED,
    REPORTED_CORRUPT,
    ENDED_AT_DAMAGE,
    WRONG_CONTENT
  }

  private static final int CASE_COUNT = Integer.getInteger("fuzz.cases", 250);

  @ParameterizedTest
  @EnumSource
  @Timeout(value = 30, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void recoversEverythingOrReportsTheCorruption(Damage damage) {
    Map<Outcome, Integer> counts = new EnumMap<>(Outcome.class);
    for (int seed = 0; seed < CASE_COUNT; seed++) {
      Outcome outcome;
      try {
        outcome = runCase(damage, new SplittableRandom(seed));
      } catch (RuntimeException | Violation e) {
        if (damage != Damage.VALID_CHECKSUM
            || !(e instanceof Violation)
            || e.getMessage().startsWith("[no unexpected error]")) {
          throw new AssertionError("damage=" + damage + ", seed=" + seed, e);
        }
        outcome = Outcome.WRONG_CONTENT;
      }
      counts.merge(outcome, 1, Integer::sum);
    }
    System.out.println(damage + " " + counts);
    assertTrue(
        counts.containsKey(Outcome.RECOVERED) && counts.containsKey(Outcome.REPORTED_CORRUPT),
        counts::toString);
  }

  private static Outcome runCase(Damage damage, RandomGenerator random) {
    var scenario =
        new Scenario(
            2, 2, 512 << 10, Map.of("flush.interval.ms", random.nextBoolean() ? "200" : "60000"));
    SimulatedCluster cluster = scenario.cluster;
    Wal wal = cluster.getBroker(0).getView().wals().get(scenario.getPartition().walEpoch());
    fillWal(scenario, random);
    // An idle broker rotates its snapshots too, and then writes no further state frame.
    boolean busy = random.nextBoolean();
    cluster.getScheduler().runFor(busy ? 0 : 1_500);
    cluster.getBroker(0).killProcess(true);
    cluster.getScheduler().runFor(10);
    Map<Long, byte[]> blocks = cluster.getVolumes().getStorage().getBlocks(wal.volumeId());
    var unrecordedBlocks = findUnrecordedBlocks(blocks, WalLayout.of(wal));
    assertTrue(busy || unrecordedBlocks.isEmpty());
    Long tornPosition = unrecordedBlocks.get(damageBlock(blocks, damage, random));
    if (tornPosition != null && damage != Damage.VALID_CHECKSUM) {
      scenario.runUntilApplied(BrokerCommand.CommitWalEnd.class);
      // Damage to the frame's padding has no effect, and then every record must be served.
      if (cluster.getState().getFleet().findWal(wal.walEpoch()).endPosition() == tornPosition) {
        return Outcome.ENDED_AT_DAMAGE;
      }
    }

    cluster.getTrace().tolerateCorruption();
    cluster.getObjects().setUnavailable(false);
    CompletableFuture<Void> reads =
        CompletableFuture.allOf(
            cluster.getReferences().stream()
                .map(reference -> new SimulatedReader(cluster, reference).readWholeLog())
                .toArray(CompletableFuture<?>[]::new));
    cluster.getScheduler().runFor(15_000);
    if (reads.isDone() && scenario.isEveryPartitionServed()) {
      return Outcome.RECOVERED;
    }
    Violation.checkInvariant(
        cluster.getBroker(1).getLog().getEventCount(LogEvent.WAL_CORRUPT) > 0,
        "progress",
        "The log is unreadable, and no corruption was reported");
    return Outcome.REPORTED_CORRUPT;
  }

  /** Leaves a backlog, and often a wrapped ring or the snapshot of a received partition. */
  private static void fillWal(Scenario scenario, RandomGenerator random) {
    SimulatedCluster cluster = scenario.cluster;
    cluster
        .getScheduler()
        .awaitResult(cluster.createTopic(Topic.CONSUMER_OFFSETS, 1, Map.of(), List.of(1)));
    var workload = new Workload(cluster, 10, 3_000);
    cluster.getScheduler().runFor(random.nextInt(2_000));
    cluster.getObjects().setUnavailable(true);
    cluster.submitCommand(
        new TopicCommand.ReassignPartitions(
            Map.of(cluster.getReferences().getLast().getPartitionId(), random.nextInt(2))));
    cluster.getScheduler().runFor(random.nextInt(20, 300));
    workload.stopLoad();
  }

  /**
   * Returns the blocks of the data frames that no frame or marker states to be confirmed, each with
   * its frame's position.
   */
  private static IdentityHashMap<byte[], Long> findUnrecordedBlocks(
      Map<Long, byte[]> blocks, WalLayout layout) {
    Map<Long, StoredFrame> dataFrames = new TreeMap<>();
    long recordedPosition = 0;
    for (Map.Entry<Long, byte[]> block : blocks.entrySet()) {
      var frame = new StoredFrame(block.getValue());
      if (frame.getChecksumSeed() == layout.dataRing().checksumSeed()) {
        dataFrames.put(block.getKey(), frame);
        recordedPosition = Math.max(recordedPosition, frame.getConfirmedPosition());
      } else if (frame.getChecksumSeed() == layout.markers().checksumSeed()) {
        recordedPosition =
            Math.max(
                recordedPosition, ByteBuffer.wrap(frame.block()).getLong(Frames.HEADER_SIZE_BYTES));
      }
    }
    var unrecordedBlocks = new IdentityHashMap<byte[], Long>();
    for (Map.Entry<Long, StoredFrame> frame : dataFrames.entrySet()) {
      if (frame.getValue().getPosition() >= recordedPosition) {
        for (int offset = 0;
            offset < frame.getValue().getFrameSizeBytes();
            offset += BlockVolume.BLOCK_SIZE_BYTES) {
          unrecordedBlocks.put(blocks.get(frame.getKey() + offset), frame.getValue().getPosition());
        }
      }
    }
    return unrecordedBlocks;
  }

  private static byte[] damageBlock(
      Map<Long, byte[]> blocks, Damage damage, RandomGenerator random) {
    List<byte[]> all = List.copyOf(blocks.values());
    // The markers and the state ring come first, and recovery reads much more of them.
    byte[] block = all.get(random.nextInt(random.nextBoolean() ? all.size() : 1 + all.size() / 4));
    var frame = new StoredFrame(block);
    int usedBytes = frame.getUsedBytes();
    switch (damage) {
      case INVERTED_BIT -> block[random.nextInt(usedBytes)] ^= (byte) (1 << random.nextInt(8));
      case ZEROED_BLOCK -> Arrays.fill(block, (byte) 0);
      case RANDOM_BLOCK -> random.nextBytes(block);
      case MISDIRECTED_BLOCK ->
          System.arraycopy(all.get(random.nextInt(all.size())), 0, block, 0, block.length);
      case VALID_CHECKSUM -> {
        for (int count = random.nextInt(1, 4); count > 0; count--) {
          ByteBuffer.wrap(block)
              .putInt(
                  random.nextInt(Math.min(usedBytes, random.nextBoolean() ? 160 : usedBytes) - 3),
                  ClusterConfiguration.drawValue(
                      random, 0, -1, -4, -20, Integer.MAX_VALUE, random.nextInt()));
        }
        frame.updateChecksum();
      }
    }
    return block;
  }
}
