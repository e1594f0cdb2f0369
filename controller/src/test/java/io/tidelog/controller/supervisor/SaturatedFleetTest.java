package io.tidelog.controller.supervisor;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.service.FakeVolumeService;
import io.tidelog.common.ExpectedFailure;
import io.tidelog.metadata.model.Wal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Slow WALs in a fleet whose links saturate near a broker's share. Durations are simulated time.
 */
class SaturatedFleetTest {
  private static final int BROKER_COUNT = 30;
  private static final int SHARE_COUNT = 100;
  private static final double LINK_CAPACITY = 1.5;
  private static final double SLOW_LINK_CAPACITY = 0.6;

  private final SimulatedFleet fleet =
      new SimulatedFleet(
          1, BROKER_COUNT, Map.of(FakeVolumeService.NODE_COUNT_KEY, "9", "wal.replicas", "1"));
  private final Set<Integer> slowBrokerIds = new HashSet<>();

  SaturatedFleetTest() {
    WalRedundancyTest.finishUpgrade(fleet);
    fleet.createTopic(SHARE_COUNT * BROKER_COUNT);
    fleet.bytesPerSecondByPartitionId = _ -> 100_000;
    fleet.scheduler.runFor(20_000);
  }

  @ParameterizedTest
  @CsvSource({"3, 2000", "9, 400"})
  void boundsTheMovesAndTheLoadOfOthersWhileTheSlowMachinesChange(int slowCount, int latencyMs) {
    fleet.writeLatencyMsByWal = wal -> isSaturated(wal.holderBrokerId()) ? latencyMs : 5;
    int periodCount = 3;
    int maxPartitionCount = 0;
    long saturatedSeconds = 0;
    for (int period = 0; period < periodCount; period++) {
      slowBrokerIds.clear();
      fleet.random.ints(0, BROKER_COUNT).distinct().limit(slowCount).forEach(slowBrokerIds::add);
      for (int second = 0; second < 120; second++) {
        fleet.scheduler.runFor(1_000);
        maxPartitionCount =
            Math.max(
                maxPartitionCount,
                IntStream.range(0, BROKER_COUNT).map(fleet::getPartitionCount).max().orElseThrow());
        saturatedSeconds += IntStream.range(0, BROKER_COUNT).filter(this::isSaturated).count();
      }
    }

    String result =
        "moveCount=%d, maxPartitionCount=%d, saturatedSeconds=%d"
            .formatted(fleet.committedMoveCount, maxPartitionCount, saturatedSeconds);
    int episodeCount = periodCount * slowCount;
    assertTrue(fleet.committedMoveCount < 3L * SHARE_COUNT * episodeCount, result);
    assertTrue(maxPartitionCount <= 1.25 * SHARE_COUNT, result);
    assertTrue(saturatedSeconds < 10L * episodeCount, result);
  }

  @ParameterizedTest
  @CsvSource({"10, 100", "20, 50", "35, 13", "50, 4"})
  void limitsTheLoadOfAMachineByItsStealTimeBeforeItsLatencyRises(
      int stealPercent, int expectedPercent) {
    long walEpoch = fleet.getWal(7).walEpoch();
    fleet.getBroker(7).stealPercent = stealPercent;

    fleet.scheduler.runFor(12_000);

    assertEquals(expectedPercent, fleet.getPartitionCount(7), 8);
    long moveCount = fleet.committedMoveCount;
    fleet.scheduler.runFor(120_000);
    assertEquals(moveCount, fleet.committedMoveCount, "No refill while the steal time lasts");
    assertEquals(walEpoch, fleet.getWal(7).walEpoch());
    fleet.getBroker(7).stealPercent = 0;
    fleet.scheduler.runFor(200_000);
    assertNull(fleet.getDegradation(7));
  }

  @Test
  void movesNothingForOnePauseOrForTheStealTimeOfAllMachines() {
    fleet.getBroker(7).stealPercent = 100;
    fleet.scheduler.runFor(900);
    fleet.getBroker(7).stealPercent = 0;
    fleet.scheduler.runFor(20_000);
    fleet.getRunningBrokers().forEach(broker -> broker.stealPercent = 40);
    fleet.scheduler.runFor(60_000);

    assertEquals(0, fleet.committedMoveCount);
  }

  @Test
  void boundsTheLoadOfOthersWhileManyMachinesHaveStealTime() {
    IntStream.range(0, 13).forEach(id -> fleet.getBroker(id).stealPercent = 50);

    fleet.scheduler.runFor(60_000);

    IntStream.range(0, BROKER_COUNT)
        .forEach(id -> assertTrue(fleet.getPartitionCount(id) <= 1.35 * SHARE_COUNT));
  }

  /** The capacities are those of virtual machines with such steal times, in shares. */
  @Test
  @ExpectedFailure(bug = "machines-7")
  void relievesEveryCongestedBrokerWhileHalfOfTheMachinesAreSlow() {
    double[] capacities = {1.9, 1.2, 0.8, 0.55, 0.3};
    int[] classCounts = {15, 6, 4, 3, 2};
    List<Integer> classes = new ArrayList<>();
    IntStream.range(0, classCounts.length)
        .forEach(index -> classes.addAll(Collections.nCopies(classCounts[index], index)));
    IntPredicate isSaturated =
        id -> fleet.getPartitionCount(id) > capacities[classes.get(id)] * SHARE_COUNT;
    fleet.writeLatencyMsByWal = wal -> isSaturated.test(wal.holderBrokerId()) ? 900 : 5;
    var saturatedSeconds = new int[BROKER_COUNT];
    int maxSaturatedSeconds = 0;
    for (int second = 0; second < 360; second++) {
      if (second % 10 == 0) {
        Collections.swap(
            classes, fleet.random.nextInt(BROKER_COUNT), fleet.random.nextInt(BROKER_COUNT));
      }
      IntStream.range(0, BROKER_COUNT)
          .forEach(id -> fleet.getBroker(id).stealPercent = 5 + 10 * classes.get(id));
      fleet.scheduler.runFor(1_000);
      Arrays.setAll(saturatedSeconds, id -> isSaturated.test(id) ? saturatedSeconds[id] + 1 : 0);
      maxSaturatedSeconds =
          Math.max(maxSaturatedSeconds, Arrays.stream(saturatedSeconds).max().orElseThrow());
    }

    assertTrue(
        maxSaturatedSeconds <= 3,
        "maxSaturatedSeconds=%d, moveCount=%d"
            .formatted(maxSaturatedSeconds, fleet.committedMoveCount));
  }

  @Test
  void keepsTheLoadOfASlowVolumeOnItsBroker() {
    fleet.commitDelayMs = 150;
    long slowWalEpoch = fleet.getWal(7).walEpoch();
    fleet.writeLatencyMsByWal = wal -> wal.walEpoch() == slowWalEpoch ? 400 : 5;

    fleet.runUntil(() -> fleet.committedMoveCount > 0);

    assertEquals(SHARE_COUNT, fleet.committedMoveCount, "The first commit has all partitions");
    assertEquals(SHARE_COUNT, fleet.getPartitionCount(7));
    fleet.scheduler.runFor(60_000);
    assertNull(fleet.getDegradation(7));
    assertEquals(SHARE_COUNT, fleet.committedMoveCount);
  }

  @Test
  void replacesTheWalsOfASlowServiceAmongSlowBrokersWithoutSheddingTheirLoad() {
    String serviceId = fleet.getServiceId(fleet.getWal(7).volumeId());
    List<Integer> writerIds = listWals(serviceId).stream().map(Wal::holderBrokerId).toList();
    IntStream.range(0, BROKER_COUNT)
        .filter(id -> !writerIds.contains(id))
        .limit(4)
        .forEach(id -> fleet.getBroker(id).congestionMs = 400);
    fleet.scheduler.runFor(2_000);
    fleet.writeLatencyMsByWal =
        wal -> fleet.getServiceId(wal.volumeId()).equals(serviceId) ? 400 : 5;

    fleet.runUntil(
        () -> {
          writerIds.forEach(id -> assertTrue(fleet.getPartitionCount(id) >= SHARE_COUNT / 2));
          return listWals(serviceId).isEmpty();
        });
  }

  @ParameterizedTest
  @CsvSource({"0, 1700", "6, 3500"})
  void retiresAStalledWal(int congestedCount, long maxDurationMs) {
    IntStream.range(0, congestedCount).forEach(id -> fleet.getBroker(id).congestionMs = 400);
    fleet.scheduler.runFor(3_000);
    long walEpoch = fleet.getWal(7).walEpoch();
    fleet.getBroker(7).volumeStalledWalEpoch = walEpoch;

    long durationMs = fleet.runUntil(() -> !fleet.state.getFleet().findWal(walEpoch).isWritable());

    assertTrue(durationMs <= maxDurationMs, "durationMs=" + durationMs);
  }

  private List<Wal> listWals(String serviceId) {
    return fleet.state.getFleet().getTargetWals().stream()
        .filter(wal -> fleet.getServiceId(wal.volumeId()).equals(serviceId))
        .toList();
  }

  private boolean isSaturated(int brokerId) {
    double capacity = slowBrokerIds.contains(brokerId) ? SLOW_LINK_CAPACITY : LINK_CAPACITY;
    return fleet.getPartitionCount(brokerId) > capacity * SHARE_COUNT;
  }
}
