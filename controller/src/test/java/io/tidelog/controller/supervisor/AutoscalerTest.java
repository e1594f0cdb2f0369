package io.tidelog.controller.supervisor;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.DynamicSettings;
import io.tidelog.metadata.protocol.TopicCommand;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AutoscalerTest {
  private static final int PARTITION_COUNT = 600;

  private final SimulatedFleet fleet =
      new SimulatedFleet(1, 3, Map.of("autoscale.max.brokers", "10"));

  @BeforeEach
  void createTopic() {
    fleet.createTopic(PARTITION_COUNT);
  }

  @Test
  void followsLoadUpAtOnceAndDownAfterDelay() {
    setTotalRate(140e6);
    fleet.runUntil(() -> fleet.provisionerCalls.contains(6));
    IntStream.range(3, 6).forEach(fleet::startBroker);
    fleet.scheduler.runFor(1000);
    fleet.provisionerCalls.clear();
    fleet.scheduler.runFor(120_000);
    assertEquals(List.of(), fleet.provisionerCalls);

    setTotalRate(10e6);
    assertTrue(fleet.runUntil(() -> !fleet.provisionerCalls.isEmpty()) >= 60_000);
    fleet.runUntil(() -> fleet.provisionerCalls.contains(3));
  }

  @Test
  void keepsTheDesiredCountOfAGrowingFleetAcrossAnElection() {
    var growing = new SimulatedFleet(1, 3, Map.of());
    growing.createTopic(30);
    growing.bytesPerSecondByPartitionId = _ -> 6e6;
    growing.runUntil(() -> growing.describeCluster().desiredBrokerCount() == 8);

    growing.replaceLeader();

    assertEquals(8, growing.describeCluster().desiredBrokerCount());
    growing.provisionerCalls.clear();
    growing.scheduler.runFor(30_000);
    assertEquals(List.of(8), growing.provisionerCalls.stream().distinct().toList());
  }

  @Test
  void publishesARiseOnlyOnceTheNextLeaderWouldKnowIt() {
    fleet.scheduler.runFor(5000);
    fleet.commitDelayMs = 20_000;
    setTotalRate(140e6);

    fleet.scheduler.runFor(15_000);

    assertEquals(3, fleet.describeCluster().desiredBrokerCount());
    fleet.commitDelayMs = 2;
    fleet.runUntil(() -> fleet.describeCluster().desiredBrokerCount() >= 6);
  }

  @Test
  void aStoredCountFallsOnceTheLoadHasFallen() {
    setTotalRate(140e6);
    fleet.runUntil(() -> fleet.describeCluster().desiredBrokerCount() >= 6);
    setTotalRate(10e6);
    fleet.replaceLeader();
    fleet.runUntil(() -> fleet.describeCluster().desiredBrokerCount() == 3);
    fleet.scheduler.runFor(2000);

    fleet.replaceLeader();

    assertEquals(3, fleet.describeCluster().desiredBrokerCount());
  }

  @Test
  void requestsBrokersAheadOfASteadyRise() {
    setTotalRate(70e6);
    fleet.scheduler.runFor(60_000);

    for (int second = 1; second <= 30; second++) {
      setTotalRate(70e6 * Math.pow(1.01, second));
      fleet.scheduler.runFor(1_000);
    }

    // The rate is 94 MB/s, and will be 140 MB/s after the lead time.
    assertEquals(6, fleet.describeCluster().desiredBrokerCount());
  }

  @Test
  void followsATriplingWithinSeconds() {
    setTotalRate(70e6);
    fleet.scheduler.runFor(60_000);

    for (int second = 1; second <= 10; second++) {
      setTotalRate(70e6 + 14e6 * second);
      fleet.scheduler.runFor(1_000);
    }
    fleet.scheduler.runFor(4_000);

    assertEquals(9, fleet.describeCluster().desiredBrokerCount());
  }

  @Test
  void keepsTheCountWhileARisePausesBriefly() {
    fleet.replaceLeader(Map.of("autoscale.down.delay.ms", "10000"));
    double rate = 300e6;
    setTotalRate(rate);
    fleet.scheduler.runFor(60_000);

    int previousCount = 0;
    for (int second = 0; second < 120; second++) {
      rate *= second % 30 < 23 ? 1.015 : 1;
      setTotalRate(rate);
      fleet.scheduler.runFor(1_000);
      int count = fleet.describeCluster().desiredBrokerCount();
      assertTrue(count >= previousCount, "second=" + second + ", count=" + count);
      previousCount = count;
    }
  }

  @Test
  void ignoresTheLostCapacityOfBrokersThatItWouldRemove() {
    var largeFleet = new SimulatedFleet(1, 30, Map.of("autoscale.down.delay.ms", "10000"));
    largeFleet.createTopic(PARTITION_COUNT);
    largeFleet.replaceLeader();
    largeFleet.bytesPerSecondByPartitionId = _ -> 240e6 / PARTITION_COUNT;
    IntStream.range(25, 30).forEach(id -> largeFleet.getBroker(id).stealPercent = 25);

    largeFleet.scheduler.runFor(120_000);

    assertEquals(11, largeFleet.describeCluster().desiredBrokerCount());
  }

  @Test
  void shrinksAlthoughOverAThirdOfTheBrokersHaveLostWeight() {
    var largeFleet = new SimulatedFleet(1, 30, Map.of());
    largeFleet.createTopic(PARTITION_COUNT);
    largeFleet.replaceLeader();
    largeFleet.bytesPerSecondByPartitionId = _ -> 240e6 / PARTITION_COUNT;
    IntStream.range(18, 30).forEach(id -> largeFleet.getBroker(id).stealPercent = 18);

    largeFleet.scheduler.runFor(300_000);

    assertTrue(IntStream.range(18, 30).allMatch(id -> largeFleet.getDegradation(id) != null));
    assertEquals(11, largeFleet.describeCluster().desiredBrokerCount());
  }

  @Test
  void followsOverriddenBounds() {
    overrideSetting("autoscale.min.brokers", "12");
    assertEquals(12, fleet.describeCluster().desiredBrokerCount());

    setTotalRate(500e6);
    overrideSetting("autoscale.min.brokers", "3");
    overrideSetting("autoscale.max.brokers", "4");
    assertEquals(4, fleet.describeCluster().desiredBrokerCount());
  }

  @Test
  void doesNotExtrapolateAStep() {
    setTotalRate(70e6);
    fleet.scheduler.runFor(60_000);

    setTotalRate(140e6);

    for (int second = 0; second < 60; second++) {
      fleet.scheduler.runFor(1_000);
      assertTrue(fleet.describeCluster().desiredBrokerCount() <= 6);
    }
  }

  @Test
  void limitsDesiredCountToMaximum() {
    setTotalRate(1e9);
    fleet.scheduler.runFor(60_000);

    assertEquals(10, fleet.describeCluster().desiredBrokerCount());
  }

  @Test
  void replacesFailedBroker() {
    fleet.getBroker(2).killProcess();
    fleet.runUntil(() -> !fleet.provisionerCalls.isEmpty());

    assertEquals(List.of(3), fleet.provisionerCalls);
  }

  @Test
  void doesNotShrinkBecauseNewLeaderKnowsNoLoad() {
    setTotalRate(140e6);
    IntStream.range(3, 6).forEach(fleet::startBroker);
    fleet.scheduler.runFor(60_000);
    fleet.provisionerCalls.clear();
    fleet.replaceLeader();
    fleet.scheduler.runFor(120_000);

    assertEquals(List.of(), fleet.provisionerCalls);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "fullWal",
        "failedUpload",
        "retriedUpload",
        "stalledVolumes",
        "lostWal",
        "slowRequests"
      })
  void neverShrinksDuringAFault(String fault) {
    setTotalRate(140e6);
    IntStream.range(3, 6).forEach(fleet::startBroker);
    fleet.scheduler.runFor(90_000);
    fleet.walUsedBytes = fault.equals("fullWal") ? 3L << 30 : 0;
    fleet.uploadsFailing = fault.equals("retriedUpload");
    fleet.volumesStalled = fault.equals("stalledVolumes");
    fleet.writeLatencyMsByWal = _ -> fault.equals("slowRequests") ? 900 : 1;
    if (fault.equals("lostWal")) {
      fleet.volumes.destroyVolume(fleet.getWal(5).volumeId());
      fleet.getBroker(5).killProcess();
    }
    setTotalRate(0);
    for (int count = 0; count < 60; count++) {
      fleet.failedUploadCount += fault.equals("failedUpload") ? 1 : 0;
      fleet.scheduler.runFor(10_000);
      assertEquals(6, fleet.describeCluster().desiredBrokerCount());
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 13, 16", "12, 30, 30"})
  void shrinksALargeFleetUnlessOverAThirdIsSlow(int slowCount, int minCount, int maxCount) {
    var largeFleet = new SimulatedFleet(1, 30, Map.of());
    largeFleet.createTopic(PARTITION_COUNT);
    largeFleet.replaceLeader();
    largeFleet.bytesPerSecondByPartitionId = _ -> 240e6 / PARTITION_COUNT;
    IntStream.range(0, slowCount).forEach(id -> largeFleet.getBroker(id).congestionMs = 900);

    largeFleet.scheduler.runFor(300_000);

    int desiredCount = largeFleet.describeCluster().desiredBrokerCount();
    assertTrue(
        desiredCount >= minCount && desiredCount <= maxCount, "desiredCount=" + desiredCount);
  }

  @Test
  void shrinksByAtMostAQuarterPerDelay() {
    setTotalRate(1e9);
    fleet.scheduler.runFor(60_000);
    setTotalRate(0);
    int previousCount = 10;
    while (previousCount > 3) {
      int count = previousCount;
      assertTrue(
          fleet.runUntil(() -> fleet.describeCluster().desiredBrokerCount() != count) >= 59_000);
      previousCount = fleet.describeCluster().desiredBrokerCount();
      assertTrue(previousCount >= 0.75 * count && previousCount < count);
    }
  }

  @Test
  void growsForRequestsAndForCpuTime() {
    setTotalRate(30e6);
    fleet.getRunningBrokers().forEach(broker -> broker.maxBytesPerSecond = 10.2e6);
    fleet.scheduler.runFor(120_000);
    assertEquals(5, fleet.describeCluster().desiredBrokerCount());
    fleet.requestSizeBytes = 75;
    fleet.scheduler.runFor(120_000);
    assertEquals(7, fleet.describeCluster().desiredBrokerCount());
  }

  private void setTotalRate(double bytesPerSecond) {
    fleet.bytesPerSecondByPartitionId = _ -> bytesPerSecond / PARTITION_COUNT;
  }

  private void overrideSetting(String key, String value) {
    fleet.submitCommand(
        new TopicCommand.UpdateEntries(
            Map.of(
                DynamicSettings.ENTRY_PREFIX + key + "/", value.getBytes(StandardCharsets.UTF_8)),
            List.of()));
    fleet.scheduler.runFor(3_000);
  }
}
